//! Reads of one snapshot of a shard. An error means that the index is damaged.

use tiermem_proto::boundary::{compute_namespace_end, get_divided_scope};
use tiermem_proto::{
    AgingTime, BootId, FileId, GroupKey, NodeId, PackId, SegmentId, TtlTime, api, codec,
};
use tiermem_storage::Result;
use tiermem_storage::index::{IndexRead, Rows};

use crate::keys::{self, Key, KeyReader, RowRange, Table};
pub use crate::range_scan::needs_long_scan;
pub use crate::read::{ReadPlan, ReadPlanner, Slice, plan_read};
use crate::request_results::RequestBucket;
use crate::rows::{self, Collector, Garbage, GarbageKind, NamespaceRow, get_row, get_shard_row};
use crate::split;
pub use crate::tenant_deletion::has_deleted_tenant;
use crate::{
    FileRecord, GroupRecord, OverrideAddress, Overrides, PayloadRecord, RequestKey, SegmentFence,
    ShardRecord, Slot, WriteOutcome,
};

/// The number of groups of a deleted namespace after which a listing returns a short page.
const MAX_SKIPPED_GROUP_COUNT: usize = 10_000;

/// Reads the state of the shard.
pub fn get_shard(index: &dyn IndexRead) -> Result<ShardRecord> {
    Ok(get_shard_row(index)?.record)
}

/// Reads the fields that the shard row has gained since format 3.
pub fn get_shard_extension(index: &dyn IndexRead) -> Result<crate::ShardExtension> {
    Ok(get_shard_row(index)?.extension.0)
}

/// Reads a group, unless it or its namespace was deleted.
pub fn get_group(index: &dyn IndexRead, group: &GroupKey) -> Result<Option<GroupRecord>> {
    let Some(record) = rows::get_group_row(index, group)? else { return Ok(None) };
    Ok((!rows::is_namespace_deleted(index, group, record.created_version)?).then_some(record))
}

/// Applies the target of its namespace to `record`, which lacks it while its refresh is queued.
/// Returns whether it did lack it.
pub fn inherit_namespace_target(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &mut GroupRecord,
) -> Result<bool> {
    let namespace = get_row::<NamespaceRow>(index, &keys::encode_namespace(group.as_bytes()))?;
    let target = namespace.and_then(|row| row.overrides.target);
    let is_outdated = std::mem::replace(&mut record.overrides.inherited.target, target) != target;
    if is_outdated {
        record.update_requirement(&get_shard(index)?.kind_targets, record.placement.due_time);
    }
    Ok(is_outdated)
}

/// The last of the `sequences` in the garbage queue that copies a target to the payloads of `group`.
pub fn find_target_copy(
    index: &dyn IndexRead,
    group: &GroupKey,
    sequences: std::ops::Range<u64>,
) -> Result<Option<u64>> {
    let (start, end) = (keys::encode_garbage(sequences.start), keys::encode_garbage(sequences.end));
    let mut last_sequence = None;
    for row in (RowRange { start, end }).scan(index) {
        let (key, value) = row?;
        if let GarbageKind::StaleObjectTargets { group: owner, .. }
        | GarbageKind::StaleChunkTargets { group: owner, .. } =
            codec::decode::<Garbage>(&value)?.kind
            && owner == *group
        {
            last_sequence = Some(KeyReader::new(&key).read_integer()?);
        }
    }
    Ok(last_sequence)
}

/// Reads one payload. It may belong to a deleted object that has not been collected.
pub fn get_payload(
    index: &dyn IndexRead,
    group: &GroupKey,
    slot: Slot,
) -> Result<Option<PayloadRecord>> {
    get_row(index, &keys::encode_payload(group, slot))
}

/// Reads the recorded result of a request: `Duplicate` or `Refused`.
pub fn get_request_result(
    index: &dyn IndexRead,
    request: RequestKey,
    digest: Option<tiermem_proto::digest::ContentDigest>,
) -> Result<Option<WriteOutcome>> {
    RequestBucket::load(index, request, digest)?.find_result(index)
}

