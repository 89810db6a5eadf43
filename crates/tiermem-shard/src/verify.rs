//! Checks of a whole shard, for tests and simulations. They read every row.

pub(crate) mod rebuild;
mod ttls;

use std::collections::BTreeMap;
use std::fmt::{Debug, Display};

use tiermem_proto::{AgingTime, FileId, GroupKey, Membership, TtlTime, codec};
use tiermem_storage::{Result, StorageError, index::IndexRead};

use crate::compression::PayloadTotals;
use crate::copies::{LOCAL_COPY_COUNT, has_distinct_holders, is_reachable, measure_redundancy};
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{self, ChunkRow, Garbage, GarbageKind, NamespaceRow, ObjectRow, ShardRow};
use crate::search::{SearchState, list_stored_pages, scan_documents};
use crate::{
    FileRecord, GroupOverrides, GroupRecord, ObjectKind, PayloadRecord, ShardRecord, Slot, query,
};

/// Counts of the payloads of a consistent shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// Payloads of live objects.
    pub live_payload_count: u64,
    /// Payloads of deleted objects that await `CollectGarbage`.
    pub garbage_payload_count: u64,
    /// Live payloads that break the copy rule without their damaged copies and those on
    /// non-members. Failures cause this, and repair ends it.
    pub degraded_payload_count: u64,
}

/// Lists the payloads that a read can reach, ordered by group.
pub fn list_live_payloads(index: &dyn IndexRead) -> Result<Vec<(GroupKey, Slot, PayloadRecord)>> {
    let mut payloads = Vec::new();
    for (group, record) in query::list_group_records(index, None, usize::MAX)? {
        let contents = read_contents(index, &group, &record)?.payloads.into_iter();
        payloads.extend(contents.map(|(slot, payload)| (group.clone(), slot, payload)));
    }
    Ok(payloads)
}

/// Recomputes all counters, indexes and file references from the rows, and checks the copy rule.
/// A violation is a [`StorageError::Invariant`] that describes it.
pub fn verify_invariants(index: &dyn IndexRead, membership: &Membership) -> Result<Audit> {
    let shard_row = rows::get_shard_row(index)?;
    let shard = &shard_row.record;
    let has_garbage = verify_collector(index, &shard_row)?;
    let files = query::list_files(index, None, usize::MAX)?.into_iter().collect();
    let payload_count = verify_references(index, shard, &files)?;
    let groups = query::list_group_records(index, None, usize::MAX)?;
    verify_group_indexes(index, shard, &groups)?;
    ttls::verify_ttl_indexes(index, &shard_row)?;

    let mut audit = Audit::default();
    let (mut object_count, mut chunk_count, mut page_count) = (0, 0, 0);
    for (group, record) in &groups {
        let contents = read_contents(index, group, record)?;
        verify_group(index, shard, group, record, &contents)?;
        verify_overrides(index, shard, group, record, &contents, has_garbage)?;
        check(
            has_garbage || record.range_deletions.is_empty(),
            format_args!("the range deletions of {group:?} are not queued"),
        )?;
        object_count += contents.object_count;
        chunk_count += contents.chunk_count;
        page_count += verify_documents(index, group, record, &contents.search)?;
        for payload in contents.payloads.values() {
            let intact = payload.locations.iter().filter(|location| {
                is_reachable(location, membership) && !files[&location.file].is_damaged
            });
            audit.live_payload_count += 1;
            audit.degraded_payload_count +=
                u64::from(!payload.is_unlocated() && measure_redundancy(intact) < LOCAL_COPY_COUNT);
        }
    }
    audit.garbage_payload_count = payload_count - audit.live_payload_count;
    if !has_garbage {
        let due_count =
            groups.iter().filter(|(_, group)| group.placement.due_time != AgingTime::NEVER);
        for (table, live_count) in [
            (Table::Groups, groups.len() as u64),
            (Table::DueTimes, due_count.count() as u64),
            (Table::Objects, object_count),
            (Table::Chunks, chunk_count),
            (Table::SearchPages, page_count),
            (Table::Payloads, audit.live_payload_count),
        ] {
            let row_count = RowRange::of_table(table).scan(index).count() as u64;
            check_equal(format_args!("the row count of {table:?}"), row_count, live_count)?;
        }
    }
    Ok(audit)
}

