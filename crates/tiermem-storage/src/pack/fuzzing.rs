//! Fuzz tests of the pack format. The target repairs the checksums of its input.

use bytes::Bytes;
use object_store::path::Path;
use tiermem_fuzz::{fuzz_bytes, fuzz_text};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{BootId, Epoch, GroupKey, PackId, PayloadId, ShardId};

use super::format::{FOOTER_BYTES, Footer, PackBuilder, format_pack_path, parse_pack_path};
use crate::Payload;

const BOOT: BootId = BootId([1; 16]);
const PACK: PackId = PackId { shard: ShardId(1), epoch: Epoch(2), boot: BOOT, ordinal: 3 };

#[test]
fn fuzz_pack() {
    let mut builder = PackBuilder::default();
    for group in ["a", "a", "b"] {
        let (id, data) = (PayloadId { boot: BOOT, sequence: 1 }, Bytes::from_static(b"data"));
        let payload = Payload { id, checksum: compute_checksum(&data), data };
        builder.add(&GroupKey::new("t", "n", group), payload).unwrap();
    }
    fuzz_bytes(&[Bytes::from(builder.finish(PACK).0)], |input| {
        let (path, mut bytes) = (Path::from("pack"), input.to_vec());
        if let Some(footer) = bytes.last_chunk_mut::<FOOTER_BYTES>() {
            let checksum = compute_checksum(&footer[..16]);
            footer[16..20].copy_from_slice(&checksum.to_le_bytes());
        }
        let Ok(mut footer) = Footer::decode(&path, &bytes) else { return false };
        let range = footer.directory_offset as usize..bytes.len() - FOOTER_BYTES;
        let Some(directory) = bytes.get(range) else { return false };
        footer.directory_checksum = compute_checksum(directory);
        let Ok(entries) = footer.decode_directory(&path, PACK, directory) else { return false };
        for entry in entries {
            assert!(entry.extent.offset + u64::from(entry.extent.size) <= footer.directory_offset);
        }
        true
    });
}

#[test]
fn fuzz_pack_path() {
    fuzz_text(&[format_pack_path(BOOT, PACK).to_string()], |text| {
        Path::parse(text).is_ok_and(|path| parse_pack_path(BOOT, PACK.shard, &path).is_some())
    });
}
