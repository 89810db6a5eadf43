//! The data directory of a local cluster: its lock and the files that the launcher owns.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tiermem_proto::durable_fs;

use crate::error::{LaunchError, Result, describe_io};

pub(crate) const MANIFEST_FILE: &str = "cluster.json";
pub(crate) const CONFIG_FILE: &str = "config.generated.toml";
pub(crate) const LOG_DIRECTORY: &str = "logs";
const LAYOUT_FILE: &str = "layout.json";
const FORMAT_VERSION: u32 = 1;

/// The progress of the first start. It never decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Phase {
    /// No node has received `Init`, so the node count and the ports may still change.
    #[default]
    Created,
    /// `Init` may have taken effect.
    Initializing,
    /// `Init` is never called again.
    Initialized,
}

/// The facts that a reopened cluster must share with its previous run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub phase: Phase,
    /// `None` if the ports are random.
    pub base_port: Option<u16>,
    /// The gRPC port of each node.
    pub node_ports: Vec<u16>,
    pub archive_url: Option<String>,
    /// Used by a start that names none, so that it cannot turn authentication off.
    pub credentials_directory: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    content: T,
}

/// A locked data directory.
#[derive(Debug)]
pub(crate) struct Directory {
    /// Absolute, and valid UTF-8.
    path: PathBuf,
    lock: File,
    _temporary: Option<TempDir>,
}

impl Directory {
    /// Creates and locks `path`, or a temporary directory.
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let (path, temporary) = match path {
            Some(path) => (path.to_owned(), None),
            None => {
                let directory = TempDir::with_prefix("tiermem-")
                    .map_err(describe_io("create a directory in", &std::env::temp_dir()))?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        refuse_foreign_files(&path)?;
        durable_fs::create_directory(&path.join(LOG_DIRECTORY), 0o777)
            .map_err(describe_io("create the data directory", &path))?;
        let path = resolve_path("resolve the data directory", &path)?;
        let lock_path = path.join("lock");
        let lock = File::options().create(true).append(true).open(&lock_path);
        let lock = lock.map_err(describe_io("create", &lock_path))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path, lock, _temporary: temporary }),
            Err(TryLockError::WouldBlock) => Err(LaunchError::DirectoryInUse(path)),
            Err(TryLockError::Error(cause)) => Err(describe_io("lock", &lock_path)(cause)),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Replaces the file `name` atomically and durably.
    pub fn write_file(&self, name: &str, content: &str) -> Result<()> {
        let path = self.path.join(name);
        let staging_path = self.path.join(format!(".{name}.tmp"));
        durable_fs::replace_file(&path, &staging_path, content, 0o666)
            .map_err(describe_io("write", &path))
    }

    pub fn write_json(&self, name: &str, content: impl Serialize) -> Result<()> {
        let versioned = Versioned { format_version: FORMAT_VERSION, content };
        let text = serde_json::to_string_pretty(&versioned).expect("all paths are UTF-8");
        self.write_file(name, &(text + "\n"))
    }

    pub fn remove_manifest(&self) -> Result<()> {
        let path = self.path.join(MANIFEST_FILE);
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(describe_io("remove", &path)),
        }
    }

    pub fn write_layout(&self, layout: &Layout) -> Result<()> {
        self.write_json(LAYOUT_FILE, layout)
    }

    /// Returns the stored layout, or an empty one for a new directory.
    pub fn read_layout(&self) -> Result<Layout> {
        let path = self.path.join(LAYOUT_FILE);
        let reject = |reason: String| LaunchError::InvalidLayout { path: path.clone(), reason };
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => {
                let node_entries = fs::read_dir(self.path.join(crate::command::get_node_name(0)));
                if node_entries.is_ok_and(|mut entries| entries.next().is_some()) {
                    return Err(reject("it is missing, although node directories exist".into()));
                }
                return Ok(Layout::default());
            }
            result => result.map_err(describe_io("read", &path))?,
        };
        let Versioned { format_version, content } =
            serde_json::from_slice::<Versioned<serde_json::Value>>(&bytes)
                .map_err(|error| reject(error.to_string()))?;
        if format_version != FORMAT_VERSION {
            return Err(reject(format!(
                "its format_version is {format_version}, but this build reads {FORMAT_VERSION}"
            )));
        }
        serde_json::from_value(content).map_err(|error| reject(error.to_string()))
    }
}

/// The launcher writes its layout first. Without that, a file that it would replace is not its own.
fn refuse_foreign_files(directory: &Path) -> Result<()> {
    let paths = [MANIFEST_FILE, CONFIG_FILE].map(|name| directory.join(name));
    match paths.into_iter().find(|path| path.symlink_metadata().is_ok()) {
        Some(path) if !directory.join(LAYOUT_FILE).exists() => Err(LaunchError::InvalidLayout {
            path,
            reason: format!(
                "a start would replace it, but {LAYOUT_FILE} is missing, so it belongs to no local \
                 cluster; select another data directory"
            ),
        }),
        _ => Ok(()),
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        // Closing alone would leave the lock with a child that another thread is forking.
        let _ = self.lock.unlock();
    }
}

/// Returns the absolute form of the existing `path`, which `cluster.json` needs in UTF-8.
pub(crate) fn resolve_path(action: &'static str, path: &Path) -> Result<PathBuf> {
    let resolved = path.canonicalize().map_err(describe_io(action, path))?;
    match resolved.to_str() {
        Some(_) => Ok(resolved),
        None => Err(LaunchError::InvalidOptions(format!("the path {resolved:?} is not UTF-8"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_layout_rejects_directories_that_it_cannot_interpret() {
        let cases = [
            (LAYOUT_FILE, r#"{"format_version": 2}"#, "format_version is 2"),
            (LAYOUT_FILE, r#"{"format_version": 1}"#, "missing field"),
            (LAYOUT_FILE, "", "EOF"),
            ("node-1/identity", "", "missing, although node directories exist"),
        ];
        for (file_name, content, expected) in cases {
            let directory = Directory::open(None).unwrap();
            fs::create_dir(directory.path().join("node-1")).unwrap();
            fs::write(directory.path().join(file_name), content).unwrap();
            let message = directory.read_layout().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
