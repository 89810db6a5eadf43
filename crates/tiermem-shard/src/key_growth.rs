//! Estimates how much a commit adds to the total length of the long keys of the index.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{GroupKey, api};
use tiermem_storage::Result;
use tiermem_storage::index::{Direction, IndexRead};

use crate::range_scan::{RangeScanner, STEP_SKIPPED_ROW_COUNT};
use crate::rows::ObjectRow;
use crate::{GroupRecord, TrimBound, keys, query, rows};

/// The bytes of the addresses that `commit` would add to `group`, less those that it would delete. An
/// address is the key of the group with the name of an object, and counts if it exceeds `max_short_bytes`.
/// Range deletions count only as far as a short scan reaches, so the result can be too high.
/// `record_counts` has the number of records of each append, because `commit` lacks its data.
pub fn measure_key_growth(
    index: &dyn IndexRead,
    group: &GroupKey,
    commit: &api::CommitRequest,
    record_counts: &[u64],
    max_short_bytes: usize,
) -> Result<u64> {
    let measure_address = |name_bytes: usize| match group.as_bytes().len() + name_bytes {
        bytes if bytes > max_short_bytes => bytes as u64,
        _ => 0,
    };
    let put_names = commit.puts.iter().map(|put| &put.name);
    let names = put_names.chain(commit.appends.iter().map(|append| &append.name));
    let written_bytes: u64 = names.clone().map(|name| measure_address(name.len())).sum();
    let Some(record) = query::get_group(index, group)? else {
        // The cancellation of abandoned calls has such a condition.
        let must_fail = commit.if_version.is_some_and(|version| version != 0);
        let is_deletion = tiermem_proto::limits::is_deletion(commit);
        return Ok(if must_fail || is_deletion { 0 } else { measure_address(0) + written_bytes });
    };
    // The payload of an append has a row with the key of the group.
    let added_bytes = written_bytes
        + count_added_payloads(index, group, &record, commit, record_counts)? * measure_address(0);
    let encode_key = |name: &str| keys::encode_object(group, record.created_version, name);
    let (mut replaced_keys, mut replaced_bytes) = (BTreeSet::new(), 0);
    for name in names.chain(&commit.deletes) {
        if replaced_bytes < added_bytes
            && rows::get_object(index, group, &record, name)?.is_some()
            && replaced_keys.insert(encode_key(name))
        {
            replaced_bytes += measure_address(name.len());
        }
    }
    let ranges =
        commit.delete_ranges.iter().map(|range| [&*range.prefix, &range.start, &range.end]);
    let (mut scanner, prefix_bytes) = (RangeScanner::default(), encode_key("").len());
    let mut row_budget = STEP_SKIPPED_ROW_COUNT;
    for bounds in commit.delete_group.then_some([""; 3]).into_iter().chain(ranges) {
        if replaced_bytes >= added_bytes || row_budget <= scanner.skipped_row_count {
            break;
        }
        let range = keys::select_objects(group, record.created_version, bounds);
        let part = scanner.scan_part(index, &record, range, Direction::Forward, row_budget)?;
        row_budget = row_budget.saturating_sub(part.objects.len() + 1);
        for (key, _) in &part.objects {
            if replaced_keys.insert(key.into()) {
                replaced_bytes += measure_address(key.len() - prefix_bytes);
            }
        }
    }
    Ok(added_bytes.saturating_sub(replaced_bytes))
}

/// Estimates by how many payloads the traces of `group` grow. Each append adds one, and the trims of `commit`
/// release as many if they remove as many records as the appends add.
fn count_added_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    commit: &api::CommitRequest,
    record_counts: &[u64],
) -> Result<u64> {
    let names = commit.appends.iter().map(|append| &append.name);
    let record_counts = BTreeMap::from_iter(names.zip(record_counts.iter().copied()));
    let appended_count = record_counts.values().sum::<u64>().max(1);
    let bounds = BTreeMap::from_iter(commit.trims.iter().map(|trim| (&trim.name, trim.bound)));
    let mut excess_count = appended_count;
    for (name, bound) in bounds {
        let bound = match bound {
            Some(api::trim::Bound::BeforeOffset(offset)) => TrimBound::BeforeOffset(offset),
            Some(api::trim::Bound::KeepLast(record_count)) => TrimBound::KeepLast(record_count),
            None => continue,
        };
        if let Some(ObjectRow::Trace(mut trace)) = rows::get_object(index, group, record, name)? {
            trace.length = trace.length.saturating_add(*record_counts.get(name).unwrap_or(&0));
            let trimmed_count = trace.resolve_trim(bound) - trace.extension.start_offset;
            excess_count = excess_count.saturating_sub(trimmed_count);
        }
    }
    Ok((commit.appends.len() as u64 * excess_count).div_ceil(appended_count))
}
