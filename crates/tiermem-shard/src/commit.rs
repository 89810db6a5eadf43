//! Atomic changes of one group.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::limits::{
    MAX_PAYLOAD_BYTES, MAX_TRACE_LENGTH, check_limit, validate_bound, validate_object_ttl,
};
use tiermem_proto::tags::TAG_PREFIX;
use tiermem_proto::{AgingTime, Error, ErrorKind, GroupKey, SegmentId, TtlTime, codec};
use tiermem_storage::Result;

use crate::copies::{LOCAL_COPY_COUNT, has_local_copy_count};
use crate::deletion_filter::{DeletionScope, create_outdated_error, may_depend_on_later_deletion};
use crate::keys::{self, Key};
use crate::object_ttls::{ObjectMark, ObjectTtl, TtlState};
use crate::parts::PayloadExtension;
use crate::range_deletion::DeletionBudget;
use crate::request::Execution;
use crate::rows::{
    self, ChunkRow, IndexEntries, ObjectRow, PayloadRun, TraceId, TraceRow, ValueExtensions,
    ValueLifetime, get_row,
};
use crate::search::NewDocument;
use crate::trace_trimming::TraceExtension;
use crate::writer::Writer;
use crate::{
    Commit, Condition, DurableTier, GroupOverrides, GroupRecord, NewPayload, ObjectKind, Operation,
    Overrides, PayloadRecord, Placement, Receipt, Slot, Target, TrimBound, Usage, WriteGuard,
    WriteOutcome,
};

