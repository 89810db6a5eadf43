//! The data directory of a node.
//!
//! ```text
//! lock         locked while a process uses the directory
//! identity     the format version and the node name
//! peers        the last known peer addresses, which are additional seeds
//! archive-url  the `archive.url` with which the node became a member
//! inode        identifies the files with which the node was last a member
//! history      the points of the dashboard
//! segments/    the NVMe tier
//! index/ log/  the metadata, which peers can restore
//! quarantine/  each index and log that was set aside, at least until the node has caught up
//! ```
//!
//! Invariant: the index and the log are discarded together, even across a crash.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tiermem_proto::durable_fs::{self, sync_directory};
use tiermem_storage::disk::FileName;

use crate::ServerError;

/// The releases before format 6 print this value when they refuse the directory.
const FORMAT_VERSION: &str = "6 (the upgrade was finalized, so start a newer build)";
/// Such a directory has a Raft log of format 5, and no other file that needs a conversion.
const OLD_FORMAT_VERSIONS: [&str; 2] = ["3", "4"];
const LOCK_FILE: &str = "lock";
const IDENTITY_FILE: &str = "identity";
const PEERS_FILE: &str = "peers";
const ARCHIVE_URL_FILE: &str = "archive-url";
const INODE_FILE: &str = "inode";
const HISTORY_FILE: &str = "history";
const SEGMENTS: &str = "segments";
const INDEX: &str = "index";
const LOG: &str = "log";
const QUARANTINE: &str = "quarantine";
/// Exists while the index and the log are being moved. It then becomes [`QUARANTINE`].
const NEW_QUARANTINE: &str = "quarantine.new";
/// A killed process keeps its lock until the kernel has ended its threads and its asynchronous I/O.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Locks `file`, and waits for up to `LOCK_TIMEOUT` while another process has the lock.
fn acquire_lock(file: &File) -> Result<(), TryLockError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_POLL_INTERVAL);
            }
            result => return result,
        }
    }
}

/// A data directory that this process has locked.
#[derive(Debug)]
pub(crate) struct DataDirectory {
    path: PathBuf,
    node_name: String,
    lock: File,
}

impl DataDirectory {
    /// Creates or opens the directory of the node `node_name`.
    pub fn open(path: &Path, node_name: &str) -> Result<Self, ServerError> {
        let map_error = |cause| ServerError::DirectoryIo { directory: path.into(), cause };
        durable_fs::create_directory(path, 0o777).map_err(map_error)?;
        let mut options = File::options();
        let lock =
            options.append(true).create(true).open(path.join(LOCK_FILE)).map_err(map_error)?;
        acquire_lock(&lock).map_err(|error| match error {
            TryLockError::WouldBlock => ServerError::DirectoryInUse(path.into()),
            TryLockError::Error(cause) => map_error(cause),
        })?;
        let directory = Self {
            path: std::path::absolute(path).map_err(map_error)?,
            node_name: node_name.to_owned(),
            lock,
        };
        if let Some(problem) = directory.check_identity(node_name).map_err(map_error)? {
            return Err(ServerError::DirectoryMismatch { directory: path.into(), problem });
        }
        directory.prepare_subdirectories().map_err(map_error)?;
        Ok(directory)
    }

    /// The directory of the NVMe tier.
    pub fn get_segments_path(&self) -> PathBuf {
        self.path.join(SEGMENTS)
    }

    /// The directory of the index.
    pub fn get_index_path(&self) -> PathBuf {
        self.path.join(INDEX)
    }

    /// The directory of the Raft log.
    pub fn get_log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    /// The directory of the index and the log that were last set aside.
    pub fn get_quarantine_path(&self) -> PathBuf {
        self.path.join(QUARANTINE)
    }

    /// Names this directory in the error of an operation on it.
    pub fn convert_io_error(&self, cause: io::Error) -> ServerError {
        ServerError::DirectoryIo { directory: self.path.clone(), cause }
    }

    /// Whether a release before format 6 would still accept this directory.
    pub fn has_old_format(&self) -> io::Result<bool> {
        let identity = fs::read(self.path.join(IDENTITY_FILE))?;
        Ok(!identity.starts_with(format!("format_version={FORMAT_VERSION}").as_bytes()))
    }

    /// Makes the releases before format 6 refuse this directory. They would take a converted log for empty.
    pub fn forbid_rollback(&self) -> io::Result<()> {
        self.check_location()?;
        self.replace_file(IDENTITY_FILE, &format_identity(&self.node_name))
    }

