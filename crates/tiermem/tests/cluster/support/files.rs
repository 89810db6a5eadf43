//! Searches the directories of running processes.

use std::path::{Path, PathBuf};

/// Lists the files below `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths =
        std::fs::read_dir(directory).into_iter().flatten().flatten().map(|file| file.path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// A file that has been deleted counts as empty.
pub fn measure_file(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}

/// Sums the sizes of the files below `directory`.
pub fn measure_directory(directory: &Path) -> u64 {
    list_files(directory).iter().map(|path| measure_file(path)).sum()
}

/// Lists the files below `directory` that contain `bytes`.
pub fn find_files(directory: &Path, bytes: &[u8]) -> Vec<PathBuf> {
    let mut paths = list_files(directory);
    paths.retain(|path| {
        std::fs::read(path).is_ok_and(|content| memchr::memmem::find(&content, bytes).is_some())
    });
    paths
}
