//! The semantics of commits and reads, over a map of objects.

use std::collections::BTreeMap;

use api::trace_read::Start;

use crate::fixture::*;

#[derive(Clone, Default)]
struct Object {
    version: u64,
    created_version: u64,
    data: Vec<ByteId>,
    metadata: BTreeMap<String, String>,
    /// `None` for a value.
    record_sizes: Option<Vec<u32>>,
    /// The model keeps the trimmed records below it, and hides them.
    start_offset: u64,
    ttl: Option<Ttl>,
}

#[derive(Clone, Copy)]
struct Ttl {
    duration_us: u64,
    /// The version of the commit that has restarted it.
    version: u64,
    /// 0 until its stamp.
    expiry_time_us: u64,
}

#[derive(Clone, Default)]
pub struct Group {
    pub version: u64,
    objects: BTreeMap<String, Object>,
}

impl Group {
    /// Starts the TTLs that the commits up to `counter` have restarted.
    pub fn stamp_ttls(&mut self, counter: u64, time: TtlTime) {
        for ttl in self.objects.values_mut().filter_map(|object| object.ttl.as_mut()) {
            if ttl.expiry_time_us == 0 && ttl.version <= counter {
                ttl.expiry_time_us = time.0 + ttl.duration_us;
            }
        }
    }

    /// Removes the objects whose TTL has ended before `time`, and returns whether there were any.
    pub fn expire_objects(&mut self, time: TtlTime) -> bool {
        let is_due = |ttl: Ttl| (1..time.0).contains(&ttl.expiry_time_us);
        self.objects.extract_if(.., |_, object| object.ttl.is_some_and(is_due)).count() > 0
    }
}

fn is_in_range(name: &str, prefix: &str, start: &str, end: &str) -> bool {
    name.starts_with(prefix) && name >= start && (end.is_empty() || name < end)
}

/// Computes the group after `commit`, which gets `version`.
pub fn compute_commit(
    mut group: Option<Group>,
    commit: &Commit,
    version: u64,
) -> Result<(Option<Group>, Receipt), ErrorKind> {
    let get_object = |name| group.as_ref().and_then(|group| group.objects.get(name));
    let holds = |condition| match condition {
        &Condition::GroupVersion(expected) => expected == group.as_ref().map_or(0, |g| g.version),
        Condition::ObjectVersion(name, expected) => {
            *expected == get_object(name).map_or(0, |object| object.version)
        }
        Condition::TraceLength(name, expected) => {
            get_object(name).map_or(*expected == 0, |object| {
                object.record_sizes.as_ref().is_some_and(|sizes| sizes.len() as u64 == *expected)
            })
        }
    };
    if !commit.conditions.iter().all(holds) {
        return Err(ErrorKind::Conflict);
    }
    let list_data = |payloads: &[NewPayload]| -> Vec<_> {
        payloads
            .iter()
            .flat_map(|payload| list_bytes(payload.id.sequence, 0..payload.get_logical_size()))
            .collect()
    };
    let create_ttl = |duration_us| Ttl { duration_us, version, expiry_time_us: 0 };
    let (mut receipt, mut put_count) = (Receipt::default(), 0);
    if commit.operations.is_empty() {
        group.get_or_insert_default();
    }
    for operation in &commit.operations {
        match (operation, &mut group) {
            (Operation::DeleteGroup, group) => *group = None,
            (Operation::DeleteRange { prefix, start, end }, Some(group)) => {
                group.objects.retain(|name, _| !is_in_range(name, prefix, start, end));
            }
            (Operation::Delete { name }, Some(group)) => drop(group.objects.remove(name)),
            (Operation::DeleteRange { .. } | Operation::Delete { .. }, None) => {}
            (Operation::Trim { name, bound }, group) => {
                let Some(trace) = group.as_mut().and_then(|g| g.objects.get_mut(name)) else {
                    continue;
                };
                let length =
                    trace.record_sizes.as_ref().ok_or(ErrorKind::InvalidArgument)?.len() as u64;
                let offset = match *bound {
                    TrimBound::BeforeOffset(offset) => offset.min(length),
                    TrimBound::KeepLast(count) => length - count.min(length),
                };
                if offset > trace.start_offset {
                    (trace.start_offset, trace.version) = (offset, version);
                }
            }
            (Operation::SetTtl { name, ttl_us }, group) => {
                if let Some(object) = group.as_mut().and_then(|g| g.objects.get_mut(name)) {
                    object.ttl = ttl_us.map(create_ttl);
                }
            }
            (Operation::Put { name, metadata, if_absent, payloads, ttl_us, .. }, group) => {
                let objects = &mut group.get_or_insert_default().objects;
                match objects.get(name) {
                    Some(_) if *if_absent => receipt.skipped_puts.push(put_count),
                    Some(Object { record_sizes: Some(_), .. }) => {
                        return Err(ErrorKind::InvalidArgument);
                    }
                    _ => {
                        let (data, metadata) = (list_data(payloads), metadata.clone());
                        objects.insert(
                            name.clone(),
                            Object {
                                version,
                                data,
                                metadata,
                                ttl: ttl_us.map(create_ttl),
                                ..Object::default()
                            },
                        );
                    }
                }
                put_count += 1;
            }
            (Operation::Append { name, record_sizes, payloads, initial_offset }, group) => {
                let start_offset = initial_offset.unwrap_or(0);
                let hidden_sizes = Some(vec![0; start_offset as usize]);
                let empty = Object {
                    version,
                    created_version: version,
                    record_sizes: hidden_sizes,
                    start_offset,
                    ..Object::default()
                };
                let trace =
                    group.get_or_insert_default().objects.entry(name.clone()).or_insert(empty);
                let sizes = trace.record_sizes.as_mut().ok_or(ErrorKind::InvalidArgument)?;
                receipt.first_offsets.push(sizes.len() as u64);
                sizes.extend(record_sizes);
                trace.data.extend(list_data(payloads));
                if !record_sizes.is_empty() {
                    trace.version = version;
                    trace.ttl = trace.ttl.map(|ttl| create_ttl(ttl.duration_us));
                }
            }
        }
    }
    if let Some(group) = &mut group {
        (group.version, receipt.version) = (version, version);
    }
    Ok((group, receipt))
}

