//! Request limits and validation. Clients and nodes run the same checks.

use std::collections::BTreeSet;

use crate::api::{CommitRequest, NameRange, ReadRequest, SetOverridesRequest, target};
use crate::search_limits::validate_fields;
use crate::{Error, ErrorKind, GroupKey, Kind, Result, Tier};

/// The longest namespace, group or object name.
pub const MAX_NAME_BYTES: u64 = 1024;
/// The length of a tenant name.
pub const MAX_TENANT_BYTES: usize = 63;
/// The largest object.
pub const MAX_OBJECT_BYTES: u64 = 1 << 30;
/// The largest trace record.
pub const MAX_RECORD_BYTES: u64 = 16 << 20;
/// The most conditions, deletes, puts and appended records in a commit, or selections in a read.
pub const MAX_OPERATION_COUNT: u64 = 10_000;
/// The embeddings of all puts in one request.
pub const MAX_TOTAL_EMBEDDING_COUNT: u64 = 20 * MAX_OPERATION_COUNT;
/// The most calls that one commit cancels.
pub const MAX_CANCELLED_CALL_COUNT: usize = 256;
/// The lowest group name, which is in the first shard of its namespace. A commit to this group cancels the
/// writes to the whole namespace in all its shards.
pub const FIRST_GROUP_NAME: &str = "\0";
/// The most bytes in the metadata keys and values of an object.
pub const MAX_METADATA_BYTES: u64 = 4096;
/// The most metadata keys in one commit. Each takes about 160 bytes of memory on every replica. Any 1,000
/// objects fit, and so does each page of an export.
pub const MAX_METADATA_KEY_COUNT: u64 = 2_500_000;
/// The largest gRPC message. More data needs the streaming calls.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// The largest payload. Larger values and records are split.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// The most names or objects in a page.
pub const MAX_PAGE_LENGTH: u64 = 10_000;
/// The most memory for the names, metadata, record sizes and payload locations of one read.
pub const MAX_READ_PLAN_BYTES: u64 = 256 << 20;
/// The most distinct targets among the objects of one group.
pub const MAX_OBJECT_TARGET_COUNT: u64 = 32;
/// The highest length of a trace. It also bounds initial offsets, so that every trace can be copied.
pub const MAX_TRACE_LENGTH: u64 = 1 << 63;
/// The longest TTL of an object: 1,000 years, so that the date types of all clients can hold its end.
pub const MAX_OBJECT_TTL_US: u64 = 365_250 * 86_400 * 1_000_000;
/// The page length that `limit = 0` selects.
pub const DEFAULT_PAGE_LENGTH: usize = 1000;

/// Fails with `LimitExceeded` if `value` exceeds `limit`. `quantity` names the value and its unit.
pub fn check_limit(quantity: impl std::fmt::Display, value: u64, limit: u64) -> Result<()> {
    if value <= limit {
        return Ok(());
    }
    let message = format!("{quantity} is {value}, which exceeds the limit of {limit}");
    Err(Error::new(ErrorKind::LimitExceeded, message))
}

/// Checks a name; `role` is "namespace", "group" or "object".
pub fn validate_name(role: &str, name: &str) -> Result<()> {
    if name.is_empty() {
        return Err(Error::invalid_argument(format!("the {role} name is empty")));
    }
    validate_bound(role, name)
}

/// Checks a prefix, cursor or range bound, which may be empty.
pub fn validate_bound(role: &str, name: &str) -> Result<()> {
    let quantity = format_args!("the length of the {role} name in bytes");
    check_limit(quantity, name.len() as u64, MAX_NAME_BYTES)
}

/// Checks the name of a tenant. An error does not quote it, because it may be a misplaced token.
pub fn validate_tenant(name: &str) -> Result<()> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    if (1..=MAX_TENANT_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "a tenant name must have 1 to {MAX_TENANT_BYTES} characters from a-z, 0-9, - and _"
    )))
}

/// Checks the address of a group.
pub fn validate_group(namespace: &str, group: &str) -> Result<()> {
    validate_name("namespace", namespace)?;
    validate_name("group", group)
}

/// Checks the address of a namespace or of one group, and encodes the prefix of its group keys.
pub fn encode_scope(tenant: &str, namespace: &str, group: Option<&str>) -> Result<Vec<u8>> {
    validate_name("namespace", namespace)?;
    let Some(group) = group else {
        return Ok(GroupKey::encode_prefix(tenant, namespace, ""));
    };
    validate_name("group", group)?;
    Ok(GroupKey::new(tenant, namespace, group).as_bytes().to_vec())
}

