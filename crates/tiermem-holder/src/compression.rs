//! Converts between the logical and the stored bytes of payloads. More than about 150 us of such work
//! runs on a computation thread, so that it delays no other request.

use std::ops::Range;

use bytes::Bytes;
use tiermem_compression::{compress_payload, decompress_range, may_be_compressible};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{Error, Result};
use tiermem_shard::PayloadRecord;
use tiermem_shard::query::Slice;
use tiermem_storage::Payload;

use crate::store::PayloadStore;

/// The logical bytes that one call compresses on the thread of its caller.
const MAX_DIRECT_COMPRESSION_BYTES: usize = 32 << 10;
/// The logical bytes that one call decompresses on the thread of its caller.
const MAX_DIRECT_DECOMPRESSION_BYTES: usize = 160 << 10;
/// The tables of a frame take about as long to build as this many bytes take to process.
const FRAME_SETUP_BYTES: usize = 2 << 10;

impl PayloadStore {
    /// Replaces the data and the checksum of each new payload of `shard` that compression shrinks.
    /// Returns the `uncompressed_size` of each element of `payloads`.
    pub async fn compress_payloads(
        &self,
        mut payloads: Vec<&mut Payload>,
    ) -> Result<Vec<Option<u32>>> {
        let mut uncompressed_sizes = vec![None; payloads.len()];
        let is_enabled = self.member.config.compression.enabled;
        let candidates: Vec<(usize, Bytes)> = (payloads.iter().enumerate())
            .filter(|(_, payload)| is_enabled && may_be_compressible(&payload.data))
            .map(|(index, payload)| (index, payload.data.clone()))
            .collect();
        if candidates.is_empty() {
            return Ok(uncompressed_sizes);
        }
        let cost: usize = candidates.iter().map(|(_, data)| FRAME_SETUP_BYTES + data.len()).sum();
        let compress = move || {
            let results =
                candidates.iter().map(|(index, data)| Some((*index, compress_payload(data)?)));
            Vec::from_iter(results.flatten())
        };
        for (index, data) in self.run_codec(cost > MAX_DIRECT_COMPRESSION_BYTES, compress).await? {
            let payload = &mut *payloads[index];
            uncompressed_sizes[index] = Some(payload.data.len() as u32);
            (payload.checksum, payload.data) = (compute_checksum(&data), data);
        }
        Ok(uncompressed_sizes)
    }

    /// Returns the logical bytes that each of `slices` selects. `values` has the verified stored bytes
    /// of their payloads.
    pub async fn extract_slices(
        &self,
        slices: Vec<Slice>,
        values: impl Iterator<Item = Bytes> + Send + 'static,
    ) -> Result<Vec<Bytes>> {
        let sizes = slices.iter().filter_map(|slice| slice.payload.extension.uncompressed_size);
        let cost: usize = sizes.map(|size| FRAME_SETUP_BYTES + size as usize).sum();
        let extract = move || {
            let mut parts = Vec::with_capacity(slices.len());
            for (slice, data) in slices.into_iter().zip(values) {
                parts.push(extract_range(&slice.payload, &data, slice.range)?);
            }
            Ok(parts)
        };
        self.run_codec(cost > MAX_DIRECT_DECOMPRESSION_BYTES, extract).await?
    }

    async fn run_codec<T: Send + 'static>(
        &self,
        is_large: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        match is_large {
            true => Ok(Box::pin(self.member.tasks.run_codec(work)).await?),
            false => Ok(work()),
        }
    }
}

fn extract_range(payload: &PayloadRecord, data: &Bytes, range: Range<u32>) -> Result<Bytes> {
    let range = range.start as usize..range.end as usize;
    match payload.extension.uncompressed_size {
        None => Ok(data.slice(range)),
        Some(size) => decompress_range(data, size as usize, range)
            .map_err(|error| Error::internal(format!("cannot read {:?}: {error}", payload.id))),
    }
}
