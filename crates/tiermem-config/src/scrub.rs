//! The `[scrub]` section.

use std::num::NonZeroU64;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::DAY;

/// `[scrub]`. The period for segments is `nvme.scrub_interval`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ScrubConfig {
    /// Time between two reads of the index and the Raft log of a node, and between two listings
    /// that look for missing packs.
    #[serde(with = "humantime_serde")]
    pub metadata_interval: Duration,
    /// Time between two reads of each pack, if the limits below allow it.
    #[serde(with = "humantime_serde")]
    pub pack_interval: Duration,
    /// Bytes that the scrub of one node downloads in a day.
    #[serde(serialize_with = "crate::file::serialize_size")]
    pub archive_bytes_per_day: ByteSize,
    /// Requests that the scrub of one node sends to the archive in a day.
    pub archive_requests_per_day: NonZeroU64,
}

impl Default for ScrubConfig {
    fn default() -> Self {
        Self {
            metadata_interval: DAY,
            pack_interval: 30 * DAY,
            archive_bytes_per_day: ByteSize::gib(64),
            archive_requests_per_day: NonZeroU64::new(25_000).expect("it is not zero"),
        }
    }
}