impl Writer<'_> {
    pub fn commit(&mut self, commit: Commit) -> Result<WriteOutcome> {
        if !self.shard.range.contains(commit.group.as_bytes()) {
            return Ok(WriteOutcome::Refused(Error::not_leader(None)));
        }
        commit.cancelled_calls.iter().try_for_each(|call| self.cancel_call(*call))?;
        let group = commit.group.clone();
        let Commit { request, digest, map_version, call_id, .. } = commit;
        let guard = WriteGuard { digest, map_version, call_id, ..WriteGuard::default() };
        self.execute_once(request, guard, group.as_bytes(), |writer| writer.execute_commit(commit))
    }

    fn execute_commit(&mut self, commit: Commit) -> Result<Execution> {
        if let Err(error) = validate_commit(&commit, self.extension.cluster_version) {
            return Ok(Execution::Malformed(error));
        }
        // Replicas may have applied a commit of format 3 with a build that counts no metadata.
        let metadata_bytes = commit.digest.map(|_| 0);
        let keeps_times =
            crate::is_deletion_of_absent_objects(&commit, self.extension.cluster_version);
        let Commit { group, conditions, operations, time, due_time, .. } = commit;
        let mut existing = rows::get_group_row(&self.rows, &group)?;
        if let Some(record) = &existing
            && self.collector.is_hidden(&self.rows, &group, record.created_version)?
        {
            self.discard_group(&group, record)?;
            existing = None;
        }
        for condition in &conditions {
            if let Some(message) = self.find_conflict(&group, existing.as_ref(), condition)? {
                return Ok(Execution::Refused(Error::new(ErrorKind::Conflict, message)));
            }
        }
        if let Some(version) = commit.observed_version
            && may_depend_on_later_deletion(&self.rows, &group, &conditions, version)?
        {
            return Ok(Execution::Malformed(create_outdated_error(version, self.shard.counter)));
        }
        // The holders may have the payloads of a refused put, although a deletion finds nothing.
        let is_deletion = |operation: &Operation| match operation {
            Operation::DeleteGroup => existing.is_none(),
            Operation::DeleteRange { .. } | Operation::Delete { .. } => true,
            _ => false,
        };
        let records_deletion =
            self.extension.cluster_version.supports(Feature::ABSENT_OBJECT_ERASURE)
                && operations.iter().any(is_deletion);
        if let Some(record) =
            existing.take_if(|_| operations.first() == Some(&Operation::DeleteGroup))
        {
            self.delete_group(&group, &record)?;
        }

        let is_new_group = existing.is_none();
        let deletions = DeletionScope::list_for_operations(&group, &operations, is_new_group);
        let is_write =
            |operation| matches!(operation, &Operation::Put { .. } | &Operation::Append { .. });
        if is_new_group && !operations.is_empty() && !operations.iter().any(is_write) {
            if records_deletion {
                self.record_group_deletion(&group)?;
            }
            self.add_to_deletion_filter_at_new_version(&deletions);
            return Ok(Execution::Applied { receipt: Receipt::default(), is_new_group: false });
        }
        let version = self.advance_counter();
        self.add_to_deletion_filter(&deletions);
        let (indexed, record) = match existing {
            Some(record) => (record.get_index_entries(), GroupRecord { version, ..record }),
            None => {
                let mut record = create_group(version, self.register_group(&group, version)?);
                record.extension.metadata_bytes = metadata_bytes;
                (IndexEntries::NONE, record)
            }
        };
        let names = operations.iter().filter_map(|operation| match operation {
            Operation::Put { name, .. } | Operation::Append { name, .. } => Some(name),
            _ => None,
        });
        rows::prefetch_objects(&self.rows, &group, &record, names);
        let deletion_budget = DeletionBudget::new(&operations, self.extension.cluster_version);
        let has_prompt_scheduling = self.extension.has_prompt_scheduling;
        let is_out_of_order = has_prompt_scheduling && due_time < record.placement.last_access_time;
        let ignores_load = commit.is_import && time < record.extension.parts.load_time;
        let mut editor = GroupEditor {
            writer: self,
            group: &group,
            record,
            time,
            is_out_of_order,
            ignores_load,
            next_ordinal: 0,
            put_count: 0,
            mark_count: 0,
            defers_ttls: commit.defers_ttls,
            deletion_budget,
            receipt: Receipt { version, ..Receipt::default() },
            stale_segments: BTreeSet::new(),
            has_deleted_objects: records_deletion,
            copies_targets: metadata_bytes.is_some(),
            has_tags: commit.has_tags,
            allows_mixed_dimensions: true,
            dimension_counts: BTreeSet::new(),
        };
        for operation in operations {
            match editor.apply_operation(operation)? {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::Unavailable => {
                    return Ok(Execution::Malformed(error));
                }
                Err(error) => return Ok(Execution::Refused(error)),
            }
        }
        match editor.writer.check_dimension_counts(
            &group,
            &editor.record,
            &editor.dimension_counts,
            editor.allows_mixed_dimensions,
        )? {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                return Ok(Execution::Malformed(error));
            }
            Err(error) => return Ok(Execution::Refused(error)),
        }
        let GroupEditor { mut record, receipt, stale_segments, has_deleted_objects, .. } = editor;
        if !stale_segments.is_empty() {
            return Ok(Execution::StaleLocations(stale_segments.into_iter().collect()));
        }
        if let Some(time) = commit.disputed_time
            && let Some(state) = &mut record.extension.search
            && state.last_version == version
        {
            if let Err(error) = state.add_disputed_time(version, *time) {
                return Ok(Execution::Malformed(error));
            }
            self.extension.disputed_time_version = Some(version);
        }
        if has_deleted_objects {
            self.mark_removals_erasable(&mut record);
            self.record_group_deletion(&group)?;
        }
        record.extension.commit_version = None;
        match commit.defers_ttls {
            true => record.extension.has_deferred_ttls = true,
            false => self.release_deferred_ttls(&group, &mut record),
        }
        if keeps_times {
            self.put_group(&group, &record, indexed);
            return Ok(Execution::Applied { receipt, is_new_group });
        }
        record.raise_ttl_start(commit.ttl_start_time);
        self.record_ttl_start(record.ttl_start_time);
        self.mark_committed_group(&mut record);
        record.update_requirement(&self.shard.kind_targets, time);
        let is_archived = record.placement.tier == DurableTier::Archive;
        let ends_hold = record.placement.hold_time.is_some_and(|hold_time| hold_time < time);
        let is_due = is_archived || has_prompt_scheduling && ends_hold;
        record.placement.touch(time, if is_due { due_time.min(time) } else { due_time });
        self.put_group(&group, &record, indexed);
        Ok(Execution::Applied { receipt, is_new_group })
    }

    /// Describes why `condition` does not hold.
    fn find_conflict(
        &self,
        group: &GroupKey,
        record: Option<&GroupRecord>,
        condition: &Condition,
    ) -> Result<Option<String>> {
        let get_object = |name: &str| match record {
            Some(record) => rows::get_object(&self.rows, group, record, name),
            None => Ok(None),
        };
        let (expected, actual) = match condition {
            Condition::GroupVersion(expected) => {
                (*expected, record.map_or(0, |record| record.version))
            }
            Condition::ObjectVersion(name, expected) => {
                (*expected, get_object(name)?.map_or(0, |object| object.version()))
            }
            Condition::TraceLength(name, expected) => match get_object(name)? {
                None => (*expected, 0),
                Some(ObjectRow::Trace(trace)) => (*expected, trace.length),
                Some(ObjectRow::Value { kind, .. }) => {
                    return Ok(Some(format!(
                        "expected a trace of length {expected}, but object {name:?} has kind {kind}"
                    )));
                }
            },
        };
        if expected == actual {
            return Ok(None);
        }
        let quantity = match condition {
            Condition::GroupVersion(_) => {
                format!("version of group {:?}", group.decode_names()[2])
            }
            Condition::ObjectVersion(name, _) => format!("version of object {name:?}"),
            Condition::TraceLength(name, _) => format!("length of trace {name:?}"),
        };
        Ok(Some(format!("the {quantity} is {actual}, but the commit expected {expected}")))
    }
}

