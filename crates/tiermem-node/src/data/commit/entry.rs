//! Converts a commit request into the command of its log entry.

use std::time::Duration;

use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::api::condition::Expected;
use tiermem_proto::tags::TAG_PREFIX;
use tiermem_proto::{AgingTime, Result, api};
use tiermem_shard::{Commit, Condition, Operation, TrimBound, WriteGuard};

use super::fences::Fences;
use super::values::Value;
use super::{CommitTarget, RequestIdentity};
use crate::data::name_ranges::remove_overlaps;

/// Returns the command, and the current time.
pub(super) fn create_commit(
    CommitTarget { node, group, scope, .. }: &CommitTarget,
    identity: RequestIdentity,
    header: api::CommitRequest,
    values: Vec<Value>,
    Fences { call_id, cancelled_calls, observed_version, .. }: Fences,
) -> Result<(Commit, AgingTime)> {
    // A write time in the future is repaired later, but one in the past would demote the group.
    let now_us = node.member.clock.estimate_bounds()?.latest_us;
    let map = node.member.get_map();
    let now = map.clock.convert(now_us);
    let import_time = header.imported.map(|imported| match imported {
        Imported::LastAccessTimeUs(time_us) => {
            now - Duration::from_micros(now_us.saturating_sub(time_us))
        }
        Imported::IdleTimeUs(idle_us) => now - Duration::from_micros(idle_us),
    });
    let time = import_time.unwrap_or(now);

    let WriteGuard { digest, map_version, .. } = scope.create_guard(identity.digest);
    let commit = Commit {
        request: scope.convert_request_id(identity.id, group.as_bytes()),
        group: group.clone(),
        conditions: convert_conditions(&header),
        defers_ttls: header.defers_ttls,
        has_tags: header.puts.iter().any(|put| put.name.starts_with(TAG_PREFIX)),
        operations: convert_operations(header, values),
        time,
        due_time: node.migrator.compute_commit_due_time(time),
        ttl_start_time: map.convert_to_ttl_time(now_us),
        digest,
        map_version,
        is_import: import_time.is_some(),
        call_id,
        cancelled_calls,
        observed_version,
        disputed_time: None,
    };
    Ok((commit, now))
}

pub(super) fn convert_conditions(header: &api::CommitRequest) -> Vec<Condition> {
    let conditions = header.conditions.iter().filter_map(|condition| {
        let name = condition.name.clone();
        Some(match condition.expected? {
            Expected::Version(version) => Condition::ObjectVersion(name, version),
            Expected::TraceLength(length) => Condition::TraceLength(name, length),
        })
    });
    header.if_version.map(Condition::GroupVersion).into_iter().chain(conditions).collect()
}

fn convert_operations(header: api::CommitRequest, values: Vec<Value>) -> Vec<Operation> {
    let mut operations = Vec::from_iter(header.delete_group.then_some(Operation::DeleteGroup));
    let ranges = remove_overlaps(header.delete_ranges);
    operations.extend(ranges.into_iter().map(|range| Operation::DeleteRange {
        prefix: range.prefix,
        start: range.start,
        end: range.end,
    }));
    operations.extend(header.deletes.into_iter().map(|name| Operation::Delete { name }));
    let mut values = values.into_iter();
    for (put, Value { kind, payloads, document, .. }) in
        header.puts.into_iter().zip(values.by_ref())
    {
        let api::Put { name, metadata, if_absent, ttl_us, .. } = put;
        operations.push(Operation::Put {
            name,
            kind,
            metadata,
            if_absent,
            payloads,
            document,
            ttl_us,
        });
    }
    for (append, Value { record_sizes, payloads, .. }) in header.appends.into_iter().zip(values) {
        let initial_offset = header.initial_offsets.get(&append.name).copied();
        operations.push(Operation::Append {
            name: append.name,
            record_sizes,
            payloads,
            initial_offset,
        });
    }
    operations.extend(header.trims.into_iter().filter_map(|api::Trim { name, bound }| {
        let bound = match bound? {
            api::trim::Bound::BeforeOffset(offset) => TrimBound::BeforeOffset(offset),
            api::trim::Bound::KeepLast(record_count) => TrimBound::KeepLast(record_count),
        };
        Some(Operation::Trim { name, bound })
    }));
    let ttls = header.ttls.into_iter();
    operations.extend(ttls.map(|(name, change)| Operation::SetTtl { name, ttl_us: change.ttl_us }));
    operations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_ranges_become_one_operation() {
        let delete_ranges =
            vec![api::NameRange { prefix: "o".into(), ..Default::default() }; 10_000];
        let header = api::CommitRequest { delete_ranges, ..Default::default() };
        assert_eq!(convert_operations(header, Vec::new()).len(), 1);
    }
}
