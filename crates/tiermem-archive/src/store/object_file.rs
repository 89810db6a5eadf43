//! The file of one object: `data | JSON record | record length u32 | record CRC-32C u32`.
//!
//! The file is named after the SHA-256 of the key, so no key can leave its bucket's directory or
//! exceed the name limit of the file system.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use s3s::crypto::{Checksum, Sha256};
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::compute_checksum;

const TRAILER_BYTES: u64 = 8;
/// The start of the year 10000. From then on, the conversion to an HTTP date panics.
const MAX_MODIFICATION_TIME: Duration = Duration::from_secs(253_402_300_800);
const MAX_RECORD_BYTES: u64 = 4 << 20;

/// What the client stores next to the data.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub content_type: Option<String>,
    pub metadata: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ObjectRecord {
    pub key: String,
    pub size: u64,
    /// Without quotes.
    pub etag: String,
    pub modified: SystemTime,
    pub attributes: Attributes,
}

pub(super) fn format_file_name(key: &str) -> String {
    hex::encode(Sha256::checksum(key.as_bytes()))
}

/// Appends `record` to a file that holds the data.
pub(super) fn append_record(file: &mut File, record: &ObjectRecord) -> io::Result<()> {
    let mut bytes = serde_json::to_vec(record)?;
    let trailer = [bytes.len() as u32, compute_checksum(&bytes)];
    bytes.extend(trailer.into_iter().flat_map(u32::to_le_bytes));
    file.write_all(&bytes)
}

/// Reads the record of an object file; `None` if the file is damaged or is not an object file.
pub(super) fn read_record(path: &Path) -> io::Result<Option<ObjectRecord>> {
    if !path.metadata()?.is_file() {
        return Ok(None);
    }
    let file = File::open(path)?;
    let Some(trailer_offset) = file.metadata()?.len().checked_sub(TRAILER_BYTES) else {
        return Ok(None);
    };
    let mut trailer = [[0; 4]; 2];
    file.read_exact_at(trailer.as_flattened_mut(), trailer_offset)?;
    let [length, checksum] = trailer.map(u32::from_le_bytes);
    if u64::from(length) > trailer_offset.min(MAX_RECORD_BYTES) {
        return Ok(None);
    }
    let size = trailer_offset - u64::from(length);
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, size)?;
    Ok(serde_json::from_slice(&bytes).ok().filter(|record: &ObjectRecord| {
        compute_checksum(&bytes) == checksum
            && record.size == size
            && record.modified < SystemTime::UNIX_EPOCH + MAX_MODIFICATION_TIME
            && path.ends_with(format_file_name(&record.key))
    }))
}
