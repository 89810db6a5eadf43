//! How a node becomes a member: from its own disk, by `init`, or through a seed.
//!
//! Only `init`, on the boots that it has named, and a restore create replicas with state. A node that
//! finds its name in the map of a seed starts with empty replicas.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tiermem_backup::restore::Founders;
use tiermem_control::{ClusterMap, ClusterPolicy, Founder, NodeInfo, NodeState};
use tiermem_member::ClusterRecord;
use tiermem_member::node_rows::{GENESIS_KEY, encode_row, load_row};
use tiermem_proto::codec::Extension;
use tiermem_proto::codec::version::{ClusterVersion, check_readable, get_supported_versions};
use tiermem_proto::{Error, NodeId, Result};
use tiermem_replica::{Genesis, create_initial_rows};
use tiermem_storage::StorageError;
use tiermem_storage::index::WriteBatch;
use tiermem_transport::{CALL_TIMEOUT, PeerCall, PeerRequest};

use super::address_exchange::answer_address_exchange;
use super::foreign_directory::ReportForeignNode;
use super::refresh::read_committed_map;
use super::seeds::{create_undecided_error, is_in_other_copy};
use super::unknown_nodes::{ReadCommittedMap, StopLostNode, register_new_node};
use super::versions::advise_full_stop;
use crate::node::Node;
use crate::service::NodeService;
use crate::startup::start_subsystems;

/// Covers an index flush, or a search for the control leader.
pub(crate) const ADMISSION_TIMEOUT: Duration = Duration::from_secs(20);

/// Asks a node, which may have no cluster, for its identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Describe;

