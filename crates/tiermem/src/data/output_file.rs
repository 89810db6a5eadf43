//! The file of `get --output`.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, Seek, Write};
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures::TryStreamExt;
use rustix::fs::{FallocateFlags, XattrFlags, fallocate, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use tiermem_client::Download;

use crate::output::StdoutClosed;
use crate::signal::listen_for_signals;

const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

enum Destination {
    /// A regular file, which need not exist.
    File(PathBuf),
    /// An inherited descriptor, such as that of /dev/stdout.
    Descriptor(RawFd),
    /// A device, a pipe, or a descriptor of another process.
    Stream,
}

/// Follows the symbolic links of `path`.
fn resolve_destination(path: &Path) -> io::Result<Destination> {
    // This fails for a cycle of links.
    let is_stream = path.try_exists()? && !path.is_file();
    let mut path = std::path::absolute(path)?;
    while path.is_symlink() {
        let directory = path.parent().unwrap_or(&path).canonicalize()?;
        if directory.starts_with("/proc") {
            let number = path.file_name().and_then(|name| name.to_str()?.parse().ok());
            let is_own = directory == Path::new("/proc/self/fd").canonicalize()?;
            return Ok(number
                .filter(|_| is_own)
                .map_or(Destination::Stream, Destination::Descriptor));
        }
        path = directory.join(path.read_link()?);
    }
    Ok(if is_stream { Destination::Stream } else { Destination::File(path) })
}

/// Unlike a file that is opened again, the duplicate shares the offset of the descriptor.
#[allow(unsafe_code, reason = "no safe wrapper takes the number of an inherited descriptor")]
fn duplicate_descriptor(number: RawFd) -> io::Result<File> {
    // SAFETY: /proc has listed the descriptor, and this process closes no inherited one.
    Ok(unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned()?.into())
}

async fn write_download(mut download: Download, mut file: &File) -> Result<()> {
    while let Some(chunk) = download.try_next().await? {
        file.write_all(&chunk)?;
    }
    Ok(())
}

/// A regular file appears or changes only when the download is complete.
pub async fn save_download(download: Download, path: &Path) -> Result<()> {
    match resolve_destination(path)? {
        Destination::File(path) => replace_file(download, &path).await,
        Destination::Stream => {
            let file = File::options().write(true).append(path.is_file()).open(path)?;
            write_download(download, &file).await
        }
        Destination::Descriptor(number) => {
            let result = write_download(download, &duplicate_descriptor(number)?).await;
            result.map_err(|error| match error.downcast_ref().map(io::Error::kind) {
                Some(io::ErrorKind::BrokenPipe) if number == 1 => StdoutClosed.into(),
                _ => error,
            })
        }
    }
}

/// Gives `file` the owner, the group, the ACL and the mode of the file at `source_path`.
fn copy_access_rights(source_path: &Path, source: &Metadata, file: &File) -> io::Result<()> {
    let current = file.metadata()?;
    if (source.uid(), source.gid()) != (current.uid(), current.gid()) {
        fchown(file, Some(source.uid()), Some(source.gid()))?;
    }
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    let result = match getxattr(source_path, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(length) => fsetxattr(file, ACL_ATTRIBUTE, &acl[..length], XattrFlags::empty()),
        // `file` may have inherited one from its directory.
        Err(Errno::NODATA) => fremovexattr(file, ACL_ATTRIBUTE),
        Err(error) => Err(error),
    };
    match result {
        Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => file.set_permissions(source.permissions()),
        Err(error) => Err(error.into()),
    }
}

async fn replace_file(download: Download, path: &Path) -> Result<()> {
    let (existing, interrupted) = (path.metadata().ok(), listen_for_signals()?);
    let mut temporary = tempfile::Builder::new()
        .prefix(".tiermem-")
        .permissions(Permissions::from_mode(if existing.is_some() { 0o600 } else { 0o666 }))
        .tempfile_in(path.parent().unwrap_or(path))?;
    // A user who may not give a new file those rights writes into the existing one.
    let kept_file = existing
        .filter(|existing| copy_access_rights(path, existing, temporary.as_file()).is_err())
        .map(|_| File::options().write(true).open(path))
        .transpose()?;
    tokio::select! {
        result = write_download(download, temporary.as_file()) => result?,
        signal = interrupted => return Err(signal.into()),
    }
    if let Some(mut file) = kept_file {
        // A full disk must fail the copy before its first change.
        let length = temporary.stream_position()?;
        match fallocate(&file, FallocateFlags::KEEP_SIZE, 0, length.max(1)) {
            Ok(()) | Err(Errno::NOTSUP) => {}
            Err(error) => return Err(error.into()),
        }
        temporary.rewind()?;
        io::copy(&mut temporary, &mut file)?;
        file.set_len(length)?;
        return Ok(file.sync_all()?);
    }
    temporary.as_file().sync_all()?;
    temporary.persist(path).map_err(|failure| failure.error)?;
    Ok(tiermem_proto::durable_fs::sync_parent(path)?)
}
