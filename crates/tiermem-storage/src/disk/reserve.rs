//! Disk space that the Raft log keeps for the moment at which other files fill its device.
//!
//! Leaders learn of that about a second later, and cannot refuse a commit once they have proposed it.
//! The log therefore takes its space from this reserve, in steps that it uses at once. The file has no
//! name, so it ends with the process.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

const RELEASE_STEP_BYTES: u64 = 256 << 10;
/// Segments leave a headroom on the device, and commits leave twice that, so that compaction can
/// rewrite a segment of up to 64 MiB. A headroom of 96 MiB or more fits the reserve too. This value
/// keeps the space of compaction for each smaller one.
const MIN_FREE_BYTES: u64 = 160 << 20;

/// Whether the log may take `growth_bytes` before it needs them.
pub(crate) fn allows_reservation(free_bytes: u64, growth_bytes: u64) -> bool {
    free_bytes >= MIN_FREE_BYTES + growth_bytes
}

#[derive(Default)]
pub(crate) struct SpaceReserve(Mutex<Option<File>>);

impl SpaceReserve {
    /// Grows to `size_bytes` in `directory`, if the file system then still has `MIN_FREE_BYTES`.
    pub fn allocate_space(&self, directory: impl AsRef<Path>, size_bytes: u64) -> io::Result<()> {
        let mut guard = self.0.lock();
        let file = match &mut *guard {
            Some(file) => file,
            None => guard
                .insert(File::options().write(true).custom_flags(libc::O_TMPFILE).open(directory)?),
        };
        let (length, device) = (file.metadata()?.len(), fstatvfs(&*file)?);
        let free_bytes = device.f_bavail.saturating_mul(device.f_frsize);
        if length < size_bytes
            && allows_reservation(free_bytes, size_bytes - length)
            && let Err(error) =
                fallocate(&*file, FallocateFlags::empty(), length, size_bytes - length)
        {
            // A failed call may have taken all space below a quota.
            file.set_len(length)?;
            return Err(error.into());
        }
        Ok(())
    }

    /// Runs `write`, and repeats it with released space while it fails for a lack of that.
    pub fn run_write<T>(&self, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) && self.release_step().is_some() => {}
                result => return result,
            }
        }
    }

    pub fn release_all(&self) {
        *self.0.lock() = None;
    }

    /// Returns `None` if it has released nothing.
    fn release_step(&self) -> Option<()> {
        let guard = self.0.lock();
        let file = guard.as_ref()?;
        let length = file.metadata().ok()?.len();
        (length > 0).then(|| file.set_len(length.saturating_sub(RELEASE_STEP_BYTES)))?.ok()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn reserve_leaves_compaction_the_space_for_one_segment() {
        for headroom_mib in 32..=1024 {
            let free_mib = (2 * headroom_mib..4096)
                .find(|free_mib| super::allows_reservation(free_mib << 20, 32 << 20))
                .unwrap();
            let compaction_mib = free_mib - 32 - headroom_mib;
            assert!(compaction_mib >= headroom_mib.min(64), "headroom_mib={headroom_mib}");
        }
    }
}
