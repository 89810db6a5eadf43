//! Reads of byte ranges. One range of each object has its write ID, which determines all other bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{Result, api};

use super::{MIN_SIZE, OBJECT_COUNT, Store, Workload, derive_bytes, get_write_size};
use crate::history::{CORRUPT, Snapshot, WriteId};

impl Workload {
    /// Reads random ranges of all objects of a group and its newest record, and records the answer. An
    /// object is [`CORRUPT`] unless all its ranges have the bytes of one write.
    pub async fn read_ranges(
        &self,
        store: &dyn Store,
        group: usize,
        random: &mut SmallRng,
    ) -> Result<Snapshot> {
        let mut selections = Vec::new();
        for name in (0..OBJECT_COUNT).map(|name| name.to_string()) {
            let id_range =
                api::ObjectRead { name, length: Some(MIN_SIZE as u64), ..Default::default() };
            for _ in 0..random.random_range(1..4) {
                let (offset, length) = self.draw_range(random);
                let metadata_only = random.random_bool(0.1);
                selections.push(api::ObjectRead {
                    offset,
                    length,
                    metadata_only,
                    ..id_range.clone()
                });
            }
            selections.push(id_range);
        }
        let (objects, no_touch) = (selections.clone(), random.random());
        let request = api::ReadRequest { objects, no_touch, ..Default::default() };
        let identify =
            |response: &api::ReadResponse| identify_objects(&selections, &response.objects);
        self.send_read(store, group, Some(1), request, identify).await
    }

    /// Draws a range at the scale of a small value, of a large one, or around a payload boundary.
    fn draw_range(&self, random: &mut SmallRng) -> (u64, Option<u64>) {
        let scales = [2, self.options.small_bytes, self.options.large_bytes, MAX_PAYLOAD_BYTES];
        let scale = scales[random.random_range(0..scales.len())] as u64;
        let distance = random.random_range(0..=scale);
        let boundary = random.random_range(1..4) * MAX_PAYLOAD_BYTES as u64;
        let offset = if random.random() { distance } else { boundary.saturating_sub(distance) };
        (offset, random.random_bool(0.9).then(|| random.random_range(0..=2 * scale)))
    }
}

/// The bytes that `selection` must return of a value with `size`.
pub(crate) fn clamp_range(selection: &api::ObjectRead, size: usize) -> Range<usize> {
    let start = size.min(selection.offset as usize);
    let length = if selection.metadata_only { Some(0) } else { selection.length };
    start..length.map_or(size, |length| size.min(start + length as usize))
}

fn identify_objects(
    selections: &[api::ObjectRead],
    objects: &[api::Object],
) -> BTreeMap<u8, WriteId> {
    let identify = |ranges: &[api::Object]| {
        let name = &ranges[0].name;
        let selections = selections.iter().filter(|selection| selection.name == *name);
        (name.parse().unwrap_or(u8::MAX), identify_ranges(selections, ranges).unwrap_or(CORRUPT))
    };
    objects.chunk_by(|first, second| first.name == second.name).map(identify).collect()
}

/// The last of `ranges` has the ID.
fn identify_ranges<'a>(
    selections: impl Iterator<Item = &'a api::ObjectRead>,
    ranges: &[api::Object],
) -> Option<WriteId> {
    let id = WriteId::from_le_bytes(*ranges.last()?.data.first_chunk()?);
    let value = (get_write_size(id) >= MIN_SIZE).then(|| derive_bytes(id))?;
    let expected =
        selections.map(|selection| (value.len(), &value[clamp_range(selection, value.len())]));
    ranges.iter().map(|range| (range.size as usize, &range.data[..])).eq(expected).then_some(id)
}
