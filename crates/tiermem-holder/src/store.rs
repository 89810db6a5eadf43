//! The three tiers of one node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tiermem_admission::{Admission, FlowId, Permit, Resource};
use tiermem_member::Member;
use tiermem_proto::boundary::compute_namespace_end;
use tiermem_proto::{KeyRange, PayloadId, Result, SegmentId};
use tiermem_replica::{ReplicaHost, ShardSnapshot};
use tiermem_shard::{FileRecord, query};
use tiermem_storage::dram::DramTier;
use tiermem_storage::pack::{ExpectedArchive, PackStore};
use tiermem_storage::segment::SegmentStore;
use tokio::sync::Notify;

use crate::copy_batch::CopyBatches;
use crate::dropped::DroppedPayloads;
use crate::erasure::ErasureState;
use crate::hedging::Hedging;
use crate::holes::HoleQueue;
use crate::pins::PackPins;
use crate::scrub::ScrubState;
use crate::space_wait::SpaceWaiters;
use crate::stalls::HolderStalls;
use crate::unlocated::{NodeBacklog, RunningWriteBacks};
use crate::valid_lengths::ValidLengths;

/// The tiers of one node, and the way to the copies on the other nodes.
pub struct PayloadStore {
    /// The node.
    pub member: Arc<Member>,
    /// The replicas, whose rows refer to the copies.
    pub replicas: Arc<ReplicaHost>,
    /// Decides when work may use the CPU, the disk, memory or the archive.
    pub admission: Admission,
    /// The DRAM tier.
    pub dram: Arc<DramTier>,
    /// The NVMe tier.
    pub segments: Arc<SegmentStore>,
    /// The archive tier.
    pub packs: PackStore,
    /// The packs that reads on this node use.
    pub pack_pins: PackPins,
    /// The payloads that recent commits have overwritten or deleted.
    pub dropped_payloads: DroppedPayloads,
    /// The progress of erasure.
    pub erasure: ErasureState,
    pub(crate) write_backs: RunningWriteBacks,
    pub(crate) attachment_backlog: NodeBacklog,
    pub(crate) copy_batches: CopyBatches,
    pub(crate) hedging: Hedging,
    pub(crate) holes: HoleQueue,
    pub(crate) stalls: HolderStalls,
    pub(crate) space_waiters: SpaceWaiters,
    /// The counters and the archive budget of the scrubs.
    pub scrub: ScrubState,
    pub(crate) valid_lengths: ValidLengths,
    pub(crate) check_request: Notify,
    next_payload_sequence: AtomicU64,
}

impl PayloadStore {
    /// Creates a store whose tasks are not running yet; see `start_holder`.
    pub fn new(
        replicas: Arc<ReplicaHost>,
        dram: Arc<DramTier>,
        segments: Arc<SegmentStore>,
        admission: Admission,
    ) -> Arc<Self> {
        let member = replicas.member.clone();
        let archive = member.environment.archive.clone();
        let owner = member.clone();
        let get_expected_archive = move || {
            let map = owner.get_map();
            let ownership = tiermem_member::get_ownership(&map);
            ExpectedArchive {
                claim: ownership.published_claim,
                outdated_claims: ownership.list_outdated_claims(),
                sequence: map.extension.archive.sequence,
                markers: map.extension.archive.markers.clone(),
            }
        };
        Arc::new(Self {
            packs: PackStore::with_admission(archive, member.cluster.cluster_id, admission.clone())
                .with_scheduler(segments.scheduler().clone())
                .with_identity(
                    member.environment.archive_service_count,
                    member.boot,
                    get_expected_archive,
                ),
            member,
            replicas,
            dram,
            segments,
            pack_pins: PackPins::default(),
            dropped_payloads: DroppedPayloads::default(),
            erasure: ErasureState::default(),
            write_backs: RunningWriteBacks::default(),
            attachment_backlog: NodeBacklog::default(),
            copy_batches: CopyBatches::default(),
            hedging: Hedging::default(),
            holes: HoleQueue::default(),
            stalls: HolderStalls::default(),
            space_waiters: SpaceWaiters::default(),
            scrub: ScrubState::default(),
            valid_lengths: ValidLengths::default(),
            check_request: Notify::new(),
            admission,
            next_payload_sequence: AtomicU64::new(0),
        })
    }

    /// Returns an ID that no other payload has.
    pub fn allocate_payload_id(&self) -> PayloadId {
        let sequence = self.next_payload_sequence.fetch_add(1, Ordering::Relaxed);
        PayloadId { boot: self.member.boot, sequence }
    }

    /// Wakes the segment check, because a replica is new or its members have changed.
    pub fn request_check(&self) {
        self.check_request.notify_one();
    }

    /// Drops the groups of the deleted namespace with the encoded `prefix` from DRAM.
    pub fn evict_namespace(&self, prefix: &[u8]) {
        let (start, end) = (Bytes::copy_from_slice(prefix), compute_namespace_end(prefix).into());
        self.dram.evict_range(&KeyRange { start, end });
    }

    /// Waits until this node may fetch `bytes` for a repair.
    pub(crate) async fn reserve_repair_bytes(&self, bytes: u64) -> Permit {
        self.admission.admit_step(Resource::RepairMemory, FlowId::NODE, bytes).await
    }
}

/// Lists the segments of this node to which `snapshot` refers.
pub(crate) fn list_references(
    store: &PayloadStore,
    snapshot: &ShardSnapshot,
) -> Result<Vec<(SegmentId, FileRecord)>> {
    store.member.check_index(query::list_segments(&snapshot.rows, store.member.id))
}
