//! Cluster versions. Each names the rows, log commands and peer messages that nodes may write.
//!
//! A build supports a range of versions, and writes only what the active one allows. See
//! docs/internals/formats.md.

use std::fmt;

use serde::{Deserialize, Serialize};

pub use super::feature::Feature;

/// In a build with debug assertions, this environment variable makes a node also support the version
/// after its newest one, which differs in nothing else. It is for tests of rolling upgrades.
pub const NEXT_VERSION_VARIABLE: &str = "TIERMEM_DEBUG_NEXT_VERSION";

/// The versions at which this build serves. It converts older state to the first of them.
const BUILD_VERSIONS: VersionRange = VersionRange::new(7, 8);

/// A cluster version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// Version 5. Product code names a [`Feature`] instead of comparing with it.
    pub const V5: Self = Self(5);
    /// Version 6.
    pub const V6: Self = Self(6);
    /// Version 7.
    pub const V7: Self = Self(7);
    /// Version 8.
    pub const V8: Self = Self(8);

    /// The oldest version at which this build serves. The leader of a Raft group with older state
    /// activates it before any other proposal.
    pub const MIN_SERVED: Self = BUILD_VERSIONS.min;

    /// Whether the rows, commands and messages of `feature` may be written at this version.
    pub fn supports(self, feature: Feature) -> bool {
        self >= feature.get_first_version()
    }
}

/// State that names no version is at version 4, also if format 3 wrote it: nodes of format 3 and of
/// later formats refuse each other's connections, so that step needs no activation.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self(4)
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The versions at which a build can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The oldest one.
    pub min: ClusterVersion,
    /// The newest one.
    pub max: ClusterVersion,
}

impl VersionRange {
    /// Creates the range from `min` through `max`.
    pub const fn new(min: u32, max: u32) -> Self {
        Self { min: ClusterVersion(min), max: ClusterVersion(max) }
    }

    /// Whether `version` is in the range.
    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Whether a version is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.min <= other.max && other.min <= self.max
    }

    /// Fails if state at `version` may have fields or commands that a build with this range would ignore.
    pub fn check_readable(self, version: ClusterVersion) -> Result<(), String> {
        if version <= self.max {
            return Ok(());
        }
        Err(format!(
            "cluster version {version} is active, but this build supports version {self}; the upgrade \
             was finalized, so start a newer build"
        ))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.min == self.max {
            true => write!(formatter, "{}", self.min),
            false => write!(formatter, "{} to {}", self.min, self.max),
        }
    }
}

/// The versions that this process supports.
pub fn get_supported_versions() -> VersionRange {
    static HAS_NEXT_VERSION: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var_os(NEXT_VERSION_VARIABLE).is_some());
    let extra_count = u32::from(cfg!(debug_assertions) && *HAS_NEXT_VERSION);
    VersionRange::new(BUILD_VERSIONS.min.0, BUILD_VERSIONS.max.0 + extra_count)
}

/// As [`VersionRange::check_readable`], for this process.
pub fn check_readable(version: ClusterVersion) -> Result<(), String> {
    get_supported_versions().check_readable(version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_newer_version_is_unreadable() {
        let max = get_supported_versions().max;
        assert_eq!([ClusterVersion::default(), max].map(check_readable), [Ok(()), Ok(())]);
        let message = check_readable(ClusterVersion(max.0 + 1)).unwrap_err();
        assert!(message.contains("the upgrade was finalized"), "{message}");
    }
}
