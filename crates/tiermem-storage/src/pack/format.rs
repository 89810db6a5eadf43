//! The bytes and the object name of a pack.
//!
//! ```text
//! payloads | directory | footer
//! footer: directory offset u64, directory CRC u32, format version u32, footer CRC u32, magic
//! ```
//!
//! Integers are little-endian. The footer has the same layout in every format version, and its own
//! checksum, so a damaged version field is not mistaken for a newer format.

use bytes::{Buf, BufMut};
use object_store::{PutPayload, PutPayloadMut, path::Path};
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::{self, compute_checksum};
use tiermem_proto::{BootId, Epoch, GroupKey, PackId, PayloadId, ShardId};

use crate::{DirectoryEntry, Extent, Payload, Result, StorageError};

const FORMAT_VERSION: u32 = 1;
const MAGIC: &[u8; 8] = b"TMEMPACK";
const FOOTER_FIELD_BYTES: usize = 16;
pub(super) const FOOTER_BYTES: usize = FOOTER_FIELD_BYTES + 4 + MAGIC.len();
/// Smaller payloads are copied into blocks of this size. Larger ones are sent from their buffers.
const BUFFER_BLOCK_BYTES: usize = 16 << 10;

/// Consecutive payloads of one group. Their offsets follow from their sizes.
#[derive(Serialize, Deserialize)]
struct GroupRun {
    group: GroupKey,
    payloads: Vec<PayloadSummary>,
}

#[derive(Serialize, Deserialize)]
struct PayloadSummary {
    id: PayloadId,
    size: u32,
    checksum: u32,
}

/// Assembles one pack in memory. Payloads are stored in the order in which they are added.
pub struct PackBuilder {
    buffer: PutPayloadMut,
    runs: Vec<GroupRun>,
}

impl Default for PackBuilder {
    fn default() -> Self {
        Self { buffer: PutPayloadMut::new().with_block_size(BUFFER_BLOCK_BYTES), runs: Vec::new() }
    }
}

impl PackBuilder {
    /// Verifies `payload` against its checksum, adds it and returns its offset.
    pub fn add(&mut self, group: &GroupKey, payload: Payload) -> Result<u64> {
        let Payload { id, checksum, data } = payload;
        let actual = compute_checksum(&data);
        if actual != checksum {
            return Err(StorageError::Corrupt(format!(
                "cannot pack payload {id:?}: its checksum is {actual:#010x}, expected {checksum:#010x}"
            )));
        }
        let size = data.len().try_into().expect("a payload has at most MAX_PAYLOAD_BYTES bytes");
        let summary = PayloadSummary { id, size, checksum };
        match self.runs.last_mut() {
            Some(run) if run.group == *group => run.payloads.push(summary),
            _ => self.runs.push(GroupRun { group: group.clone(), payloads: vec![summary] }),
        }
        let offset = self.payload_bytes();
        match data.len() < BUFFER_BLOCK_BYTES {
            true => self.buffer.extend_from_slice(&data),
            false => self.buffer.push(data),
        }
        Ok(offset)
    }

    /// The groups of the payloads added so far. A group may appear more than once.
    pub fn list_groups(&self) -> impl Iterator<Item = &GroupKey> {
        self.runs.iter().map(|run| &run.group)
    }

    /// The payload bytes added so far.
    pub fn payload_bytes(&self) -> u64 {
        self.buffer.content_length() as u64
    }

    /// Appends the directory and the footer.
    pub(super) fn finish(mut self, pack: PackId) -> (PutPayload, Footer) {
        let directory = codec::encode(&(pack, &self.runs));
        let footer = Footer {
            directory_offset: self.payload_bytes(),
            directory_checksum: compute_checksum(&directory),
            format_version: FORMAT_VERSION,
        };
        self.buffer.push(directory.into());
        self.buffer.push(footer.encode().into());
        (self.buffer.freeze(), footer)
    }
}

/// The end of a pack. The directory checksum covers every payload's ID and checksum, so equal
/// footers indicate equal packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Footer {
    pub directory_offset: u64,
    pub directory_checksum: u32,
    pub format_version: u32,
}

