//! The planted bugs that take more than a condition. Each call is guarded by `is_planted`, so a
//! release build contains none of this code.

use std::mem::ManuallyDrop;

use tiermem_proto::{BootId, PayloadId, api, codec};
use tiermem_shard::ObjectKind;
use tiermem_shard::query::Slice;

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

/// `Bug::IgnoredRangeOffset`
pub(crate) fn ignore_range_offsets(slices: &mut [Slice]) {
    for slice in slices.iter_mut().filter(|slice| slice.payload.kind != ObjectKind::Trace) {
        slice.range = 0..slice.range.end - slice.range.start;
    }
}

/// `Bug::LeakedCancelledCommit`: runs `future`, and drops its state only if it completes.
pub(crate) async fn leak_if_cancelled<T>(future: impl Future<Output = T>) -> T {
    let mut future = ManuallyDrop::new(Box::pin(future));
    let output = future.as_mut().await;
    drop(ManuallyDrop::into_inner(future));
    output
}
