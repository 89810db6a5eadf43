//! Counts and times data requests. A success costs two clock reads and one histogram update, with
//! no lock, allocation or label lookup.

use std::time::Instant;

use prometheus::core::{Collector, Metric};
use prometheus::proto::MetricFamily;
use prometheus::{Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts};
use prost::Message;
use tiermem_node::{DataStream, ExportStream};
use tiermem_proto::{Error, ErrorKind, Result, Tier, api};

use super::read_paths::ReadPathMetrics;
use super::slow_requests::SlowRequestLog;
use super::stage_totals::StageTotals;
use super::usage::UsageTracker;

/// The upper bounds of the latency buckets in seconds. They include the default latency targets.
pub(super) const LATENCY_BOUNDS: [f64; 17] = [
    1e-4, 2.5e-4, 5e-4, 1e-3, 2.5e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.5,
    10.0,
];
/// Latency targets apply to the first MiB. The rest is an allowance for names and versions.
const MAX_SMALL_READ_BYTES: usize = (1 << 20) + (64 << 10);

/// The requests in each bucket of [`LATENCY_BOUNDS`], and then those above the last bound.
pub(super) type BucketCounts = [u64; LATENCY_BOUNDS.len() + 1];

/// The `operation` label.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operation {
    Read,
    LargeRead,
    Commit,
    CommitStream,
    Stat,
    Move,
    Explain,
    Prefetch,
    SetOverrides,
    GetOverrides,
    List,
    DeleteNamespace,
    ExportGroup,
    Search,
    Watch,
}

const READ_TIERS: &[Tier] = &[Tier::Unspecified, Tier::Dram, Tier::Nvme, Tier::Archive];
const NO_TIER: &[Tier] = &[Tier::Unspecified];

/// The name and the tiers of each [`Operation`], in the order of its variants.
pub(super) const OPERATIONS: [(&str, &[Tier]); 15] = [
    ("read", READ_TIERS),
    ("large_read", READ_TIERS),
    ("commit", &[Tier::Nvme]),
    ("commit_stream", &[Tier::Nvme]),
    ("stat", NO_TIER),
    ("move", NO_TIER),
    ("explain", NO_TIER),
    ("prefetch", NO_TIER),
    ("set_overrides", NO_TIER),
    ("get_overrides", NO_TIER),
    ("list", NO_TIER),
    ("delete_namespace", NO_TIER),
    ("export_group", NO_TIER),
    ("search", NO_TIER),
    ("watch", NO_TIER),
];

impl Operation {
    pub fn get_label(self) -> &'static str {
        OPERATIONS[self as usize].0
    }
}

/// The `tier` label.
pub(super) fn get_tier_label(tier: Tier) -> &'static str {
    match tier {
        Tier::Unspecified => "none",
        Tier::Dram => "dram",
        Tier::Nvme => "nvme",
        Tier::Archive => "archive",
    }
}

/// The response of a data request.
pub(crate) trait Measured {
    const OPERATION: Operation;

    /// The operation and the index of its tier in `OPERATIONS`, or `None` to record nothing.
    fn select_histogram(&self, operation: Operation) -> Option<(Operation, usize)> {
        Some((operation, 0))
    }
}

macro_rules! define_operations {
    ($($response:ident => $operation:ident),*) => {$(
        impl Measured for api::$response {
            const OPERATION: Operation = Operation::$operation;
        }
    )*};
}

define_operations!(
    CommitResponse => Commit,
    SearchResponse => Search,
    StatResponse => Stat,
    MoveResponse => Move,
    ExplainResponse => Explain,
    PrefetchResponse => Prefetch,
    SetOverridesResponse => SetOverrides,
    Overrides => GetOverrides,
    NamePage => List,
    DeleteNamespaceResponse => DeleteNamespace
);

impl Measured for ExportStream {
    const OPERATION: Operation = Operation::ExportGroup;
}

impl Measured for (api::WatchResponse, Option<tiermem_client::WatchStream>) {
    const OPERATION: Operation = Operation::Watch;
}

impl Measured for api::ReadResponse {
    const OPERATION: Operation = Operation::Read;