/// Reads up to `limit` rows of the version log of `group`, from `start` upward. Start at the
/// `created_version` of the group or above, to skip the garbage of its predecessors.
pub fn list_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    start: Slot,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    list_payloads_through(index, group, start, u64::MAX, limit)
}

/// As [`list_payloads`], without the rows above `end_version`.
pub fn list_payloads_through(
    index: &dyn IndexRead,
    group: &GroupKey,
    start: Slot,
    end_version: u64,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    let range = keys::select_versions(Table::Payloads, group, start.version, end_version);
    decode_payloads(range.starting_at(keys::encode_payload(group, start)).scan(index), limit)
}

/// Reads the newest `limit` rows of the version log of `group` from `min_version`, newest first.
pub fn list_newest_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    min_version: u64,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    let range = keys::select_versions(Table::Payloads, group, min_version, u64::MAX);
    decode_payloads(range.scan_reverse(index), limit)
}

fn decode_payloads(rows: Rows<'_>, limit: usize) -> Result<Vec<(Slot, PayloadRecord)>> {
    rows.take(limit)
        .map(|row| {
            let (key, value) = row?;
            let mut reader = KeyReader::new(&key);
            reader.skip_group()?;
            Ok((reader.read_slot()?, codec::decode(&value)?))
        })
        .collect()
}

/// Reads up to `limit` groups with keys above `after`, in key order.
pub fn list_group_records(
    index: &dyn IndexRead,
    after: Option<&GroupKey>,
    limit: usize,
) -> Result<Vec<(GroupKey, GroupRecord)>> {
    list_groups_with_prefix(index, &[], after, limit)
}

/// As [`list_group_records`], for the groups whose encoded key starts with `prefix`.
pub fn list_groups_with_prefix(
    index: &dyn IndexRead,
    prefix: &[u8],
    after: Option<&GroupKey>,
    limit: usize,
) -> Result<Vec<(GroupKey, GroupRecord)>> {
    let rows::ShardRow { record, collector, .. } = get_shard_row(index)?;
    let start = after.map_or(Key::new(Table::Groups), |group| {
        keys::encode_group(Table::Groups, group).into_successor()
    });
    let rows = split::scan_groups(index, record.range, prefix, start);
    let groups = rows.map(|row| {
        let (key, value) = row?;
        let group = KeyReader::new(&key).read_group()?;
        let record: GroupRecord = codec::decode(&value)?;
        let is_hidden = collector.is_hidden(index, &group, record.created_version)?;
        Ok((!is_hidden).then_some((group, record)))
    });
    groups.filter_map(Result::transpose).take(limit).collect()
}

/// Reads up to `limit` entries of the due-time index above `after` that are due at `now`. A group
/// whose due time is `AgingTime::NEVER` has no entry.
pub fn list_due_groups(
    index: &dyn IndexRead,
    after: Option<&(AgingTime, GroupKey)>,
    now: AgingTime,
    limit: usize,
) -> Result<Vec<(AgingTime, GroupKey)>> {
    let collector = get_shard_row(index)?.collector;
    let after =
        after.map(|(due_time, group)| keys::encode_time(Table::DueTimes, due_time.0, group));
    let end = Key::new(Table::DueTimes).with_integer(now.0).into_prefix_range().end;
    let range = collector.select_due_times().starting_after(after).ending_before(end);
    list_time_entries(index, &collector, &range, limit, AgingTime)
}

/// Reads up to `limit` groups whose TTL has ended before `now`, with their expiry times.
pub fn list_expired_groups(
    index: &dyn IndexRead,
    now: TtlTime,
    limit: usize,
) -> Result<Vec<(TtlTime, GroupKey)>> {
    list_expired_groups_after(index, None, now, limit)
}

