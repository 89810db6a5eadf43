//! Decodes the positional commit entry of format 3 and of the cluster versions 4 and 5.
//!
//! It is the `serde` form of [`Commit`], so no other module sees it. The types here are frozen. A
//! field that [`Commit`] gains gets its default.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Deserialize;
use tiermem_proto::codec::Extension;
use tiermem_proto::{AgingTime, GroupKey, TtlTime};

use crate::{
    Commit, Condition, NewPayload, ObjectKind, Operation, RequestKey, TrimBound, WriteGuard,
};

#[derive(Deserialize)]
pub(crate) struct PositionalCommit {
    request: RequestKey,
    group: GroupKey,
    conditions: Vec<Condition>,
    operations: Vec<PositionalOperation>,
    time: AgingTime,
    due_time: AgingTime,
    /// Format 3 has none.
    extension: Extension<CommitExtension>,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(default)]
struct CommitExtension {
    #[serde(rename = "T")]
    has_tags: bool,
    #[serde(rename = "g")]
    guard: WriteGuard,
    /// The bytes of each payload without locations, in the order of the operations.
    #[serde(rename = "i")]
    inline_data: Vec<Bytes>,
    #[serde(rename = "m")]
    is_import: bool,
}

#[derive(Deserialize)]
enum PositionalOperation {
    DeleteGroup,
    DeleteRange {
        prefix: String,
        start: String,
        end: String,
    },
    Delete {
        name: String,
    },
    Put {
        name: String,
        kind: ObjectKind,
        metadata: BTreeMap<String, String>,
        if_absent: bool,
        payloads: Vec<NewPayload>,
    },
    Append {
        name: String,
        record_sizes: Vec<u32>,
        payloads: Vec<NewPayload>,
    },
    /// The last operation of an import of format 3: a lower bound of [`Commit::ttl_start_time`].
    RestartTtl(TtlTime),
    /// The last operation of each commit after format 3: [`Commit::ttl_start_time`].
    SetTtlStart(TtlTime),
    Trim {
        name: String,
        bound: TrimBound,
    },
    /// The `initial_offset` of the append that directly follows it.
    SetInitialOffset(u64),
}

fn list_inline_payloads(operations: &mut [Operation]) -> impl Iterator<Item = &mut NewPayload> {
    let payloads = operations.iter_mut().flat_map(Operation::get_payloads_mut);
    payloads.filter(|payload| payload.locations.is_empty())
}

impl TryFrom<PositionalCommit> for Commit {
    type Error = &'static str;

    fn try_from(commit: PositionalCommit) -> Result<Self, Self::Error> {
        let PositionalCommit { request, group, conditions, mut operations, time, due_time, .. } =
            commit;
        let CommitExtension { has_tags, guard, inline_data, is_import } = commit.extension.0;
        let write_time = TtlTime::from_format_3(time);
        let ttl_start_time = match operations.last() {
            Some(PositionalOperation::SetTtlStart(time)) => Some(*time),
            Some(PositionalOperation::RestartTtl(time)) => Some(write_time.max(*time)),
            _ => None,
        };
        if ttl_start_time.is_some() {
            operations.pop();
        }
        let mut operations = upgrade_operations(operations)?;
        for (payload, data) in list_inline_payloads(&mut operations).zip(inline_data) {
            payload.inline_data = Some(data);
        }
        Ok(Self {
            request,
            group,
            conditions,
            operations,
            time,
            due_time,
            ttl_start_time: ttl_start_time.unwrap_or(write_time),
            digest: guard.digest,
            map_version: guard.map_version,
            has_tags,
            is_import,
            call_id: 0,
            cancelled_calls: Vec::new(),
            observed_version: None,
            disputed_time: None,
            defers_ttls: false,
        })
    }
}

/// Fails for an order of `operations` that no release has written.
fn upgrade_operations(
    operations: Vec<PositionalOperation>,
) -> Result<Vec<Operation>, &'static str> {
    let mut converted = Vec::with_capacity(operations.len());
    let mut operations = operations.into_iter().peekable();
    let mut next_initial_offset = None;
    while let Some(operation) = operations.next() {
        converted.push(match operation {
            PositionalOperation::DeleteGroup => Operation::DeleteGroup,
            PositionalOperation::DeleteRange { prefix, start, end } => {
                Operation::DeleteRange { prefix, start, end }
            }
            PositionalOperation::Delete { name } => Operation::Delete { name },
            PositionalOperation::Put { name, kind, metadata, if_absent, payloads } => {
                Operation::Put {
                    name,
                    kind,
                    metadata,
                    if_absent,
                    payloads,
                    document: None,
                    ttl_us: None,
                }
            }
            PositionalOperation::Append { name, record_sizes, payloads } => {
                let initial_offset = next_initial_offset.take();
                Operation::Append { name, record_sizes, payloads, initial_offset }
            }
            PositionalOperation::Trim { name, bound } => Operation::Trim { name, bound },
            PositionalOperation::SetInitialOffset(offset) => {
                if !matches!(operations.peek(), Some(PositionalOperation::Append { .. })) {
                    return Err("no append follows an initial offset");
                }
                next_initial_offset = Some(offset);
                continue;
            }
            PositionalOperation::RestartTtl(_) | PositionalOperation::SetTtlStart(_) => {
                return Err("the start of the TTL is not the last operation");
            }
        });
    }
    Ok(converted)
}
