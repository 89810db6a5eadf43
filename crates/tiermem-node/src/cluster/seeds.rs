//! Selects the member through which a node without a cluster joins.
//!
//! A drill or a clone may run at an address that its original has given up, and calls the addresses
//! of the nodes that it lacks. Invariants:
//! - A node joins a cluster that is or may be a copy only if most of its seeds belong to it.
//! - It uses its stored addresses, or a member that calls it, only while no seed leads to a cluster.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tiermem_control::{ClusterMap, NodeInfo, NodeState};
use tiermem_member::get_ownership;
use tiermem_proto::{Error, ErrorKind, Result};
use tiermem_storage::StorageError;

use super::join::Description;
use crate::service::NodeService;

const JOIN_INTERVAL: Duration = Duration::from_millis(200);
/// The most addresses of one list that one attempt asks.
const MAX_SAMPLE_LENGTH: usize = 8;
/// The refusal of a copy is logged once in this many attempts.
const LOG_INTERVAL: usize = 50;

/// A peer address, and the answer of its node.
type Answer = (String, Description);

impl Description {
    fn may_be_copy(&self) -> bool {
        self.extension.is_history_undecided
            || self.map.as_ref().is_some_and(|map| get_ownership(map).is_copy)
    }

    /// Whether its map has a node that is not lost with the name and the addresses of `info`.
    fn has_member(&self, info: &NodeInfo) -> bool {
        let mut nodes = self.map.iter().flat_map(|map| map.nodes.values());
        nodes.any(|node| node.info == *info && !matches!(node.state, NodeState::Lost { .. }))
    }
}

impl NodeService {
    /// Runs until this node is a member.
    pub(super) async fn run_join_attempts(self: Arc<Self>) {
        let addresses = self.options.seed_addresses.iter().chain(&self.options.stored_addresses);
        for (attempt_index, address) in addresses.cycle().enumerate() {
            let result = match self.find_member(address, attempt_index).await {
                Some((address, description)) => self.join_through(&address, description).await,
                None => Ok(()),
            };
            match result {
                _ if self.node.get().is_some() => return,
                Err(error) if error.kind() == ErrorKind::InvalidArgument => {
                    return self.environment.tasks.fail(StorageError::Fatal(error.message));
                }
                Err(error) => tracing::debug!(%error, "cannot join"),
                Ok(()) => {}
            }
            tokio::time::sleep(JOIN_INTERVAL).await;
        }
    }

    async fn find_member(&self, probed_address: &str, attempt_index: usize) -> Option<Answer> {
        let caller = self.describe_caller().await;
        // A node that waits for `init`, or that it has named, does not poll all its seeds.
        let probed = self.fetch_description(probed_address).await.ok();
        let probed = probed.filter(|description| description.map.is_some());
        let genesis = probed.as_ref().and_then(|description| description.genesis.as_ref());
        if genesis.is_some_and(|genesis| genesis.boots.contains(&self.options.boot)) {
            return probed.map(|description| (probed_address.to_owned(), description));
        }
        if probed.is_none() && caller.is_none() {
            return None;
        }
        let options = &self.options;
        if let Some(seed) =
            self.select_member(&options.seed_addresses, attempt_index, |_| true).await
        {
            return Some(seed);
        }
        // The stored addresses of a copied directory lead to the original cluster, and another cluster
        // may still send heartbeats to an earlier user of this address.
        let is_listed = |description: &Description| description.has_member(&options.info);
        if let Some(peer) =
            self.select_member(&options.stored_addresses, attempt_index, is_listed).await
        {
            return Some(peer);
        }
        caller.filter(|(_, description)| is_listed(description) && !description.may_be_copy())
    }

    /// Asks the sender of the latest heartbeat.
    async fn describe_caller(&self) -> Option<Answer> {
        let address = self.heartbeat_sender.lock().take()?;
        let description = self.fetch_description(&address).await.ok()?;
        Some((address, description))
    }

    /// Returns an eligible member of the cluster to which most of `addresses` belong.
    async fn select_member(
        &self,
        addresses: &[String],
        attempt_index: usize,
        is_eligible: impl Fn(&Description) -> bool,
    ) -> Option<Answer> {
        let start_index = attempt_index.checked_rem(addresses.len())?;
        let (head, tail) = addresses.split_at(start_index * MAX_SAMPLE_LENGTH % addresses.len());
        let mut calls = FuturesUnordered::new();
        for address in tail.iter().chain(head).take(MAX_SAMPLE_LENGTH) {
            calls.push(async move { (address.clone(), self.fetch_description(address).await) });
        }
        let mut peer_count = calls.len();
        let mut clusters = BTreeMap::<_, Vec<Answer>>::new();
        while clusters.values().all(|members| 2 * members.len() <= peer_count)
            && let Some((address, result)) = calls.next().await
        {
            let Ok(description) = result else { continue };
            match &description.map {
                None if description.identity.boot == self.options.boot => peer_count -= 1,
                Some(map) if is_eligible(&description) => {
                    let key = (map.compute_identity(), description.may_be_copy());
                    clusters.entry(key).or_default().push((address, description));
                }
                _ => {}
            }
        }
        clusters.retain(|(_, may_be_copy), members| {
            let is_refused = *may_be_copy && 2 * members.len() <= peer_count;
            if is_refused && attempt_index % LOG_INTERVAL == LOG_INTERVAL - 1 {
                tracing::warn!(
                    address = members[0].0,
                    "not joining a copy of a cluster, because most endpoints in --join do not lead \
                     to it; to join it, list only its running nodes"
                );
            }
            !is_refused
        });
        // A restored cluster has higher map versions than the remaining nodes of its source.
        let get_rank = |members: &Vec<Answer>| {
            (members.len(), members[0].1.map.as_ref().map(|map| map.version))
        };
        let mut members = clusters.into_values().max_by_key(get_rank)?;
        Some(members.swap_remove(attempt_index % members.len()))
    }
}

pub(super) fn create_undecided_error(seed: &NodeInfo) -> Error {
    Error::unavailable(format!("the seed {:?} may belong to a copy", seed.name))
}

/// Whether `seed`, which has `seed_map`, and the node with `other_map` run in different copies of a
/// cluster. It fails with `Unavailable` while that is unknown.
pub(super) fn is_in_other_copy(
    seed: &Description,
    seed_map: &ClusterMap,
    other_map: Option<&ClusterMap>,
) -> Result<bool> {
    let (info, is_undecided) = (&seed.identity.info, seed.extension.is_history_undecided);
    match other_map {
        Some(map) if map.compute_identity() != seed_map.compute_identity() => Ok(true),
        Some(_) if !is_undecided => Ok(false),
        // A copy at new addresses recognizes itself only after all its control replicas have joined.
        _ if is_undecided && !seed.has_member(info) => Ok(true),
        None if get_ownership(seed_map).is_copy => Ok(true),
        _ => Err(create_undecided_error(info)),
    }
}