/// As [`list_expired_groups`], for the entries above `after`.
pub fn list_expired_groups_after(
    index: &dyn IndexRead,
    after: Option<&(TtlTime, GroupKey)>,
    now: TtlTime,
    limit: usize,
) -> Result<Vec<(TtlTime, GroupKey)>> {
    let collector = get_shard_row(index)?.collector;
    if collector.expiry_cursor.time_us >= now.0 {
        return Ok(Vec::new());
    }
    let end = Key::new(Table::ExpiryTimes).with_integer(now.0);
    let after = after.map(|(time, group)| keys::encode_time(Table::ExpiryTimes, time.0, group));
    let range = collector.select_expiry_times().starting_after(after).ending_before(end);
    list_time_entries(index, &collector, &range, limit, TtlTime)
}

/// Lists the namespaces that begin in an earlier shard and have a group row in this one. There are
/// several only if their hashes collide.
pub fn list_continued_namespaces(index: &dyn IndexRead) -> Result<Vec<OverrideAddress>> {
    let (start, mut addresses) = (get_shard(index)?.range.start, Vec::new());
    let Some(scope) = get_divided_scope(&start) else { return Ok(addresses) };
    let mut range = Key::new(Table::Groups).with_bytes(scope).into_prefix_range();
    while let Some((key, _)) = { range.scan(index).next().transpose()? } {
        let group = KeyReader::new(&key).read_group()?;
        range.start = Key::new(Table::Groups).with_bytes(&compute_namespace_end(group.as_bytes()));
        addresses.push(OverrideAddress::of_namespace(&group));
    }
    Ok(addresses)
}

/// Reads up to `limit` groups above `after` that need DRAM at every idle time, in key order.
pub fn list_dram_groups(
    index: &dyn IndexRead,
    after: Option<&GroupKey>,
    limit: usize,
) -> Result<Vec<GroupKey>> {
    let collector = get_shard_row(index)?.collector;
    let after = after.map(|group| keys::encode_group(Table::DramGroups, group));
    let rows = RowRange::of_table(Table::DramGroups).starting_after(after).scan(index);
    let groups = rows.map(|row| {
        let (key, value) = row?;
        let group = KeyReader::new(&key).read_group()?;
        Ok((!collector.is_hidden(index, &group, codec::decode(&value)?)?).then_some(group))
    });
    groups.filter_map(Result::transpose).take(limit).collect()
}

/// Reads what is set at exactly `address`; `None` if its group or object is absent.
pub fn get_overrides(
    index: &dyn IndexRead,
    address: &OverrideAddress,
) -> Result<Option<Overrides>> {
    match address {
        OverrideAddress::Namespace { .. } => {
            let key = keys::encode_namespace(&address.encode_prefix());
            let row: Option<NamespaceRow> = get_row(index, &key)?;
            Ok(Some(row.map(|row| row.overrides).unwrap_or_default()))
        }
        OverrideAddress::Group(group) => {
            Ok(get_group(index, group)?.map(|record| record.overrides.own))
        }
        OverrideAddress::Object(group, name) => {
            let Some(record) = get_group(index, group)? else { return Ok(None) };
            let row = rows::get_object(index, group, &record, name)?;
            Ok(row.map(|row| Overrides { target: row.target(), ttl: None }))
        }
    }
}

/// The ID of the latest restore after which a client has set the TTL of the namespace `address`.
pub fn get_ttl_restore_id(index: &dyn IndexRead, address: &OverrideAddress) -> Result<Option<u64>> {
    let row: Option<NamespaceRow> =
        get_row(index, &keys::encode_namespace(&address.encode_prefix()))?;
    Ok(row.and_then(|row| row.extension.ttl_restore_id))
}

fn list_time_entries<Time>(
    index: &dyn IndexRead,
    collector: &Collector,
    range: &RowRange,
    limit: usize,
    convert_time: fn(u64) -> Time,
) -> Result<Vec<(Time, GroupKey)>> {
    let groups = range.scan(index).map(|row| {
        let (key, value) = row?;
        let mut reader = KeyReader::new(&key);
        let (time, group) = (convert_time(reader.read_integer()?), reader.read_group()?);
        let is_hidden = collector.is_hidden(index, &group, codec::decode(&value)?)?;
        Ok((!is_hidden).then_some((time, group)))
    });
    groups.filter_map(Result::transpose).take(limit).collect()
}

