//! Compares the encodings of the two placements of compression, on the objects of one group and without
//! I/O. The product compresses at the commit; see `journal/design/compression.md`.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::Serialize;
use tiermem_compression::{compress_payload, decompress_range};
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;

/// The most logical bytes of several payloads that each placement puts into one extent. An upload has all
/// payloads of its group, so their frames can be shared.
const PLACEMENTS: [(&str, usize); 2] = [("commit", 0), ("upload", 256 << 10)];

/// The times are means for one object.
#[derive(Serialize)]
pub(super) struct PlacementRow {
    pub object_bytes: usize,
    pub placement: &'static str,
    pub ratio: f64,
    pub compression_us: f64,
    pub read_us: f64,
}

/// The stored form of the payloads of one group.
#[derive(Default)]
struct EncodedGroup {
    /// The stored bytes and the logical size of each extent.
    extents: Vec<(Bytes, usize)>,
    /// The extent index and the logical range of each payload.
    locations: Vec<(usize, Range<usize>)>,
}

impl EncodedGroup {
    fn encode_payloads(payloads: &[Bytes], max_shared_bytes: usize) -> Self {
        let mut group = Self::default();
        for run in payloads.chunks((max_shared_bytes / payloads[0].len()).max(1)) {
            let mut offset = 0;
            for payload in run {
                group.locations.push((group.extents.len(), offset..offset + payload.len()));
                offset += payload.len();
            }
            let content = if let [payload] = run { payload.clone() } else { run.concat().into() };
            group.extents.push((compress_payload(&content).unwrap_or(content), offset));
        }
        group
    }

    fn read_payload(&self, payload_index: usize) -> Result<Bytes> {
        let (extent_index, range) = self.locations[payload_index].clone();
        let (stored, logical_size) = &self.extents[extent_index];
        Ok(match stored.len() == *logical_size {
            true => stored.slice(range),
            false => decompress_range(stored, *logical_size, range)?,
        })
    }
}

/// `objects` have equal sizes.
pub(super) fn compare_placements(objects: &[Bytes]) -> Result<Vec<PlacementRow>> {
    let payloads: Vec<Bytes> = (objects.iter())
        .flat_map(|object| object.chunks(MAX_PAYLOAD_BYTES).map(|chunk| object.slice_ref(chunk)))
        .collect();
    let compute_mean_us =
        |start_time: Instant| start_time.elapsed().as_secs_f64() * 1e6 / objects.len() as f64;
    let measure_placement = |(placement, max_shared_bytes)| {
        // The first pass allocates the contexts of zstd.
        EncodedGroup::encode_payloads(&payloads, max_shared_bytes).read_payload(0)?;
        let start_time = Instant::now();
        let group = EncodedGroup::encode_payloads(&payloads, max_shared_bytes);
        let (compression_us, start_time) = (compute_mean_us(start_time), Instant::now());
        for (index, expected) in payloads.iter().enumerate() {
            ensure!(group.read_payload(index)? == expected, "payload {index} has wrong data");
        }
        let (read_us, object_bytes) = (compute_mean_us(start_time), objects[0].len());
        let stored_bytes: usize = group.extents.iter().map(|(stored, _)| stored.len()).sum();
        let ratio = (objects.len() * object_bytes) as f64 / stored_bytes as f64;
        Ok(PlacementRow { object_bytes, placement, ratio, compression_us, read_us })
    };
    PLACEMENTS.into_iter().map(measure_placement).collect()
}
