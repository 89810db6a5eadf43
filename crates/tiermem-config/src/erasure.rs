//! The `[erasure]` section.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::DAY;

/// `[erasure]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ErasureConfig {
    /// Wall-clock time within which the bytes and names of a deleted group or namespace leave all
    /// files. Shorter rewrites the index, segments and packs more often.
    #[serde(with = "humantime_serde")]
    pub deadline: Duration,
}

impl ErasureConfig {
    /// The time between two passes. It leaves two thirds of the deadline for the work and retries.
    pub fn compute_pass_interval(&self) -> Duration {
        self.deadline / 3
    }
}

impl Default for ErasureConfig {
    fn default() -> Self {
        Self { deadline: DAY }
    }
}