fn check(is_valid: bool, violation: impl Display) -> Result<()> {
    if is_valid { Ok(()) } else { Err(StorageError::Invariant(violation.to_string())) }
}

fn check_equal<T: PartialEq + Debug>(quantity: impl Display, stored: T, computed: T) -> Result<()> {
    check(stored == computed, format_args!("{quantity} is {stored:?}, expected {computed:?}"))
}

/// What the objects of a group refer to.
#[derive(Default)]
struct Contents {
    object_count: u64,
    chunk_count: u64,
    logical_bytes: u64,
    metadata_bytes: u64,
    /// Only the object counts are set.
    overrides: GroupOverrides,
    /// Only the totals are set.
    search: SearchState,
    payloads: BTreeMap<Slot, PayloadRecord>,
}

fn read_contents(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
) -> Result<Contents> {
    let mut contents = Contents::default();
    let mut runs = Vec::new();
    for row in keys::select_objects(group, record.created_version, [""; 3]).scan(index) {
        let (key, value) = row?;
        let object: ObjectRow = codec::decode(&value)?;
        check(
            (record.created_version..=record.version).contains(&object.version()),
            format_args!("the version of {object:?} is outside those of {record:?}"),
        )?;
        contents.object_count += 1;
        contents.overrides.add_object(object.kind(), object.target());
        contents.logical_bytes += object.size();
        contents.metadata_bytes += record.measure_object(group, &key, &object);
        if let ObjectRow::Value { extensions, .. } = &object
            && extensions.document.size > 0
        {
            contents.search.add_document(object.version(), *extensions.document);
        }
        if record.is_object_hidden(&key, &object) {
            continue;
        }
        let trace = match object {
            ObjectRow::Value { kind, payloads, .. } => {
                runs.push((kind, payloads.iter().collect()));
                continue;
            }
            ObjectRow::Trace(trace) => trace,
        };
        let prefix = keys::encode_trace(group, trace.id);
        let (prefix_length, mut chunks) = (prefix.len(), Vec::new());
        for row in prefix.into_prefix_range().scan(index) {
            let (key, value) = row?;
            chunks.push((keys::decode_chunk_end(&key, prefix_length)?, codec::decode(&value)?));
            contents.chunk_count += 1;
        }
        chunks.push((trace.length, trace.tail.clone()));
        let start_offset = trace.extension.start_offset;
        let (mut length, mut size) = (start_offset, 0);
        for (chunk_end, ChunkRow { record_sizes, payloads }) in chunks {
            let record_bytes = rows::sum_sizes(&record_sizes);
            size += record_bytes;
            if chunk_end <= start_offset {
                continue;
            }
            let mut payload_bytes: u64 = payloads.iter().map(|(_, size)| u64::from(*size)).sum();
            // Only the first payload of a trimmed trace may begin with bytes of trimmed records.
            if let Some((_, first_size)) = payloads.first().filter(|_| length == start_offset)
                && start_offset > 0
                && (record_bytes..record_bytes + u64::from(*first_size)).contains(&payload_bytes)
            {
                payload_bytes = record_bytes;
            }
            length = length.saturating_add(record_sizes.len() as u64);
            check_equal(
                format_args!("the end offset and size of a chunk of {trace:?} in {group:?}"),
                (chunk_end, record_bytes),
                (length, payload_bytes),
            )?;
            runs.push((ObjectKind::Trace, payloads));
        }
        let quantity = format_args!("the length and size of {trace:?} in {group:?}");
        check_equal(quantity, (trace.length, trace.size), (length, size))?;
    }
    for (kind, run) in runs {
        for (slot, size) in run {
            let payload = rows::get_referenced_payload(index, &keys::encode_payload(group, slot))?;
            let quantity = format_args!("the kind and size of {slot:?} in {group:?}");
            check_equal(quantity, (payload.kind, payload.get_logical_size()), (kind, size))?;
            let is_unique = contents.payloads.insert(slot, payload).is_none();
            check(is_unique, format_args!("two objects of {group:?} refer to {slot:?}"))?;
        }
    }
    for page in list_stored_pages(index, group, record)? {
        let payload = rows::get_referenced_payload(index, &keys::encode_payload(group, page.slot))?;
        contents.search.paged_count += u64::from(page.document_count);
        contents.search.removed_row_count += u64::from(page.removals.count);
        contents.payloads.insert(page.slot, payload);
    }
    Ok(contents)
}

