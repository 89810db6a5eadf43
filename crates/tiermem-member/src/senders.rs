//! Refuses the messages of nodes that run in another copy or restore of the cluster.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_control::ClusterMap;
use tiermem_identity::SenderVerdict;
use tiermem_proto::NodeId;
use tiermem_transport::{Sender, SenderExtension};
use tokio::sync::Notify;

use crate::member::Member;
use crate::warnings::Warning;

const WARNING_CODE: &str = "foreign_node";
/// Exceeds the interval at which a supervisor restarts a node that keeps exiting.
const WARNING_TTL: Duration = Duration::from_secs(60);

/// The peers of a restored cluster whose build sends no restore ID. Their maps have it.
#[derive(Default)]
pub struct RestoreChecks {
    /// Whether the map of each such peer has shown the restore of this node.
    results: Mutex<BTreeMap<NodeId, bool>>,
    /// A peer without that proof has sent a message.
    pub request: Notify,
}

impl RestoreChecks {
    fn admit_sender(&self, id: NodeId, extension: SenderExtension) -> bool {
        let mut results = self.results.lock();
        if extension.restore_id.is_some() {
            // A later message without the ID is from another process.
            results.remove(&id);
            return true;
        }
        let is_verified = *results.entry(id).or_default();
        if !is_verified {
            self.request.notify_one();
        }
        is_verified
    }

    /// The peers whose messages are dropped until [`Self::confirm_peer`].
    pub fn list_unverified_peers(&self) -> Vec<NodeId> {
        self.results
            .lock()
            .iter()
            .filter(|(_, is_verified)| !**is_verified)
            .map(|(id, _)| *id)
            .collect()
    }

    /// Records that the map of the peer `id` has the restore ID of this node.
    pub fn confirm_peer(&self, id: NodeId) {
        self.results.lock().entry(id).and_modify(|is_verified| *is_verified = true);
    }
}

impl Member {
    /// The last field of each message and call of this node.
    pub fn get_sender_extension(&self) -> SenderExtension {
        SenderExtension {
            restore_id: self.cluster.restore_id,
            time_us: self.clock.get_message_time_us(),
        }
    }

    /// Whether the same restore, or none, created the clusters of this node and of a sender.
    pub fn has_same_restore(&self, extension: SenderExtension) -> bool {
        extension.restore_id == self.cluster.restore_id
    }

    /// Whether this node may process a message of `sender`.
    pub fn accept_sender(&self, sender: Sender, extension: SenderExtension) -> bool {
        let (map, book) = (self.get_map(), &self.cluster.addresses);
        // A drill calls the previous addresses of its nodes, which must have no effect.
        if !book.is_known_sender(&map, sender) {
            return false;
        }
        let peer_name = &map.nodes[&sender.id].info.name;
        if !self.has_same_restore(extension) {
            self.report_foreign_node(peer_name);
            return false;
        }
        if self.cluster.restore_id.is_some()
            && !self.cluster.restore_checks.admit_sender(sender.id, extension)
        {
            return false;
        }
        let is_accepted =
            self.accept_history(&map, sender, peer_name) && book.accept_sender(&map, sender);
        if is_accepted
            && sender.id != self.id
            && let Some(time_us) = extension.time_us
        {
            self.clock.record_message_time(time_us);
        }
        is_accepted
    }

    /// Whether `sender` runs in the same copy of the cluster as this node, whose map is `map`.
    pub fn accept_history(&self, map: &ClusterMap, sender: Sender, peer_name: &str) -> bool {
        let SenderVerdict::Drop { is_foreign, needs_own_check } =
            self.cluster.judge_sender(map, self.id, sender)
        else {
            if self.cluster.addresses.has_logged_divergence.load(Ordering::Relaxed) {
                self.warnings.clear_subject(WARNING_CODE, peer_name);
            }
            return true;
        };
        if is_foreign {
            self.report_foreign_node(peer_name);
        }
        if needs_own_check {
            self.cluster.history.contradiction.notify_one();
        }
        false
    }

    /// Warns that the directory of the node `peer_name` is not from the cluster of this node.
    pub fn report_foreign_node(&self, peer_name: &str) {
        self.cluster.addresses.has_logged_divergence.store(true, Ordering::Relaxed);
        let cause = format!(
            "node {peer_name:?} is refused, because its data directory is from another copy or \
             restore of the cluster"
        );
        let remedy = "start each node that has the wrong directory with its right one, or with an \
                      empty one, the same name and --join";
        let warning = Warning::new(WARNING_CODE, cause, remedy);
        self.warnings.set(warning.with_subject(peer_name).with_ttl(WARNING_TTL));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sender_without_a_restore_id_needs_a_check_after_each_change_of_its_build() {
        let (checks, id) = (RestoreChecks::default(), NodeId(1));
        for _ in 0..2 {
            assert!(!checks.admit_sender(id, SenderExtension::default()));
            assert_eq!(checks.list_unverified_peers(), [id]);
            checks.confirm_peer(id);
            assert!(checks.admit_sender(id, SenderExtension::default()));
            assert!(
                checks.admit_sender(id, SenderExtension { restore_id: Some(7), time_us: None })
            );
            // This answer may be from the previous process.
            checks.confirm_peer(id);
        }
    }
}
