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

/// The decision on a write while the index is above its limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Admission {
    /// The write is admitted without an allowance.
    Exempt,
    /// The write is admitted, and uses the allowance of its tenant.
    Charged,
    Refused,
}

impl LongKeyUsage {
    /// Decides on a write that adds `key_bytes` of long keys to an index whose `used_bytes` exceed `limit_bytes`.
    fn admit_write(
        &self,
        tenant: &str,
        key_bytes: u64,
        writes_objects: bool,
        used_bytes: u64,
        limit_bytes: u64,
    ) -> Admission {
        let is_within_hard_limit = used_bytes <= HARD_LIMIT_FACTOR * limit_bytes;
        if key_bytes == 0 && (is_within_hard_limit || !writes_objects) {
            Admission::Exempt
        } else if is_within_hard_limit
            && self.try_charge(tenant, key_bytes, limit_bytes / ALLOWANCE_DIVISOR)
        {
            Admission::Charged
        } else {
            Admission::Refused
        }
    }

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
    let admission =
        node.long_key_usage.admit_write(tenant, key_bytes, writes_objects, used_bytes, limit_bytes);
    if admission == Admission::Exempt {
        return Ok(());
    }
    let cause = format!(
        "the index takes {used_bytes} bytes of memory, above its limit of {limit_bytes}, so addresses of \
         over {MAX_SHORT_KEY_BYTES} bytes are restricted"
    );
    let remedy = "use shorter names, give the nodes more memory, or delete such objects and run `tiermem erase`";
    node.member.warnings.set(Warning::new("index_memory", &cause, remedy).with_ttl(WARNING_TTL));
    if admission == Admission::Charged {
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

    const LIMIT_BYTES: u64 = 1000 * ALLOWANCE_DIVISOR;
    const HARD_LIMIT_BYTES: u64 = HARD_LIMIT_FACTOR * LIMIT_BYTES;

    #[test]
    fn only_deletions_are_admitted_above_the_hard_limit() {
        let cases = [
            ("deletion", 0, false, [Admission::Exempt, Admission::Exempt]),
            ("overwrite", 0, true, [Admission::Exempt, Admission::Refused]),
            ("creation", 600, true, [Admission::Charged, Admission::Refused]),
            ("namespace", 600, false, [Admission::Charged, Admission::Refused]),
        ];
        for (case_name, key_bytes, writes_objects, expected) in cases {
            let usage = LongKeyUsage::default();
            let admissions = [HARD_LIMIT_BYTES, HARD_LIMIT_BYTES + 1].map(|used_bytes| {
                usage.admit_write("a", key_bytes, writes_objects, used_bytes, LIMIT_BYTES)
            });
            assert_eq!(admissions, expected, "case: {case_name}");
        }
    }

    /// The remainder of SERVER-29. The hard limit applies to all tenants, whichever has reached it.
    #[test]
    #[should_panic(expected = "the overwrite of tenant b is refused")]
    fn overwrites_of_one_tenant_cause_no_refusal_for_another() {
        let usage = LongKeyUsage::default();
        let overwrite =
            |tenant, used_bytes| usage.admit_write(tenant, 0, true, used_bytes, LIMIT_BYTES);
        let mut used_bytes = LIMIT_BYTES + 1;
        while overwrite("a", used_bytes) != Admission::Refused {
            assert!(used_bytes <= HARD_LIMIT_BYTES, "used_bytes={used_bytes}");
            used_bytes += 600;
        }
        assert_ne!(
            overwrite("b", used_bytes),
            Admission::Refused,
            "the overwrite of tenant b is refused"
        );
    }

    /// The remainder of SERVER-29. The growth of a deletion is 0, so it refunds no allowance.
    #[test]
    #[should_panic(expected = "creation 2 is refused")]
    fn tenant_that_deletes_each_object_keeps_its_allowance() {
        let usage = LongKeyUsage::default();
        let admit_write = |key_bytes, writes_objects| {
            usage.admit_write("a", key_bytes, writes_objects, LIMIT_BYTES + 1, LIMIT_BYTES)
        };
        for index in 0..10 {
            assert_ne!(admit_write(600, true), Admission::Refused, "creation {index} is refused");
            assert_eq!(admit_write(0, false), Admission::Exempt);
        }
    }
}
