//! The `[compression]` section.

use serde::{Deserialize, Serialize};

/// `[compression]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CompressionConfig {
    /// Whether this node compresses the new payloads of the shards that it leads. Every node reads
    /// compressed payloads. It trades CPU time for space on all tiers.
    pub enabled: bool,
}

impl Default for CompressionConfig {
    fn default() -> Self {
        Self { enabled: true }
    }
}

impl CompressionConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
