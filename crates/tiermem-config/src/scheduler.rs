//! The `[scheduler]` section.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use bytesize::ByteSize;
use serde::de::{IntoDeserializer, value};
use serde::{Deserialize, Serialize};

/// How background work is paced while clients are active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SchedulerMode {
    /// At `scheduler.rate`, and faster while foreground latency does not rise.
    #[default]
    Feedback,
    /// At `scheduler.rate`. It gains a predictable load on the disk. It is not the default because
    /// it cannot use spare bandwidth or adapt to a slower disk. Select it where the disk has a
    /// bandwidth quota; see `journal/design/wave.md`.
    Fixed,
    /// Not at all. It gains the shortest migrations. It is not the default because recall p99 rises
    /// severalfold. Select it only to measure that; see `journal/design/wave.md`.
    Off,
}

impl FromStr for SchedulerMode {
    type Err = value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl fmt::Display for SchedulerMode {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// `[scheduler]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulerConfig {
    /// The method.
    pub mode: SchedulerMode,
    /// Background bytes each second on one disk. Higher finishes migrations sooner and raises
    /// recall p99 during them.
    #[serde(serialize_with = "crate::file::serialize_size")]
    pub rate: ByteSize,
    /// The nodes that share a disk, and so `rate`. Without it, a node has its own disk, and a local
    /// cluster shares one.
    pub nodes_per_disk: Option<NonZeroU32>,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self { mode: SchedulerMode::default(), rate: ByteSize::mb(225), nodes_per_disk: None }
    }
}
