//! Selects the size of the data blocks of new tables.
//!
//! A table keeps one whole key of each block in memory. Invariant: that takes about `INDEX_BYTES_PER_ROW`
//! at most, however long the keys are. Larger blocks slow a lookup, so short keys keep the smallest size.

use std::sync::Arc;

use lsm_tree::Tree;
use lsm_tree::config::BlockSizePolicy;

const INDEX_BYTES_PER_ROW: u64 = 64;
const MIN_BLOCK_BYTES: u64 = 4 << 10;
/// The longest keys need this size. It fits into one shard of the block cache.
const MAX_BLOCK_BYTES: u64 = 128 << 10;

/// `key_bytes` is the mean length of the keys that the tables keep in memory. A row is at least as long.
fn compute_block_bytes(key_bytes: u64) -> u32 {
    let rows_per_block = key_bytes.div_ceil(INDEX_BYTES_PER_ROW);
    (rows_per_block * key_bytes).next_power_of_two().clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES) as u32
}

/// Sets the block size for `key_bytes`. lsm-tree shares its configuration among the clones of `tree`, so
/// this has no effect while one is in use.
pub(super) fn adapt_block_size(tree: &mut Tree, key_bytes: u64) {
    if let Some(config) = Arc::get_mut(&mut tree.0).and_then(|tree| Arc::get_mut(&mut tree.config))
    {
        config.data_block_size_policy = BlockSizePolicy::all(compute_block_bytes(key_bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_keys_get_larger_blocks() {
        let sizes_kib =
            [0, 100, 512, 513, 1024, 3100].map(|bytes| compute_block_bytes(bytes) >> 10);
        assert_eq!(sizes_kib, [4, 4, 4, 8, 16, 128]);
    }
}