fn create_group(version: u64, inherited: Overrides) -> GroupRecord {
    GroupRecord {
        created_version: version,
        version,
        object_count: 0,
        logical_bytes: 0,
        usage: Usage::default(),
        placement: Placement { due_time: AgingTime::NEVER, ..Placement::default() },
        ttl_start_time: TtlTime::default(),
        overrides: GroupOverrides { inherited, ..GroupOverrides::default() },
        range_deletions: Vec::new(),
        extension: Default::default(),
    }
}

/// The fields of [`Operation::Put`] that describe its value.
struct NewValue {
    kind: ObjectKind,
    metadata: BTreeMap<String, String>,
    payloads: Vec<NewPayload>,
    document: Option<NewDocument>,
    ttl_us: Option<u64>,
}

/// Applies the operations of one commit. An inner error refuses the commit.
struct GroupEditor<'w, 'a> {
    writer: &'w mut Writer<'a>,
    group: &'w GroupKey,
    /// Already has the version of the commit.
    record: GroupRecord,
    time: AgingTime,
    /// Earlier payloads may be much younger, and would keep the cursor from reaching the new ones.
    is_out_of_order: bool,
    /// The commit imports payloads whose last access precedes the latest load of the group.
    ignores_load: bool,
    next_ordinal: u32,
    put_count: u32,
    /// The number of TTLs that the commit has restarted.
    mark_count: u32,
    defers_ttls: bool,
    deletion_budget: DeletionBudget,
    receipt: Receipt,
    stale_segments: BTreeSet<SegmentId>,
    has_deleted_objects: bool,
    /// Whether new payloads get the target of their object, which format 3 did not do.
    copies_targets: bool,
    has_tags: bool,
    /// No embedding so far requires that the group has one dimension count.
    allows_mixed_dimensions: bool,
    /// Those of the embeddings that the commit has put.
    dimension_counts: BTreeSet<u32>,
}

