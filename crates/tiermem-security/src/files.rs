//! Reads the files of credentials.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{StatVfsMountFlags, statfs, statvfs};

use crate::{SecurityError, Token};

const TMPFS_MAGIC: i128 = 0x0102_1994;

pub(crate) fn create_io_error(path: &Path, cause: io::Error) -> SecurityError {
    // A token that was given instead of a path must stay out of the error.
    if path.iter().any(|part| Token::parse(&part.to_string_lossy(), "").is_ok()) {
        return SecurityError::invalid("a token", "was given where a path is expected");
    }
    SecurityError::Io { path: path.to_owned(), cause }
}

pub(crate) fn read_file(path: &Path) -> Result<String, SecurityError> {
    let text = fs::read_to_string(path).map_err(|cause| create_io_error(path, cause))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub(crate) fn read_private_file(path: &Path) -> Result<String, SecurityError> {
    check_private_file(path)?;
    read_file(path)
}

/// Refuses a file that all users of the machine can access.
pub(crate) fn check_private_file(path: &Path) -> Result<(), SecurityError> {
    let metadata = fs::metadata(path).map_err(|cause| create_io_error(path, cause))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o007 == 0 || is_on_secret_volume(path) {
        return Ok(());
    }
    let problem = format!("has mode {mode:04o}, which admits all users; run `chmod 600` on it");
    Err(SecurityError::invalid(path.display(), problem))
}

/// Kubernetes mounts a Secret as a read-only tmpfs that only its pod sees, with mode 0644.
fn is_on_secret_volume(path: &Path) -> bool {
    statfs(path).is_ok_and(|volume| i128::from(volume.f_type) == TMPFS_MAGIC)
        && statvfs(path).is_ok_and(|volume| volume.f_flag.contains(StatVfsMountFlags::RDONLY))
}