    /// Reads the stored peer addresses. They are only hints, so an unreadable file has none.
    pub fn read_peer_addresses(&self) -> Vec<String> {
        let content = fs::read_to_string(self.path.join(PEERS_FILE)).unwrap_or_default();
        content.lines().map(str::to_owned).collect()
    }

    /// Reads the history of the dashboard. It is dispensable, so an unreadable file counts as empty.
    pub fn read_history(&self) -> String {
        fs::read_to_string(self.path.join(HISTORY_FILE)).unwrap_or_default()
    }

    /// Replaces the history of the dashboard.
    pub fn write_history(&self, content: &str) -> io::Result<()> {
        self.replace_file(HISTORY_FILE, content)
    }

    /// Reads what [`Self::write_inode_record`] has stored.
    pub fn read_inode_record(&self) -> Option<String> {
        fs::read_to_string(self.path.join(INODE_FILE)).ok()
    }

    /// Stores the description of the files with which the node is a member.
    pub fn write_inode_record(&self, record: &str) -> io::Result<()> {
        if self.read_inode_record().as_deref() == Some(record) {
            return Ok(());
        }
        self.replace_file(INODE_FILE, record)
    }

    /// Replaces the stored peer addresses.
    pub fn write_peer_addresses(&self, addresses: &[String]) -> io::Result<()> {
        self.replace_file(PEERS_FILE, &addresses.join("\n"))
    }

