//! Opening the files of the LSM index, and classifying its errors.

use std::collections::BTreeSet;
use std::fs::DirEntry;
use std::io::ErrorKind;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::config::PinningPolicy;
use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Error, SequenceNumberCounter, Tree};
use tiermem_proto::durable_fs::{replace_file, sync_directory};

use super::pacing::{CompactionPacing, Pacer};
use crate::failure::{
    catch_recovery_panic, classify_io_error, create_stray_file_error, parse_os_error,
};
use crate::{Result, StorageError, Tasks};

const BLOCK_CACHE_BYTES: u64 = 64 << 20;
const XXH3_CHECKSUM_TYPE: u8 = 0;

/// Converts the errors of one tree, and stops the node for those that a retry cannot resolve.
pub(super) struct ErrorReporter {
    /// The directory of the tree.
    pub directory: PathBuf,
    /// The tasks of the node.
    pub tasks: Tasks,
}

impl ErrorReporter {
    /// Converts `error`, and stops the node unless the result is `Full`.
    pub fn report(&self, error: Error) -> StorageError {
        let error = classify_error(&self.directory, error);
        if !matches!(error, StorageError::Full(_)) {
            self.tasks.fail(error.clone());
        }
        error
    }
}

pub(super) fn classify_error(directory: &Path, error: Error) -> StorageError {
    let subject = format!("index {}", directory.display());
    match error {
        Error::Io(error) => classify_io_error(&subject, &error),
        Error::InvalidVersion(version) => {
            StorageError::Fatal(format!("{subject} has the unknown format version {version}"))
        }
        other => StorageError::Corrupt(format!("{subject} is corrupt: {other:?}")),
    }
}

/// Opens or creates the tree in `directory`.
pub(super) fn open_tree(directory: &Path, pacer: Arc<Pacer>) -> Result<Tree> {
    let open = || {
        check_table_names(directory)?;
        verify_manifest(directory)?;
        // The defaults add a 10-bit Bloom filter to each table, and LZ4 below level 0.
        Config::new(directory, SequenceNumberCounter::default(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(BLOCK_CACHE_BYTES)))
            // Each table keeps its file open, so it stays readable after the file is unlinked.
            .use_descriptor_table(None)
            // A block larger than one shard of the cache would be read again for every lookup.
            .index_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .with_compaction_filter_factory(Some(Arc::new(CompactionPacing(AssertUnwindSafe(
                pacer,
            )))))
            .open()
    };
    let tree = catch_recovery_panic(open).map_err(|message| match parse_os_error(&message) {
        Some(error) => classify_error(directory, error.into()),
        None => {
            StorageError::Corrupt(format!("index {} is corrupt: {message}", directory.display()))
        }
    })?;
    match tree.map_err(|error| classify_error(directory, error))? {
        AnyTree::Standard(tree) => Ok(tree),
        AnyTree::Blob(_) => unreachable!("key-value separation is not configured"),
    }
}

/// Lists the directory of the tables, without the files of macOS, which lsm-tree ignores.
fn list_table_files(directory: &Path) -> std::io::Result<Vec<DirEntry>> {
    let mut files = match std::fs::read_dir(directory.join(TABLES_FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?.collect::<std::io::Result<_>>()?,
    };
    let is_ignored = |name: &[u8]| name == b".DS_Store" || name.starts_with(b"._");
    files.retain(|file| !is_ignored(file.file_name().as_encoded_bytes()));
    Ok(files)
}

/// Refuses a foreign file among the tables, which lsm-tree reports like a missing table.
fn check_table_names(directory: &Path) -> std::io::Result<()> {
    for file in list_table_files(directory)? {
        let name = file.file_name();
        let id = name.to_str().and_then(|name| name.parse::<lsm_tree::TableId>().ok());
        if id.is_none_or(|id| *id.to_string() != name) || file.path().is_dir() {
            return Err(create_stray_file_error(&file.path()));
        }
    }
    Ok(())
}

/// Verifies the manifest against the checksum that lsm-tree writes but never reads.
pub(super) fn verify_manifest(directory: &Path) -> lsm_tree::Result<()> {
    let pointer = match std::fs::read(directory.join(CURRENT_VERSION_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let has_tables = !list_table_files(directory)?.is_empty();
            return if has_tables { Err(Error::InvalidHeader("missing manifest")) } else { Ok(()) };
        }
        result => result?,
    };
    let (version, checksum) = pointer
        .split_first_chunk::<8>()
        .and_then(|(version, rest)| Some((*version, *rest.first_chunk::<16>()?)))
        .ok_or(Error::InvalidHeader("truncated manifest pointer"))?;
    let manifest = std::fs::read(directory.join(format!("v{}", u64::from_le_bytes(version))))?;
    if xxhash_rust::xxh3::xxh3_128(&manifest) != u128::from_le_bytes(checksum) {
        return Err(Error::InvalidHeader("manifest checksum mismatch"));
    }
    Ok(())
}

/// Makes the manifest pointer name `version_id` durably. lsm-tree can fail after it has replaced the
/// pointer; it then continues with the previous version, and later overwrites the new manifest.
fn restore_manifest_pointer(directory: &Path, version_id: u64) -> std::io::Result<()> {
    let (path, version) = (directory.join(CURRENT_VERSION_FILE), version_id.to_le_bytes());
    if std::fs::read(&path)?.starts_with(&version) {
        return sync_directory(directory);
    }
    let manifest = std::fs::read(directory.join(format!("v{version_id}")))?;
    let checksum = xxhash_rust::xxh3::xxh3_128(&manifest).to_le_bytes();
    let pointer = [&version[..], &checksum, &[XXH3_CHECKSUM_TYPE]].concat();
    replace_file(&path, &path.with_extension("new"), &pointer, 0o600)
}

/// Deletes the partial output of a failed flush or compaction. Neither may be running.
pub(super) fn delete_unreferenced_tables(tree: &Tree) -> std::io::Result<()> {
    let version = tree.current_version();
    restore_manifest_pointer(&tree.tree_config().path, version.id())?;
    let referenced: BTreeSet<_> =
        version.iter_tables().map(|table| table.id().to_string()).collect();
    for file in std::fs::read_dir(tree.tree_config().path.join(TABLES_FOLDER))? {
        let file = file?;
        if !referenced.contains(&*file.file_name().to_string_lossy()) {
            std::fs::remove_file(file.path())?;
        }
    }
    Ok(())
}