/// Checks the search state against `counted`, and that each page has exactly the documents of its
/// slots. Returns the number of pages.
fn verify_documents(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    counted: &SearchState,
) -> Result<u64> {
    let state = record.get_search_state();
    check_equal(format_args!("the search state of {group:?}"), state, &state.with_totals(counted))?;
    let pages = list_stored_pages(index, group, record)?;
    let ranges = pages.iter().map(|page| (page.slots.clone(), page.document_count.into()));
    for (slots, stored) in ranges.chain([(record.get_document_slots(), state.document_count)]) {
        let count = scan_documents(index, group, slots.clone()).count() as u64;
        check_equal(format_args!("the document count of {slots:?} in {group:?}"), stored, count)?;
    }
    for page in &pages {
        let mut slots = page.list_removed_slots()?;
        slots.dedup();
        let is_removed = |slot: &Slot| {
            page.slots.contains(slot)
                && scan_documents(index, group, *slot..slot.get_successor()).next().is_none()
        };
        check(
            slots.len() == page.removals.count as usize && slots.iter().all(is_removed),
            format_args!("{page:?} of {group:?} has the wrong removed slots {slots:?}"),
        )?;
    }
    Ok(pages.len() as u64)
}

fn verify_group(
    index: &dyn IndexRead,
    shard: &ShardRecord,
    group: &GroupKey,
    record: &GroupRecord,
    contents: &Contents,
) -> Result<()> {
    check(
        shard.range.contains(group.as_bytes())
            && record.version.max(record.placement.epoch.0) <= shard.counter,
        format_args!("{group:?} with {record:?} is outside the range or counter of {shard:?}"),
    )?;
    check_equal(
        format_args!("metadata_bytes of {group:?}"),
        record.extension.metadata_bytes.unwrap_or(0),
        contents.metadata_bytes,
    )?;
    let start = Slot { version: record.created_version, ordinal: 0 };
    let mut totals = PayloadTotals::default();
    for (_, payload) in query::list_payloads(index, group, start, usize::MAX)? {
        totals += payload.get_totals();
        check(
            payload.extension.due_time.is_none() || record.extension.parts.has_due_times,
            format_args!("{payload:?} has a due time, but {group:?} has has_due_times=false"),
        )?;
    }
    check_equal(
        format_args!("(object_count, logical_bytes, usage) of {group:?}"),
        (record.object_count, record.logical_bytes, record.get_totals()),
        (contents.object_count, contents.logical_bytes, totals),
    )
}

/// Checks the object counts and, unless a refresh may be queued, what is derived from overrides.
fn verify_overrides(
    index: &dyn IndexRead,
    shard: &ShardRecord,
    group: &GroupKey,
    record: &GroupRecord,
    contents: &Contents,
    has_garbage: bool,
) -> Result<()> {
    let GroupOverrides { own, mut inherited, .. } = record.overrides;
    if !has_garbage {
        let key = keys::encode_namespace(group.as_bytes());
        let namespace: Option<NamespaceRow> = rows::get_row(index, &key)?;
        inherited = namespace.map(|row| row.overrides).unwrap_or_default();
        let expected = record.overrides.resolve_requirement(&shard.kind_targets);
        let quantity = format_args!("the requirement of {group:?}");
        check_equal(quantity, record.placement.requirement, expected)?;
    }
    let expected = GroupOverrides { own, inherited, ..contents.overrides.clone() };
    check_equal(format_args!("the overrides of {group:?}"), &record.overrides, &expected)
}

