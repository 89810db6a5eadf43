//! Counts which parts of the request path a run has exercised, from the answers that it got.

use std::collections::BTreeMap;

use tiermem_proto::limits::MAX_PAYLOAD_BYTES;

use super::Cluster;
use crate::history::{Call, CommitOutcome, Event, WriteId};
use crate::workload::get_write_size;

const MIN_CONCURRENT_COMMIT_COUNT: usize = 16;

/// An event that only some runs have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum CoveragePoint {
    ConcurrentCommit,
    LargeCommit,
    LargeRead,
    StreamedCommit,
    StreamedRead,
    RangeRead,
    PayloadBoundaryRead,
    PipelinedRead,
    DeferredPipelinedRead,
    OneRoundTripRead,
    LateVoters,
    DiscardedAnswer,
    CancelledCommit,
    CancelledRead,
    AbortedUpload,
    AbandonedCommit,
    UpgradeDuringFaults,
    InterruptedLogWrite,
    AwaitedZone,
    DelayedOffloadedJob,
    ReadErrors,
    WriteModeChange,
    EarlyApply,
    LostEarlyState,
    PunchedHole,
    MergedPayload,
}

impl CoveragePoint {
    /// All points, with what their counts mean.
    pub const ALL: &[(Self, &str)] = &[
        (Self::ConcurrentCommit, "applied commits with at least 16 in flight"),
        (Self::LargeCommit, "applied commits with a value of several payloads"),
        (Self::LargeRead, "reads of such a value"),
        (Self::StreamedCommit, "acknowledged commit streams"),
        (Self::StreamedRead, "complete read streams with data parts"),
        (Self::RangeRead, "byte ranges that began inside a value"),
        (Self::PayloadBoundaryRead, "such ranges across a payload boundary"),
        (Self::PipelinedRead, "reads that the pipeline answered"),
        (Self::DeferredPipelinedRead, "reads that the pipeline deferred to a stream"),
        (Self::OneRoundTripRead, "unconfirmed answers that their client accepted"),
        (Self::LateVoters, "such answers for which the client asked for a round"),
        (Self::DiscardedAnswer, "unconfirmed answers that their client discarded"),
        (Self::CancelledCommit, "cancelled commit handlers"),
        (Self::CancelledRead, "cancelled read handlers"),
        (Self::AbortedUpload, "commit streams without an end"),
        (Self::AbandonedCommit, "commits that their client abandoned"),
        (Self::UpgradeDuringFaults, "upgrades that were activated during the faults"),
        (Self::AwaitedZone, "zone outages in which an awaited replica was replaced"),
        (Self::InterruptedLogWrite, "sampled recoveries of the real log with unsynced batches"),
        (Self::DelayedOffloadedJob, "delayed jobs of an apply thread"),
        (Self::ReadErrors, "periods in which all reads of segments failed"),
        (Self::WriteModeChange, "periods in which small commits wrote their payloads first"),
        (Self::EarlyApply, "stalls in which a leader applied entries early"),
        (Self::LostEarlyState, "power losses of such a leader"),
        (Self::PunchedHole, "runs with a hole in a segment"),
        (Self::MergedPayload, "running nodes that had merged payloads of traces"),
    ];
}

/// How often each point was reached. Points with a count of 0 are absent.
pub type Coverage = BTreeMap<CoveragePoint, u64>;

impl Cluster {
    pub(super) fn record_coverage(&self, point: CoveragePoint) {
        *self.coverage.lock().entry(point).or_default() += 1;
    }

    /// Records the points that the history `events` shows.
    pub(super) fn record_history_coverage(&self, events: &[Event]) {
        let is_large = |id: &WriteId| get_write_size(*id) > MAX_PAYLOAD_BYTES;
        let mut intervals = Vec::new();
        for event in events {
            match &event.call {
                Call::Commit(commit, CommitOutcome::Applied { .. }) => {
                    intervals.push((event.start, event.end));
                    if commit.puts.values().any(is_large) {
                        self.record_coverage(CoveragePoint::LargeCommit);
                    }
                }
                Call::Read { snapshot, .. } if snapshot.objects.values().any(is_large) => {
                    self.record_coverage(CoveragePoint::LargeRead)
                }
                _ => {}
            }
        }
        intervals.sort_unstable();
        let mut running_ends = Vec::new();
        for (start, end) in intervals {
            running_ends.retain(|running_end| *running_end > start);
            running_ends.push(end);
            if running_ends.len() >= MIN_CONCURRENT_COMMIT_COUNT {
                self.record_coverage(CoveragePoint::ConcurrentCommit);
            }
        }
    }
}
