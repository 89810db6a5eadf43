//! One call, described independently of the interface that makes it.

use bytes::Bytes;
use serde::Serialize;

/// A call on a group. Each interface renders its answer as the CLI prints it: a value as it is,
/// and a name, a record or a number with a newline. A call that changes data has an empty answer.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Operation {
    Put {
        name: String,
    },
    Append {
        name: String,
    },
    Get {
        name: String,
        offset: u64,
        length: Option<u64>,
    },
    /// The values of the first page of objects with `prefix`.
    ReadRange {
        prefix: String,
    },
    Tail {
        name: String,
        count: u64,
    },
    /// Without `limit`, to the end of the trace.
    ReadTrace {
        name: String,
        offset: u64,
        limit: Option<u64>,
    },
    /// The names in all pages.
    ListObjects {
        prefix: String,
    },
    ListGroups {
        prefix: String,
    },
    /// The size of an object.
    StatObject {
        name: String,
    },
    /// The object count.
    StatGroup,
    /// The sum of the fresh, warm and cold bytes.
    Explain,
    Delete {
        name: String,
    },
    DeleteRange {
        end: String,
    },
    DeleteGroup,
    Move {
        tier: &'static str,
    },
}

/// An operation with its data and its correct answer.
#[derive(Clone, Serialize)]
pub struct Step {
    pub group: String,
    #[serde(flatten)]
    pub operation: Operation,
    /// The value of `Put`, or the record of `Append`.
    #[serde(skip)]
    pub input: Bytes,
    #[serde(skip)]
    pub expected: Bytes,
}

impl Step {
    pub fn new(group: &str, operation: Operation) -> Self {
        Self { group: group.to_owned(), operation, input: Bytes::new(), expected: Bytes::new() }
    }

    pub fn with_input(self, input: Bytes) -> Self {
        Self { input, ..self }
    }

    pub fn with_expected(self, expected: impl Into<Bytes>) -> Self {
        Self { expected: expected.into(), ..self }
    }
}

/// Concatenates `lines`, each with a newline.
pub fn join_lines(lines: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Bytes {
    let mut text = Vec::new();
    for line in lines {
        text.extend_from_slice(line.as_ref());
        text.push(b'\n');
    }
    text.into()
}
