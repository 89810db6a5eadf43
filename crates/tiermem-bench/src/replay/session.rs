//! Sends single reads and commits, and verifies them against the model of their group.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use serde::Serialize;
use tiermem_client::{Client, ErrorKind};
use tiermem_proto::api::{Kind, ReadResponse};

use super::messages::{self, LineWriter};
use super::model::{GroupModel, Selection};
use super::trace::{Commit, GroupName};
use crate::failures::FailureLog;

/// Each repetition of a read needs a concurrent commit that creates a trace or changes a kind.
const MAX_READ_ATTEMPT_COUNT: usize = 100;

/// One group of the trace.
pub struct Group {
    pub name: GroupName,
    /// Never held across a call to the cluster.
    pub model: Mutex<GroupModel>,
}

/// How an operation ended. The names are the values of the `outcome` column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok,
    /// The cluster rejected the commit, which must have no effect.
    Refused,
    /// A read failed, or a commit was certainly not applied before the timeout.
    Error,
    /// A commit was neither acknowledged nor refused before the timeout.
    Unknown,
    VerificationFailure,
}

/// The result of one operation.
pub struct Completion {
    pub outcome: Outcome,
    /// When the last byte of the response arrived.
    pub end_time: Instant,
    /// The payload bytes that were read or committed.
    pub payload_bytes: u64,
}

/// What a read selects.
pub struct ReadSelection {
    pub names: Vec<String>,
    pub records: Selection,
    pub no_touch: bool,
}

/// The state that all operations of a replay share.
pub struct Session {
    /// Retries each commit with one request ID until it is acknowledged, refused or timed out.
    pub client: Client,
    pub seed: u64,
    errors: FailureLog,
    refusals: FailureLog,
    verification_failures: FailureLog,
}

impl Session {
    /// Creates a session whose payloads derive from `seed`.
    pub fn new(client: Client, seed: u64) -> Arc<Self> {
        Arc::new(Self {
            client,
            seed,
            errors: FailureLog::new("error"),
            refusals: FailureLog::new("refusal"),
            verification_failures: FailureLog::new("verification failure"),
        })
    }

    /// Sends the commit at `line`. No other commit to `group` may be in flight or unknown.
    pub async fn execute_commit(&self, line: u64, group: &Group, commit: &Commit) -> Completion {
        let writer = LineWriter { seed: self.seed, line };
        let request = writer.create_commit_request(&group.name, commit);
        group.model.lock().begin_commit(line, commit);
        let result = self.client.commit(request).await;
        let end_time = Instant::now();
        let Err(error) = result else {
            group.model.lock().acknowledge_commit();
            return Completion {
                outcome: Outcome::Ok,
                end_time,
                payload_bytes: commit.count_bytes(),
            };
        };
        let (mut outcome, mut message) = (Outcome::Unknown, error.to_string());
        if error.kind() != ErrorKind::OutcomeUnknown {
            let is_unavailable = error.kind() == ErrorKind::Unavailable;
            outcome = if is_unavailable { Outcome::Error } else { Outcome::Refused };
            if let Err(violation) = group.model.lock().refuse_commit(commit) {
                (outcome, message) = (Outcome::VerificationFailure, violation);
            }
        }
        self.log_failure(outcome, Some(line), group, &message);
        Completion { outcome, end_time, payload_bytes: 0 }
    }

    /// Sends and verifies a read. `line` is `None` for the final read.
    pub async fn execute_read(
        &self,
        line: Option<u64>,
        group: &Group,
        selection: &ReadSelection,
    ) -> Completion {
        let pending = group.model.lock().begin_read();
        let result = self.send_read(group, selection).await;
        let end_time = Instant::now();
        let max_version = group.model.lock().get_latest_version();
        let payload_bytes = result.as_ref().map_or(0, messages::count_response_bytes);
        let verdict =
            result.map_err(|error| (Outcome::Error, error.message)).and_then(|response| {
                messages::decode_response(self.seed, &selection.names, &response)
                    .and_then(|observations| {
                        let mut model = group.model.lock();
                        model.check_read(&pending, max_version, &selection.records, &observations)
                    })
                    .map_err(|message| (Outcome::VerificationFailure, message))
            });
        group.model.lock().end_read(pending);
        let outcome = verdict.map_or_else(
            |(outcome, message)| {
                self.log_failure(outcome, line, group, &message);
                outcome
            },
            |()| Outcome::Ok,
        );
        Completion { outcome, end_time, payload_bytes }
    }

    /// The request depends on which objects are traces, and only commits that have been sent may
    /// tell that. If a commit that is sent during the read changes it, the read is repeated.
    async fn send_read(
        &self,
        group: &Group,
        selection: &ReadSelection,
    ) -> tiermem_client::Result<ReadResponse> {
        let mut attempt_count = 0;
        loop {
            let (mut request, version) = {
                let (model, ReadSelection { names, records, .. }) = (group.model.lock(), selection);
                let is_trace = |name: &str| model.is_trace(name);
                let request = messages::create_read_request(&group.name, names, records, is_trace);
                (request, model.get_latest_version())
            };
            request.no_touch = selection.no_touch;
            let result = self.client.read(request).await;
            let has_kind_mismatch = match &result {
                Ok(response) => response.objects.iter().any(|object| object.kind() == Kind::Trace),
                Err(error) => error.kind() == ErrorKind::InvalidArgument,
            };
            attempt_count += 1;
            if !has_kind_mismatch
                || group.model.lock().get_latest_version() == version
                || attempt_count == MAX_READ_ATTEMPT_COUNT
            {
                return result;
            }
        }
    }

    fn log_failure(&self, outcome: Outcome, line: Option<u64>, group: &Group, message: &str) {
        let log = match outcome {
            Outcome::Refused => &self.refusals,
            Outcome::VerificationFailure => &self.verification_failures,
            _ => &self.errors,
        };
        let origin = line.map_or("final read".to_owned(), |line| format!("line {line}"));
        log.record_failure(format_args!("{origin}, group {}: {message}", group.name));
    }
}
