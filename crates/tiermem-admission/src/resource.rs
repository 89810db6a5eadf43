//! The resources of a node, and the limits of each.

use std::time::Duration;

use tiermem_proto::limits::{MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, MAX_READ_PLAN_BYTES};

use crate::queue::Limits;

const MIB: u64 = 1 << 20;
/// A call takes one slot, and one more for each this many bytes that it moves.
const SLOT_BYTES: u64 = 128 << 10;
/// A commit or a read plan above this size is bulk work.
pub const SMALL_CALL_BYTES: u64 = 256 << 10;
/// The size of one step of bulk work. A payload has one checksum, so a step cannot be smaller.
pub const BULK_STEP_BYTES: u64 = MAX_PAYLOAD_BYTES as u64;
/// The cost of one computation of a search. It is above 1, so that a throttle can allow a part of a thread.
pub const SEARCH_STEP_COST: u64 = 100;

/// The sum of the hard limits and reserves of all memory resources.
const FULL_BUDGET_BYTES: u64 = 4096 * MIB;
/// With a lower budget, one message of the largest size would fill a resource.
const MIN_BUDGET_BYTES: u64 = FULL_BUDGET_BYTES / 4;

/// The memory of a client connection with its first streams.
const CONNECTION_BYTES: u64 = 128 << 10;

/// The most client connections on one port of a node whose memory budget is `budget_bytes`.
pub fn compute_connection_capacity(budget_bytes: u64) -> usize {
    let spare_bytes = budget_bytes.saturating_sub(FULL_BUDGET_BYTES);
    (spare_bytes.max(budget_bytes.max(MIN_BUDGET_BYTES) / 2) / CONNECTION_BYTES) as usize
}

/// The slots of [`Resource::Calls`] or [`Resource::Forwards`] for a call that moves `bytes`.
pub fn compute_call_cost(bytes: u64) -> u64 {
    1 + bytes / SLOT_BYTES
}

/// What work waits for. Work that holds one resource waits only for a later one in this list, so
/// the queues cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// The running backups of shards. Each holds a pack in memory, and a snapshot of the index.
    Backups,
    /// The bytes of request messages, from their length prefix until their call ends.
    RequestMemory,
    /// The bytes of decoded metadata maps. One request can fill it, so other requests do not need it.
    MetadataMemory,
    /// The large hits that searches across shards keep while they call a shard, which may wait for the
    /// archive. No other call needs it.
    SearchMergeMemory,
    /// The slots of calls that this node passes to a leader. They are separate from [`Self::Calls`],
    /// because two nodes that forward to each other would otherwise wait for each other.
    Forwards,
    /// The slots of small calls, which stand for their CPU time and their share of the log.
    Calls,
    /// The bytes that large reads and commits cannot run without.
    CallMemory,
    /// The proposed commits whose range deletions visit many rows. Replicas apply those without a pause.
    DeletionScans,
    /// The bytes with which streams read ahead or write behind. A stream also runs without them.
    StreamBuffers,
    /// The buffers of running searches: the pages that are not in DRAM, and the payloads of candidates.
    SearchMemory,
    /// All memory of the searches that need the archive. They hold none of the two resources for other searches.
    ArchiveSearchMemory,
    /// The bytes that reads of clients have requested from the archive.
    ArchiveReads,
    /// The bytes of the running steps of streams and scans, which stand for their CPU and disk time.
    Bulk,
    /// The running computations of searches, in percent of a thread.
    SearchSteps,
    /// The payload bytes that migrations hold in memory for uploads.
    UploadMemory,
    /// The same for promotions, which must not wait for uploads to a slow archive.
    PromotionMemory,
    /// The same for the rebuild of all warm copies of a node, which must not delay promotions.
    RebuildMemory,
    /// The bytes that this node fetches for repairs. A peer call keeps running after its caller has
    /// given up and retried, so only the recipient can bound them.
    RepairMemory,
    /// The payload bytes of the packs that demotions read back. They take no memory, but their GETs must not
    /// fill the queues of other background work.
    ReadBacks,
    /// The bytes that background work has requested from the archive.
    BackgroundArchiveReads,
    /// The running GETs of clients, to all archive services. Each has a connection. The capacity is above
    /// the limit of one service, so that a stalled service blocks no other.
    ArchiveRequests,
    /// The same for the background requests for packs.
    BackgroundArchiveRequests,
    /// The bytes of responses that have not been written to their sockets.
    ResponseMemory,
    /// The bytes of the other resources that streams may keep on a saturated node while they wait for
    /// their clients.
    StalledMemory,
    /// The open pipeline streams beyond the first of each connection. Each takes about 40 KB while it is idle.
    PipelineStreams,
    /// The other gRPC streams beyond the first few of each connection. Each takes about 20 KB.
    CallStreams,
    /// The streams that wait for changes. They hold no other resource meanwhile.
    Watches,
}