    fn select_histogram(&self, _: Operation) -> Option<(Operation, usize)> {
        let operation = match (self.streamed, self.tier()) {
            // The pipeline refers the client to `ReadStream`, which records the read.
            (true, Tier::Unspecified) => return None,
            (false, _) if self.encoded_len() <= MAX_SMALL_READ_BYTES => Operation::Read,
            _ => Operation::LargeRead,
        };
        Some((operation, self.tier() as usize))
    }
}

impl Measured for (api::ReadResponse, Option<DataStream>) {
    const OPERATION: Operation = Operation::Read;

    fn select_histogram(&self, operation: Operation) -> Option<(Operation, usize)> {
        self.0.select_histogram(operation)
    }
}

/// The request metrics of a process.
pub(crate) struct RequestMetrics {
    durations: HistogramVec,
    /// The members of `durations`, indexed like `OPERATIONS`.
    histograms: Vec<Vec<Histogram>>,
    errors: IntCounterVec,
    /// The part of `errors` that the cluster has caused, and not the caller.
    failures: IntCounter,
    pub read_paths: ReadPathMetrics,
    pub(super) usage: UsageTracker,
    pub(super) slow_requests: SlowRequestLog,
    pub(super) stage_totals: StageTotals,
    /// The part of `stage_totals` that is of slow requests.
    pub(super) slow_stage_totals: StageTotals,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        let options = HistogramOpts::new(
            "tiermem_request_duration_seconds",
            "Time in the node of successful data requests.",
        );
        let options = options.buckets(LATENCY_BOUNDS.into());
        let durations = HistogramVec::new(options, &["operation", "tier"]).expect("valid names");
        let histograms = OPERATIONS.iter().map(|(name, tiers)| {
            let labels = tiers.iter().map(|tier| [name, get_tier_label(*tier)]);
            labels.map(|labels| durations.with_label_values(&labels)).collect()
        });
        let options = Opts::new("tiermem_request_errors_total", "Data requests without success.");
        let help = "Data requests that failed because of the cluster, and not of the caller.";
        Self {
            histograms: histograms.collect(),
            durations,
            read_paths: ReadPathMetrics::default(),
            usage: UsageTracker::default(),
            slow_requests: SlowRequestLog::default(),
            stage_totals: StageTotals::default(),
            slow_stage_totals: StageTotals::default(),
            errors: IntCounterVec::new(options, &["operation", "kind"]).expect("valid names"),
            failures: IntCounter::new("tiermem_request_failures_total", help).expect("valid name"),
        }
    }
}

impl RequestMetrics {
    /// Starts to time one request.
    pub fn start_timer(&self, operation: Operation) -> RequestTimer<'_> {
        RequestTimer {
            metrics: self,
            operation,
            start_time: Some(Instant::now()),
            may_forward: false,
        }
    }

    fn count_error(&self, operation: Operation, kind: &str) {
        self.errors.with_label_values(&[operation.get_label(), kind]).inc();
    }

    pub(super) fn collect_families(&self) -> Vec<MetricFamily> {
        let families = [self.durations.collect(), self.errors.collect(), self.failures.collect()];
        let families = families.into_iter().chain([self.read_paths.collect_families()]);
        families.flatten().filter(|family| !family.get_metric().is_empty()).collect()
    }

    pub(super) fn count_successes(&self) -> u64 {
        self.histograms.iter().flatten().map(Histogram::get_sample_count).sum()
    }

    pub(super) fn count_failures(&self) -> u64 {
        self.failures.get()
    }

    /// The latencies of reads from DRAM, NVMe and the archive, and then of all commits.
    pub(super) fn count_latencies(&self) -> [BucketCounts; 4] {
        let reads = &self.histograms[Operation::Read as usize];
        let [commits, streams] = [Operation::Commit, Operation::CommitStream]
            .map(|operation| &self.histograms[operation as usize][0]);
        let count_buckets = |histogram: &Histogram| -> BucketCounts {
            let metric = histogram.metric();
            let (buckets, mut previous_count) = (metric.get_histogram().get_bucket(), 0);
            std::array::from_fn(|index| {
                let count = buckets.get(index).map(|bucket| bucket.get_cumulative_count());
                let count = count.unwrap_or(metric.get_histogram().get_sample_count());
                count - std::mem::replace(&mut previous_count, count)
            })
        };
        let [dram, nvme, archive, commits, streams] =
            [&reads[1], &reads[2], &reads[3], commits, streams].map(count_buckets);
        [dram, nvme, archive, std::array::from_fn(|index| commits[index] + streams[index])]
    }
}

