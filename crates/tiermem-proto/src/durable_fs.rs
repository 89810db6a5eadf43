//! File operations whose effect survives a power loss once they return. They block.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

/// Makes the creations, renames and deletions of the entries of `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Makes the creation, the rename or the deletion of `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), sync_directory)
}

/// Creates `directory` and its missing ancestors, each with the permissions `mode`.
pub fn create_directory(directory: &Path, mode: u32) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Fails if any entry below `directory` is a symbolic link, whose target [`remove_directory`] would leave.
pub fn refuse_links(directory: &Path) -> io::Result<()> {
    if !directory.try_exists()? {
        return Ok(());
    }
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_symlink() {
            let path = path.display();
            let message = format!("{path} is a symbolic link; delete it and its old files");
            return Err(io::Error::other(message));
        }
        if path.is_dir() {
            refuse_links(&path)?;
        }
    }
    Ok(())
}

/// Deletes `directory` with its contents. An absent one is not an error.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => sync_parent(directory),
    }
}

/// Creates or replaces the file `path` atomically. The content is first written to
/// `temporary_path`, which must be in the same directory and gets the permissions `mode`.
pub fn replace_file(
    path: &Path,
    temporary_path: &Path,
    content: &(impl AsRef<[u8]> + ?Sized),
    mode: u32,
) -> io::Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(mode).open(temporary_path)?;
    file.write_all(content.as_ref())?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    sync_parent(path)
}
