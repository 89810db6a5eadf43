//! Bounds the memory that long names take in the index.
//!
//! The index keeps one whole key of each block of 4 KiB in memory. With the longest names, that is more than
//! a kilobyte for each row. A leader checks only its own index, which has the same rows as its followers.
//!
//! While the index is above its limit, a write that does not increase the total length of the long keys is
//! admitted. Other writes use an allowance of their tenant, so that the tenant that fills the index is
//! refused first. An overwrite adds rows too, so only deletions are admitted above the hard limit.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_member::Warning;
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, api};
use tiermem_replica::Shard;
use tiermem_shard::{accounting, query};

use crate::node::Node;

/// With keys of up to this length, the index takes at most about 70 bytes of memory for a row.
const MAX_SHORT_KEY_BYTES: usize = 512;
/// The resident size of a node grows three to five times as fast as the blocks that its index keeps.
const BUDGET_DIVISOR: u64 = 8;
const MIN_LIMIT_BYTES: u64 = 128 << 20;
/// The limit of the index, divided by this, is the allowance of each tenant.
const ALLOWANCE_DIVISOR: u64 = 64;
/// At this multiple of the limit, no tenant has an allowance.
const HARD_LIMIT_FACTOR: u64 = 2;
const WARNING_TTL: Duration = Duration::from_secs(300);

/// The bytes of long keys that each tenant has added since the index exceeded its limit.
#[derive(Default)]
pub(crate) struct LongKeyUsage(Mutex<BTreeMap<String, u64>>);

impl LongKeyUsage {
    /// Charges `key_bytes` to `tenant`, unless it has used `allowance_bytes`.
    fn try_charge(&self, tenant: &str, key_bytes: u64, allowance_bytes: u64) -> bool {
        let mut usage = self.0.lock();
        let charged_bytes = usage.entry(tenant.to_owned()).or_default();
        let is_admitted = *charged_bytes < allowance_bytes;
        if is_admitted {
            *charged_bytes += key_bytes;
        }
        is_admitted
    }
}

/// Refuses a `commit` that adds long keys while the index has used up its memory. `count_records` returns the
/// number of records of each append of `commit`.
pub(super) fn check_commit(
    node: &Node,
    shard: &Shard,
    group: &GroupKey,
    commit: &api::CommitRequest,
    count_records: impl FnOnce() -> Vec<u64>,
) -> Result<()> {
    let put_names = commit.puts.iter().map(|put| &put.name);
    let names = put_names.chain(commit.appends.iter().map(|append| &append.name));
    if group.as_bytes().len() + names.map(String::len).max().unwrap_or(0) <= MAX_SHORT_KEY_BYTES {
        return Ok(());
    }
    let writes_objects = !commit.puts.is_empty() || !commit.appends.is_empty();
    check_index_memory(node, &group.decode_names()[0], writes_objects, || {
        let rows = shard.take_snapshot().rows;
        query::measure_key_growth(&rows, group, commit, &count_records(), MAX_SHORT_KEY_BYTES)
    })
}

/// As [`check_commit`], for an override that creates the namespace with the encoded `prefix` if it is absent.
pub(super) fn check_namespace(
    node: &Node,
    shard: &Shard,
    tenant: &str,
    prefix: &[u8],
) -> Result<()> {
    if prefix.len() <= MAX_SHORT_KEY_BYTES {
        return Ok(());
    }
    check_index_memory(node, tenant, false, || {
        let exists = accounting::has_namespace(&shard.take_snapshot().rows, prefix)?;
        Ok(if exists { 0 } else { prefix.len() as u64 })
    })
}

/// `measure_growth` returns the bytes of long keys that the write adds.
fn check_index_memory(
    node: &Node,
    tenant: &str,
    writes_objects: bool,
    measure_growth: impl FnOnce() -> tiermem_storage::Result<u64>,
) -> Result<()> {
    let Some(budget_bytes) = node.memory_budget_bytes else { return Ok(()) };
    let limit_bytes = MIN_LIMIT_BYTES.max(budget_bytes / BUDGET_DIVISOR);
    let used_bytes = node.member.environment.index.compute_pinned_bytes();
    if used_bytes <= limit_bytes {
        node.long_key_usage.0.lock().clear();
        return Ok(());
    }
    let key_bytes = node.member.check_index(measure_growth())?;
    let is_within_hard_limit = used_bytes <= HARD_LIMIT_FACTOR * limit_bytes;
    if key_bytes == 0 && (is_within_hard_limit || !writes_objects) {
        return Ok(());
    }
    let cause = format!(
        "the index takes {used_bytes} bytes of memory, above its limit of {limit_bytes}, so addresses of \
         over {MAX_SHORT_KEY_BYTES} bytes are restricted"
    );
    let remedy = "use shorter names, give the nodes more memory, or delete such objects and run `tiermem erase`";
    node.member.warnings.set(Warning::new("index_memory", &cause, remedy).with_ttl(WARNING_TTL));
    if is_within_hard_limit
        && node.long_key_usage.try_charge(tenant, key_bytes, limit_bytes / ALLOWANCE_DIVISOR)
    {
        return Ok(());
    }
    let message = format!(
        "node {:?} refuses a write with long addresses: {cause}; {remedy}",
        node.member.info.name
    );
    Err(Error::new(ErrorKind::TierFull, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_tenant_has_its_own_allowance() {
        let usage = LongKeyUsage::default();
        let results = ["a", "a", "a", "b"].map(|tenant| usage.try_charge(tenant, 600, 1000));
        assert_eq!(results, [true, true, false, true]);
    }
}
