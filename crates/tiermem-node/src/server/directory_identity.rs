//! Reads the file system attributes that distinguish a data directory from its copies.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use tiermem_proto::codec;

use super::directory::DataDirectory;
use crate::DirectoryIdentity;

/// Must run before the index and the log are opened, because that changes their file times.
pub(super) fn read_directory_identity(directory: &DataDirectory) -> io::Result<DirectoryIdentity> {
    // No node replaces this subdirectory. Its device number is left out, as reboots can change it.
    let path = directory.get_segments_path().canonicalize()?;
    let metadata = fs::metadata(&path)?;
    let birth_time = metadata.created().ok();
    let birth_time = birth_time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    let (index_path, log_path) = (directory.get_index_path(), directory.get_log_path());
    let is_original =
        has_original_times(&index_path.with_file_name("lock"), &index_path, &log_path);
    Ok(DirectoryIdentity {
        attributes: codec::encode(&(path.as_os_str().as_bytes(), metadata.ino(), birth_time)),
        may_be_copy: !is_original.unwrap_or(false),
    })
}

/// Whether the file times are those that a node leaves, and a file copy does not.
///
/// A node creates the lock file first and never writes to it; a copy that preserves times has
/// modified it before its birth. A node writes to the index and to the log after it has created
/// both; a copy that does not preserve times completes one before it begins the other.
fn has_original_times(lock_path: &Path, index_path: &Path, log_path: &Path) -> io::Result<bool> {
    let lock = fs::metadata(lock_path)?;
    let ((index_start, index_end), (log_start, log_end)) =
        (find_write_period(index_path)?, find_write_period(log_path)?);
    Ok(lock.created()? <= lock.modified()?
        && lock.modified()? <= index_start.min(log_start)
        && index_start.max(log_start) < index_end.min(log_end))
}

/// The birth time of the directory `path`, and the latest modification time of its entries.
fn find_write_period(path: &Path) -> io::Result<(SystemTime, SystemTime)> {
    let mut end = SystemTime::UNIX_EPOCH;
    for entry in fs::read_dir(path)? {
        end = end.max(entry?.metadata()?.modified()?);
    }
    Ok((fs::metadata(path)?.created()?, end))
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use super::*;

    fn read_identity(path: &Path) -> DirectoryIdentity {
        read_directory_identity(&DataDirectory::open(path, "a").unwrap()).unwrap()
    }

    #[test]
    fn copies_differ_from_their_original() {
        let scripts = [
            "cp -a original copy",
            "cp -r original copy",
            "mkdir copy && tar -C original -c . | tar -C copy -x",
        ];
        for script in scripts {
            let root = tempfile::tempdir().unwrap();
            let (path, copy_path) = (root.path().join("original"), root.path().join("copy"));
            let attributes = read_identity(&path).attributes;
            // File times have the resolution of a kernel tick.
            std::thread::sleep(Duration::from_millis(20));
            for name in ["index/table", "log/entries"] {
                fs::write(path.join(name), "data").unwrap();
            }
            let status = Command::new("sh").args(["-c", script]).current_dir(&root).status();
            assert!(status.unwrap().success());

            let original = read_identity(&path);
            let has_birth_times = fs::metadata(&path).unwrap().created().is_ok();
            assert_eq!(original.attributes, attributes, "{script}");
            assert_eq!(original.may_be_copy, !has_birth_times, "{script}");
            fs::remove_dir_all(&path).unwrap();
            fs::rename(copy_path, &path).unwrap();
            let copy = read_identity(&path);
            assert!(copy.attributes != attributes && copy.may_be_copy, "{script}");
        }
    }
}
