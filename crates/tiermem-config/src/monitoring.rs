//! The `[monitoring]` section.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// `[monitoring]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MonitoringConfig {
    /// A request that takes at least this long in the node is logged. A read of the archive may take
    /// one second more.
    #[serde(with = "humantime_serde")]
    pub slow_request_threshold: Duration,
}

impl Default for MonitoringConfig {
    fn default() -> Self {
        Self { slow_request_threshold: Duration::from_millis(250) }
    }
}

impl MonitoringConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
