//! The planted bugs that take more than a condition. Every call is guarded by `is_planted`, so a
//! release build contains none of this code.

use std::collections::BTreeMap;

use tiermem_proto::{BootId, FileId, PayloadId, api, codec};
use tiermem_shard::Relocate;
use tiermem_shard::query::{self, Slice};

use crate::node::Node;
use crate::raft_host::Shard;

/// `Bug::DramKeyedByName`: a read identifies the DRAM copy of a value by its name and size.
pub(crate) fn key_slices_by_name(response: &api::ReadResponse, slices: &mut [Slice]) {
    let range_objects = response.ranges.iter().flat_map(|range| &range.objects);
    let mut slices = slices.iter_mut();
    for object in response.objects.iter().chain(range_objects) {
        let mut offset = 0;
        while offset < object.data_length
            && let Some(slice) = slices.next()
        {
            let name_hash = codec::compute_checksum(format!("{offset}/{}", object.name).as_bytes());
            let sequence = u64::from(name_hash) << 32 | u64::from(slice.payload.size);
            slice.payload.id = PayloadId { boot: BootId::default(), sequence };
            offset += slice.range.len() as u64;
        }
    }
}

/// `Bug::EarlyRelease`: the leader deletes those of its segments that `entry` is going to leave
/// without a reference.
pub(crate) async fn delete_vacated_segments(node: &Node, shard: &Shard, entry: &Relocate) {
    let rows = shard.take_snapshot().rows;
    let mut vacated_bytes = BTreeMap::new();
    for relocation in &entry.groups {
        for change in &relocation.changes {
            let payload = query::get_payload(&rows, &relocation.group, change.slot);
            let Ok(Some(payload)) = payload else { continue };
            let is_own = |copy: &&tiermem_proto::Location| copy.holder() == Some(node.id);
            if change.removed.iter().chain(&change.added).any(|copy| is_own(&copy))
                && let Some(segment) =
                    payload.locations.iter().find(is_own).and_then(|c| c.segment())
            {
                *vacated_bytes.entry(segment).or_insert(0) += u64::from(payload.size);
            }
        }
    }
    for (segment, bytes) in vacated_bytes {
        let file = query::get_file(&rows, FileId::Segment(segment));
        if matches!(file, Ok(Some(file)) if file.live_bytes == bytes) {
            let _ = node.segments.delete(segment).await;
        }
    }
}
