//! Refuses the messages of nodes that run in another copy or restore of the cluster.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_control::ClusterMap;
use tiermem_identity::SenderVerdict;
use tiermem_transport::{Route, Sender, SenderExtension};

use crate::member::Member;
use crate::warnings::Warning;

const WARNING_CODE: &str = "foreign_node";
/// Exceeds the interval at which a supervisor restarts a node that keeps exiting.
const WARNING_TTL: Duration = Duration::from_secs(60);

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

    /// Whether `route` names this node, and not the one with the same ID in a copy of the cluster, whose
    /// peers have other addresses.
    pub fn is_recipient(&self, route: &Route) -> bool {
        (route.cluster_id, route.to) == (self.cluster.cluster_id, self.id)
            && self.cluster.addresses.is_known_sender(&self.get_map(), route.from)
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
