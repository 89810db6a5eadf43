//! Reads the file system attributes that distinguish a data directory from its copies.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tiermem_member::DirectoryIdentity;
use tiermem_proto::codec;

use crate::directory::DataDirectory;

const INODE_RECORD_HEADER: &str = "format_version=1\n";

/// Must run before the index and the log are opened, because that changes their file times.
pub(crate) fn read_directory_identity(directory: &DataDirectory) -> io::Result<DirectoryIdentity> {
    let device_ids = find_device_ids(directory)?;
    // No node replaces this subdirectory. Its device number is left out, as reboots can change it.
    let path = directory.get_segments_path().canonicalize()?;
    let (inode, birth_time) = read_inode(directory)?;
    let (index_path, log_path) = (directory.get_index_path(), directory.get_log_path());
    let is_original =
        has_original_times(&index_path.with_file_name("lock"), &index_path, &log_path)
            .unwrap_or(false);
    let has_copied_files = match directory.read_inode_record() {
        Some(record) => record != format_inode_record(directory)?,
        None => {
            // The file times are valid only at the first start, so their result is stored. A node
            // must start on a full disk too.
            let is_copy = !is_original && !directory.read_peer_addresses().is_empty();
            let _ = match is_copy {
                true => directory.write_inode_record(INODE_RECORD_HEADER),
                false => record_member_files(directory),
            };
            is_copy
        }
    };
    Ok(DirectoryIdentity {
        attributes: codec::encode(&(path.as_os_str().as_bytes(), inode, birth_time, device_ids)),
        may_be_copy: !is_original,
        has_copied_files,
        is_unregistered: directory.read_peer_addresses().is_empty(),
        moved_from: None,
    })
}

fn find_device_ids(directory: &DataDirectory) -> io::Result<Vec<String>> {
    let device = fs::metadata(directory.get_segments_path())?.dev();
    let device_name = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    Ok(read_device_ids(&Path::new("/sys/dev/block").join(device_name)))
}

/// Reads the permanent identifiers that the block device with the sysfs directory `path` has. A volume
/// that is created from a snapshot has the inodes of its source, but other identifiers.
fn read_device_ids(path: &Path) -> Vec<String> {
    let disk_path = if path.join("partition").exists() { path.join("..") } else { path.to_owned() };
    // In this order: NVMe, SCSI, virtio, LVM and software RAID.
    let names = ["wwid", "device/wwid", "serial", "dm/uuid", "md/uuid"];
    names.iter().filter_map(|name| fs::read_to_string(disk_path.join(name)).ok()).collect()
}

/// Records that the node is a member with the present files, so that they count as no copy.
pub(crate) fn record_member_files(directory: &DataDirectory) -> io::Result<()> {
    directory.write_inode_record(&format_inode_record(directory)?)
}

/// The record has no path, because a moved disk may get another mount point.
fn format_inode_record(directory: &DataDirectory) -> io::Result<String> {
    let (inode, birth_time) = read_inode(directory)?;
    let birth_time_ns = birth_time.unwrap_or_default().as_nanos();
    Ok(format!("{INODE_RECORD_HEADER}inode={inode}\nbirth_time_ns={birth_time_ns}\n"))
}

/// The inode number and the birth time of the directory of the segments.
fn read_inode(directory: &DataDirectory) -> io::Result<(u64, Option<Duration>)> {
    let metadata = fs::metadata(directory.get_segments_path())?;
    let birth_time = metadata.created().ok();
    Ok((
        metadata.ino(),
        birth_time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()),
    ))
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

    use super::*;

    fn read_identity(path: &Path) -> DirectoryIdentity {
        read_directory_identity(&DataDirectory::open(path, "a").unwrap()).unwrap()
    }

    #[test]
    fn device_ids_come_from_the_disk_of_a_partition() {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in
            [("disk/wwid", "a"), ("disk/part/partition", "1"), ("lvm/dm/uuid", "b")]
        {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        std::os::unix::fs::symlink("disk/part", root.path().join("8:1")).unwrap();
        for (name, expected) in [("disk", "a"), ("8:1", "a"), ("lvm", "b"), ("0:30", "")] {
            assert_eq!(read_device_ids(&root.path().join(name)).concat(), expected, "{name}");
        }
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
