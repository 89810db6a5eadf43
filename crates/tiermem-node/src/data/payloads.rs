//! Classifies and batches payloads, for the data path and for migrations.

use tiermem_shard::{ObjectKind, PayloadRecord};

/// Commits and reads leave larger blobs out of DRAM.
const MAX_CACHED_BLOB_BYTES: u32 = 64 << 10;

/// Whether a commit writes a payload through to DRAM.
pub(crate) fn is_cacheable(kind: ObjectKind, size: u32) -> bool {
    kind != ObjectKind::Blob || size <= MAX_CACHED_BLOB_BYTES
}

/// Whether a touching read keeps a fetched payload in DRAM, for later reads or its promotion.
pub(crate) fn is_cached_on_read(payload: &PayloadRecord) -> bool {
    is_cacheable(payload.kind, payload.size) || is_only_in_archive(payload)
}

pub(crate) fn is_only_in_archive(payload: &PayloadRecord) -> bool {
    payload.locations.iter().all(|location| location.pack().is_some())
}

/// Splits `items` into runs of at most `limit_bytes`, or of one item.
pub(crate) fn split_by_size<T>(
    items: Vec<T>,
    limit_bytes: u64,
    get_size: impl Fn(&T) -> u32,
) -> Vec<Vec<T>> {
    let (mut runs, mut run_bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let size = u64::from(get_size(&item));
        run_bytes += size;
        match runs.last_mut() {
            Some(run) if run_bytes <= limit_bytes => run.push(item),
            _ => {
                run_bytes = size;
                runs.push(vec![item]);
            }
        }
    }
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_by_size_keeps_order_and_limit() {
        let runs = split_by_size(vec![4, 6, 1, 20, 10, 3], 10, |size| *size);
        assert_eq!(runs, [vec![4, 6], vec![1], vec![20], vec![10], vec![3]]);
    }
}