impl Footer {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(FOOTER_BYTES);
        bytes.put_u64_le(self.directory_offset);
        bytes.put_u32_le(self.directory_checksum);
        bytes.put_u32_le(self.format_version);
        bytes.put_u32_le(compute_checksum(&bytes));
        bytes.put_slice(MAGIC);
        bytes
    }

    /// Decodes the footer at the end of `suffix`.
    pub fn decode(path: &Path, suffix: &[u8]) -> Result<Self> {
        let create_error = || StorageError::Corrupt(format!("pack {path} has no valid footer"));
        let encoded = suffix.last_chunk::<FOOTER_BYTES>().ok_or_else(create_error)?;
        let mut fields = &encoded[..FOOTER_FIELD_BYTES];
        let footer = Self {
            directory_offset: fields.get_u64_le(),
            directory_checksum: fields.get_u32_le(),
            format_version: fields.get_u32_le(),
        };
        if footer.encode() != encoded {
            return Err(create_error());
        }
        if footer.format_version != FORMAT_VERSION {
            return Err(StorageError::Fatal(format!(
                "pack {path} has format version {}, but this build reads version {FORMAT_VERSION}",
                footer.format_version
            )));
        }
        Ok(footer)
    }

    /// Verifies and decodes the directory that this footer describes.
    pub fn decode_directory(
        &self,
        path: &Path,
        pack: PackId,
        encoded: &[u8],
    ) -> Result<Vec<DirectoryEntry>> {
        if compute_checksum(encoded) != self.directory_checksum {
            let message = format!("the directory of pack {path} fails its checksum");
            return Err(StorageError::Corrupt(message));
        }
        let (stored_pack, runs): (PackId, Vec<GroupRun>) =
            codec::decode(encoded).map_err(|error| {
                StorageError::Corrupt(format!(
                    "cannot decode the directory of pack {path}: {error}"
                ))
            })?;
        if stored_pack != pack {
            return Err(StorageError::Corrupt(format!("object {path} holds {stored_pack:?}")));
        }
        let mut entries = Vec::new();
        let mut offset = 0;
        for run in runs {
            for PayloadSummary { id, size, checksum } in run.payloads {
                let extent = Extent { offset, size, checksum };
                entries.push(DirectoryEntry { group: run.group.clone(), id, extent });
                offset += u64::from(size);
            }
        }
        if offset != self.directory_offset {
            return Err(StorageError::Corrupt(format!(
                "the directory of pack {path} lists {offset} payload bytes, expected {}",
                self.directory_offset
            )));
        }
        Ok(entries)
    }
}

/// The common prefix of the packs that `shard` wrote.
pub(super) fn format_shard_prefix(cluster_id: BootId, shard: ShardId) -> Path {
    format!("{cluster_id}/shard-{shard}").into()
}

/// The common prefix of the objects of the backups that `shard` wrote.
pub(super) fn format_backup_prefix(cluster_id: BootId, shard: ShardId) -> Path {
    format!("{cluster_id}/backups/shard-{shard}").into()
}

/// The object name of `pack`.
pub fn format_pack_path(cluster_id: BootId, pack: PackId) -> Path {
    let PackId { shard, epoch, boot, ordinal } = pack;
    let prefix = match pack.get_backup_kind() {
        Some(_) => format_backup_prefix(cluster_id, shard),
        None => format_shard_prefix(cluster_id, shard),
    };
    let suffix = if ordinal >= PackId::FIRST_COPY_ORDINAL { "-copy" } else { "" };
    format!("{prefix}/{:020}-{boot}-{ordinal:010}{suffix}.pack", epoch.0).into()
}

/// The inverse of [`format_pack_path`]; `None` for any other name.
pub(super) fn parse_pack_path(cluster_id: BootId, shard: ShardId, path: &Path) -> Option<PackId> {
    let mut fields = path.filename()?.strip_suffix(".pack")?.split('-');
    let pack = PackId {
        shard,
        epoch: Epoch(fields.next()?.parse().ok()?),
        boot: fields.next()?.parse().ok()?,
        ordinal: fields.next()?.parse().ok()?,
    };
    (format_pack_path(cluster_id, pack) == *path).then_some(pack)
}