/// Checks the group count, the namespace table and the secondary indexes.
fn verify_group_indexes(
    index: &dyn IndexRead,
    shard: &ShardRecord,
    groups: &[(GroupKey, GroupRecord)],
) -> Result<()> {
    // The groups that a split has hidden count until they are trimmed.
    let mut counted = Vec::new();
    for row in RowRange::of_table(Table::Groups).scan(index) {
        let (key, value) = row?;
        let (group, record) =
            (KeyReader::new(&key).read_group()?, codec::decode::<GroupRecord>(&value)?);
        if !rows::is_namespace_deleted(index, &group, record.created_version)? {
            counted.push(group);
        }
    }
    check_equal("group_count", shard.group_count, counted.len() as u64)?;
    if !crate::is_trimming(index)? {
        check_equal("the number of owned groups", groups.len(), counted.len())?;
    }
    let (mut stored_counts, mut group_counts) = (BTreeMap::new(), BTreeMap::new());
    for row in RowRange::of_table(Table::Namespaces).scan(index) {
        let (key, value) = row?;
        let row: NamespaceRow = codec::decode(&value)?;
        if row.group_count > 0 || row.overrides == Default::default() {
            stored_counts.insert(Key::from(&key), row.group_count);
        }
    }
    for group in counted {
        *group_counts.entry(keys::encode_namespace(group.as_bytes())).or_default() += 1;
    }
    check_equal("the namespace table", stored_counts, group_counts)?;

    let stored = query::list_due_groups(index, None, AgingTime::NEVER, usize::MAX)?;
    let expected = sort_by_time(groups, AgingTime::NEVER, |record| record.placement.due_time);
    check_equal("the due-time index", stored, expected)?;
    let stored = query::list_expired_groups(index, TtlTime::NEVER, usize::MAX)?;
    let expected = sort_by_time(groups, TtlTime::NEVER, GroupRecord::get_expiry_time);
    check_equal("the expiry index", stored, expected)?;
    let in_dram = groups.iter().filter(|(_, record)| record.placement.needs_dram());
    let stored = query::list_dram_groups(index, None, usize::MAX)?;
    check_equal("the DRAM index", stored, in_dram.map(|(group, _)| group.clone()).collect())
}

/// Computes the entries of an index by time, which omits the groups whose time is `never`.
fn sort_by_time<Time: Ord>(
    groups: &[(GroupKey, GroupRecord)],
    never: Time,
    get_time: fn(&GroupRecord) -> Time,
) -> Vec<(Time, GroupKey)> {
    let entries = groups.iter().map(|(group, record)| (get_time(record), group.clone()));
    let mut entries: Vec<_> = entries.filter(|(time, _)| *time != never).collect();
    entries.sort();
    entries
}

