//! Measures the space that segments take in the file system, independently of their catalog.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::disk::FileName;

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;

pub(crate) fn get_allocated_bytes(metadata: &std::fs::Metadata) -> u64 {
    metadata.blocks() * STAT_BLOCK_BYTES
}

/// The blocks of all segments in `directory`, without holes and spare files. It blocks.
pub fn measure_allocated_segment_bytes(directory: &Path) -> io::Result<u64> {
    let mut total_bytes = 0;
    for entry in directory.read_dir()? {
        let entry = entry?;
        if let Some(FileName::Segment(_)) = entry.file_name().to_str().and_then(FileName::parse) {
            match entry.metadata() {
                Ok(metadata) => total_bytes += get_allocated_bytes(&metadata),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(total_bytes)
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, NodeId, SegmentId};

    use super::*;

    #[test]
    fn holes_and_spare_files_do_not_count() {
        let directory = tempfile::tempdir().unwrap();
        let id = SegmentId { node: NodeId(1), boot: BootId::default(), sequence: 1 };
        let data = Vec::from_iter((0..1 << 20).map(|index: u32| (index % 251) as u8));
        let [segment, spare] = [FileName::Segment(id), FileName::Spare(id)]
            .map(|name| directory.path().join(name.to_string()));
        [&segment, &spare].into_iter().for_each(|path| std::fs::write(path, &data).unwrap());
        std::fs::File::options().write(true).open(segment).unwrap().set_len(64 << 20).unwrap();
        let allocated_bytes = measure_allocated_segment_bytes(directory.path()).unwrap();
        assert!((1..2 << 20).contains(&allocated_bytes), "allocated_bytes={allocated_bytes}");
    }
}
