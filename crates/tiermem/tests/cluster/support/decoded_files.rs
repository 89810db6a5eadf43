//! Searches files together with their decompressed blocks and frames.

use std::path::{Path, PathBuf};

use memchr::memmem::{find, find_iter};

use super::files::list_files;

/// The header of a block of `lsm-tree` has its magic bytes, a type, a checksum of 16 bytes, the stored
/// and the uncompressed size, and a checksum of 4 bytes.
const INDEX_MAGIC: &[u8] = b"LSM\x03";
const INDEX_SIZES_OFFSET: usize = 21;
const INDEX_HEADER_BYTES: usize = 33;
const BACKUP_FORMAT_VERSION: u8 = 1;

fn read_size(content: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*content.get(offset..)?.first_chunk()?) as usize)
}

/// Includes the overwritten and deleted rows, which a scan of the index hides.
fn decompress_index_blocks(content: &[u8]) -> Vec<Vec<u8>> {
    let decompress = |start: usize| {
        let block = &content[start..];
        let data = block.get(INDEX_HEADER_BYTES..)?.get(..read_size(block, INDEX_SIZES_OFFSET)?)?;
        lz4_flex::decompress(data, read_size(block, INDEX_SIZES_OFFSET + 4)?).ok()
    };
    find_iter(content, INDEX_MAGIC).filter_map(decompress).collect()
}

/// A block does not store its compressed size, so each is tried.
fn decompress_backup_blocks(mut content: &[u8]) -> Vec<Vec<u8>> {
    let mut blocks = Vec::new();
    while let [BACKUP_FORMAT_VERSION, _, _, _, 0, data @ ..] = content {
        let mut block = vec![0; read_size(content, 1).unwrap()];
        let is_complete = |end: &usize| {
            lz4_flex::decompress_into(&data[..*end], &mut block).ok() == Some(block.len())
        };
        let Some(end) = (1..=data.len()).find(is_complete) else { break };
        blocks.push(block);
        content = &data[end..];
    }
    blocks
}

/// Lists the files below `directory` that contain one of `patterns`, compressed or not.
pub fn find_decoded_files(directory: &Path, patterns: &[&[u8]]) -> Vec<PathBuf> {
    let mut paths = list_files(directory);
    paths.retain(|path| {
        let content = std::fs::read(path).unwrap_or_default();
        let mut parts = decompress_index_blocks(&content);
        if find(&content, b"/backups/").is_some() {
            parts.extend(decompress_backup_blocks(&content));
        }
        parts.extend(tiermem_compression::decompress_embedded_frames(&content));
        parts.push(content);
        parts.iter().any(|part| patterns.iter().any(|pattern| find(part, pattern).is_some()))
    });
    paths
}