impl GroupEditor<'_, '_> {
    fn apply_operation(&mut self, operation: Operation) -> Result<Result<(), Error>> {
        match operation {
            Operation::DeleteGroup => {}
            Operation::DeleteRange { prefix, start, end } => {
                let bounds = [&*prefix, &start, &end];
                let range = keys::select_objects(self.group, self.record.created_version, bounds);
                // A queued deletion would not hide the earlier writes of this commit. The API puts
                // ranges first.
                if self.put_count > 0 || !self.receipt.first_offsets.is_empty() {
                    self.deletion_budget = DeletionBudget::UNLIMITED;
                }
                let Self { writer, group, record, deletion_budget, time, .. } = self;
                let count_objects =
                    |record: &GroupRecord| (record.object_count, record.range_deletions.len());
                let previous_counts = count_objects(record);
                let result = writer.delete_range(group, record, range, deletion_budget, *time);
                self.has_deleted_objects |= count_objects(record) != previous_counts;
                return result;
            }
            Operation::Delete { name } => {
                if let (key, Some(object)) = self.get_object(&name)? {
                    self.has_deleted_objects = true;
                    self.release_object(&key, object)?;
                    self.writer.delete_object_row(&key)?;
                }
            }
            Operation::Put { name, kind, metadata, if_absent, payloads, document, ttl_us } => {
                let value = NewValue { kind, metadata, payloads, document, ttl_us };
                return self.put_value(&name, value, if_absent);
            }
            Operation::Append { name, record_sizes, payloads, initial_offset } => {
                let start_offset = initial_offset.unwrap_or(0);
                return self.append_records(&name, record_sizes, payloads, start_offset);
            }
            Operation::Trim { name, bound } => return self.trim_trace(&name, bound),
            Operation::SetTtl { name, ttl_us } => {
                if let (key, Some(object)) = self.get_object(&name)? {
                    let ttl = ttl_us.map(|duration_us| self.create_ttl(duration_us));
                    self.writer.replace_object_ttl(&key, object, ttl);
                }
            }
        }
        Ok(Ok(()))
    }

    /// Reads an object. One that a range deletion hides is collected now.
    fn get_object(&mut self, name: &str) -> Result<(Key, Option<ObjectRow>)> {
        let key = keys::encode_object(self.group, self.record.created_version, name);
        let mut object = get_row(&self.writer.rows, &key)?;
        if let Some(hidden) = object.take_if(|object| self.record.is_object_hidden(&key, object)) {
            self.release_object(&key, hidden)?;
            self.writer.delete_object_row(&key)?;
        }
        Ok((key, object))
    }

    fn release_object(&mut self, key: &Key, object: ObjectRow) -> Result<()> {
        self.writer.release_object(self.group, &mut self.record, key, object)
    }

    fn put_object(&mut self, key: &Key, object: &ObjectRow) {
        self.record.record_object_write(key);
        self.record.charge_object(self.group, key, object);
        self.writer.put(key, object);
    }

    /// Creates a TTL that starts after this commit.
    fn create_ttl(&mut self, duration_us: u64) -> ObjectTtl {
        let mark = ObjectMark(self.record.version, self.mark_count);
        self.mark_count += 1;
        let state = if self.defers_ttls { TtlState::Deferred } else { TtlState::Unstamped(mark) };
        ObjectTtl { duration_us, state }
    }

