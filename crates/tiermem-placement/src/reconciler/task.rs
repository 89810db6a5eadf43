//! The background tasks of a shard leader, the events that trigger them, and their reports.

use std::hash::{Hash, Hasher};
use std::time::Duration;

/// A change after which a task may find new work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The shard has applied an entry.
    Apply,
    /// The cluster map, the policy, the lost nodes or the cluster time has changed.
    Cluster,
    /// A holder has become responsive or unresponsive, or its free space has changed.
    Holders,
    /// The archive has failed or recovered.
    Archive,
    /// The DRAM tier of the node has gained or lost payloads.
    Dram,
}

/// A background task of one shard. Of the tasks that are due, the earlier variant starts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Task {
    /// Gives a second copy to the payloads of which only one can be read.
    UrgentRepair,
    /// Replaces the copies in damaged files and on nodes that have failed or left.
    Repair,
    /// Asks the former members with copies whether they still have them.
    FormerHolderCheck,
    /// Persists touches, and queues their promotions.
    Touches,
    /// Promotes touched groups from the archive.
    NvmePromotion,
    /// Loads touched groups into DRAM.
    DramPromotion,
    /// Charges the move budgets of the groups that have entered DRAM.
    DramEntries,
    /// Closes attempts, collects garbage and records draining nodes.
    Housekeeping,
    /// As `WarmRebuild`, for the namespaces that are in use.
    NamespaceRebuild,
    /// Rebuilds the warm copies of an unresponsive holder from the archive.
    WarmRebuild,
    /// Promotes the groups that no client waits for.
    Restoration,
    /// Uploads and demotes early while the holders are nearly full.
    Eviction,
    /// Empties the segments that holders and erasure have named.
    SegmentCompaction,
    /// Empties the packs that erasure has named. It is separate from `SegmentCompaction`, so that a slow
    /// upload does not delay the segments of other groups.
    PackRewrite,
    /// Keeps the groups with a DRAM target in DRAM.
    DramTargets,
    /// Copies the overrides of a namespace that begins in an earlier shard.
    OverrideCopies,
    /// Starts the TTLs of the unstamped groups and objects.
    TtlStamps,
    /// Deletes the groups whose TTL has ended.
    Expiry,
    /// Deletes the objects whose TTL has ended.
    ObjectExpiry,
    /// Uploads and demotes the groups that the due-time index lists.
    DueGroups,
    /// Empties the packs that hold deleted groups.
    PackErasure,
    /// Fences abandoned uploads, and deletes and compacts packs.
    PackCollection,
    /// Repairs stored times that are in the future.
    TimeRepair,
    /// Corrects the write times of documents after a dispute of clocks.
    WriteTimeCorrection,
    /// Finds the packs that have reappeared after their removal.
    RemovalCheck,
    /// Lists the packs of a shard that has never done so.
    FirstListing,
    /// Moves warm copies to the preferred leader.
    WarmRelocation,
    /// Compares a listing of the archive with the pack rows.
    PackListing,
    /// Reads and verifies every pack.
    PackScrub,
}

impl Task {
    /// The events that trigger the task. A task without any runs on request or at its deadline.
    pub(super) fn list_triggers(self) -> &'static [Event] {
        use Event::{Apply, Archive, Cluster, Holders};
        match self {
            Self::Repair | Self::DueGroups => &[Apply, Cluster, Holders, Archive],
            Self::UrgentRepair => &[Cluster, Holders],
            Self::WarmRebuild => &[Cluster, Holders, Archive],
            Self::Eviction => &[Apply, Cluster, Holders],
            Self::PackCollection => &[Apply, Cluster, Archive],
            Self::Housekeeping
            | Self::FormerHolderCheck
            | Self::DramTargets
            | Self::TtlStamps
            | Self::Expiry
            | Self::ObjectExpiry
            | Self::PackErasure
            | Self::TimeRepair => &[Apply, Cluster],
            Self::RemovalCheck | Self::OverrideCopies | Self::WriteTimeCorrection => &[Apply],
            _ => &[],
        }
    }

    /// Events start the task at most once in this period, however busy the shard is.
    pub(super) fn get_coalescing_period(self) -> Duration {
        match self {
            _ if self.list_triggers().is_empty() => Duration::ZERO,
            Self::TimeRepair | Self::RemovalCheck => Duration::from_secs(5),
            Self::PackErasure
            | Self::OverrideCopies
            | Self::WriteTimeCorrection
            | Self::FormerHolderCheck => Duration::from_secs(1),
            _ => Duration::from_millis(200),
        }
    }

    /// The shards of one node that may run the task at once. Each task has its own limit, because
    /// an erasure waits for compactions, so that a shared limit could deadlock.
    pub(super) fn get_concurrency_limit(self) -> usize {
        match self {
            Self::Repair | Self::WarmRebuild | Self::DueGroups | Self::PackCollection => 32,
            Self::RemovalCheck | Self::FirstListing => 16,
            Self::UrgentRepair | Self::WarmRelocation | Self::PackListing | Self::PackScrub => 4,
            _ => usize::MAX,
        }
    }

    /// Whether the task runs on the background thread. The others do little work at a time, and a
    /// client may wait for their effect.
    pub fn is_background(self) -> bool {
        !matches!(
            self,
            Self::Touches
                | Self::DramEntries
                | Self::Housekeeping
                | Self::DramTargets
                | Self::OverrideCopies
                | Self::TtlStamps
                | Self::Expiry
                | Self::ObjectExpiry
        )
    }
}

/// The work that a run has left undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    Failure,
    Pause(Duration),
    Blocked { fingerprint: u64 },
}

/// The result of one run of a task, from which the queue schedules the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskReport {
    pub(super) obstacle: Option<Obstacle>,
    pub(super) delay: Option<Duration>,
    pub(super) extra_trigger: Option<Event>,
}

impl TaskReport {
    /// No work remains.
    pub const DONE: Self = Self { obstacle: None, delay: None, extra_trigger: None };
    /// The run has failed for a transient reason. The retry follows after 1 s, doubling up to 8 s,
    /// and no event causes an earlier one.
    pub const FAILED: Self = Self { obstacle: Some(Obstacle::Failure), ..Self::DONE };

    /// As [`Self::FAILED`], for a task that knows the `delay` of its retry.
    pub fn paused(delay: Duration) -> Self {
        Self { obstacle: Some(Obstacle::Pause(delay)), ..Self::DONE }
    }

    /// Work remains that may never succeed. `fingerprint` identifies that work and the conditions
    /// under which it failed. The retry follows after 1 s, doubling up to 5 minutes while the
    /// fingerprint is unchanged. Events still start the task, so that it notices other work; see
    /// [`super::TaskStart::blocked_fingerprint`].
    pub fn blocked(fingerprint: u64) -> Self {
        Self { obstacle: Some(Obstacle::Blocked { fingerprint }), ..Self::DONE }
    }

    /// Also runs the task after `delay`, if there is one. The shortest of several delays applies.
    pub fn run_after(self, delay: impl Into<Option<Duration>>) -> Self {
        Self { delay: self.delay.into_iter().chain(delay.into()).min(), ..self }
    }

    /// Also runs the task after the next `event`.
    pub fn run_on(self, event: Event) -> Self {
        Self { extra_trigger: Some(event), ..self }
    }
}

/// Hashes `inputs` for [`TaskReport::blocked`].
pub fn compute_fingerprint(inputs: impl Hash) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
    inputs.hash(&mut hasher);
    hasher.finish()
}