impl PeerCall for Describe {
    const NAME: &str = "Describe";
    type Reply = Description;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Description {
    pub identity: Founder,
    pub map: Option<ClusterMap>,
    /// Known to the founders. Those that an interrupted `init` has not reached start from it.
    pub genesis: Option<Genesis>,
    /// All members must have the same.
    pub archive_url: String,
    /// The vote of a founder for the first cluster policy.
    pub policy: tiermem_config::PolicyValues,
    /// `init` takes the median of the wall clocks of all founders.
    pub wall_time_us: u64,
    pub versions: tiermem_proto::codec::version::VersionRange,
    pub extension: Extension<DescriptionExtension>,
}

impl Description {
    /// Fails if the node at `address` serves at a cluster version that this build would convert.
    pub(super) fn check_served_version(&self, address: &str) -> Result<(), String> {
        let min = ClusterVersion::MIN_SERVED;
        match self.map.as_ref().map(|map| map.extension.cluster_version) {
            Some(version) if version < min && self.versions.min < min => {
                let name = &self.identity.info.name;
                Err(advise_full_stop(&format!(
                    "node {name:?} at {address} serves at cluster version {version}"
                )))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct DescriptionExtension {
    /// The node has a copied directory or a new address, and does not know yet whether it is in a copy.
    pub is_history_undecided: bool,
}

/// Makes a node without a cluster a founder.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Bootstrap(Genesis);

impl PeerCall for Bootstrap {
    const NAME: &str = "Bootstrap";
    type Reply = ();
}

/// Registers a new node. The reply is a map that lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Join(NodeInfo);

impl PeerCall for Join {
    const NAME: &str = "Join";
    type Reply = ClusterMap;
}

impl NodeService {
    /// Serves the calls that need no membership in the cluster of this node.
    pub(crate) fn register_join_calls(self: &Arc<Self>) {
        let calls = &self.join_calls;
        calls.register(self, |service, Describe| async move { Ok(service.describe()) });
        calls.register(self, |service, Bootstrap(genesis)| async move {
            service.bootstrap(genesis).await
        });
        calls.register(self, |service, Join(info)| async move {
            // The new node would take a copy for its original.
            if service.is_history_undecided() {
                return Err(create_undecided_error(&service.options.info));
            }
            register_new_node(service.get_node()?, info).await
        });
        calls.register(self, |service, call: StopLostNode| async move {
            call.apply_to(service.get_node()?).await;
            Ok(())
        });
        calls.register(self, |service, ReadCommittedMap| async move {
            Ok(read_committed_map(service.get_node()?).await)
        });
        calls.register(self, |service, ReportForeignNode(name)| async move {
            service.get_node().map(|node| node.member.report_foreign_node(&name))
        });
        calls.register(self, |service, report| async move {
            answer_address_exchange(service.get_node()?, report).await
        });
    }

    pub(crate) async fn resume_or_join(self: &Arc<Self>) -> Result<(), StorageError> {
        if let Some(genesis) = load_row(&*self.environment.index.snapshot(), GENESIS_KEY)? {
            self.genesis.get_or_init(|| genesis);
        }
        if let Some(record) = ClusterRecord::load(&*self.environment.index.snapshot())? {
            return self.start_member(record).await;
        }
        self.environment.tasks.spawn(self.clone().run_join_attempts());
        Ok(())
    }

    async fn start_member(&self, record: ClusterRecord) -> Result<(), StorageError> {
        tracing::info!(node = %record.node_id, cluster = %record.map.cluster_id, "starting");
        check_cluster_version(&record.map).map_err(StorageError::Fatal)?;
        let node = Node::open(self.options.clone(), self.environment.clone(), record).await?;
        let is_founding_boot =
            self.genesis.get().is_some_and(|genesis| genesis.boots.contains(&self.options.boot));
        start_subsystems(&node, &self.options, is_founding_boot).await?;
        assert!(self.node.set(node).is_ok(), "the node became a member twice");
        Ok(())
    }

    /// Stores `record` with the first `rows` of the replicas, and starts the member.
    pub(crate) async fn admit(&self, record: ClusterRecord, mut rows: WriteBatch) -> Result<()> {
        let _guard = self.join_lock.lock().await;
        if let Some(node) = self.node.get() {
            return match node.member.cluster.cluster_id == record.map.cluster_id {
                true => Ok(()),
                false => {
                    Err(create_membership_error(&self.options.info.name, &node.member.get_map()))
                }
            };
        }
        rows.push(record.to_row());
        self.environment.index.write(rows);
        self.environment.index.flush().await?;
        Ok(self.start_member(record).await.inspect_err(|error| {
            self.environment.tasks.fail(error.clone());
        })?)
    }

    pub(crate) async fn fetch_description(&self, address: &str) -> Result<Description> {
        self.environment.network.call_address(address, &Describe, CALL_TIMEOUT).await
    }

    pub(crate) fn describe(&self) -> Description {
        Description {
            identity: Founder { info: self.options.info.clone(), boot: self.options.boot },
            map: self.get_map().ok(),
            genesis: self.genesis.get().cloned(),
            versions: get_supported_versions(),
            policy: self.config().extract_policy(),
            wall_time_us: self.environment.clock.get_unix_time_us(),
            archive_url: self.config().archive.get_normalized_url().to_owned(),
            extension: DescriptionExtension { is_history_undecided: self.is_history_undecided() }
                .into(),
        }
    }

    fn is_history_undecided(&self) -> bool {
        self.node.get().is_some_and(|node| !node.member.cluster.history.may_run_data_shards())
    }

    /// A node with another archive would upload packs that no other leader finds.
    pub(crate) fn check_archive_url(&self, other: &Description) -> Result<()> {
        let url = self.config().archive.get_normalized_url();
        if other.archive_url == url {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "archive.url is {url:?} on node {:?}, but {:?} on node {:?}; all nodes must share one \
             archive",
            self.options.info.name, other.archive_url, other.identity.info.name
        )))
    }

    /// Tries to join the cluster of the node at `seed`, which has answered with `description`.
    pub(super) async fn join_through(
        self: &Arc<Self>,
        seed: &str,
        description: Description,
    ) -> Result<()> {
        if let Some(map) = &description.map {
            check_cluster_version(map).map_err(Error::invalid_argument)?;
            description.check_served_version(seed).map_err(Error::invalid_argument)?;
            self.check_archive_url(&description)?;
            if self.resume_restore(map).await? {
                return Ok(());
            }
        }
        let Description { map, genesis, .. } = description.clone();
        if let Some(genesis) = genesis.filter(|genesis| genesis.boots.contains(&self.options.boot))
        {
            return self.bootstrap(genesis).await;
        }
        let Some(mut map) = map else { return Ok(()) };
        let info = &self.options.info;
        match map.find_node(&info.name).map(|id| &map.nodes[&id]) {
            Some(known) if !matches!(known.state, NodeState::Lost { .. }) => {
                if let Ok(other) = self.fetch_description(&known.info.peer_address).await
                    && other.identity.info.name == info.name
                    && other.identity.boot != self.options.boot
                    && !is_in_other_copy(&description, &map, other.map.as_ref())?
                {
                    return Err(Error::invalid_argument(format!(
                        "a node named {:?} is already running at {}",
                        info.name, known.info.endpoint
                    )));
                }
            }
            _ => {
                // The map of this seed may be outdated, so the node keeps trying.
                self.describe_earlier_files().map(Error::unavailable).map_or(Ok(()), Err)?;
                map = self
                    .environment
                    .network
                    .call_address(seed, &Join(info.clone()), ADMISSION_TIMEOUT)
                    .await?
            }
        }
        self.admit(ClusterRecord::new(map.resolve_node(&info.name)?, map), Vec::new()).await
    }

    pub(crate) async fn bootstrap(&self, genesis: Genesis) -> Result<()> {
        let Some(position) = genesis.boots.iter().position(|boot| *boot == self.options.boot)
        else {
            if self.genesis.get() == Some(&genesis) {
                return Ok(());
            }
            let name = &self.options.info.name;
            return Err(Error::unavailable(format!("node {name:?} restarted during init")));
        };
        self.check_no_restore().await?;
        self.describe_earlier_files().map(Error::invalid_argument).map_or(Ok(()), Err)?;
        let id = NodeId(position as u32 + 1);
        let mut rows = create_initial_rows(id, &genesis);
        rows.push(encode_row(GENESIS_KEY, &genesis));
        let record = ClusterRecord::new(id, genesis.map.clone());
        if *self.genesis.get_or_init(|| genesis.clone()) != genesis {
            return Err(create_membership_error(&self.options.info.name, &genesis.map));
        }
        self.admit(record, rows).await
    }

    /// Serves `Admin.Init` for the nodes at `peer_addresses`, and returns the cluster ID.
    pub async fn init(&self, peer_addresses: &[String], shard_count: u32) -> Result<String> {
        self.init_with_token(peer_addresses, shard_count, None).await
    }

    /// As [`Self::init`]. A repeated call with the same `init_token` completes the first one.
    pub async fn init_with_token(
        &self,
        peer_addresses: &[String],
        shard_count: u32,
        init_token: Option<u64>,
    ) -> Result<String> {
        let descriptions = peer_addresses.iter().map(|address| self.fetch_description(address));
        let descriptions = try_join_all(descriptions).await?;
        let mut earlier =
            descriptions.iter().filter_map(|description| description.genesis.as_ref());
        let genesis = match earlier
            .find(|genesis| init_token.is_some() && genesis.init_token == init_token)
        {
            Some(genesis) => genesis.clone(),
            None => self.create_genesis(&descriptions, shard_count, init_token)?,
        };
        let cluster_id = genesis.map.cluster_id;
        let request = PeerRequest::new(None, &Bootstrap(genesis));
        let send_genesis = |address| {
            self.environment.network.send_request::<Bootstrap>(
                address,
                request.clone(),
                ADMISSION_TIMEOUT,
            )
        };
        // The first founder accepts one genesis only, which decides between concurrent calls.
        let mut addresses: Vec<_> =
            descriptions.iter().map(|d| d.identity.boot).zip(peer_addresses).collect();
        addresses.sort();
        send_genesis(addresses[0].1).await?;
        try_join_all(Vec::from_iter(
            addresses[1..].iter().map(|(_, address)| send_genesis(address)),
        ))
        .await?;
        Ok(cluster_id.to_string())
    }

    fn create_genesis(
        &self,
        descriptions: &[Description],
        shard_count: u32,
        init_token: Option<u64>,
    ) -> Result<Genesis> {
        for description in descriptions {
            if let Some(map) = &description.map {
                return Err(create_membership_error(&description.identity.info.name, map));
            }
            self.check_archive_url(description)?;
        }
        let Founders {
            nodes: founders,
            policy: cluster_policy,
            time_us: now_us,
            cluster_version,
            ..
        } = describe_founders(descriptions);
        let boots: Vec<_> = founders.iter().map(|founder| founder.boot).collect();
        let cluster_id = boots.iter().copied().min().unwrap_or_default();
        let policy = &self.config().policy;
        let mut map =
            ClusterMap::create(cluster_id, &founders, shard_count, now_us, policy.time_scale)?;
        map.extension.policy = cluster_policy;
        map.extension.cluster_version = cluster_version.min(self.environment.max_initial_version);
        // The directories of founders are no copies, whatever their file times are.
        map.extension.ownership = Some(Default::default());
        Ok(Genesis { map, boots, init_token })
    }
}

/// Combines the identities, the configuration files and the clocks of the nodes of a new cluster.
pub(crate) fn describe_founders(descriptions: &[Description]) -> Founders {
    let mut times_us = Vec::from_iter(descriptions.iter().map(|node| node.wall_time_us));
    times_us.sort_unstable();
    let (votes, mut policy) =
        (Vec::from_iter(descriptions.iter().map(|node| &node.policy)), ClusterPolicy::default());
    if let Some(command) = policy.plan_adoption(&votes, votes.len()) {
        policy.apply(command);
    }
    let max_versions = descriptions.iter().map(|node| node.versions.max);
    Founders {
        cluster_version: max_versions.fold(get_supported_versions().max, Ord::min),
        nodes: descriptions.iter().map(|node| node.identity.clone()).collect(),
        policy,
        default_config: Default::default(),
        time_us: times_us.get(times_us.len() / 2).copied().unwrap_or_default(),
    }
}

fn check_cluster_version(map: &ClusterMap) -> Result<(), String> {
    check_readable(map.extension.cluster_version)
}

pub(crate) fn create_membership_error(name: &str, map: &ClusterMap) -> Error {
    Error::invalid_argument(format!("node {name:?} already belongs to cluster {}", map.cluster_id))
}
