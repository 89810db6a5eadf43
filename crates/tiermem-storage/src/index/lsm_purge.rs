//! Removes deleted and overwritten rows from the files of the LSM index.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use lsm_tree::file::TABLES_FOLDER;
use lsm_tree::{AbstractTree, SeqNo, Tree};
use tiermem_proto::durable_fs::sync_directory;

use super::lsm_files::classify_error;
use crate::Result;
use crate::blocking::run_blocking;

/// The size of the rewritten tables, which are all in the last level.
const REWRITTEN_TABLE_BYTES: u64 = 64 << 20;
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Merges all tables into the last level, which drops tombstones and what they hide. Returns the
/// table files that existed before, including those that only snapshots use.
pub(super) fn rewrite_tables(tree: &Tree) -> lsm_tree::Result<BTreeSet<PathBuf>> {
    let files = std::fs::read_dir(tree.tree_config().path.join(TABLES_FOLDER))?;
    let paths = files.map(|file| Ok(file?.path())).collect::<std::io::Result<_>>()?;
    if tree.table_count() > 0 {
        tree.major_compact(REWRITTEN_TABLE_BYTES, SeqNo::MAX)?;
    }
    Ok(paths)
}

/// Waits until snapshots have released `paths`. A path that is still part of `tree` belongs to a
/// flush that was running when [`rewrite_tables`] began.
pub(super) async fn wait_for_deletion(tree: &Tree, mut paths: BTreeSet<PathBuf>) -> Result<()> {
    loop {
        let tree = tree.clone();
        paths = run_blocking(move || {
            let version = tree.current_version();
            let is_live = |path: &PathBuf| version.iter_tables().any(|t| *t.path == *path);
            paths.retain(|path| path.exists() && !is_live(path));
            if paths.is_empty() {
                // lsm-tree does not sync a deletion, so a power loss could restore erased rows.
                let directory = &tree.tree_config().path;
                sync_directory(&directory.join(TABLES_FOLDER))
                    .map_err(|error| classify_error(directory, error.into()))?;
            }
            Ok(paths)
        })
        .await?;
        if paths.is_empty() {
            return Ok(());
        }
        tokio::time::sleep(DELETION_POLL_INTERVAL).await;
    }
}
