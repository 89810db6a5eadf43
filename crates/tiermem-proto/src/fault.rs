//! Planted bugs and failpoints, with which the simulation proves that its checks can fail.
//!
//! Both are per thread, and exist only in builds with debug assertions. In a release build,
//! [`is_planted`] is the constant `false` and [`reach_failpoint`] is empty.

use std::fmt::Display;
use std::pin::Pin;
use std::str::FromStr;
use std::task::{Context, Poll};

use crate::NodeId;

/// A defect that the checks must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A commit is acknowledged with two payload copies.
    TwoCopies,
    /// Segment writes are not synced.
    SkippedFsync,
    /// A cutover is applied without the epoch check.
    UncheckedEpoch,
    /// The old copies are deleted before the cutover has committed.
    EarlyRelease,
    /// A leader reads without confirming its leadership.
    UnconfirmedRead,
    /// A read returns what it has fetched before the confirmation, although the group has changed.
    UncheckedEarlyFetch,
    /// DRAM copies are keyed by the name of the object.
    DramKeyedByName,
    /// A replica counts as active right after a restart.
    VoteAfterRestart,
    /// A retry is applied again.
    NoDeduplication,
    /// The locations of a write-back are applied without the checks of boots and segment fences.
    UnfencedWriteBack,
    /// The bytes of an inline payload stay in the index after its deletion.
    LeakedInlineRow,
    /// A migration relocates an inline payload without waiting for its write-back.
    MigratedInlinePayload,
    /// A read looks inline payloads up in the current state, instead of in its snapshot.
    UnpinnedInlineRead,
    /// An uncommitted entry goes to a lazy voter without its attachment.
    DetachedHedge,
    /// An entry is acknowledged before its attachment is durable.
    EarlyAttachmentAcknowledgement,
    /// A boot ignores the entries that only a segment has.
    IgnoredEntryRecords,
    /// A boot keeps an uncommitted entry whose attachment is missing.
    UntruncatedEntry,
    /// The segment of an attachment is released once its entry is applied.
    UnpinnedAttachment,
    /// The segment of an attachment is released before the log has its entry.
    UnpinnedRecord,
    /// The log is truncated although it has the only local copy of an attachment.
    TruncatedLogCopy,
    /// An erasure pass does not wait for the running writes of attachments.
    ErasureBeforeAttachments,
    /// A child that resumes after an accepted loss does not know the attached copies of its parent.
    UninheritedAttachments,
    /// A voter is removed while payloads have no location.
    RemovalBeforeLocations,
    /// A shard splits while payloads have no location.
    SplitBeforeLocations,
    /// A leader applies an entry early that only two followers have stored.
    LeaderCountedBeforeWrite,
    /// A leader applies commands early that follow a `Rejoin` or a configuration that it has not stored.
    EarlyApplyPastRejoin,
    /// A leader applies commands early that follow a split that it has not stored.
    EarlyApplyPastSplit,
    /// The rows of early commands hide the later ones in the index.
    StaleEarlyRows,
    /// A backup does not learn of the keys that early commands have changed.
    UnrecordedEarlyKeys,
    /// The log is truncated through early commands, which the flushed index lacks.
    TruncationThroughEarlyCommands,
    /// The proposals of a large batch get each other's outcomes.
    ReversedBatchReplies,
    /// The payloads of a value are recorded in another order than they were cut.
    ReorderedUpload,
    /// The digest of a streamed commit depends on the sizes of its parts.
    PartDependentDigest,
    /// A read stream sends its payloads in the wrong order.
    ReorderedDownload,
    /// A merge joins the payloads of a trace in the wrong order.
    ReorderedMergeSources,
    /// A byte range starts at the start of its payload.
    IgnoredRangeOffset,
    /// The pipeline omits the data of a read without saying so.
    UnmarkedDeferral,
    /// A cancelled commit keeps its permits.
    LeakedCancelledCommit,
    /// The activation of a cluster version resets the counter of group versions.
    VersionResetAtUpgrade,
    /// The files of the Raft log are not synced.
    SkippedLogSync,
    /// A hole is punched into a segment that the shard has not fenced.
    UnfencedHole,
    /// A hole follows from commands that the log of its holder lacks.
    HoleFromEarlyRows,
    /// A shard permits holes in the payloads of groups that it does not own.
    HoleOutsideRange,
    /// A payload without locations counts as unreferenced.
    HoleInUnlocatedPayload,
    /// A hole is punched into a segment that a read holds.
    HoleInHeldSegment,
    /// A hole includes the blocks that its payload shares with others.
    HoleBeyondPayload,
    /// A hole is punched before its record is synced.
    UnsyncedHoleRecord,
    /// A block of zeros counts as a hole without a record.
    ZerosAsHole,
    /// A late read of a freed payload marks its segment as damaged.
    HoleAsDamage,
    /// A reference to a freed payload does not count as damage.
    UncheckedHoleReferences,
    /// An erasure ignores the freed payloads of a segment.
    HoleAsErasure,
    /// Holes are punched below cluster version 8.
    HoleBeforeUpgrade,
    /// A new segment reuses a file into which a hole is being punched.
    ReusedPunchedFile,
    /// A pack accepts a sequence marker that its node has asked for before the PUT.
    EarlierMarker,
    /// An advance of the sequence markers covers the calls that arrive while it runs.
    RunningAdvance,
    /// A client counts the term reports of other clusters, shards and replica instances.
    UncheckedReportSource,
    /// A client counts the reports of other terms.
    UncheckedReportTerm,
    /// A client accepts a read after one term report.
    SingleTermReport,
    /// A client accepts an error without the confirmation of its term.
    UnconfirmedReadError,
    /// A follower keeps reporting the first term that it has published.
    StaleTermState,
    /// A recovering follower reports its term.
    RecoveringTermState,
    /// A leader answers unconfirmed reads before it has applied an entry of its term.
    TermStateBeforeFirstCommit,
    /// A leader answers unconfirmed reads in a joint configuration, with a core, or during a change.
    TermStateWithoutPlainQuorum,
    /// A leader answers unconfirmed reads before it has applied its commit index.
    UnappliedReadIndex,
    /// A deposed leader gives the data of a deleted tenant to a later tenant of the same name.
    UnconfirmedNamesakeRead,
    /// The deletion of a group subtracts too much from a counter.
    MiscountedDeletion,
    /// The deletion of a group panics.
    PanickingDeletion,
    /// The lookup of a payload row finds nothing.
    MissedPayloadRow,
}

