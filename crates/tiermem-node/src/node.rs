//! Assembles the subsystems of a cluster member.

use std::sync::Arc;

use tiermem_admission::Admission;
use tiermem_backup::BackupService;
use tiermem_holder::PayloadStore;
use tiermem_member::{ClusterRecord, Environment, Member, NodeOptions};
use tiermem_migration::Migrator;
use tiermem_replica::{ReplicaHost, ReplicaObserver, Shard};
use tiermem_shard::Outcome;
use tiermem_storage::StorageError;
use tiermem_storage::dram::DramTier;
use tiermem_storage::segment::{SegmentOptions, SegmentStore};

use crate::cluster::{FailureDetector, PolicyVotes, RunningDeclarations};
use crate::data::{ArchiveFetches, PageWriter, UnconfirmedCommits};
use crate::quota::TenantUsage;

/// The subsystems of a node that belongs to a cluster. Each one uses only those before it.
pub struct Node {
    /// The identity, the cluster map and the time.
    pub member: Arc<Member>,
    /// The Raft replicas.
    pub replicas: Arc<ReplicaHost>,
    /// The payload copies.
    pub store: Arc<PayloadStore>,
    /// Placement and migration.
    pub migrator: Arc<Migrator>,
    /// The backups of the led shards.
    pub backups: Arc<BackupService>,
    /// The stored bytes of each tenant.
    pub tenant_usage: TenantUsage,
    /// Stores the index pages of the led groups.
    pub page_writer: PageWriter,
    pub(crate) unconfirmed_commits: UnconfirmedCommits,
    /// `None` if the memory is not limited.
    pub(crate) archive_fetches: ArchiveFetches,
    pub(crate) declarations: RunningDeclarations,
    pub(crate) failure_detector: FailureDetector,
    pub(crate) peer_contact: crate::cluster::PeerContact,
    pub(crate) peer_port_checks: crate::cluster::PeerPortChecks,
    pub(crate) policy_votes: PolicyVotes,
    /// The sender of the latest heartbeat that this node has refused.
    pub(crate) refused_sender: tokio::sync::watch::Sender<tiermem_control::NodeInfo>,
}

impl Node {
    /// Opens the tiers, and creates the subsystems without starting their tasks.
    pub(crate) async fn open(
        options: NodeOptions,
        environment: Environment,
        record: ClusterRecord,
    ) -> Result<Arc<Self>, StorageError> {
        let NodeOptions { boot, config, .. } = &options;
        let capacity_bytes = config.nvme.capacity.as_u64();
        let segment_options = SegmentOptions { node: record.node_id, boot: *boot, capacity_bytes };
        let segments =
            SegmentStore::open(environment.disk.clone(), segment_options, &environment.tasks)
                .await?;
        segments.scheduler().apply_config(&config.scheduler);
        let dram = DramTier::new(config.dram.capacity.as_u64());
        let dram = Arc::new(dram.with_probation(config.damping.dram_probation));
        let admission = Admission::new(options.memory_budget_bytes);
        let member = Member::new(options, environment, record, segments.clone())?;
        let replicas = ReplicaHost::new(member.clone(), dram.clone(), segments.clone());
        let store = PayloadStore::new(replicas.clone(), dram, segments, admission);
        let migrator = Migrator::new(store.clone());
        Ok(Arc::new(Self {
            member,
            replicas,
            backups: BackupService::new(store.clone(), migrator.clone()),
            migrator,
            store,
            tenant_usage: TenantUsage::default(),
            page_writer: PageWriter::default(),
            unconfirmed_commits: UnconfirmedCommits::default(),
            archive_fetches: ArchiveFetches::default(),
            declarations: RunningDeclarations::default(),
            failure_detector: FailureDetector::default(),
            peer_contact: Default::default(),
            peer_port_checks: Default::default(),
            policy_votes: PolicyVotes::default(),
            refused_sender: Default::default(),
        }))
    }
}

impl ReplicaObserver for Node {
    fn start_leading(&self, shard: &Arc<Shard>) {
        self.migrator.start_leading(shard);
        self.backups.start_leading(shard);
    }

    fn stop_leading(&self, shard: &Shard) {
        self.migrator.stop_leading(shard);
        self.backups.stop_leading(shard);
    }

    fn record_leader_apply(&self, shard: &Shard) {
        self.migrator.record_apply(shard);
    }

    fn sort_voters(&self, shard: &Shard) -> Vec<tiermem_proto::NodeId> {
        self.store.sort_voters(shard)
    }

    fn record_membership_change(&self) {
        self.store.request_check();
    }

    fn record_outcomes(&self, outcomes: &[Outcome], dropped_copies: &[tiermem_shard::DroppedCopy]) {
        self.store.dropped_payloads.record_outcomes(outcomes);
        self.store.record_dropped_copies(dropped_copies);
    }
}
