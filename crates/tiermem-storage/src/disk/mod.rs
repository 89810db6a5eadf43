//! The directory of segment files.

/// A flat directory of files with aligned, uncached I/O.
pub trait Disk: Send + Sync {}