/// Reads the references to one file.
pub fn get_file(index: &dyn IndexRead, file: FileId) -> Result<Option<FileRecord>> {
    get_row(index, &keys::encode_file(file))
}

/// Reads the fence of one boot of `node`. Without a stored fence, it covers nothing.
pub fn get_fence(index: &dyn IndexRead, node: NodeId, boot: BootId) -> Result<SegmentFence> {
    let fence = get_row(index, &keys::encode_fence(node, boot))?;
    Ok(fence.unwrap_or(SegmentFence { boot, ..SegmentFence::default() }))
}

/// Reads up to `limit` file rows above `after`, in the order of `FileId`.
pub fn list_files(
    index: &dyn IndexRead,
    after: Option<FileId>,
    limit: usize,
) -> Result<Vec<(FileId, FileRecord)>> {
    let range = RowRange::of_table(Table::Files).starting_after(after.map(keys::encode_file));
    scan_files(index, &range, Some).take(limit).collect()
}

/// The nodes with copies of live payloads, and whether any segment with such a copy is damaged.
pub fn list_holders(
    index: &dyn IndexRead,
) -> Result<std::collections::BTreeMap<tiermem_proto::NodeId, bool>> {
    let mut holders = std::collections::BTreeMap::new();
    for row in scan_files(index, &RowRange::of_table(Table::Files), Some) {
        match row? {
            (FileId::Pack(_), _) => break,
            (FileId::Segment(segment), file) if file.live_bytes > 0 => {
                *holders.entry(segment.node).or_default() |= file.is_damaged;
            }
            _ => {}
        }
    }
    Ok(holders)
}

/// Reads up to `limit` rows of packs above `after`, in the order of `PackId`.
pub fn list_packs(
    index: &dyn IndexRead,
    after: Option<PackId>,
    limit: usize,
) -> Result<Vec<(PackId, FileRecord)>> {
    let after = after.map(|pack| keys::encode_file(FileId::Pack(pack)));
    let range = keys::select_packs().starting_after(after);
    scan_files(index, &range, FileId::pack).take(limit).collect()
}

/// Reads the rows of all segments on `node`, in the order of `SegmentId`.
pub fn list_segments(index: &dyn IndexRead, node: NodeId) -> Result<Vec<(SegmentId, FileRecord)>> {
    let range = keys::select_segments(node);
    scan_files(index, &range, FileId::segment).collect()
}

/// Reads the file rows in `range` for which `convert_id` returns an ID.
fn scan_files<'a, Id>(
    index: &'a dyn IndexRead,
    range: &RowRange,
    convert_id: fn(FileId) -> Option<Id>,
) -> impl Iterator<Item = Result<(Id, FileRecord)>> + use<'a, Id> {
    let files = range.scan(index).map(move |row| {
        let (key, value) = row?;
        let record = codec::decode(&value)?;
        Ok(convert_id(KeyReader::new(&key).read_file()?).map(|id| (id, record)))
    });
    files.filter_map(Result::transpose)
}

/// Whether `CollectGarbage` with `request_floor_us` would remove a row.
pub fn has_garbage(index: &dyn IndexRead, request_floor_us: u64) -> Result<bool> {
    let rows::ShardRow { record, collector, .. } = get_shard_row(index)?;
    let expired = collector.select_expired_requests(request_floor_us.max(record.request_floor_us));
    Ok(collector.queue_head < collector.queue_tail
        || expired.scan(index).next().transpose()?.is_some())
}

/// Finds a lower bound of the request floor from which [`has_garbage`] holds because of a recorded
/// result; `None` if there is no result.
pub fn find_oldest_request_time_us(index: &dyn IndexRead) -> Result<Option<u64>> {
    let results = get_shard_row(index)?.collector.select_expired_requests(u64::MAX);
    let first_row = results.scan(index).next().transpose()?;
    first_row.map(|(key, _)| KeyReader::new(&key).read_integer()).transpose()
}