impl Bug {
    /// The bugs of the protocols, with their names on the command line.
    pub const ALL: [(Self, &str); 65] = [
        (Self::TwoCopies, "two-copies"),
        (Self::SkippedFsync, "skipped-fsync"),
        (Self::UncheckedEpoch, "unchecked-epoch"),
        (Self::EarlyRelease, "early-release"),
        (Self::UnconfirmedRead, "unconfirmed-read"),
        (Self::UncheckedEarlyFetch, "unchecked-early-fetch"),
        (Self::DramKeyedByName, "dram-keyed-by-name"),
        (Self::VoteAfterRestart, "vote-after-restart"),
        (Self::NoDeduplication, "no-deduplication"),
        (Self::UnfencedWriteBack, "unfenced-write-back"),
        (Self::LeakedInlineRow, "leaked-inline-row"),
        (Self::MigratedInlinePayload, "migrated-inline-payload"),
        (Self::UnpinnedInlineRead, "unpinned-inline-read"),
        (Self::DetachedHedge, "detached-hedge"),
        (Self::EarlyAttachmentAcknowledgement, "early-attachment-acknowledgement"),
        (Self::IgnoredEntryRecords, "ignored-entry-records"),
        (Self::UntruncatedEntry, "untruncated-entry"),
        (Self::UnpinnedAttachment, "unpinned-attachment"),
        (Self::UnpinnedRecord, "unpinned-record"),
        (Self::TruncatedLogCopy, "truncated-log-copy"),
        (Self::ErasureBeforeAttachments, "erasure-before-attachments"),
        (Self::UninheritedAttachments, "uninherited-attachments"),
        (Self::RemovalBeforeLocations, "removal-before-locations"),
        (Self::SplitBeforeLocations, "split-before-locations"),
        (Self::LeaderCountedBeforeWrite, "leader-counted-before-write"),
        (Self::EarlyApplyPastRejoin, "early-apply-past-rejoin"),
        (Self::EarlyApplyPastSplit, "early-apply-past-split"),
        (Self::StaleEarlyRows, "stale-early-rows"),
        (Self::UnrecordedEarlyKeys, "unrecorded-early-keys"),
        (Self::TruncationThroughEarlyCommands, "truncation-through-early-commands"),
        (Self::ReversedBatchReplies, "reversed-batch-replies"),
        (Self::ReorderedUpload, "reordered-upload"),
        (Self::PartDependentDigest, "part-dependent-digest"),
        (Self::ReorderedDownload, "reordered-download"),
        (Self::ReorderedMergeSources, "reordered-merge-sources"),
        (Self::IgnoredRangeOffset, "ignored-range-offset"),
        (Self::UnmarkedDeferral, "unmarked-deferral"),
        (Self::LeakedCancelledCommit, "leaked-cancelled-commit"),
        (Self::VersionResetAtUpgrade, "version-reset-at-upgrade"),
        (Self::SkippedLogSync, "skipped-log-sync"),
        (Self::UnfencedHole, "unfenced-hole"),
        (Self::HoleFromEarlyRows, "hole-from-early-rows"),
        (Self::HoleOutsideRange, "hole-outside-range"),
        (Self::HoleInUnlocatedPayload, "hole-in-unlocated-payload"),
        (Self::HoleInHeldSegment, "hole-in-held-segment"),
        (Self::HoleBeyondPayload, "hole-beyond-payload"),
        (Self::UnsyncedHoleRecord, "unsynced-hole-record"),
        (Self::ZerosAsHole, "zeros-as-hole"),
        (Self::HoleAsDamage, "hole-as-damage"),
        (Self::UncheckedHoleReferences, "unchecked-hole-references"),
        (Self::HoleAsErasure, "hole-as-erasure"),
        (Self::HoleBeforeUpgrade, "hole-before-upgrade"),
        (Self::ReusedPunchedFile, "reused-punched-file"),
        (Self::EarlierMarker, "earlier-marker"),
        (Self::RunningAdvance, "running-advance"),
        (Self::UncheckedReportSource, "unchecked-report-source"),
        (Self::UncheckedReportTerm, "unchecked-report-term"),
        (Self::SingleTermReport, "single-term-report"),
        (Self::UnconfirmedReadError, "unconfirmed-read-error"),
        (Self::StaleTermState, "stale-term-state"),
        (Self::RecoveringTermState, "recovering-term-state"),
        (Self::TermStateBeforeFirstCommit, "term-state-before-first-commit"),
        (Self::TermStateWithoutPlainQuorum, "term-state-without-plain-quorum"),
        (Self::UnappliedReadIndex, "unapplied-read-index"),
        (Self::UnconfirmedNamesakeRead, "unconfirmed-namesake-read"),
    ];
}

