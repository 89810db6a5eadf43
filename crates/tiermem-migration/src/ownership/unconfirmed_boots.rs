//! Reports a directory that has run in an identical snapshot whose control group confirmed no start.
//!
//! Before its shards resume without that confirmation, a node has their other members store its boot ID.
//! After its next start, it asks them for that ID. The report is only a warning, because three peers with
//! rolled-back disks give the same answer, and this node may then have the only copy of a write.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_member::node_rows::{UNCONFIRMED_BOOTS_KEY, encode_row, load_row};
use tiermem_member::{Member, Warning};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{BootId, NodeId, VOTER_COUNT};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::{ClaimManager, TICK_INTERVAL, has_version_5};

/// More nodes than may lose their data.
const MIN_DENIAL_COUNT: usize = VOTER_COUNT / 2 + 1;
/// For each peer. Only a rolled-back disk asks for another boot than the latest.
const MAX_STORED_BOOT_COUNT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct UnconfirmedBoots {
    /// The latest such boot of this node, and the peers that have stored it.
    own: Option<(BootId, BTreeSet<NodeId>)>,
    /// Those of each peer, newest first.
    peers: BTreeMap<NodeId, VecDeque<BootId>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct FindUnconfirmedBoot {
    node_id: NodeId,
    boot: BootId,
    /// The receiver first stores `boot`.
    is_new: bool,
}

impl PeerCall for FindUnconfirmedBoot {
    const NAME: &str = "FindUnconfirmedBoot";
    /// Whether the receiver has stored `boot`.
    type Reply = bool;
}

struct BootRegistry {
    member: Arc<Member>,
    row: Mutex<UnconfirmedBoots>,
}

impl BootRegistry {
    /// Returns whether the index files have the result of `update`.
    async fn update_row(&self, update: impl FnOnce(&mut UnconfirmedBoots)) -> bool {
        let index = &self.member.environment.index;
        {
            let mut row = self.row.lock();
            update(&mut row);
            index.write(vec![encode_row(UNCONFIRMED_BOOTS_KEY, &*row)]);
        }
        index.flush().await.is_ok()
    }

    async fn find_boot(&self, call: FindUnconfirmedBoot) -> bool {
        let FindUnconfirmedBoot { node_id, boot, is_new } = call;
        if !is_new {
            return self.row.lock().peers.get(&node_id).is_some_and(|boots| boots.contains(&boot));
        }
        let insert_boot = |row: &mut UnconfirmedBoots| {
            let boots = row.peers.entry(node_id).or_default();
            boots.retain(|stored| *stored != boot);
            boots.push_front(boot);
            boots.truncate(MAX_STORED_BOOT_COUNT);
        };
        self.member.get_map().extension.cluster_version >= ClusterVersion::V5
            && self.update_row(insert_boot).await
    }

    /// Returns the replies of those `peers` that answer.
    async fn call_peers(
        &self,
        peers: &BTreeSet<NodeId>,
        boot: BootId,
        is_new: bool,
    ) -> Vec<(NodeId, bool)> {
        let call = FindUnconfirmedBoot { node_id: self.member.id, boot, is_new };
        let call_peer =
            |id| async move { Some((id, self.member.call(id, call, CALL_TIMEOUT).await.ok()?)) };
        let replies = join_all(Vec::from_iter(peers.iter().copied().map(call_peer))).await;
        replies.into_iter().flatten().collect()
    }

    /// Waits until the peers have decided whether the stored boot of this node ran beside them.
    async fn is_stored_boot_foreign(&self) -> bool {
        let Some((boot, mut peers)) = self.row.lock().own.clone() else { return false };
        let mut denial_count = 0;
        while denial_count + peers.len() >= MIN_DENIAL_COUNT {
            if denial_count >= MIN_DENIAL_COUNT {
                return true;
            }
            self.member.activity.sleep_until_tick(TICK_INTERVAL).await;
            for (id, is_stored) in self.call_peers(&peers, boot, false).await {
                peers.remove(&id);
                denial_count += usize::from(!is_stored);
            }
        }
        false
    }
}

pub(super) fn start(manager: &Arc<ClaimManager>) {
    let member = &manager.member;
    let row = load_row(&*member.environment.index.snapshot(), UNCONFIRMED_BOOTS_KEY);
    let Ok(row) = member.check_index(row) else { return };
    let registry =
        Arc::new(BootRegistry { member: member.clone(), row: Mutex::new(row.unwrap_or_default()) });
    member
        .calls
        .register(&registry, |registry, call| async move { Ok(registry.find_boot(call).await) });
    let manager = manager.clone();
    member.tasks.spawn(async move {
        check_and_record_boot(&manager, &registry).await;
        // The handler of the calls needs `registry` until the node stops.
        std::future::pending::<()>().await;
    });
}

async fn check_and_record_boot(manager: &ClaimManager, registry: &BootRegistry) {
    let (member, history) = (&manager.member, &manager.member.cluster.history);
    if registry.is_stored_boot_foreign().await {
        let cause = "three peers lack an earlier run of this directory, so it has run in a snapshot \
                     of the cluster and may serve the writes of that, or they have all lost data";
        let remedy = "if the directory is from a snapshot, stop this node, move the directory aside, \
                      and start the node again";
        tracing::error!(remedy, "{cause}");
        member.warnings.set(Warning::new("foreign_directory", cause, remedy));
        return;
    }
    let mut informed_peers = BTreeSet::new();
    while !(history.start_hold.has_ended() && history.has_written_row()) {
        member.activity.sleep_until_tick(TICK_INTERVAL).await;
        if !history.start_hold.is_expiring() || !has_version_5(manager) {
            continue;
        }
        let mut peers = BTreeSet::new();
        for shard in manager.replicas.list_data_shards() {
            peers.extend(shard.get_membership().members.keys().copied());
        }
        peers.retain(|id| *id != member.id && !informed_peers.contains(id));
        let mut replies = registry.call_peers(&peers, member.boot, true).await;
        replies.retain(|(_, is_stored)| *is_stored);
        if !replies.is_empty() {
            informed_peers.extend(replies.into_iter().map(|(id, _)| id));
            registry.update_row(|row| row.own = Some((member.boot, informed_peers.clone()))).await;
        }
    }
    if registry.row.lock().own.is_some() {
        registry.update_row(|row| row.own = None).await;
    }
}
