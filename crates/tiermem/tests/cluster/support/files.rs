//! Searches the directories of running processes.

use std::path::{Path, PathBuf};

/// Lists the files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths =
        std::fs::read_dir(directory).into_iter().flatten().flatten().map(|file| file.path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Lists the files below `directory` that contain `bytes`.
pub fn find_files(directory: &Path, bytes: &[u8]) -> Vec<PathBuf> {
    let mut paths = list_files(directory);
    paths.retain(|path| {
        std::fs::read(path).is_ok_and(|content| memchr::memmem::find(&content, bytes).is_some())
    });
    paths
}