impl FromStr for Bug {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bug = Self::ALL.iter().find(|(_, name)| *name == text).map(|(bug, _)| *bug);
        bug.ok_or_else(|| format!("expected one of {}", Self::ALL.map(|(_, name)| name).join(", ")))
    }
}

/// The task that has reached a failpoint continues when this future completes.
pub type Suspension = Pin<Box<dyn Future<Output = ()> + Send + Sync>>;

/// Receives the node and the name of each failpoint that is reached.
pub type FailpointHandler = Box<dyn Fn(NodeId, &str) -> Option<Suspension>>;

#[cfg(debug_assertions)]
thread_local! {
    static VIOLATION: std::cell::Cell<Option<String>> = const { std::cell::Cell::new(None) };
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
    static HANDLER: std::cell::RefCell<Option<FailpointHandler>> =
        const { std::cell::RefCell::new(None) };
}

/// Whether this build has planted bugs and failpoints.
pub const IS_AVAILABLE: bool = cfg!(debug_assertions);

/// Plants `bug`, or none, on this thread.
#[cfg_attr(not(debug_assertions), allow(unused_variables))]
pub fn plant(bug: Option<Bug>) {
    #[cfg(debug_assertions)]
    PLANTED.set(bug);
}

/// Whether `bug` is planted on this thread.
#[cfg(debug_assertions)]
#[inline]
pub fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}

/// No bug is planted in a release build.
#[cfg(not(debug_assertions))]
#[inline]
pub const fn is_planted(_: Bug) -> bool {
    false
}

// A release build fails to compile if `is_planted` reads any state, or if a failpoint holds any.
#[cfg(not(debug_assertions))]
const _: () = {
    assert!(!IS_AVAILABLE && size_of::<Failpoint>() == 0);
    let mut index = 0;
    while index < Bug::ALL.len() {
        assert!(!is_planted(Bug::ALL[index].0));
        index += 1;
    }
};

/// Keeps the first violated invariant of this thread. A node survives it, but a simulation fails.
#[cfg_attr(not(debug_assertions), allow(unused_variables))]
pub fn record_violation(cause: &str) {
    #[cfg(debug_assertions)]
    VIOLATION.set(VIOLATION.take().or_else(|| Some(cause.to_owned())));
}

/// Returns and clears the cause that [`record_violation`] has kept.
pub fn take_violation() -> Option<String> {
    #[cfg(debug_assertions)]
    return VIOLATION.take();
    #[cfg(not(debug_assertions))]
    None
}

/// Replaces the failpoint handler of this thread.
#[cfg_attr(not(debug_assertions), allow(unused_variables))]
pub fn set_failpoint_handler(handler: Option<FailpointHandler>) {
    #[cfg(debug_assertions)]
    HANDLER.set(handler);
}

/// Completes at once, unless the handler has suspended the task.
#[must_use = "a failpoint suspends its task only if it is awaited"]
pub struct Failpoint(#[cfg(debug_assertions)] Option<Suspension>);

impl Future for Failpoint {
    type Output = ();

    #[inline]
    #[cfg_attr(not(debug_assertions), allow(unused_variables))]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        #[cfg(debug_assertions)]
        if let Some(suspension) = &mut self.get_mut().0 {
            return suspension.as_mut().poll(context);
        }
        Poll::Ready(())
    }
}

/// Marks a step of a protocol at which a test may suspend the task or crash `node`.
#[inline]
#[cfg_attr(not(debug_assertions), allow(unused_variables))]
pub fn reach_failpoint(node: NodeId, name: impl Display) -> Failpoint {
    Failpoint(
        #[cfg(debug_assertions)]
        HANDLER.with_borrow(|handler| handler.as_ref()?(node, &name.to_string())),
    )
}
