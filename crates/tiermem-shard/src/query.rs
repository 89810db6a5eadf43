//! Reads of one snapshot of a shard. An error means that the index is damaged.

use std::ops::Range;

use tiermem_proto::{AgingTime, Error, FileId, GroupKey, api};
use tiermem_storage::{Result, index::IndexRead};

use crate::{FileRecord, GroupRecord, PayloadRecord, RequestKey, ShardRecord, Slot, WriteOutcome};

/// A part of a payload that a read returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// Where to look the payload up again if a copy has gone.
    pub slot: Slot,
    /// The payload.
    pub payload: PayloadRecord,
    /// The returned bytes within the payload; not empty.
    pub range: Range<u32>,
}

/// A read without its bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct ReadPlan {
    /// The group, if it exists.
    pub group: Option<GroupRecord>,
    /// Complete except for `data`, `records`, `streamed` and `tier`.
    pub response: api::ReadResponse,
    /// Their concatenation is all data, in the order `objects`, `ranges`, `traces`.
    pub slices: Vec<Slice>,
}

/// Resolves a validated read. The inner error refuses a trace read of an object of another kind.
pub fn plan_read(
    index: &dyn IndexRead,
    group: &GroupKey,
    request: &api::ReadRequest,
) -> Result<Result<ReadPlan, Error>> {
    todo!()
}

/// Reads the state of the shard.
pub fn get_shard(index: &dyn IndexRead) -> Result<ShardRecord> {
    todo!()
}

/// Reads a group, unless it or its namespace was deleted.
pub fn get_group(index: &dyn IndexRead, group: &GroupKey) -> Result<Option<GroupRecord>> {
    todo!()
}

/// Reads one payload. It may belong to a deleted object that has not been collected.
pub fn get_payload(
    index: &dyn IndexRead,
    group: &GroupKey,
    slot: Slot,
) -> Result<Option<PayloadRecord>> {
    todo!()
}

/// Reads the recorded result of a request: `Duplicate` or `Refused`.
pub fn get_request_result(
    index: &dyn IndexRead,
    request: RequestKey,
) -> Result<Option<WriteOutcome>> {
    todo!()
}

/// Reads up to `limit` rows of the version log of `group`, from `start` upward. Start at the
/// `created_version` of the group or above, to skip the garbage of its predecessors.
pub fn list_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    start: Slot,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    todo!()
}

/// Reads the newest `limit` rows of the version log of `group` from `min_version`, newest first.
pub fn list_newest_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    min_version: u64,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    todo!()
}

/// Reads up to `limit` groups with keys above `after`, in key order.
pub fn list_group_records(
    index: &dyn IndexRead,
    after: Option<&GroupKey>,
    limit: usize,
) -> Result<Vec<(GroupKey, GroupRecord)>> {
    todo!()
}

/// Reads up to `limit` entries of the due-time index above `after` that are due at `now`.
pub fn list_due_groups(
    index: &dyn IndexRead,
    after: Option<&(AgingTime, GroupKey)>,
    now: AgingTime,
    limit: usize,
) -> Result<Vec<(AgingTime, GroupKey)>> {
    todo!()
}

/// Reads the references to one file.
pub fn get_file(index: &dyn IndexRead, file: FileId) -> Result<Option<FileRecord>> {
    todo!()
}

/// Reads up to `limit` file rows above `after`, in the order of `FileId`.
pub fn list_files(
    index: &dyn IndexRead,
    after: Option<FileId>,
    limit: usize,
) -> Result<Vec<(FileId, FileRecord)>> {
    todo!()
}

/// Whether `CollectGarbage` with `request_floor_us` would remove a row.
pub fn has_garbage(index: &dyn IndexRead, request_floor_us: u64) -> Result<bool> {
    todo!()
}

/// Lists the group names of a namespace that have `prefix` and are above `cursor`.
pub fn list_groups(
    index: &dyn IndexRead,
    tenant: &str,
    namespace: &str,
    prefix: &str,
    cursor: &str,
    limit: usize,
) -> Result<api::NamePage> {
    todo!()
}

/// Lists the namespaces with a group in this shard that have `prefix` and are above `cursor`.
pub fn list_namespaces(
    index: &dyn IndexRead,
    tenant: &str,
    prefix: &str,
    cursor: &str,
    limit: usize,
) -> Result<api::NamePage> {
    todo!()
}
