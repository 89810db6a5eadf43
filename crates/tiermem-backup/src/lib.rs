//! Backups of a cluster to its archive, and the restore from them.
//!
//! The leader of each shard backs up its own rows, and the payloads without an archive copy. The
//! control leader backs up the cluster map. A group lies in one shard, so shards need no common
//! point in time. `tiermem_shard::backup` has the committed record, and `journal/design/backups.md`
//! the reasons for the design.
//!
//! Invariants:
//! - A manifest is written after every object that it names.
//! - Before a manifest is written, the archive has a cluster map with the shard boundaries and the
//!   tenants of its state.
//! - A backup builds only on objects that the archive listed at its start, and supersedes the listed
//!   backups of other histories.

mod calls;
mod control;
mod erasure;
mod format;
mod host;
mod leader;
mod listing;
mod map_requests;
mod replacement;
pub mod restore;
mod schedule;
mod service;

pub use erasure::{
    erase_backups, supersede_dropped_backups, unpin_packs, wait_for_later_backup,
    wait_for_row_collection,
};
pub use host::ArchiveAuthority;
pub use replacement::{replace_all_backups, require_all_leaders, require_range_leaders};
pub use service::BackupService;
