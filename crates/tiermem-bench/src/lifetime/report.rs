//! The report of `lifetime`; `docs/reference/benchmark-program.md` defines its keys.

use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use tiermem_config::Config;

use crate::host::Hardware;

/// Live bytes by state.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Placement {
    pub fresh_bytes: u64,
    pub warm_bytes: u64,
    pub cold_bytes: u64,
}

impl Placement {
    /// The monthly rent in US dollars, without garbage.
    pub fn compute_rent(&self, config: &Config) -> f64 {
        let warm_copy_count = u64::from(config.policy.warm_copy_count);
        let nvme_bytes = 3 * self.fresh_bytes + warm_copy_count * self.warm_bytes;
        let archive_bytes = self.warm_bytes + self.cold_bytes;
        (nvme_bytes as f64 * config.prices.nvme + archive_bytes as f64 * config.prices.archive)
            / 1e9
    }

    pub fn compute_cold_share(&self) -> f64 {
        self.cold_bytes as f64 / (self.fresh_bytes + self.warm_bytes + self.cold_bytes) as f64
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [fresh, warm, cold] =
            [self.fresh_bytes, self.warm_bytes, self.cold_bytes].map(ByteSize);
        let cold_percent = self.compute_cold_share() * 100.0;
        write!(f, "{fresh} fresh, {warm} warm, {cold} cold ({cold_percent:.1}%)")
    }
}

#[derive(Serialize)]
pub struct LifetimeReport {
    pub seed: u64,
    pub elapsed_days: f64,
    pub cost_ratio: f64,
    pub live_cost_ratio: f64,
    pub three_copy_cost_ratio: f64,
    pub cold_share: f64,
    pub ideal_cold_share: f64,
    pub placement: Placement,
    pub ideal_placement: Placement,
    pub upload_ratio: f64,
    pub recent_read_gets: u64,
    pub extra_download_bytes: u64,
    pub hardware: Hardware,
}

impl fmt::Display for LifetimeReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "after {:.0} days: {}", self.elapsed_days, self.placement)?;
        writeln!(f, "per-object ideal: {}", self.ideal_placement)?;
        writeln!(
            f,
            "cost over the ideal: {:.3}x, or {:.3}x without garbage",
            self.cost_ratio, self.live_cost_ratio
        )?;
        writeln!(f, "three NVMe copies would cost {:.2}x as much", self.three_copy_cost_ratio)?;
        writeln!(f, "uploaded bytes over live bytes: {:.2}x", self.upload_ratio)?;
        writeln!(f, "GETs for all objects within the recall window: {}", self.recent_read_gets)?;
        let extra_size = ByteSize(self.extra_download_bytes);
        writeln!(f, "downloaded beside one object of a large cold group: {extra_size}")?;
        writeln!(f, "seed {}\n{}", self.seed, self.hardware)
    }
}
