//! Writes a new file sequentially, past the page cache.
//!
//! Buffered writes cost several times the CPU time, and their fsync would queue a whole object at
//! once, ahead of the reads of the nodes that share the disk. See `journal/design/wave.md`.

use std::fs::File;
use std::io::{self, Write};

const BLOCK_BYTES: usize = 4096;
const BUFFER_BYTES: usize = 256 << 10;

pub(crate) static SWITCHED_BYTES: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("WAVE_CHUNK").map_or(BUFFER_BYTES, |text| text.parse().unwrap()));

pub(crate) struct DirectWriter {
    file: File,
    /// The unwritten bytes, from the block-aligned index `start`. It is never reallocated.
    buffer: Vec<u8>,
    start: usize,
}

impl DirectWriter {
    /// Prepares the empty `file` for `size` bytes.
    pub fn new(file: File, size: u64) -> io::Result<Self> {
        let mut buffer = Vec::<u8>::with_capacity(BUFFER_BYTES + BLOCK_BYTES);
        let start = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        buffer.resize(start, 0);
        // A write that extends a file also updates its inode in the journal.
        file.set_len(size)?;
        set_direct(&file, true)?;
        Ok(Self { file, buffer, start })
    }

    pub fn append_data(&mut self, mut data: &[u8]) -> io::Result<()> {
        while !data.is_empty() {
            let free_length = self.start + *SWITCHED_BYTES - self.buffer.len();
            let (piece, remainder) = data.split_at(free_length.min(data.len()));
            self.buffer.extend_from_slice(piece);
            if piece.len() == free_length {
                self.write_buffer()?;
            }
            data = remainder;
        }
        Ok(())
    }

    /// Writes the tail, which need not fill a block.
    pub fn finish(mut self) -> io::Result<()> {
        set_direct(&self.file, false)?;
        self.write_buffer()
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer[self.start..])?;
        self.buffer.truncate(self.start);
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn set_direct(file: &File, is_direct: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_setfl};
    Ok(fcntl_setfl(file, if is_direct { OFlags::DIRECT } else { OFlags::empty() })?)
}

#[cfg(not(target_os = "linux"))]
fn set_direct(_file: &File, _is_direct: bool) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_has_exactly_the_appended_bytes() {
        for size in [0, 1, BUFFER_BYTES, 2 * BUFFER_BYTES + 4097] {
            let expected: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
            let (file, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
            let mut writer = DirectWriter::new(file, size as u64).unwrap();
            expected.chunks(100_003).for_each(|data| writer.append_data(data).unwrap());
            writer.finish().unwrap();
            assert!(std::fs::read(&path).unwrap() == expected, "size={size}");
        }
    }
}
