//! Range checks of configuration values.

use std::time::Duration;

use bytesize::ByteSize;
use humantime::format_duration;

use crate::file::format_size;
use crate::{ArchiveConfig, Config, ConfigError, DAY};

/// Bounds that keep sums of sizes and of microsecond times far from overflow.
const MAX_SIZE: ByteSize = ByteSize::pib(1024);
const MAX_DURATION: Duration = DAY.saturating_mul(365_250);
const MAX_NUMBER: f64 = 1e9;
/// A larger Raft entry would delay the other commits of its shard.
const MAX_INLINE_COMMIT_SIZE: ByteSize = ByteSize::mib(1);

type Check = Result<(), ConfigError>;

fn reject(key: &'static str, value: impl ToString, requirement: impl Into<String>) -> Check {
    Err(ConfigError::Value { key, value: value.to_string(), requirement: requirement.into() })
}

fn check_size(key: &'static str, value: ByteSize, minimum: ByteSize) -> Check {
    if value < minimum {
        return reject(key, format_size(value), format!("at least {}", format_size(minimum)));
    }
    if value > MAX_SIZE {
        return reject(key, format_size(value), format!("at most {MAX_SIZE}"));
    }
    Ok(())
}

fn check_duration(key: &'static str, value: Duration, minimum: Duration) -> Check {
    let text = format_duration(value);
    if value < minimum {
        return reject(key, text, format!("at least {}", format_duration(minimum)));
    }
    if value > MAX_DURATION {
        return reject(key, text, format!("at most {}", format_duration(MAX_DURATION)));
    }
    Ok(())
}

fn check_number(key: &'static str, value: f64) -> Check {
    if (0.0..=MAX_NUMBER).contains(&value) {
        return Ok(());
    }
    reject(key, value, format!("a number from 0 to {MAX_NUMBER}"))
}

/// Whether `url` has one of `schemes`, an authority and no whitespace.
fn is_url(url: &str, schemes: &[&str]) -> bool {
    url.split_once("://").is_some_and(|(scheme, rest)| {
        schemes.contains(&scheme)
            && !rest.is_empty()
            && !rest.starts_with('/')
            && !rest.contains(char::is_whitespace)
    })
}

fn check_archive(archive: &ArchiveConfig) -> Check {
    if let Some(url) = archive.url.as_ref().filter(|url| !is_url(url, &["s3"])) {
        return reject("archive.url", format!("{url:?}"), "s3://BUCKET or s3://BUCKET/PREFIX");
    }
    if let Some(endpoint) = &archive.endpoint
        && !is_url(endpoint, &["http", "https"])
    {
        return reject("archive.endpoint", format!("{endpoint:?}"), "an http:// or https:// URL");
    }
    let emulator = &archive.emulator;
    check_duration("archive.emulator.latency_min", emulator.latency_min, Duration::ZERO)?;
    check_duration("archive.emulator.latency_p99", emulator.latency_p99, Duration::ZERO)?;
    if emulator.latency_p99 < emulator.latency_min {
        return reject(
            "archive.emulator.latency_p99",
            format_duration(emulator.latency_p99),
            format!("at least latency_min ({})", format_duration(emulator.latency_min)),
        );
    }
    check_size("archive.emulator.bandwidth", emulator.bandwidth, ByteSize::kb(1))?;
    check_size("archive.emulator.capacity", emulator.capacity, ByteSize(0))
}

impl Config {
    /// Checks the range of every value. `load` and `parse` call it.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Self {
            split,
            dram,
            nvme,
            archive,
            compression: _,
            policy,
            damping: _,
            scheduler,
            scrub,
            erasure,
            backup,
            prices,
            cluster,
            monitoring: _,
        } = self;
        let second = Duration::from_secs(1);
        check_size("dram.capacity", dram.capacity, ByteSize(0))?;
        check_size("nvme.capacity", nvme.capacity, ByteSize::mib(1))?;
        check_duration("nvme.scrub_interval", nvme.scrub_interval, second)?;
        if nvme.max_inline_commit_size > MAX_INLINE_COMMIT_SIZE {
            let (value, limit) = (nvme.max_inline_commit_size, MAX_INLINE_COMMIT_SIZE);
            let requirement = format!("at most {}", format_size(limit));
            return reject("nvme.max_inline_commit_size", format_size(value), requirement);
        }
        check_archive(archive)?;
        check_duration("policy.hot_window", policy.hot_window, Duration::ZERO)?;
        check_duration("policy.recall_window", policy.recall_window, Duration::ZERO)?;
        check_duration("policy.upload_delay", policy.upload_delay, Duration::ZERO)?;
        if !(1..=2).contains(&policy.warm_copy_count) {
            return reject("policy.warm_copy_count", policy.warm_copy_count, "1 or 2");
        }
        check_number("policy.time_scale", policy.time_scale)?;
        check_size("scheduler.rate", scheduler.rate, ByteSize::mb(1))?;
        check_duration("scrub.metadata_interval", scrub.metadata_interval, second)?;
        check_duration("scrub.pack_interval", scrub.pack_interval, second)?;
        check_size("scrub.archive_bytes_per_day", scrub.archive_bytes_per_day, ByteSize::mib(1))?;
        check_size("split.size", split.size, ByteSize::kib(1))?;
        if split.group_count < 2 {
            return reject("split.group_count", split.group_count, "at least 2");
        }
        check_number("split.request_rate", split.request_rate)?;
        check_duration("split.busy_duration", split.busy_duration, second)?;
        check_duration("erasure.deadline", erasure.deadline, 10 * second)?;
        check_duration("backup.max_age", backup.max_age, second)?;
        check_duration("backup.retention", backup.retention, Duration::ZERO)?;
        check_number("prices.dram", prices.dram)?;
        check_number("prices.nvme", prices.nvme)?;
        check_number("prices.archive", prices.archive)?;
        check_number("prices.archive_get", prices.archive_get)?;
        check_number("prices.archive_put", prices.archive_put)?;
        check_duration("cluster.failure_timeout", cluster.failure_timeout, second)?;
        check_duration("cluster.deduplication_window", cluster.deduplication_window, second)?;
        check_duration("cluster.balance_interval", cluster.balance_interval, second)?;
        check_size("cluster.log_retention", cluster.log_retention, ByteSize(0))
    }
}