/// Lists the group names of a namespace that have `prefix` and are above `cursor`. Only an
/// empty `next_cursor` ends the listing: a page may be short while a deletion is being collected,
/// and at the end of the shard.
pub fn list_groups(
    index: &dyn IndexRead,
    tenant: &str,
    namespace: &str,
    prefix: &str,
    cursor: &str,
    limit: usize,
) -> Result<api::NamePage> {
    let prefix = GroupKey::encode_prefix(tenant, namespace, prefix);
    let owned = get_shard(index)?.range;
    let next_cursor = split::find_next_shard_cursor(&owned, &prefix);
    let Some(row) = get_row::<NamespaceRow>(index, &keys::encode_namespace(&prefix))? else {
        return Ok(api::NamePage { next_cursor, ..Default::default() });
    };
    let cursor = keys::encode_group(Table::Groups, &GroupKey::new(tenant, namespace, cursor));
    let rows = split::scan_groups(index, owned, &prefix, cursor.into_successor());
    let page = collect_names(rows, limit, |value| {
        Ok(codec::decode::<GroupRecord>(value)?.created_version >= row.created_version)
    })?;
    Ok(if page.next_cursor.is_empty() { api::NamePage { next_cursor, ..page } } else { page })
}

/// Counts the groups of this shard in the namespace of `group`.
pub fn count_namespace_groups(index: &dyn IndexRead, group: &GroupKey) -> Result<u64> {
    let row = get_row::<NamespaceRow>(index, &keys::encode_namespace(group.as_bytes()))?;
    Ok(row.map_or(0, |row| row.group_count))
}

/// Lists the namespaces with a group in this shard that have `prefix` and are above `cursor`.
pub fn list_namespaces(
    index: &dyn IndexRead,
    tenant: &str,
    prefix: &str,
    cursor: &str,
    limit: usize,
) -> Result<api::NamePage> {
    let page = collect_names(scan_namespaces(index, tenant, prefix, cursor), limit, |value| {
        Ok(codec::decode::<NamespaceRow>(value)?.group_count > 0)
    })?;
    split::retain_owned_namespaces(index, tenant, page)
}

/// As [`list_namespaces`], with those that have only overrides.
pub fn list_all_namespaces(
    index: &dyn IndexRead,
    tenant: &str,
    prefix: &str,
    cursor: &str,
    limit: usize,
) -> Result<api::NamePage> {
    let mut page =
        collect_names(scan_namespaces(index, tenant, prefix, cursor), limit, |_| Ok(true))?;
    // After a split, the rows of the other half remain until they are trimmed.
    let range = get_shard(index)?.range;
    page.names.retain(|name| range.overlaps_prefix(&GroupKey::encode_prefix(tenant, name, "")));
    Ok(page)
}

fn scan_namespaces<'a>(
    index: &'a dyn IndexRead,
    tenant: &str,
    prefix: &str,
    cursor: &str,
) -> Rows<'a> {
    let cursor = keys::encode_namespace(&GroupKey::encode_prefix(tenant, cursor, ""));
    keys::select_namespaces(tenant, prefix).starting_after(Some(cursor)).scan(index)
}

/// Builds a page of the names of those `rows` whose value passes `is_live`.
fn collect_names(
    rows: Rows<'_>,
    limit: usize,
    is_live: impl Fn(&[u8]) -> Result<bool>,
) -> Result<api::NamePage> {
    let (mut names, mut last_name, mut skipped_count) = (Vec::new(), String::new(), 0);
    for row in rows {
        let (key, value) = row?;
        if names.len() == limit || skipped_count == MAX_SKIPPED_GROUP_COUNT {
            return Ok(api::NamePage { names, next_cursor: last_name, ..Default::default() });
        }
        last_name = keys::decode_last_name(&key);
        if is_live(&value)? {
            names.push(last_name.clone());
        } else {
            skipped_count += 1;
        }
    }
    Ok(api::NamePage { names, ..Default::default() })
}
