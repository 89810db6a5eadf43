//! What a seed adds to the basic workload.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// How clients reach the request path. Each attempt draws anew, so a retry may take another way.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CallMix {
    /// The share of attempts that use `CommitStream` or `ReadStream`.
    pub stream_rate: f64,
    /// The share of reads that try the pipeline first.
    pub pipeline_rate: f64,
    /// The share of reads whose client counts the terms of the voters.
    pub term_query_rate: f64,
    /// The share of attempts whose handler is dropped at a random suspension point.
    pub cancellation_rate: f64,
}

/// What a run does beside small commits, reads and moves. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RunShape {
    /// The calls of all clients in the history.
    pub call_mix: CallMix,
    /// The clients that call without pauses while a fault is injected.
    pub burst_client_count: usize,
    /// Whether a client writes values of several payloads.
    pub has_large_values: bool,
    /// Whether a client writes payloads that share segments, and are large enough for holes.
    pub has_files: bool,
    /// Whether clients read byte ranges.
    pub has_range_reads: bool,
    /// Whether the cluster starts at an earlier cluster version, and is finalized during the faults.
    pub has_upgrade: bool,
    /// Whether copies of the Raft logs are recovered during their writes, beside the power losses.
    pub has_log_audit: bool,
    /// Whether the cluster has nine nodes in three distant zones, and loses whole zones.
    pub has_zones: bool,
    /// Whether the jobs that event loops offload take simulated time.
    pub has_slow_apply_thread: bool,
    /// Whether the reads of all segments fail for a moment, around the other faults.
    pub has_read_errors: bool,
    /// Whether leaders alternate between attaching payloads and writing them first.
    pub has_write_mode_changes: bool,
    /// Whether the archive has three services, of which the faults affect one.
    pub has_several_services: bool,
    /// Whether disks, mostly those of leaders, complete no operation for up to some seconds.
    pub has_disk_stalls: bool,
    /// Whether a client follows traces.
    pub has_follower: bool,
}

impl RunShape {
    /// The shape of `seed`. Bursts, large values and zones multiply the cost of a run, so they
    /// are rare. Their periods are primes, so that they meet all other periodic options.
    pub fn from_seed(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed.rotate_left(32) ^ 0x5EED);
        let mut choose = |rates: [f64; 4]| rates[random.random_range(0..rates.len())];
        let has_large_values = seed % 13 == 2;
        let call_mix = CallMix {
            stream_rate: if has_large_values { 0.7 } else { choose([0.0, 0.0, 0.1, 0.6]) },
            pipeline_rate: choose([0.0, 0.5, 1.0, 1.0]),
            term_query_rate: if seed % 37 % 2 == 1 { 0.8 } else { 0.0 },
            cancellation_rate: choose([0.0, 0.0, 0.1, 0.4]),
        };
        let burst_client_count = [16, 32, 64, 64][random.random_range(0..4)];
        Self {
            call_mix,
            burst_client_count: if seed % 11 == 1 { burst_client_count } else { 0 },
            has_large_values,
            has_files: seed % 37 % 4 == 1,
            has_range_reads: has_large_values || random.random_bool(0.4),
            has_upgrade: random.random_bool(0.25),
            has_log_audit: seed.is_multiple_of(3),
            has_zones: seed % 19 == 8,
            has_slow_apply_thread: seed % 23 >= 17,
            has_read_errors: seed % 17 >= 14,
            has_write_mode_changes: seed % 29 >= 22,
            has_several_services: seed % 31 % 3 == 1,
            has_disk_stalls: (seed % 41).is_multiple_of(3),
            has_follower: seed % 43 >= 29,
        }
    }
}
