//! The stored form of a backup.
//!
//! Rows, manifests and cluster maps are stored as blocks. A block is one payload of a pack, which
//! gives it a checksum. It has the format version, then an LZ4 block with a `postcard` value.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiermem_control::ClusterMap;
use tiermem_proto::codec::{self, Extension};
use tiermem_proto::{BackupObjectKind, GroupKey, KeyRange, PackId, PayloadId};
use tiermem_storage::pack::{PackBuilder, PackStore};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Payload, Result, StorageError};

const FORMAT_VERSION: u8 = 1;
/// LZ4 cannot compress further, so a larger stated size is invalid.
const MAX_COMPRESSION_RATIO: usize = 255;

/// The last block of the manifest object of a shard. Its other blocks are `WriteBatch` values, as are
/// all blocks of a row object.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// The cluster time of the copied state.
    pub time_us: u64,
    /// The counter in the copied state.
    pub counter: u64,
    pub range: KeyRange,
    /// A restore needs a backup of the cluster map with at least this number.
    pub map_version: u64,
    /// The objects whose rows precede those of the manifest object, in the order of their writes.
    pub row_objects: Vec<PackId>,
    /// The payload bytes in each payload pack to which a row refers.
    pub pack_sizes: BTreeMap<PackId, u64>,
    pub extension: Extension<ManifestExtension>,
}

/// The fields that a manifest of format 4 lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ManifestExtension {
    /// The manifests that discarded histories of the cluster had written as this shard. A restore
    /// prefers any other manifest, whatever their numbers are.
    pub superseded_manifests: Vec<PackId>,
}

/// The only block of a backup of the control group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ControlManifest {
    pub time_us: u64,
    pub state: ClusterMap,
}

fn encode_block(value: &impl Serialize) -> Bytes {
    let compressed = lz4_flex::compress_prepend_size(&codec::encode_large(value));
    [&[FORMAT_VERSION], &compressed[..]].concat().into()
}

/// Appends `value` to `builder` as one block.
pub(crate) fn add_block(builder: &mut PackBuilder, value: &impl Serialize) {
    let data = encode_block(value);
    let id = PayloadId { boot: Default::default(), sequence: builder.payload_bytes() };
    let payload = Payload { id, checksum: codec::compute_checksum(&data), data };
    builder.add(&GroupKey::new("", "", ""), payload).expect("the checksum is that of the block");
}

/// Decodes a `block` of `object`.
pub(crate) fn decode_block<T: DeserializeOwned>(object: PackId, block: &[u8]) -> Result<T> {
    let create_error = |cause: &dyn std::fmt::Display| {
        StorageError::Corrupt(format!("cannot decode the backup object {object:?}: {cause}"))
    };
    let (version, compressed) = block.split_first().unwrap_or((&0, &[]));
    if *version != FORMAT_VERSION {
        return Err(create_error(&format_args!(
            "it has format version {version}, but this build reads version {FORMAT_VERSION}"
        )));
    }
    let (size, compressed) =
        lz4_flex::block::uncompressed_size(compressed).map_err(|error| create_error(&error))?;
    let encoded = lz4_flex::decompress(compressed, size.min(MAX_COMPRESSION_RATIO * block.len()));
    codec::decode(&encoded.map_err(|error| create_error(&error))?)
        .map_err(|error| create_error(&error))
}

/// Reads the last `max_count` blocks of `object`.
async fn read_blocks(packs: &PackStore, object: PackId, max_count: usize) -> Result<Vec<Bytes>> {
    let entries = packs.read_directory(object).await?;
    let selected = &entries[entries.len().saturating_sub(max_count)..];
    let extents = Vec::from_iter(selected.iter().map(|entry| entry.extent));
    packs.read(object, &extents, Priority::Repair).await
}

/// Reads the blocks with the rows of a row object or a manifest object.
pub(crate) async fn read_row_blocks(packs: &PackStore, object: PackId) -> Result<Vec<Bytes>> {
    let mut blocks = read_blocks(packs, object, usize::MAX).await?;
    if is_manifest(&object) {
        blocks.pop();
    }
    Ok(blocks)
}

/// Whether `object` ends with a manifest.
pub(crate) fn is_manifest(object: &PackId) -> bool {
    object.get_backup_kind() == Some(BackupObjectKind::Manifest)
}

/// Reads the last block of `object`.
pub(crate) async fn read_manifest<T: DeserializeOwned>(
    packs: &PackStore,
    object: PackId,
) -> Result<T> {
    decode_block(object, &read_blocks(packs, object, 1).await?.pop().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BackupObjectKind, BootId, ShardId};

    use super::*;

    fn create_manifest() -> (PackId, Manifest) {
        let object = PackId::for_backup(ShardId(2), 7, BootId([3; 16]), BackupObjectKind::Rows, 1);
        let range = KeyRange { start: "a".into(), end: "b".into() };
        let (row_objects, pack_sizes) = (vec![object], [(object, 9)].into());
        (
            object,
            Manifest {
                time_us: 5,
                counter: 8,
                range,
                map_version: 4,
                row_objects,
                pack_sizes,
                extension: Extension::default(),
            },
        )
    }

    #[test]
    fn manifest_of_format_version_1_decodes() {
        let (object, expected) = create_manifest();
        let object_bytes = [&[2, 7][..], &[3; 16], &[0x81, 0x80, 0x80, 0x80, 4]].concat();
        // The version, the size, and one LZ4 sequence of 56 literals.
        let header = [1, 56, 0, 0, 0, 0xF0, 41, 5, 8, 1, b'a', 1, b'b', 4, 1];
        let block = [&header[..], &object_bytes, &[1], &object_bytes, &[9]].concat();
        assert_eq!(decode_block::<Manifest>(object, &block).unwrap(), expected);
    }

    #[test]
    fn unknown_version_and_truncated_blocks_are_refused() {
        let (object, manifest) = create_manifest();
        let mut block = encode_block(&manifest).to_vec();
        assert_eq!(decode_block::<Manifest>(object, &block).unwrap(), manifest);
        for length in 0..block.len() {
            assert!(decode_block::<Manifest>(object, &block[..length]).is_err(), "length {length}");
        }
        block[0] = 2;
        let error = decode_block::<Manifest>(object, &block).unwrap_err().to_string();
        assert!(error.contains("format version 2"), "{error}");
    }
}