    fn put_value(
        &mut self,
        name: &str,
        NewValue { kind, metadata, payloads, document, ttl_us }: NewValue,
        if_absent: bool,
    ) -> Result<Result<(), Error>> {
        let put_index = self.put_count;
        self.put_count += 1;
        let (key, existing) = self.get_object(name)?;
        // The target belongs to the name, so it outlives an overwrite.
        let target = existing.as_ref().and_then(ObjectRow::target);
        match existing {
            Some(_) if if_absent => {
                self.receipt.skipped_puts.push(put_index);
                self.writer.dropped_payloads.extend(payloads.iter().map(|payload| payload.id));
                return Ok(Ok(()));
            }
            Some(ObjectRow::Trace(_)) => {
                return Ok(Err(Error::invalid_argument(format!(
                    "cannot put kind {kind} onto object {name:?}, which is a trace; delete it first"
                ))));
            }
            Some(object) => self.release_object(&key, object)?,
            None => {}
        }
        self.record.object_count += 1;
        self.record.overrides.add_object(kind, target);
        if self.has_tags
            && let Some(tag) = name.strip_prefix(TAG_PREFIX)
        {
            self.writer.set_tag(self.group, self.record.created_version, tag, true)?;
        }
        if let Some(NewDocument { shape, allows_mixed_dimensions }) = document {
            let version = self.record.version;
            self.record.extension.search.get_or_insert_default().add_document(version, shape);
            self.allows_mixed_dimensions &= allows_mixed_dimensions || shape.dimension_count == 0;
            self.dimension_counts.extend(Some(shape.dimension_count).filter(|count| *count > 0));
        }
        let document =
            codec::Extension(document.map(|document| document.shape).unwrap_or_default());
        let payloads = self.add_payloads(kind, target, payloads, document.size)?;
        let ttl = ttl_us.map(|duration_us| self.create_ttl(duration_us));
        self.writer.update_ttl_indexes(&key, None, ttl);
        let extensions = ValueExtensions { document, lifetime: ValueLifetime { ttl }.into() };
        self.put_object(&key, &ObjectRow::Value { kind, metadata, payloads, target, extensions });
        Ok(Ok(()))
    }

    /// `start_offset` is the offset of the first record if the trace does not exist.
    fn append_records(
        &mut self,
        name: &str,
        record_sizes: Vec<u32>,
        payloads: Vec<NewPayload>,
        start_offset: u64,
    ) -> Result<Result<(), Error>> {
        let version = self.record.version;
        let (key, existing) = self.get_object(name)?;
        if let Some(object) = &existing {
            self.record.uncharge_object(self.group, &key, object)?;
        }
        let mut trace = match existing {
            Some(ObjectRow::Trace(trace)) => trace,
            Some(ObjectRow::Value { kind, .. }) => {
                return Ok(Err(Error::invalid_argument(format!(
                    "cannot append to object {name:?}, which has kind {kind} and is not a trace"
                ))));
            }
            None => {
                self.record.object_count += 1;
                self.record.overrides.add_object(ObjectKind::Trace, None);
                let append_index = self.receipt.first_offsets.len() as u64;
                TraceRow {
                    id: TraceId { version, append_index },
                    version,
                    length: start_offset,
                    size: 0,
                    target: None,
                    tail: ChunkRow::default(),
                    extension: TraceExtension { start_offset, ttl: None }.into(),
                }
            }
        };
        let length = trace.length + record_sizes.len() as u64;
        if let Err(error) =
            check_limit(format_args!("the length of trace {name:?}"), length, MAX_TRACE_LENGTH)
        {
            return Ok(Err(error));
        }
        self.receipt.first_offsets.push(trace.length);
        if !record_sizes.is_empty() {
            let payloads = self.add_payloads(ObjectKind::Trace, trace.target, payloads, 0)?;
            if let Some(old) = trace.extension.ttl {
                trace.extension.ttl = Some(self.create_ttl(old.duration_us));
                self.writer.update_ttl_indexes(&key, Some(old), trace.extension.ttl);
            }
            trace.version = version;
            trace.length = length;
            trace.size += payloads.size();
            trace.tail.record_sizes.extend(record_sizes);
            trace.tail.payloads.extend(payloads.iter());
            if trace.tail.is_full() {
                self.writer.seal_tail(self.group, &mut trace);
            }
        }
        self.put_object(&key, &ObjectRow::Trace(trace));
        Ok(Ok(()))
    }