impl Resource {
    /// All resources, in the order of their discriminants.
    pub const ALL: [Self; 27] = [
        Self::Backups,
        Self::RequestMemory,
        Self::MetadataMemory,
        Self::SearchMergeMemory,
        Self::Forwards,
        Self::Calls,
        Self::CallMemory,
        Self::DeletionScans,
        Self::StreamBuffers,
        Self::SearchMemory,
        Self::ArchiveSearchMemory,
        Self::ArchiveReads,
        Self::Bulk,
        Self::SearchSteps,
        Self::UploadMemory,
        Self::PromotionMemory,
        Self::RebuildMemory,
        Self::RepairMemory,
        Self::ReadBacks,
        Self::BackgroundArchiveReads,
        Self::ArchiveRequests,
        Self::BackgroundArchiveRequests,
        Self::ResponseMemory,
        Self::StalledMemory,
        Self::PipelineStreams,
        Self::CallStreams,
        Self::Watches,
    ];

    /// The value of the label `resource` in the metrics.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Backups => "backups",
            Self::RequestMemory => "request_memory",
            Self::MetadataMemory => "metadata_memory",
            Self::SearchMergeMemory => "search_merge_memory",
            Self::Forwards => "forwards",
            Self::Calls => "calls",
            Self::CallMemory => "call_memory",
            Self::DeletionScans => "deletion_scans",
            Self::StreamBuffers => "stream_buffers",
            Self::ArchiveReads => "archive_reads",
            Self::Bulk => "bulk",
            Self::SearchMemory => "search_memory",
            Self::ArchiveSearchMemory => "archive_search_memory",
            Self::SearchSteps => "search_steps",
            Self::UploadMemory => "upload_memory",
            Self::PromotionMemory => "promotion_memory",
            Self::RebuildMemory => "rebuild_memory",
            Self::RepairMemory => "repair_memory",
            Self::ReadBacks => "read_backs",
            Self::BackgroundArchiveReads => "background_archive_reads",
            Self::ArchiveRequests => "archive_requests",
            Self::BackgroundArchiveRequests => "background_archive_requests",
            Self::ResponseMemory => "response_memory",
            Self::StalledMemory => "stalled_memory",
            Self::PipelineStreams => "pipeline_streams",
            Self::CallStreams => "call_streams",
            Self::Watches => "watches",
        }
    }

    /// Whether the unit of the resource is the slot of a small call.
    pub(crate) fn has_call_slots(self) -> bool {
        matches!(self, Self::Forwards | Self::Calls)
    }

    /// Whether work that holds `cost` of the resource sends its large peer calls over a separate connection.
    pub(crate) fn is_large_work(self, cost: u64) -> bool {
        match self {
            Self::Bulk => cost > SMALL_CALL_BYTES,
            Self::ArchiveReads | Self::SearchMemory => cost >= BULK_STEP_BYTES,
            _ => false,
        }
    }

    /// As [`Self::get_limits`], but the memory of clients shrinks in proportion to `budget_bytes`.
    pub(crate) fn scale_limits(self, budget_bytes: u64) -> Limits {
        let limits = self.get_limits();
        let budget_bytes = budget_bytes.clamp(MIN_BUDGET_BYTES, FULL_BUDGET_BYTES);
        let scale =
            |bytes: u64| bytes.saturating_mul(budget_bytes / MIB) / (FULL_BUDGET_BYTES / MIB);
        let scaled = Limits {
            capacity: scale(limits.capacity),
            min_share: scale(limits.min_share),
            hard_limit: scale(limits.hard_limit),
            ..limits
        };
        match self {
            Self::CallMemory | Self::ArchiveSearchMemory => {
                Limits { hard_limit: scaled.capacity + MAX_READ_PLAN_BYTES, ..scaled }
            }
            Self::SearchMergeMemory => {
                Limits { hard_limit: scaled.capacity + 2 * MAX_MESSAGE_BYTES as u64, ..scaled }
            }
            // The last message below the hard limit must not use up the reserve.
            Self::RequestMemory | Self::MetadataMemory | Self::ResponseMemory => {
                let message_bytes = MAX_MESSAGE_BYTES as u64;
                Limits { reserve: message_bytes + scale(limits.reserve - message_bytes), ..scaled }
            }
            Self::StreamBuffers
            | Self::StalledMemory
            | Self::SearchMemory
            | Self::PipelineStreams
            | Self::CallStreams
            | Self::Watches => scaled,
            _ => limits,
        }
    }

    /// The limits on a node with enough memory.
    pub(crate) fn get_limits(self) -> Limits {
        match self {
            // The capacity is several times the concurrency at which a node reaches its peak rate.
            Self::Forwards | Self::Calls => Limits {
                capacity: 512,
                min_share: 48,
                hard_limit: 2048,
                reserve: 0,
                max_queued_cost: 8192,
                max_delay: Duration::from_secs(1),
                is_late_work_useful: false,
            },
            // The hard limit leaves room for an admitted read to grow to the largest plan.
            Self::CallMemory => Limits {
                capacity: 384 * MIB,
                min_share: 16 * MIB,
                hard_limit: 384 * MIB + MAX_READ_PLAN_BYTES,
                reserve: 0,
                max_queued_cost: 16_384 * MIB,
                max_delay: Duration::from_secs(3),
                is_late_work_useful: false,
            },
            Self::RequestMemory | Self::MetadataMemory | Self::ResponseMemory => Limits {
                min_share: 16 * MIB,
                hard_limit: 640 * MIB,
                reserve: 256 * MIB,
                ..Limits::new(384 * MIB)
            },
            Self::StreamBuffers | Self::StalledMemory => {
                Limits { hard_limit: 192 * MIB, ..Limits::new(128 * MIB) }
            }
            // At 200 ms for each GET, the capacity carries 335 MB/s. More would only lengthen each
            // GET of a saturated archive.
            Self::ArchiveReads => Limits {
                capacity: 64 * MIB,
                min_share: 16 * MIB,
                hard_limit: 128 * MIB,
                reserve: 0,
                max_queued_cost: 16_384 * MIB,
                max_delay: Duration::from_secs(10),
                is_late_work_useful: true,
            },
            // A stream takes one step in each round of the queue, and a client gives up on a stream
            // that stalls for 10 s by default.
            Self::Bulk => Limits { max_delay: Duration::from_secs(3), ..Limits::new(32 * MIB) },
            Self::DeletionScans => Limits { max_delay: Duration::from_secs(3), ..Limits::new(1) },
            Self::SearchMemory => Limits::new(256 * MIB),
            Self::SearchMergeMemory => Limits {
                hard_limit: 256 * MIB + 2 * MAX_MESSAGE_BYTES as u64,
                ..Limits::new(256 * MIB)
            },
            // A waiter already holds a part of its cost, so the queue is short.
            Self::ArchiveSearchMemory => Limits {
                capacity: 256 * MIB,
                min_share: 16 * MIB,
                hard_limit: 256 * MIB + MAX_READ_PLAN_BYTES,
                reserve: 0,
                max_queued_cost: 512 * MIB,
                max_delay: Duration::from_secs(10),
                is_late_work_useful: true,
            },
            Self::SearchSteps => {
                Limits { max_delay: Duration::from_secs(2), ..Limits::new(16 * SEARCH_STEP_COST) }
            }
            Self::PipelineStreams => Limits { hard_limit: 12_288, ..Limits::new(8192) },
            // The capacity is that of `Calls` and `Forwards` with their queues.
            Self::CallStreams => Limits { hard_limit: 24_576, ..Limits::new(16_384) },
            // The hard limit is below the 16,384 streams of one connection, which other calls share.
            Self::Watches => Limits { hard_limit: 14_336, ..Limits::new(12_288) },
            Self::Backups => Limits::new(4),
            Self::UploadMemory => Limits::new(96 * MIB),
            Self::PromotionMemory | Self::RebuildMemory => Limits::new(64 * MIB),
            Self::RepairMemory => Limits::new(16 * MIB),
            Self::BackgroundArchiveReads => Limits::new(128 * MIB),
            // A pack takes about 0.6 s, so the capacity exceeds the default `scheduler.rate`.
            Self::ReadBacks => Limits::new(160 * MIB),
            Self::ArchiveRequests | Self::BackgroundArchiveRequests => Limits::new(256),
        }
    }
}
