//! The I/O scheduler.

use serde::{Deserialize, Serialize};

/// The class of an I/O request, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// A client waits for it.
    Foreground,
    /// Restores redundancy.
    Repair,
    /// Brings a touched group to a faster tier.
    Promotion,
    /// Frees space on a full tier.
    SpaceRelief,
    /// Saves cost.
    Demotion,
    /// Verifies checksums.
    Scrub,
}