/// As [`encode_scope`], for an address that may name an object.
pub fn encode_override_scope(
    tenant: &str,
    namespace: &str,
    group: Option<&str>,
    object: Option<&str>,
) -> Result<Vec<u8>> {
    if let Some(object) = object {
        validate_name("object", object)?;
        if group.is_none() {
            return Err(Error::invalid_argument(format!(
                "object is {object:?}, but group is unset"
            )));
        }
    }
    encode_scope(tenant, namespace, group)
}

/// Checks a change of overrides, and encodes the prefix of the group keys that it concerns.
pub fn validate_override_change(tenant: &str, request: &SetOverridesRequest) -> Result<Vec<u8>> {
    let SetOverridesRequest { namespace, group, object, target, ttl_us, .. } = request;
    let prefix = encode_override_scope(tenant, namespace, group.as_deref(), object.as_deref())?;
    let defect = match (target.and_then(|target| target.value), object) {
        (Some(target::Value::LatencyUs(0)), _) => {
            "the latency target is 0, but must be positive".into()
        }
        (Some(target::Value::Pin(tier)), _)
            if Tier::try_from(tier).unwrap_or_default() == Tier::Unspecified =>
        {
            format!("the pin is {tier}, but must be DRAM, NVMe or archive")
        }
        (_, Some(object)) if ttl_us.is_some() => {
            format!("the TTL of object {object:?} is set by a commit, and is no override")
        }
        _ if request.if_version.is_some() && group.is_none() => {
            "if_version is set, but the address names no group".into()
        }
        _ => return Ok(prefix),
    };
    Err(Error::invalid_argument(defect))
}

/// Checks the size of the object `name`.
pub fn validate_object_size(name: &str, size: u64) -> Result<()> {
    check_limit(format_args!("the size of object {name:?} in bytes"), size, MAX_OBJECT_BYTES)
}

/// Checks the TTL of the object `name`.
pub fn validate_object_ttl(name: &str, ttl_us: u64) -> Result<()> {
    if ttl_us == 0 {
        let message = format!("the TTL of object {name:?} is 0, but must be positive");
        return Err(Error::invalid_argument(message));
    }
    let quantity = format_args!("the TTL of object {name:?} in microseconds");
    check_limit(quantity, ttl_us, MAX_OBJECT_TTL_US)
}

/// Whether a commit has a field that needs `Feature::OBJECT_TTLS`.
pub fn has_object_ttls(request: &CommitRequest) -> bool {
    request.defers_ttls
        || !request.ttls.is_empty()
        || request.puts.iter().any(|put| put.ttl_us.is_some())
}

/// Checks the size of one record of the trace `name`.
pub fn validate_record_size(name: &str, size: u64) -> Result<()> {
    check_limit(format_args!("the size of a record of {name:?} in bytes"), size, MAX_RECORD_BYTES)
}

/// Checks the operation count of a commit.
pub fn validate_operation_count(count: u64) -> Result<()> {
    check_limit("the operation count of the commit", count, MAX_OPERATION_COUNT)
}

/// Checks the `limit` of a listing and applies its default.
pub fn resolve_page_length(limit: u32) -> Result<usize> {
    check_limit("the page limit", limit.into(), MAX_PAGE_LENGTH)?;
    Ok(if limit == 0 { DEFAULT_PAGE_LENGTH } else { limit as usize })
}

/// Whether a commit only deletes or changes TTLs. No quota refuses such a commit.
pub fn is_deletion(request: &CommitRequest) -> bool {
    has_deletions(request) && request.puts.is_empty() && request.appends.is_empty()
}

/// Whether a commit deletes or trims anything, or changes a TTL.
pub fn has_deletions(request: &CommitRequest) -> bool {
    request.delete_group || count_deletions(request) > 0
}

fn count_deletions(request: &CommitRequest) -> usize {
    request.deletes.len() + request.delete_ranges.len() + request.trims.len() + request.ttls.len()
}

/// Counts the operations of a commit. An append counts once for each record, and at least once.
pub fn count_operations(request: &CommitRequest) -> u64 {
    let record_count: usize = request.appends.iter().map(|a| a.records.len().max(1)).sum();
    let delete_count = count_deletions(request);
    (request.conditions.len() + delete_count + request.puts.len() + record_count) as u64
}

fn validate_range(range: &NameRange) -> Result<()> {
    [&range.prefix, &range.start, &range.end]
        .into_iter()
        .try_for_each(|bound| validate_bound("object", bound))
}

