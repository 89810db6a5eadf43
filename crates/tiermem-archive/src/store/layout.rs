//! The data directory and its recovery.
//!
//! ```text
//! ARCHIVE_LOCK            locked while a process uses the directory
//! ARCHIVE_FORMAT          the format version
//! staging/                uploads in progress; emptied at each start
//! buckets/BUCKET/HASH     one file for each object
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tiermem_proto::durable_fs::{create_directory, replace_file, sync_directory};

use super::object_file::read_record;
use super::{Bucket, ObjectIndex};
use crate::{ArchiveError, DEFAULT_BUCKET};

const FORMAT: &str = "tiermem-archive 1";

pub(super) struct Layout {
    pub staging_directory: PathBuf,
    pub buckets_directory: PathBuf,
    _lock_file: File,
}

impl Layout {
    /// Locks `directory`, checks its format, removes unfinished uploads and reads the buckets.
    pub fn open(directory: &Path) -> Result<(Self, BTreeMap<String, Bucket>), ArchiveError> {
        let create_error = |cause| ArchiveError::Open { directory: directory.into(), cause };
        create_directory(directory, 0o777).map_err(create_error)?;
        let lock_file = File::create(directory.join("ARCHIVE_LOCK")).map_err(create_error)?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ArchiveError::DirectoryLocked(directory.into()),
            TryLockError::Error(cause) => create_error(cause),
        })?;
        let layout = Self {
            staging_directory: directory.join("staging"),
            buckets_directory: directory.join("buckets"),
            _lock_file: lock_file,
        };
        let actual = layout.read_or_create_format(directory).map_err(create_error)?;
        if actual != FORMAT {
            let directory = directory.into();
            return Err(ArchiveError::UnknownFormat { directory, actual, expected: FORMAT });
        }
        let buckets = layout.recover(directory).map_err(create_error)?;
        Ok((layout, buckets))
    }

    fn read_or_create_format(&self, directory: &Path) -> io::Result<String> {
        let path = directory.join("ARCHIVE_FORMAT");
        match fs::read(&path) {
            Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).trim().to_owned()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            // The format file is written first, so these belong to something else.
            Err(_) if self.staging_directory.exists() || self.buckets_directory.exists() => {
                Ok(String::new())
            }
            Err(_) => {
                replace_file(&path, &path.with_extension("new"), &format!("{FORMAT}\n"), 0o666)?;
                Ok(FORMAT.to_owned())
            }
        }
    }

    /// Syncs every directory, because a killed process may have left a rename that is visible but
    /// not durable.
    fn recover(&self, directory: &Path) -> io::Result<BTreeMap<String, Bucket>> {
        if self.staging_directory.exists() {
            fs::remove_dir_all(&self.staging_directory)?;
        }
        // The objects are not encrypted, and the operator may have created the parent with any mode.
        for path in [&self.staging_directory, &self.buckets_directory.join(DEFAULT_BUCKET)] {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        }
        sync_directory(directory)?;
        sync_directory(&self.buckets_directory)?;

        let mut buckets = BTreeMap::new();
        for entry in fs::read_dir(&self.buckets_directory)? {
            let entry = entry?;
            let (path, name) = (entry.path(), entry.file_name().into_string());
            if let Ok(name) = name
                && path.is_dir()
            {
                sync_directory(&path)?;
                let objects = read_objects(&path)?;
                buckets.insert(name, Bucket { directory: path, objects: objects.into() });
            }
        }
        Ok(buckets)
    }
}

fn read_objects(bucket_directory: &Path) -> io::Result<ObjectIndex> {
    let mut objects = ObjectIndex::new();
    for entry in fs::read_dir(bucket_directory)? {
        let path = entry?.path();
        match read_record(&path)? {
            Some(record) => drop(objects.insert(record.key.clone(), Arc::new(record))),
            None => tracing::error!(?path, "ignoring a damaged object file"),
        }
    }
    Ok(objects)
}