    fn trim_trace(&mut self, name: &str, bound: TrimBound) -> Result<Result<(), Error>> {
        let (key, Some(object)) = self.get_object(name)? else { return Ok(Ok(())) };
        let ObjectRow::Trace(mut trace) = object.clone() else {
            return Ok(Err(Error::invalid_argument(format!(
                "cannot trim object {name:?}, which has kind {} and is not a trace",
                object.kind()
            ))));
        };
        let start_offset = trace.resolve_trim(bound);
        if start_offset > trace.extension.start_offset {
            self.record.uncharge_object(self.group, &key, &object)?;
            self.writer.trim_trace(
                self.group,
                &mut self.record,
                (&key, &mut trace),
                start_offset,
            )?;
            trace.version = self.record.version;
            self.has_deleted_objects = true;
            self.put_object(&key, &ObjectRow::Trace(trace));
        }
        Ok(Ok(()))
    }

    fn add_payloads(
        &mut self,
        kind: ObjectKind,
        target: Option<Target>,
        payloads: Vec<NewPayload>,
        mut search_field_size: u32,
    ) -> Result<PayloadRun> {
        let target = target.filter(|_| self.copies_targets);
        let mut extension = PayloadExtension::for_new_payload(target, self.time);
        if self.ignores_load {
            extension.ignored_load_time = self.record.extension.parts.load_time;
            self.record.extension.parts.has_later_imports = true;
        }
        if (self.is_out_of_order || self.ignores_load) && target.is_none() {
            extension.due_time = Some(self.time);
        }
        self.record.extension.parts.has_due_times |= extension.due_time.is_some();
        let shared_target =
            self.record.get_shared_target().filter(|_| self.writer.extension.has_prompt_scheduling);
        if target.or(shared_target) == Some(Target::PinArchive) {
            self.record.placement.due_time = self.record.placement.due_time.min(self.time);
        }
        let first_slot = Slot { version: self.record.version, ordinal: self.next_ordinal };
        let sizes = payloads.iter().map(NewPayload::get_logical_size).collect();
        for NewPayload { id, size, checksum, locations, inline_data, uncompressed_size } in payloads
        {
            let slot = Slot { ordinal: self.next_ordinal, ..first_slot };
            self.next_ordinal += 1;
            for location in &locations {
                if let Some(segment) = location.segment()
                    && !self.writer.can_reference_segment(segment)?
                {
                    self.stale_segments.insert(segment);
                }
            }
            extension.uncompressed_size = uncompressed_size;
            extension.search_field_size = std::mem::take(&mut search_field_size);
            let payload = PayloadRecord {
                id,
                size,
                checksum,
                kind,
                write_time: self.time,
                locations,
                extension: extension.into(),
            };
            if payload.is_unlocated() {
                self.writer.add_unlocated_row(
                    self.group,
                    slot,
                    size,
                    inline_data.unwrap_or_default(),
                );
            }
            self.record.logical_bytes += u64::from(payload.get_logical_size());
            self.writer.add_payload(self.group, &mut self.record, slot, &payload)?;
        }
        Ok(PayloadRun { first_slot, sizes })
    }
}