/// Checks a commit, or the header of a streamed commit.
pub fn validate_commit(request: &CommitRequest) -> Result<()> {
    validate_group(&request.namespace, &request.group)?;
    validate_operation_count(count_operations(request))?;
    let call_count = request.cancelled_calls.len() as u64;
    check_limit("the number of cancelled calls", call_count, MAX_CANCELLED_CALL_COUNT as u64)?;
    if request.cancelled_calls.iter().any(|call| call.request_id.is_none() || call.call_id == 0) {
        return Err(Error::invalid_argument("a cancelled call has no request_id or no call_id"));
    }
    request.delete_ranges.iter().try_for_each(validate_range)?;
    for condition in &request.conditions {
        validate_name("object", &condition.name)?;
        if condition.expected.is_none() {
            return Err(Error::invalid_argument(format!(
                "the condition on {:?} has neither version nor trace_length",
                condition.name
            )));
        }
    }
    let mut names = BTreeSet::new();
    let put_names = request.puts.iter().map(|put| &put.name);
    let append_names = request.appends.iter().map(|append| &append.name);
    for name in request.deletes.iter().chain(put_names).chain(append_names) {
        validate_name("object", name)?;
        if !names.insert(name) {
            let message = format!("the commit names object {name:?} more than once");
            return Err(Error::invalid_argument(message));
        }
    }
    let key_count: usize = request.puts.iter().map(|put| put.metadata.len()).sum();
    check_metadata_key_count(key_count as u64)?;
    for put in &request.puts {
        if !matches!(Kind::try_from(put.kind), Ok(Kind::State | Kind::Vector | Kind::Blob)) {
            return Err(Error::invalid_argument(format!(
                "the kind of put {:?} must be state, vector or blob; a trace takes appends",
                put.name
            )));
        }
        validate_object_size(&put.name, put.data.len() as u64)?;
        let size: usize = put.metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
        let quantity = format_args!("the metadata size of {:?} in bytes", put.name);
        check_limit(quantity, size as u64, MAX_METADATA_BYTES)?;
        put.search.iter().try_for_each(|fields| validate_fields(&put.name, fields))?;
        put.ttl_us.map_or(Ok(()), |ttl_us| validate_object_ttl(&put.name, ttl_us))?;
    }
    for (name, change) in &request.ttls {
        validate_name("object", name)?;
        change.ttl_us.map_or(Ok(()), |ttl_us| validate_object_ttl(name, ttl_us))?;
    }
    for append in &request.appends {
        for record in &append.records {
            validate_record_size(&append.name, record.len() as u64)?;
        }
    }
    validate_trace_offsets(request)
}

/// Checks the number of metadata keys in all puts of a commit.
pub fn check_metadata_key_count(key_count: u64) -> Result<()> {
    check_limit("the number of metadata keys in the commit", key_count, MAX_METADATA_KEY_COUNT)
}

fn validate_trace_offsets(request: &CommitRequest) -> Result<()> {
    for trim in &request.trims {
        validate_name("object", &trim.name)?;
        if trim.bound.is_none() {
            return Err(Error::invalid_argument(format!(
                "the trim of {:?} has neither before_offset nor keep_last",
                trim.name
            )));
        }
    }
    let offsets = &request.initial_offsets;
    let used_count = request.appends.iter().filter(|a| offsets.contains_key(&a.name)).count();
    if used_count < offsets.len() {
        return Err(Error::invalid_argument(format!(
            "initial_offsets has {} names, but the commit appends to only {used_count} of them",
            offsets.len()
        )));
    }
    offsets.iter().try_for_each(|(name, offset)| {
        check_limit(format_args!("the initial offset of {name:?}"), *offset, MAX_TRACE_LENGTH)
    })
}

/// Checks a read.
pub fn validate_read(request: &ReadRequest) -> Result<()> {
    validate_group(&request.namespace, &request.group)?;
    let count = request.objects.len() + request.ranges.len() + request.traces.len();
    check_limit("the selection count of the read", count as u64, MAX_OPERATION_COUNT)?;
    request.objects.iter().try_for_each(|object| validate_name("object", &object.name))?;
    request.traces.iter().try_for_each(|trace| validate_name("object", &trace.name))?;
    for read in &request.ranges {
        resolve_page_length(read.limit)?;
        validate_bound("object", &read.cursor)?;
        read.range.iter().try_for_each(validate_range)?;
    }
    Ok(())
}

/// Encodes the lowest key that a page of groups may have. Its owner serves the page.
pub fn encode_listing_start(tenant: &str, request: &crate::api::ListGroupsRequest) -> Vec<u8> {
    let after_cursor = (!request.cursor.is_empty()).then(|| format!("{}\0", request.cursor));
    let start = after_cursor.unwrap_or_default().max(request.prefix.clone());
    GroupKey::encode_prefix(tenant, &request.namespace, &start)
}

/// How long a download may transfer nothing after `sent_bytes`: 60 s for each MiB, from 1 to 10 minutes. A client
/// reports its progress only once it has read much of its flow-control window, whose size it chooses.
pub fn compute_download_timeout(sent_bytes: u64) -> std::time::Duration {
    std::time::Duration::from_secs(60 * (sent_bytes >> 20).clamp(1, 10))
}
