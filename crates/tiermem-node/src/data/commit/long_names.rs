//! Bounds the memory that long names take in the index.
//!
//! The index keeps one whole key of each block of 4 KiB in memory. With the longest names, that is more than
//! a kilobyte for each row. A leader checks only its own index, which has the same rows as its followers.

use tiermem_proto::{Error, ErrorKind, GroupKey, Result, api};

use crate::node::Node;

/// With keys of up to this length, the index takes at most about 70 bytes of memory for a row.
const MAX_SHORT_KEY_BYTES: usize = 512;
/// The resident size of a node grows three to five times as fast as the blocks that its index keeps.
const BUDGET_DIVISOR: u64 = 8;
const MIN_LIMIT_BYTES: u64 = 128 << 20;

/// Refuses a `commit` that writes long keys while the index has used up its memory.
pub(super) fn check_index_memory(
    node: &Node,
    group: &GroupKey,
    commit: &api::CommitRequest,
) -> Result<()> {
    let put_names = commit.puts.iter().map(|put| &put.name);
    let names = put_names.chain(commit.appends.iter().map(|append| &append.name));
    let key_bytes = names.map(|name| group.as_bytes().len() + name.len()).max().unwrap_or(0);
    let Some(budget_bytes) = node.memory_budget_bytes.filter(|_| key_bytes > MAX_SHORT_KEY_BYTES)
    else {
        return Ok(());
    };
    let limit_bytes = MIN_LIMIT_BYTES.max(budget_bytes / BUDGET_DIVISOR);
    let used_bytes = node.member.environment.index.compute_pinned_bytes();
    if used_bytes <= limit_bytes {
        return Ok(());
    }
    let message = format!(
        "the index of node {:?} takes {used_bytes} bytes of memory, above its limit of {limit_bytes}, so it accepts \
         no address of over {MAX_SHORT_KEY_BYTES} bytes, and one has {key_bytes}; use shorter names, give the \
         nodes more memory, or delete such objects and run `tiermem erase`",
        node.member.info.name
    );
    Err(Error::new(ErrorKind::TierFull, message))
}
