//! The cost model: the cheapest state that meets a latency target.

use std::time::Duration;

use tiermem_config::Prices;
use tiermem_proto::api::explain_response::MonthlyCost;
use tiermem_shard::{LOCAL_COPY_COUNT, NVME_LATENCY, Usage};

use crate::space::count_local_bytes;
use crate::{PACK_BYTES, Policy};

/// The months over which the cost of a move is spread.
pub(crate) const HORIZON_MONTHS: f64 = 12.0;

const DRAM_LATENCY: Duration = Duration::from_micros(500);
/// The throughput of one archive GET.
const ARCHIVE_BYTES_PER_SECOND: f64 = 50e6;
/// Latency targets apply to this prefix of an object.
pub(crate) const TARGET_PREFIX_BYTES: u64 = 1 << 20;

/// The copies of a payload, from the fastest state to the slowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// In DRAM, on top of a state with local copies.
    Hot,
    /// Three local copies.
    Fresh,
    /// One or two local copies and an archive copy.
    Warm,
    /// Only an archive copy.
    Cold,
}

/// What the model knows about the data and the tiers.
#[derive(Clone, Copy, Debug)]
pub struct Inputs {
    /// The size of the data.
    pub size_bytes: u64,
    /// The p99 that a read must meet.
    pub latency_target: Duration,
    /// The decayed read rate.
    pub reads_per_month: f64,
    /// The p99 of the time to the first byte of an archive GET.
    pub archive_p99: Duration,
    /// The local copies in [`State::Warm`].
    pub warm_copy_count: u8,
}

/// Estimates the p99 of a read of the first MiB.
pub fn estimate_latency(state: State, inputs: &Inputs) -> Duration {
    match state {
        State::Hot => DRAM_LATENCY,
        State::Fresh | State::Warm => NVME_LATENCY,
        State::Cold => {
            let bytes = inputs.size_bytes.min(TARGET_PREFIX_BYTES) as f64;
            inputs.archive_p99 + Duration::from_secs_f64(bytes / ARCHIVE_BYTES_PER_SECOND)
        }
    }
}

/// Estimates the US dollars for one month: rent, requests and a share of the upload.
pub fn estimate_monthly_cost(state: State, prices: &Prices, inputs: &Inputs) -> f64 {
    let bytes = inputs.size_bytes as f64;
    let gigabytes = bytes / 1e9;
    let fresh = gigabytes * prices.nvme * LOCAL_COPY_COUNT as f64;
    let upload = bytes / PACK_BYTES as f64 * prices.archive_put / 1e6;
    let archive = gigabytes * prices.archive + upload / HORIZON_MONTHS;
    let warm = gigabytes * prices.nvme * f64::from(inputs.warm_copy_count) + archive;
    match state {
        State::Hot => gigabytes * prices.dram + fresh.min(warm),
        State::Fresh => fresh,
        State::Warm => warm,
        State::Cold => archive + inputs.reads_per_month * prices.archive_get / 1e6,
    }
}

/// Computes the rent of the existing copies of a group, of which `dram_bytes` are in DRAM.
pub fn compute_monthly_rent(policy: &Policy, usage: Usage, dram_bytes: u64) -> MonthlyCost {
    let prices = policy.prices();
    let compute_rent = |bytes: u64, price: f64| bytes as f64 / 1e9 * price;
    MonthlyCost {
        dram: compute_rent(dram_bytes, prices.dram),
        nvme: compute_rent(count_local_bytes(usage, policy.warm_copy_count()), prices.nvme),
        archive: compute_rent(usage.warm_bytes + usage.cold_bytes, prices.archive),
    }
}

/// Picks the cheapest state that meets the target, or the fastest if none does. [`crate::space`]
/// overrides the result when the NVMe tier is full.
pub fn choose_state(prices: &Prices, inputs: &Inputs) -> State {
    let estimate_cost = |state: &State| estimate_monthly_cost(*state, prices, inputs);
    [State::Hot, State::Fresh, State::Warm, State::Cold]
        .into_iter()
        .filter(|state| estimate_latency(*state, inputs) <= inputs.latency_target)
        .min_by(|left, right| estimate_cost(left).total_cmp(&estimate_cost(right)))
        .unwrap_or(State::Hot)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_state_picks_cheapest_state_that_meets_target() {
        let millis = Duration::from_millis;
        let recall = Inputs {
            size_bytes: 1 << 20,
            latency_target: millis(50),
            reads_per_month: 0.0,
            archive_p99: millis(200),
            warm_copy_count: 1,
        };
        let idle = Inputs { latency_target: millis(1000), ..recall };
        let cases = [
            ("DRAM target", Inputs { latency_target: millis(1), ..recall }, State::Hot),
            ("unreachable target", Inputs { latency_target: millis(0), ..recall }, State::Hot),
            ("recall target", recall, State::Warm),
            ("idle", idle, State::Cold),
            ("fast archive", Inputs { archive_p99: millis(10), ..recall }, State::Cold),
            ("slow archive", Inputs { archive_p99: millis(2000), ..idle }, State::Warm),
            ("GETs exceed rent", Inputs { reads_per_month: 1000.0, ..idle }, State::Warm),
        ];
        for (case_name, inputs, expected) in cases {
            assert_eq!(choose_state(&Prices::default(), &inputs), expected, "case: {case_name}");
        }
        let expensive_archive = Prices { archive: 0.5, ..Prices::default() };
        assert_eq!(choose_state(&expensive_archive, &idle), State::Fresh);
    }
}
