//! The timed part of a replay. Invariants:
//! - An operation is sent at its `time_us`, unless it is a commit and the previous commit to its
//!   group has not completed.
//! - A commit with an unknown outcome ends the replay, because the later versions of its group
//!   are undefined.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::Groups;
use super::model::Selection;
use super::recorder::{OperationResult, OperationType};
use super::session::{Completion, Outcome, ReadSelection, Session};
use super::trace::{Commit, GroupName, Operation, Read, Record};
use crate::schedule::DispatchTimer;

/// Starts one task for each operation. Each task sends its result to `results`.
pub struct Dispatcher {
    pub session: Arc<Session>,
    pub groups: Arc<Groups>,
    /// Time 0.
    pub start_time: Instant,
    pub results: mpsc::Sender<OperationResult>,
    /// Cancelled after a commit with an unknown outcome.
    pub cancellation: CancellationToken,
}

/// The identity of an operation in `operations.csv`.
struct Origin {
    sequence_number: u64,
    line: u64,
}

impl Dispatcher {
    /// Dispatches the operations among `records`, and returns without waiting for them.
    pub fn dispatch_operations(
        self,
        records: impl Iterator<Item = Result<(u64, Record)>>,
        timer: &DispatchTimer,
    ) -> Result<()> {
        let mut last_commits = HashMap::new();
        for (sequence_number, entry) in (0..).zip(records) {
            let (line, record) = entry?;
            let origin = Origin { sequence_number, line };
            let is_due = |time_us| timer.sleep_until(self.get_scheduled_time(time_us));
            match record {
                Record::Read(read) if is_due(read.time_us) => self.spawn_read(origin, read)?,
                Record::Commit(commit) if is_due(commit.time_us) => {
                    self.spawn_commit(origin, commit, &mut last_commits)?;
                }
                _ => break,
            }
        }
        Ok(())
    }

    fn get_scheduled_time(&self, time_us: u64) -> Instant {
        self.start_time + Duration::from_micros(time_us)
    }

    fn spawn_read(&self, origin: Origin, operation: Operation<Read>) -> Result<()> {
        let Operation { time_us, phase, group, arguments: Read { objects, trace_tail } } =
            operation;
        let (session, group) = (self.session.clone(), self.groups.get_group(&group)?);
        let records = Selection::Tail(trace_tail);
        let selection = ReadSelection { names: objects, records, no_touch: false };
        let line = Some(origin.line);
        self.spawn_operation(origin, OperationType::Read, time_us, phase, async move {
            Some(session.execute_read(line, &group, &selection).await)
        });
        Ok(())
    }

    /// `last_commits` holds, for each group, the signal that its last commit has been resolved.
    fn spawn_commit(
        &self,
        origin: Origin,
        operation: Operation<Commit>,
        last_commits: &mut HashMap<GroupName, oneshot::Receiver<()>>,
    ) -> Result<()> {
        let Operation { time_us, phase, group: group_name, arguments: commit } = operation;
        let (session, group) = (self.session.clone(), self.groups.get_group(&group_name)?);
        let (resolution_sender, resolution_receiver) = oneshot::channel();
        let previous_commit = last_commits.insert(group_name, resolution_receiver);
        let (line, cancellation) = (origin.line, self.cancellation.clone());
        self.spawn_operation(origin, OperationType::Commit, time_us, phase, async move {
            if let Some(previous_commit) = previous_commit {
                previous_commit.await.ok()?;
            }
            let completion = session.execute_commit(line, &group, &commit).await;
            if completion.outcome == Outcome::Unknown {
                cancellation.cancel();
            } else {
                // The receiver is gone if this is the last commit of the group.
                let _ = resolution_sender.send(());
            }
            Some(completion)
        });
        Ok(())
    }

    /// `execution` returns `None` if the operation was never sent.
    fn spawn_operation(
        &self,
        Origin { sequence_number, line }: Origin,
        operation_type: OperationType,
        time_us: u64,
        phase: String,
        execution: impl Future<Output = Option<Completion>> + Send + 'static,
    ) {
        let (results, scheduled_time) = (self.results.clone(), self.get_scheduled_time(time_us));
        tokio::spawn(async move {
            let Some(Completion { outcome, end_time, payload_bytes }) = execution.await else {
                return;
            };
            // The recorder stops early only after a write error, which it reports.
            let _ = results.send(OperationResult {
                sequence_number,
                line,
                phase,
                operation_type,
                time_us,
                latency: end_time - scheduled_time,
                outcome,
                payload_bytes,
            });
        });
    }
}
