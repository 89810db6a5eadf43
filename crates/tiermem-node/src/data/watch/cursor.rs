//! The position after one record of one trace: `ADDRESS-HISTORY-CREATED_VERSION-NEXT_OFFSET`.
//!
//! No field names a shard, a node or a payload, so a cursor survives splits, moves and migrations.

use tiermem_proto::{Error, ErrorKind, GroupKey, Result, api};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Two reads with an equal source have the same record at each offset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct TraceSource {
    /// Tells a misplaced cursor from an outdated one.
    address_hash: u64,
    /// Changes with each event that can drop acknowledged appends.
    history_hash: u64,
    /// 0 for an absent trace.
    pub created_version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Cursor {
    pub source: TraceSource,
    pub next_offset: u64,
}

fn hash_address(group: &GroupKey, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), xxh3_64(group.as_bytes())) >> 32
}

pub(super) fn create_replacement_error() -> Error {
    Error::new(ErrorKind::Conflict, "the trace of the cursor has been deleted or replaced")
}

impl TraceSource {
    /// `history` is the identity of the cluster, and the term of the latest accepted loss of the shard.
    pub fn new(
        group: &GroupKey,
        name: &str,
        (identity, resume_term): (u64, u64),
        trace: Option<&api::Trace>,
    ) -> Self {
        Self {
            address_hash: hash_address(group, name),
            history_hash: xxh3_64_with_seed(&identity.to_le_bytes(), resume_term),
            created_version: trace.map_or(0, |trace| trace.created_version),
        }
    }

    pub fn has_history_of(self, other: Self) -> bool {
        self.history_hash == other.history_hash
    }

    pub fn format_cursor_prefix(self) -> String {
        format!("{:x}-{:x}-{:x}-", self.address_hash, self.history_hash, self.created_version)
    }
}

impl Cursor {
    /// Returns `None` for an empty `text`. It must belong to the trace `name` of `group`.
    pub fn parse(text: &str, group: &GroupKey, name: &str) -> Result<Option<Self>> {
        if text.is_empty() {
            return Ok(None);
        }
        match Self::parse_fields(text) {
            Some(cursor) if cursor.source.address_hash == hash_address(group, name) => {
                Ok(Some(cursor))
            }
            Some(_) => Err(Error::invalid_argument("the cursor belongs to another trace")),
            None => Err(Error::invalid_argument("the cursor is not that of a followed record")),
        }
    }

    fn parse_fields(text: &str) -> Option<Self> {
        let mut fields = text.splitn(4, '-');
        let mut parse_field = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let source = TraceSource {
            address_hash: parse_field(16)?,
            history_hash: parse_field(16)?,
            created_version: parse_field(16)?,
        };
        Some(Self { source, next_offset: parse_field(10)? })
    }

    /// Fails with `Conflict` unless `trace`, which has `source`, has or will have each record after the cursor.
    pub fn check_continuation(self, source: TraceSource, trace: Option<&api::Trace>) -> Result<()> {
        let next_offset = self.next_offset;
        let message = match trace {
            _ if !source.has_history_of(self.source) => {
                "the cursor is of another cluster, or precedes a restore or an accepted loss".into()
            }
            Some(trace) if source == self.source => match (trace.start_offset, trace.length) {
                (start_offset, _) if start_offset > next_offset => format!(
                    "the trace has been trimmed to offset {start_offset}, past the cursor at offset {next_offset}"
                ),
                (_, length) if length < next_offset => {
                    format!(
                        "the cursor is at offset {next_offset}, beyond the trace length {length}"
                    )
                }
                _ => return Ok(()),
            },
            _ => return Err(create_replacement_error()),
        };
        Err(Error::new(ErrorKind::Conflict, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_continues_only_in_its_trace_and_history() {
        let group = GroupKey::new("default", "bela", "chat");
        let create_trace = |created_version, start_offset, length| {
            Some(api::Trace { created_version, start_offset, length, ..Default::default() })
        };
        let source = TraceSource::new(&group, "log", (1, 0), create_trace(7, 0, 9).as_ref());
        let text = source.format_cursor_prefix() + "5";
        let cursor = Cursor::parse(&text, &group, "log").unwrap().unwrap();
        let cases = [
            ("trimmed up to the cursor", (1, 0), create_trace(7, 5, 5), true),
            ("trimmed past the cursor", (1, 0), create_trace(7, 6, 9), false),
            ("shorter", (1, 0), create_trace(7, 0, 4), false),
            ("replaced", (1, 0), create_trace(8, 0, 9), false),
            ("deleted", (1, 0), None, false),
            ("restored", (2, 0), create_trace(7, 0, 9), false),
            ("accepted loss", (1, 3), create_trace(7, 0, 9), false),
        ];
        for (case_name, history, trace, expected) in cases {
            let source = TraceSource::new(&group, "log", history, trace.as_ref());
            let result = cursor.check_continuation(source, trace.as_ref());
            assert_eq!(result.is_ok(), expected, "case: {case_name}");
        }
        for (text, name) in [(&*text, "other"), ("5", "log"), (&format!("{text}-1"), "log")] {
            assert_eq!(
                Cursor::parse(text, &group, name).unwrap_err().kind(),
                ErrorKind::InvalidArgument
            );
        }
    }
}