    /// Stores `url`, unless the node has been a member with another one. With the wrong bucket, it
    /// would take every pack for lost, and upload packs that no other node finds.
    pub fn check_archive_url(&self, url: &str) -> Result<(), ServerError> {
        let map_error = |cause| self.convert_io_error(cause);
        match fs::read_to_string(self.path.join(ARCHIVE_URL_FILE)) {
            Ok(stored) if stored == url => Ok(()),
            Ok(stored) if !self.read_peer_addresses().is_empty() => {
                let problem = format!(
                    "was used with archive.url {stored:?}, but archive.url is {url:?}; restore the \
                     setting, or delete the file `{ARCHIVE_URL_FILE}` if all packs are at the new URL"
                );
                Err(ServerError::DirectoryMismatch { directory: self.path.clone(), problem })
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(map_error(error)),
            _ => self.replace_file(ARCHIVE_URL_FILE, url).map_err(map_error),
        }
    }

    /// Replaces the index and the log, which must be closed, with empty directories. Returns the
    /// directory that now holds them. It keeps those of earlier calls, unless the node `has_caught_up`.
    pub fn quarantine_metadata(&self, has_caught_up: bool) -> Result<PathBuf, ServerError> {
        let quarantine = || {
            self.check_location()?;
            // A link stays, so that erasure reports the files of its target.
            if has_caught_up && durable_fs::refuse_links(&self.get_quarantine_path()).is_ok() {
                durable_fs::remove_directory(&self.get_quarantine_path())?;
            }
            self.create_subdirectory(NEW_QUARANTINE)?;
            sync_directory(&self.path)?;
            self.prepare_subdirectories()
        };
        quarantine().map_err(|cause| self.convert_io_error(cause))?;
        Ok(self.get_quarantine_path())
    }

    /// Fails if the path no longer leads to the locked directory, whose files then only seem missing.
    fn check_location(&self) -> io::Result<()> {
        let identify = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        if self.path.join(LOCK_FILE).metadata().ok().map(identify)
            == Some(identify(self.lock.metadata()?))
        {
            return Ok(());
        }
        Err(io::Error::other("it was moved, deleted or unmounted while the node ran"))
    }

    /// Returns why the directory is not that of `node_name`. It claims an unused directory.
    fn check_identity(&self, node_name: &str) -> io::Result<Option<String>> {
        let identity = match fs::read(self.path.join(IDENTITY_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return self.claim(node_name),
            result => result?,
        };
        let identity = String::from_utf8_lossy(&identity);
        let get_field = |key| identity.lines().find_map(|line| line.strip_prefix(key));
        let is_known =
            |version| version == FORMAT_VERSION || OLD_FORMAT_VERSIONS.contains(&version);
        Ok(match (get_field("format_version="), get_field("node_name=")) {
            (Some(version), _) if !is_known(version) => Some(format!(
                "has format version {version}, but this program supports versions 3, 4 and 6"
            )),
            (Some(_), Some(name)) if name == node_name => None,
            (Some(_), Some(name)) => {
                Some(format!("belongs to node {name:?}, but the node name is {node_name:?}"))
            }
            _ => Some(format!(
                "has a damaged file `{IDENTITY_FILE}`; if it is the directory of node \
                 {node_name:?}, restore its content {:?}",
                format_identity(node_name)
            )),
        })
    }

    fn claim(&self, node_name: &str) -> io::Result<Option<String>> {
        // The engines delete files that they do not know.
        for name in [SEGMENTS, INDEX, LOG, QUARANTINE, NEW_QUARANTINE] {
            if self.has_files(name)? {
                return Ok(Some(format!(
                    "has files in `{name}`, but no file `{IDENTITY_FILE}`; use an empty directory"
                )));
            }
        }
        self.replace_file(IDENTITY_FILE, &format_identity(node_name))?;
        self.path.parent().map_or(Ok(()), sync_directory)?;
        Ok(None)
    }

    fn replace_file(&self, name: &str, content: &str) -> io::Result<()> {
        let temporary_path = self.path.join(format!("{name}.new"));
        durable_fs::replace_file(&self.path.join(name), &temporary_path, content, 0o666)
    }

    /// Completes a quarantine that has begun, and creates the missing subdirectories.
    fn prepare_subdirectories(&self) -> io::Result<()> {
        let new_quarantine = self.path.join(NEW_QUARANTINE);
        if new_quarantine.try_exists()? {
            for name in [LOG, INDEX] {
                ignore_not_found(fs::rename(self.path.join(name), new_quarantine.join(name)))?;
            }
            sync_directory(&new_quarantine)?;
            let (mut target, mut number) = (self.get_quarantine_path(), 1);
            while target.try_exists()? {
                number += 1;
                target = self.get_quarantine_path().join(number.to_string());
            }
            fs::rename(new_quarantine, &target)?;
            durable_fs::sync_parent(&target)?;
            sync_directory(&self.path)?;
        }
        for name in [SEGMENTS, INDEX, LOG] {
            self.create_subdirectory(name)?;
        }
        sync_directory(&self.path)
    }

    /// The data is not encrypted, and the operator may have created the parent with any mode.
    fn create_subdirectory(&self, name: &str) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(self.path.join(name))
    }

    /// Whether exactly one of the index and the log is empty, so that they do not belong together.
    pub fn has_partial_metadata(&self) -> Result<bool, ServerError> {
        let compare = || Ok(self.has_files(INDEX)? != self.has_files(LOG)?);
        compare().map_err(|cause| self.convert_io_error(cause))
    }

    /// Whether the directory has segments, or the quarantine of a member. Unreadable ones count.
    pub fn has_member_files(&self) -> bool {
        let is_segment = |name: &str| matches!(FileName::parse(name), Some(FileName::Segment(_)));
        let has_segments = fs::read_dir(self.get_segments_path()).map_or(true, |mut files| {
            files.any(|file| {
                file.map_or(true, |file| file.file_name().to_str().is_some_and(is_segment))
            })
        });
        let exists = |name| self.path.join(name).try_exists().unwrap_or(true);
        has_segments || (exists(QUARANTINE) && exists(PEERS_FILE))
    }

    fn has_files(&self, subdirectory: &str) -> io::Result<bool> {
        let files = fs::read_dir(self.path.join(subdirectory));
        match files.and_then(|mut files| files.next().transpose()) {
            Ok(file) => Ok(file.is_some()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => {
                Err(io::Error::new(error.kind(), format!("cannot list `{subdirectory}`: {error}")))
            }
        }
    }
}

fn format_identity(node_name: &str) -> String {
    format!("format_version={FORMAT_VERSION}\nnode_name={node_name}\n")
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn open_refuses_directories_of_others() {
        let cases = [
            (IDENTITY_FILE, "format_version=3\nnode_name=b\n", "belongs to node \"b\""),
            (IDENTITY_FILE, "format_version=5\n", "has format version 5"),
            (IDENTITY_FILE, "format_version=2\nnode_name=a\n", "has format version 2"),
            (IDENTITY_FILE, "", "damaged file `identity`"),
            ("log/messages", "text", "has files in `log`"),
        ];
        for (file_name, content, expected) in cases {
            let root = tempfile::tempdir().unwrap();
            fs::create_dir(root.path().join(LOG)).unwrap();
            fs::write(root.path().join(file_name), content).unwrap();
            let error = DataDirectory::open(root.path(), "a").unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
            assert_eq!(fs::read_to_string(root.path().join(file_name)).unwrap(), content);
        }
    }

    #[test]
    fn member_keeps_its_archive_url() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), "a").unwrap();
        for url in ["s3://mistyped", "s3://first"] {
            directory.check_archive_url(url).unwrap();
        }
        directory.write_peer_addresses(&["127.0.0.1:1".into()]).unwrap();
        let error = directory.check_archive_url("s3://second").unwrap_err().to_string();
        assert!(error.contains("s3://first") && error.contains("s3://second"), "{error}");
        directory.check_archive_url("s3://first").unwrap();
        fs::remove_file(root.path().join(ARCHIVE_URL_FILE)).unwrap();
        directory.check_archive_url("s3://second").unwrap();
    }

    #[test]
    fn open_waits_for_the_lock_of_an_exiting_process() {
        let root = tempfile::tempdir().unwrap();
        let first = DataDirectory::open(root.path(), "a").unwrap();
        std::thread::scope(|scope| {
            let second = scope.spawn(|| DataDirectory::open(root.path(), "a"));
            std::thread::sleep(LOCK_POLL_INTERVAL);
            drop(first);
            second.join().unwrap().unwrap();
        });
    }

    #[test]
    fn lock_excludes_a_second_user_until_it_is_dropped() {
        let root = tempfile::tempdir().unwrap();
        let first = DataDirectory::open(root.path(), "a").unwrap();
        assert!(matches!(
            DataDirectory::open(root.path(), "a"),
            Err(ServerError::DirectoryInUse(_))
        ));
        drop(first);
        DataDirectory::open(root.path(), "a").unwrap();
    }

    #[test]
    fn quarantine_keeps_segments_and_earlier_metadata_until_the_node_has_caught_up() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), "a").unwrap();
        let quarantine_file = |file_name, has_caught_up| {
            for name in [SEGMENTS, INDEX, LOG] {
                fs::write(root.path().join(name).join(file_name), "").unwrap();
            }
            directory.quarantine_metadata(has_caught_up).unwrap()
        };
        quarantine_file("first", false);
        let quarantine = quarantine_file("second", false);
        for path in ["index/first", "log/first", "2/index/second", "2/log/second"] {
            assert!(quarantine.join(path).exists(), "{path}");
        }
        assert!(quarantine_file("third", true).join("index/third").exists());
        let count_files = |name| fs::read_dir(root.path().join(name)).unwrap().count();
        let names = [SEGMENTS, INDEX, LOG, QUARANTINE, "quarantine/index", "quarantine/log"];
        assert_eq!(names.map(count_files), [3, 0, 0, 2, 1, 1]);
    }

    #[test]
    fn later_quarantine_keeps_a_link_to_earlier_metadata() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), "a").unwrap();
        let link = directory.quarantine_metadata(false).unwrap().join(INDEX);
        fs::remove_dir(&link).unwrap();
        let target = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(target.path(), &link).unwrap();
        fs::write(root.path().join("index/second"), "").unwrap();
        let quarantine = directory.quarantine_metadata(true).unwrap();
        assert!(link.is_symlink());
        assert!(quarantine.join("2/index/second").exists());
    }

    #[test]
    fn unreadable_subdirectory_does_not_count_as_empty() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), "a").unwrap();
        fs::remove_dir(directory.get_log_path()).unwrap();
        // Unlike a permission, a cyclic link also stops the superuser.
        std::os::unix::fs::symlink(LOG, directory.get_log_path()).unwrap();
        let error = directory.has_partial_metadata().unwrap_err().to_string();
        assert!(error.contains("cannot list `log`"), "{error}");
    }

    #[test]
    fn quarantine_does_not_recreate_a_moved_directory() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("node");
        let directory = DataDirectory::open(&path, "a").unwrap();
        fs::rename(&path, root.path().join("moved")).unwrap();
        assert!(directory.quarantine_metadata(false).is_err());
        assert!(!path.exists());
    }

    #[test]
    fn open_completes_an_interrupted_quarantine() {
        let root = tempfile::tempdir().unwrap();
        drop(DataDirectory::open(root.path(), "a").unwrap());
        fs::write(root.path().join("index/table"), "").unwrap();
        fs::create_dir(root.path().join(NEW_QUARANTINE)).unwrap();
        fs::rename(root.path().join(LOG), root.path().join(NEW_QUARANTINE).join(LOG)).unwrap();
        DataDirectory::open(root.path(), "a").unwrap();
        assert!(root.path().join("quarantine/index/table").exists());
        assert!(!root.path().join("index/table").exists());
    }
}