/// Checks what the proposer guarantees, so that a defect there cannot damage the rows.
fn validate_commit(commit: &Commit, version: ClusterVersion) -> Result<(), Error> {
    if !keys::is_well_formed(&commit.group) {
        let key = commit.group.as_bytes();
        return Err(Error::internal(format!("the group key {key:?} does not encode three names")));
    }
    if !version.supports(Feature::OBJECT_TTLS) && commit.has_object_ttls() {
        return Err(Error::internal(format!("an object has a TTL at cluster version {version}")));
    }
    for condition in &commit.conditions {
        if let Condition::ObjectVersion(name, _) | Condition::TraceLength(name, _) = condition {
            validate_bound("object", name)?;
        }
    }
    for (index, operation) in commit.operations.iter().enumerate() {
        let report = |defect: &str| Err(Error::internal(format!("operation {index} {defect}")));
        match operation {
            Operation::DeleteGroup if index == 0 => {}
            Operation::DeleteGroup => return report("deletes the group, but is not the first"),
            Operation::DeleteRange { prefix, start, end } => {
                [prefix, start, end].iter().try_for_each(|name| validate_bound("object", name))?;
            }
            Operation::Delete { name } | Operation::Trim { name, .. } => {
                validate_bound("object", name)?
            }
            Operation::Put { kind: ObjectKind::Trace, .. } => return report("puts kind trace"),
            Operation::SetTtl { name, ttl_us } => {
                validate_bound("object", name)?;
                ttl_us.map_or(Ok(()), |ttl_us| validate_object_ttl(name, ttl_us))?;
            }
            Operation::Put { name, payloads, document, ttl_us, .. } => {
                validate_bound("object", name)?;
                ttl_us.map_or(Ok(()), |ttl_us| validate_object_ttl(name, ttl_us))?;
                let field_sizes = 1..=payloads.first().map_or(0, NewPayload::get_logical_size);
                if document.is_some_and(|document| !field_sizes.contains(&document.shape.size)) {
                    return report("has search fields outside its first payload");
                }
                payloads.iter().try_for_each(|payload| validate_payload(payload, version))?;
            }
            Operation::Append { name, record_sizes, payloads, initial_offset } => {
                initial_offset.map_or(Ok(()), |offset| validate_initial_offset(offset, version))?;
                validate_bound("object", name)?;
                payloads.iter().try_for_each(|payload| validate_payload(payload, version))?;
                let record_bytes = rows::sum_sizes(record_sizes);
                let payload_bytes: u64 =
                    payloads.iter().map(|payload| u64::from(payload.get_logical_size())).sum();
                if record_bytes != payload_bytes {
                    return report(&format!(
                        "has {record_bytes} bytes of records, but {payload_bytes} bytes of payloads"
                    ));
                }
            }
        }
    }
    Ok(())
}

fn validate_initial_offset(offset: u64, version: ClusterVersion) -> Result<(), Error> {
    let limit =
        if version.supports(Feature::LARGE_INITIAL_OFFSETS) { MAX_TRACE_LENGTH } else { 1 << 62 };
    check_limit(format_args!("an initial offset at cluster version {version}"), offset, limit)
}

fn validate_payload(
    NewPayload { id, size, checksum, locations, inline_data, uncompressed_size }: &NewPayload,
    version: ClusterVersion,
) -> Result<(), Error> {
    if !(1..=MAX_PAYLOAD_BYTES).contains(&(*size as usize)) {
        let message = format!("{id:?} has size {size}, outside 1..={MAX_PAYLOAD_BYTES}");
        return Err(Error::internal(message));
    }
    let uncompressed_sizes = size + 1..=MAX_PAYLOAD_BYTES as u32;
    if uncompressed_size.is_some_and(|size| !uncompressed_sizes.contains(&size)) {
        return Err(Error::internal(format!(
            "{id:?} has uncompressed_size={uncompressed_size:?}, outside {uncompressed_sizes:?}"
        )));
    }
    if locations.is_empty() {
        let actual = inline_data.as_ref().map(|data| (data.len(), codec::compute_checksum(data)));
        let is_attached = actual.is_none() && version.supports(Feature::ATTACHED_PAYLOADS);
        if !is_attached && actual != Some((*size as usize, *checksum)) {
            return Err(Error::internal(format!(
                "{id:?} has no location, size={size} and checksum={checksum}, but its inline data has {actual:?}"
            )));
        }
    } else if !has_local_copy_count(locations) {
        return Err(Error::internal(format!(
            "{id:?} needs {LOCAL_COPY_COUNT} segments on distinct nodes, but has {locations:?}"
        )));
    }
    Ok(())
}
