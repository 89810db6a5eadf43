//! A follower of the trace of one group, and the comparison of what it has received with the history.

use std::collections::BTreeMap;
use std::time::Duration;

use async_trait::async_trait;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tiermem_proto::{ErrorKind, api};

use super::{RETRY_INTERVAL, TRACE_NAME, Workload, identify_bytes};
use crate::history::{Call, Commit, CommitOutcome, Event, WriteId};

/// The longest wait for a change in one call.
pub(crate) const MAX_WATCH_WAIT: Duration = Duration::from_millis(300);

/// A cluster as a follower sees it.
#[async_trait]
pub(crate) trait WatchStore: Send + Sync {
    /// Returns the first records of `request`, or a response without any after at most [`MAX_WATCH_WAIT`].
    async fn watch(&self, request: api::WatchRequest) -> tiermem_proto::Result<api::WatchResponse>;
}

/// One answer to a follower.
#[derive(Clone, Debug)]
pub(crate) struct WatchEvent {
    group: String,
    /// The times of the recorder around the call.
    start: i64,
    end: i64,
    /// The position of the cursor, if the call had one.
    position: Option<Position>,
    /// `None` for a conflict.
    page: Option<Page>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Position {
    created_version: u64,
    offset: u64,
}

#[derive(Clone, Debug)]
struct Page {
    version: u64,
    first: Position,
    records: Vec<WriteId>,
}

impl Workload {
    /// Runs one client that follows the trace of a group until a conflict, and then that of another.
    pub(crate) async fn run_follower(&self, store: &dyn WatchStore, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        while !self.is_stopped() {
            self.follow_trace(store, self.choose_group(&mut random)).await;
            self.pause(&mut random).await;
        }
    }

    async fn follow_trace(&self, store: &dyn WatchStore, group: usize) {
        let ((namespace, group), trace) = (self.name_group(group), Some(TRACE_NAME.into()));
        let mut request = api::WatchRequest { namespace, group, trace, ..Default::default() };
        let mut position = None;
        while !self.is_stopped() {
            let start = self.recorder.advance_time();
            let response = match store.watch(request.clone()).await {
                Ok(response) => Some(response),
                Err(error) if error.kind() == ErrorKind::Conflict => None,
                // A node of an older build refuses the call.
                Err(_) => {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    continue;
                }
            };
            let page = response.as_ref().map(|response| Page {
                version: response.version,
                first: Position {
                    created_version: response.created_version,
                    offset: response.first_offset,
                },
                records: response.records.iter().map(|record| identify_bytes(record)).collect(),
            });
            let (group, end) = (request.group.clone(), self.recorder.advance_time());
            self.watch_events.lock().push(WatchEvent { group, start, end, position, page });
            let Some(response) = response else { return };
            request.advance_cursor(&response);
            let offset = response.first_offset + response.records.len() as u64;
            position = Some(Position { created_version: response.created_version, offset })
                .filter(|_| !request.cursor.is_empty());
        }
    }

    /// Compares the answers to the followers with the commits in `events`, which must be linearizable.
    /// Returns the number of received records.
    pub(crate) fn check_watches(&self, events: &[Event]) -> anyhow::Result<u64> {
        let mut commits = BTreeMap::<&str, Vec<_>>::new();
        for event in events {
            if let Call::Commit(
                commit,
                outcome @ (CommitOutcome::Applied { .. } | CommitOutcome::Unknown),
            ) = &event.call
            {
                commits.entry(&event.group).or_default().push((event, commit, *outcome));
            }
        }
        let mut record_count = 0;
        for watch in self.watch_events.lock().iter() {
            let commits = commits.get(&*watch.group).map_or(&[][..], Vec::as_slice);
            if let Err(problem) = check_watch(watch, commits) {
                anyhow::bail!("a follower has received {problem}: {watch:?}");
            }
            record_count += watch.page.as_ref().map_or(0, |page| page.records.len() as u64);
        }
        Ok(record_count)
    }
}

/// `commits` are those of the group of `watch` that may have been applied.
fn check_watch(
    watch: &WatchEvent,
    commits: &[(&Event, &Commit, CommitOutcome)],
) -> Result<(), &'static str> {
    let earlier = commits.iter().filter(|(event, ..)| event.start < watch.end);
    let Some(page) = &watch.page else {
        let position = watch.position.ok_or("a conflict without a cursor")?;
        let may_conflict = earlier.clone().any(|(_, commit, outcome)| {
            let is_later = !matches!(outcome, CommitOutcome::Applied { version, .. } if (1..=position.created_version).contains(version));
            is_later && (commit.deletes_group || commit.trim_offset > Some(position.offset) || commit.kept_record_count.is_some())
        });
        return may_conflict.then_some(()).ok_or("a conflict without a deletion or a trim");
    };
    if watch.position.is_some_and(|position| position != page.first) {
        return Err("a gap, a duplicate, or the records of another trace");
    }
    for (offset, id) in (page.first.offset..).zip(&page.records) {
        let is_written = earlier.clone().any(|(_, commit, outcome)| {
            commit.records.iter().position(|record| record == id).is_some_and(|index| match outcome
            {
                CommitOutcome::Applied { version, first_offset } => {
                    (page.first.created_version..=page.version).contains(version)
                        && first_offset.map(|first| first + index as u64) == Some(offset)
                }
                _ => true,
            })
        });
        is_written.then_some(()).ok_or("a record that no commit has put at its offset")?;
    }
    for (_, _, outcome) in commits.iter().filter(|(event, ..)| event.end < watch.start) {
        let CommitOutcome::Applied { version, first_offset } = *outcome else { continue };
        if (1..version).contains(&page.version) {
            return Err("a stale version");
        }
        let is_same_trace = (1..=version).contains(&page.first.created_version);
        if is_same_trace && page.records.is_empty() && first_offset >= Some(page.first.offset) {
            return Err("no record although a later one was acknowledged");
        }
    }
    Ok(())
}