/// Computes the response and the data of a read.
pub fn compute_read(
    group: &Group,
    request: &api::ReadRequest,
) -> Option<(api::ReadResponse, Vec<ByteId>)> {
    let mut response = api::ReadResponse { version: group.version, ..Default::default() };
    let mut data = Vec::new();
    let mut read_object = |name: &str, offset: u64, length: Option<u64>, metadata_only: bool| {
        let object = group.objects.get(name)?;
        let is_trace = object.record_sizes.is_some();
        let length = if metadata_only || is_trace { 0 } else { length.unwrap_or(u64::MAX) };
        let bytes = object.data.iter().skip(offset as usize).take(length as usize);
        data.extend(bytes.clone());
        let trimmed_sizes = object.record_sizes.iter().flatten().take(object.start_offset as usize);
        Some(api::Object {
            name: name.into(),
            kind: if is_trace { api::Kind::Trace } else { api::Kind::Blob }.into(),
            version: object.version,
            size: object.data.len() as u64 - u64::from(trimmed_sizes.sum::<u32>()),
            trace_start_offset: object.start_offset,
            metadata: object.metadata.clone(),
            ttl_us: object.ttl.map_or(0, |ttl| ttl.duration_us),
            expiry_time_us: object.ttl.map_or(0, |ttl| ttl.expiry_time_us),
            data_length: bytes.len() as u64,
            trace_length: object.record_sizes.as_ref().map_or(0, Vec::len) as u64,
            ..Default::default()
        })
    };
    for read in &request.objects {
        response.objects.extend(read_object(
            &read.name,
            read.offset,
            read.length,
            read.metadata_only,
        ));
    }
    for read in &request.ranges {
        let api::NameRange { prefix, start, end } = read.range.clone().unwrap_or_default();
        let mut names: Vec<_> = group.objects.keys().cloned().collect();
        names.retain(|name| is_in_range(name, &prefix, &start, &end));
        if read.reverse {
            names.retain(|name| read.cursor.is_empty() || *name < read.cursor);
            names.reverse();
        } else {
            names.retain(|name| *name > read.cursor);
        }
        let (names, next_cursor) = compute_page(names, read.limit as usize);
        let objects =
            names.iter().filter_map(|name| read_object(name, 0, None, read.metadata_only));
        response.ranges.push(api::RangeResult { objects: objects.collect(), next_cursor });
    }
    for read in &request.traces {
        let Some(trace) = group.objects.get(&read.name) else { continue };
        let sizes = trace.record_sizes.as_ref()?;
        let start = match read.start {
            Some(Start::Last(count)) => sizes.len().saturating_sub(count as usize),
            Some(Start::Offset(offset)) => sizes.len().min(offset as usize),
            None => 0,
        };
        let start = start.max(trace.start_offset as usize);
        let limit = read.limit.unwrap_or(u64::MAX) as usize;
        let record_sizes: Vec<_> = sizes[start..].iter().copied().take(limit).collect();
        let sum = |sizes: &[u32]| sizes.iter().sum::<u32>() as usize;
        data.extend(&trace.data[sum(&sizes[..start])..][..sum(&record_sizes)]);
        response.traces.push(api::Trace {
            name: read.name.clone(),
            version: trace.version,
            created_version: trace.created_version,
            length: sizes.len() as u64,
            first_offset: start as u64,
            start_offset: trace.start_offset,
            records: Vec::new(),
            record_sizes,
        });
    }
    Some((response, data))
}

pub fn compute_page(mut names: Vec<String>, limit: usize) -> (Vec<String>, String) {
    let next_cursor = if names.len() > limit { names[limit - 1].clone() } else { String::new() };
    names.truncate(limit);
    (names, next_cursor)
}
