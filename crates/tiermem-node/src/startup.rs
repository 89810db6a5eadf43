//! Starts the subsystems of a cluster member.

use std::collections::BTreeSet;
use std::sync::Arc;

use tiermem_holder::start_holder;
use tiermem_member::{NodeOptions, start_clock_sampling, start_probing};
use tiermem_replica::start_replicas;
use tiermem_storage::StorageError;

use crate::node::Node;
use crate::{cluster, quota, split};

/// Opens the replicas of `node`, and starts all its tasks. `is_founding_boot` means that `init` has
/// named this boot.
pub(crate) async fn start_subsystems(
    node: &Arc<Node>,
    options: &NodeOptions,
    is_founding_boot: bool,
) -> Result<(), StorageError> {
    let Node { member, replicas, store, migrator, .. } = &**node;
    member.cluster.addresses.compare_own_address(member.get_map(), member.id, &member.info);
    let peers = member.get_map().nodes.clone().into_values();
    let mut addresses = Vec::from_iter(peers.map(|peer| peer.info.peer_address));
    addresses.retain(|address| *address != member.info.peer_address);
    addresses.extend_from_slice(&options.seed_addresses);
    let poll_peers = || {
        cluster::can_catch_up_with_cores(
            &member.environment.network,
            (member.id, &member.info.name),
            &addresses,
        )
    };
    start_replicas(replicas, node.clone(), poll_peers).await?;
    cluster::start(node, options);
    let replicas = replicas.clone();
    start_clock_sampling(member, move || {
        let mut members = BTreeSet::new();
        for shard in replicas.list_shards() {
            members.extend(shard.get_membership().members.keys());
        }
        members
    });
    start_probing(member);
    quota::start(node);
    start_holder(store);
    split::start(node);
    crate::data::register_search_calls(node);
    migrator.start();
    node.backups.start();
    migrator.start_copy_checks();
    migrator.ownership.start(is_founding_boot);
    Ok(())
}
