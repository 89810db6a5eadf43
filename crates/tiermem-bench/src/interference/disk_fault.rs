//! Caps the disk operations of one process with a cgroup.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const CAPPED_IOPS: u32 = 100;

/// A cgroup whose processes get `CAPPED_IOPS` reads and as many writes each second. It must be
/// dropped after its processes have exited.
pub struct DiskCap {
    directory: PathBuf,
    /// `MAJOR:MINOR`
    device: String,
}

impl DiskCap {
    /// Creates an empty child of the cgroup `parent`, for the device of `data_directory`.
    pub fn create(parent: &Path, data_directory: &Path) -> Result<Self> {
        let existing_path = data_directory.ancestors().find(|path| path.exists());
        let device = fs::metadata(existing_path.unwrap_or(Path::new(".")))?.dev();
        let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        let directory = parent.join(format!("tiermem-bench-{}", std::process::id()));
        fs::create_dir(&directory).with_context(|| format!("cannot create {directory:?}"))?;
        let cap = Self { directory, device };
        cap.set_limit(CAPPED_IOPS)?;
        Ok(cap)
    }

    pub fn add_process(&self, pid: u32) -> Result<()> {
        self.write_setting("cgroup.procs", pid.to_string())
    }

    pub fn lift_limit(&self) -> Result<()> {
        self.set_limit(u32::MAX)
    }

    fn set_limit(&self, iops: u32) -> Result<()> {
        let device = &self.device;
        if self.directory.join("io.max").exists() {
            return self.write_setting("io.max", format!("{device} riops={iops} wiops={iops}"));
        }
        self.write_setting("blkio.throttle.read_iops_device", format!("{device} {iops}"))?;
        self.write_setting("blkio.throttle.write_iops_device", format!("{device} {iops}"))
    }

    /// The file is never created, so that a directory that is no cgroup gives an error.
    fn write_setting(&self, name: &str, value: String) -> Result<()> {
        let path = self.directory.join(name);
        let file = fs::OpenOptions::new().write(true).open(&path);
        let result = file.and_then(|mut file| std::io::Write::write_all(&mut file, value.as_ref()));
        result.with_context(|| format!("cannot write {value:?} to {path:?}"))
    }
}

impl Drop for DiskCap {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.directory) {
            eprintln!("warning: cannot remove the cgroup {:?}: {error}", self.directory);
        }
    }
}