/// Checks all payload rows against the file rows, and returns their number.
fn verify_references(
    index: &dyn IndexRead,
    shard: &ShardRecord,
    files: &BTreeMap<FileId, FileRecord>,
) -> Result<u64> {
    let (mut payload_count, mut totals) = (0, PayloadTotals::default());
    let mut live_bytes = BTreeMap::<FileId, u64>::new();
    let mut index_keys = Vec::new();
    let mut inline_payloads = BTreeMap::new();
    for row in RowRange::of_table(Table::Payloads).scan(index) {
        let (key, value) = row?;
        let mut reader = KeyReader::new(&key);
        let (group, slot) = (reader.read_group()?, reader.read_slot()?);
        let payload: PayloadRecord = codec::decode(&value)?;
        if payload.is_unlocated() {
            inline_payloads.insert(slot, (group.clone(), payload.size, payload.checksum));
        }
        check(
            payload.is_unlocated()
                || has_distinct_holders(&payload.locations)
                    && measure_redundancy(&payload.locations) == LOCAL_COPY_COUNT,
            format_args!("{payload:?} of {group:?} breaks the copy rule"),
        )?;
        for location in &payload.locations {
            let file = files.get(&location.file);
            let is_covered = file.is_some_and(|file| {
                (file.min_version..=file.max_version).contains(&slot.version)
                    && location.offset.saturating_add(payload.size.into()) <= file.length
            });
            check(is_covered, format_args!("{file:?} does not cover {slot:?} at {location:?}"))?;
            *live_bytes.entry(location.file).or_default() += u64::from(payload.size);
        }
        payload_count += 1;
        totals += payload.get_totals();
        index_keys.extend(crate::parts::list_index_keys(&group, slot, &payload.extension));
    }
    index_keys.sort();
    let tables = [Table::PayloadDueTimes, Table::PayloadTargets];
    let entries = tables.into_iter().flat_map(|table| RowRange::of_table(table).scan(index));
    let stored_keys = entries.map(|entry| Ok(Key::from(&entry?.0))).collect::<Result<_>>()?;
    check_equal("the indexes of payloads", stored_keys, index_keys)?;
    let (mut pack_bytes, mut damaged_file_count) = (0u64, 0);
    for (file, record) in files {
        let expected = live_bytes.get(file).copied().unwrap_or_default();
        check_equal(format_args!("live_bytes of {file:?}"), record.live_bytes, expected)?;
        match file {
            FileId::Pack(_) => pack_bytes = pack_bytes.wrapping_add(record.length),
            FileId::Segment(_) => check(expected > 0, format_args!("{file:?} has no reference"))?,
        }
        damaged_file_count += u64::from(record.is_damaged && expected > 0);
    }
    check_equal(
        "(usage, pack_bytes, damaged_file_count) of the shard",
        (shard.usage, shard.pack_bytes, shard.damaged_file_count),
        (totals.usage, pack_bytes, damaged_file_count),
    )?;
    let savings = query::get_shard_extension(index)?.savings;
    check_equal("the savings of the shard", savings, totals.savings)?;
    verify_unlocated_payloads(index, inline_payloads)?;
    Ok(payload_count)
}

/// Compares the inline rows with the group, size and checksum of each payload without a location.
fn verify_unlocated_payloads(
    index: &dyn IndexRead,
    expected: BTreeMap<Slot, (GroupKey, u32, u32)>,
) -> Result<()> {
    let expected_bytes = expected.values().map(|(_, size, _)| u64::from(*size)).sum();
    check_equal(
        "unlocated_bytes",
        query::get_shard_extension(index)?.unlocated_bytes,
        expected_bytes,
    )?;
    let mut stored = BTreeMap::new();
    for payload in crate::scan_unlocated_payloads(index, Slot::default()) {
        let crate::UnlocatedPayload { group, slot, record, inline_data } = payload?;
        let (size, checksum) = match inline_data {
            Some(data) => (data.len() as u32, codec::compute_checksum(&data)),
            None => (record.size, record.checksum),
        };
        stored.insert(slot, (group, size, checksum));
    }
    check_equal("the table of inline payloads", stored, expected)
}

/// Checks the cursors of garbage collection, and returns whether the queue has an entry.
fn verify_collector(index: &dyn IndexRead, shard_row: &ShardRow) -> Result<bool> {
    let ShardRow { record, collector, .. } = shard_row;
    let (mut sequences, mut namespace_count) = (Vec::<u64>::new(), 0);
    for row in RowRange::of_table(Table::Garbage).scan(index) {
        let (key, value) = row?;
        sequences.push(KeyReader::new(&key).read_integer()?);
        namespace_count +=
            u64::from(codec::decode::<Garbage>(&value)?.kind == GarbageKind::Namespace);
    }
    let expected: Vec<_> = (collector.queue_head..collector.queue_tail).collect();
    check_equal("the garbage queue", &sequences, &expected)?;
    check_equal("deleted_namespace_count", collector.deleted_namespace_count, namespace_count)?;

    let cursor = collector.select_expired_requests(record.request_floor_us).start;
    let mut skipped = RowRange::of_table(Table::Requests).ending_before(cursor).scan(index);
    check(
        collector.request_cursor_us <= record.request_floor_us && skipped.next().is_none(),
        format_args!("the request cursor of {collector:?} is above a result or above the floor"),
    )?;
    Ok(!sequences.is_empty())
}
