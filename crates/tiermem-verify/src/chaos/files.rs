//! Copies and damages the files of a server.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::SliceRandom;

/// Lists the files below `directory` in order. A running server may delete some in the meantime.
pub(super) fn list_files(directory: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => files.extend(list_files(&entry.path())),
            Ok(metadata) => files.push((entry.path(), metadata)),
            Err(_) => {}
        }
    }
    files.sort_by(|left, right| left.0.cmp(&right.0));
    files
}

/// The allocated bytes of all files below `directory`.
pub(super) fn measure_disk_usage(directory: &Path) -> u64 {
    list_files(directory).iter().map(|(_, metadata)| metadata.blocks() * 512).sum()
}

/// Makes `target` a copy of `source`, which nothing may write to.
pub(super) fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    if target.try_exists()? {
        fs::remove_dir_all(target)?;
    }
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = target.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// A file to damage. The open handle keeps its inode number from being reused.
pub(super) struct TargetFile {
    pub path: PathBuf,
    file: File,
}

impl TargetFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.to_owned(), file: File::options().read(true).write(true).open(path)? })
    }

    /// Chooses a file below `directory` and the offset of a byte in it. The byte is not zero, which
    /// excludes padding and preallocated space.
    pub fn choose_byte(directory: &Path, random: &mut impl Rng) -> Option<(Self, u64)> {
        let mut files = list_files(directory);
        files.shuffle(random);
        let (target, content, length) = files.iter().find_map(|(path, _)| {
            let (target, content) = (Self::open(path).ok()?, fs::read(path).ok()?);
            let length = content.iter().rposition(|byte| *byte != 0)? + 1;
            Some((target, content, length))
        })?;
        let start = random.random_range(0..length);
        let offset = (start..length).find(|offset| content[*offset] != 0)?;
        Some((target, offset as u64))
    }

    pub fn flip_bit(&self, offset: u64, bit: u8) -> io::Result<()> {
        let mut byte = [0];
        if self.file.read_at(&mut byte, offset)? == 1 {
            self.file.write_all_at(&[byte[0] ^ 1 << bit], offset)?;
        }
        Ok(())
    }

    pub fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    /// Whether the file has been deleted, replaced or moved.
    pub fn is_discarded(&self) -> bool {
        match (fs::metadata(&self.path), self.file.metadata()) {
            (Ok(current), Ok(original)) => current.ino() != original.ino(),
            _ => true,
        }
    }
}
