//! Verifies the files of the LSM index against the checksums in its manifest.

use lsm_tree::{AbstractTree, Table, TableId, Tree};
use xxhash_rust::xxh3::Xxh3;

use super::lsm_files::{classify_error, verify_manifest};
use crate::blocking::run_blocking;
use crate::scheduler::Scheduler;
use crate::scrub::read_file;
use crate::{Result, StorageError};

/// Reads the manifest and every table of the tree, and returns the bytes read. It keeps no result of
/// `get_tree` while it reads a table.
pub(super) async fn scrub_tree(get_tree: impl Fn() -> Tree, scheduler: &Scheduler) -> Result<u64> {
    let listed_tree = get_tree();
    let mut total_bytes = 0;
    for id in run_blocking(move || list_verified_tables(&listed_tree)).await? {
        // Only one table is pinned at a time, so a slow scrub retains no obsolete files.
        let tree = get_tree();
        let find_table =
            move || Ok(tree.current_version().iter_tables().find(|t| t.id() == id).cloned());
        if let Some(table) = run_blocking(find_table).await? {
            total_bytes += verify_table(&table, scheduler).await?;
        }
    }
    Ok(total_bytes)
}

/// Verifies the manifest, and lists its tables.
fn list_verified_tables(tree: &Tree) -> Result<Vec<TableId>> {
    let directory = &tree.tree_config().path;
    loop {
        let version = tree.current_version();
        match verify_manifest(directory) {
            Ok(()) => return Ok(version.iter_tables().map(Table::id).collect()),
            // A flush or compaction has replaced the manifest during the check.
            Err(_) if tree.current_version().id() != version.id() => {}
            Err(error) => return Err(classify_error(directory, error)),
        }
    }
}

async fn verify_table(table: &Table, scheduler: &Scheduler) -> Result<u64> {
    let mut hasher = Xxh3::new();
    let length = read_file(&table.path, u64::MAX, scheduler, |chunk| hasher.update(chunk)).await?;
    let (actual, expected) = (hasher.digest128(), table.checksum().into_u128());
    if actual != expected {
        return Err(StorageError::Corrupt(format!(
            "index table {} has checksum {actual:#x}, expected {expected:#x}",
            table.path.display()
        )));
    }
    Ok(length)
}