/// Records the first outcome of one request. Dropping it before that counts a cancellation.
pub(crate) struct RequestTimer<'a> {
    metrics: &'a RequestMetrics,
    operation: Operation,
    start_time: Option<Instant>,
    /// After `NotLeader`, the request continues at other nodes, which record its outcome.
    pub may_forward: bool,
}

impl RequestTimer<'_> {
    /// Records `result` and passes it on.
    pub fn record<T: Measured>(&mut self, result: Result<T>) -> Result<T> {
        let response = self.check(result)?;
        if let Some(start_time) = self.start_time.take()
            && let Some((operation, index)) = response.select_histogram(self.operation)
        {
            let histogram = &self.metrics.histograms[operation as usize][index];
            histogram.observe(start_time.elapsed().as_secs_f64());
        }
        Ok(response)
    }

    /// Passes on the `result` of a step of the request, and records it if it is an error.
    pub fn check<T>(&mut self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.record_error(error))
    }

    #[cold]
    fn record_error(&mut self, error: &Error) {
        use ErrorKind::{Internal, NotLeader, OutcomeUnknown, TierFull, Unavailable};
        if self.start_time.take().is_some() {
            self.metrics.count_error(self.operation, &error.kind().format_label());
            let lacks_leader = error.kind() == NotLeader && error.leader().is_none();
            if (lacks_leader && !self.may_forward)
                || matches!(error.kind(), Internal | OutcomeUnknown | TierFull | Unavailable)
            {
                self.metrics.failures.inc();
            }
        }
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        if self.start_time.is_some() {
            self.metrics.count_error(self.operation, "cancelled");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn not_leader_is_a_failure_only_without_a_leader_and_without_forwarding() {
        let leader = Some(tiermem_proto::NodeId(1));
        for (leader, may_forward, expected) in
            [(None, false, 1), (None, true, 0), (leader, false, 0)]
        {
            let metrics = RequestMetrics::default();
            let mut timer = metrics.start_timer(Operation::Commit);
            timer.may_forward = may_forward;
            timer.check::<()>(Err(Error::not_leader(leader))).unwrap_err();
            assert_eq!(metrics.count_failures(), expected, "{leader:?}, {may_forward}");
        }
    }

    #[test]
    fn each_request_is_recorded_once_under_its_labels() {
        let metrics = RequestMetrics::default();
        let record_read = |result| drop(metrics.start_timer(Operation::Read).record(result));
        let create_response = |tier: Tier, streamed| {
            Ok(api::ReadResponse { tier: tier.into(), streamed, ..Default::default() })
        };
        record_read(create_response(Tier::Archive, false));
        record_read(create_response(Tier::Nvme, true));
        record_read(create_response(Tier::Unspecified, true));
        record_read(Err(Error::unavailable("")));
        drop(metrics.start_timer(Operation::DeleteNamespace));
        let mut timer = metrics.start_timer(Operation::CommitStream);
        timer.may_forward = true;
        assert!(timer.check::<()>(Err(Error::not_leader(None))).is_err());
        assert!(timer.record(Ok(api::CommitResponse::default())).is_ok());

        let counts = metrics.count_latencies().map(|buckets| buckets.iter().sum::<u64>());
        assert_eq!(counts, [0, 0, 1, 0]);
        assert_eq!((metrics.count_successes(), metrics.count_failures()), (2, 1));
        let text = prometheus::TextEncoder.encode_to_string(&metrics.collect_families()).unwrap();
        for expected in [
            r#"_count{operation="large_read",tier="nvme"} 1"#,
            r#"{kind="unavailable",operation="read"} 1"#,
            r#"{kind="cancelled",operation="delete_namespace"} 1"#,
            r#"{kind="not_leader",operation="commit_stream"} 1"#,
        ] {
            assert!(text.contains(expected), "{expected} is not in {text}");
        }
    }
}
