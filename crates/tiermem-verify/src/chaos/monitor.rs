//! The production client as a [`Store`], with statistics of its calls.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tiermem_client::Client;
use tiermem_proto::{ErrorKind, Result, api};

use crate::workload::{MAX_WATCH_WAIT, Store, WatchStore};

const REPORTED_GAP_COUNT: usize = 5;

/// The calls of one kind. Times count from the creation of the monitor.
#[derive(Clone, Debug, Default)]
pub(super) struct CallStatistics {
    pub success_count: u64,
    /// The count and the latest message of each kind. A conflict is an answer, not an error.
    pub errors: BTreeMap<ErrorKind, (u64, String)>,
    last_success: Duration,
    /// The length and the start of the longest periods without a success.
    longest_gaps: Vec<(Duration, Duration)>,
}

impl CallStatistics {
    pub fn count_errors(&self) -> u64 {
        self.errors.values().map(|(count, _)| count).sum()
    }

    fn record_success(&mut self, time: Duration) {
        self.success_count += 1;
        self.longest_gaps.push((time - self.last_success, self.last_success));
        self.longest_gaps.sort_by_key(|gap| Reverse(*gap));
        self.longest_gaps.truncate(REPORTED_GAP_COUNT);
        self.last_success = time;
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Statistics {
    pub commits: CallStatistics,
    pub reads: CallStatistics,
    pub moves: CallStatistics,
}

impl fmt::Display for Statistics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commits, reads, moves } = self;
        for (name, calls) in [("commits", commits), ("reads", reads), ("moves", moves)] {
            let (success_count, error_count) = (calls.success_count, calls.count_errors());
            write!(formatter, "{name}: {success_count} answered, {error_count} errors; gaps:")?;
            for (length, start) in &calls.longest_gaps {
                write!(formatter, " {length:.2?} at {:.1}s,", start.as_secs_f64())?;
            }
            writeln!(formatter, " the rest shorter")?;
            for (kind, (count, message)) in &calls.errors {
                writeln!(formatter, "  {count} {kind:?}, the latest: {message}")?;
            }
        }
        Ok(())
    }
}

pub(super) struct Monitor {
    pub client: Client,
    start: Instant,
    statistics: Mutex<Statistics>,
}

impl Monitor {
    pub fn new(client: Client) -> Self {
        client.ignore_term_query_cost();
        Self { client, start: Instant::now(), statistics: Mutex::default() }
    }

    pub fn get_statistics(&self) -> Statistics {
        self.statistics.lock().clone()
    }

    fn record_result<T>(
        &self,
        result: Result<T>,
        select: fn(&mut Statistics) -> &mut CallStatistics,
    ) -> Result<T> {
        let mut statistics = self.statistics.lock();
        let calls = select(&mut statistics);
        match &result {
            Err(error) if error.kind() != ErrorKind::Conflict => {
                let (count, message) = calls.errors.entry(error.kind()).or_default();
                *count += 1;
                message.clone_from(&error.message);
            }
            _ => calls.record_success(self.start.elapsed()),
        }
        result
    }
}

#[async_trait]
impl Store for Monitor {
    async fn commit(&self, request: api::CommitRequest) -> Result<api::CommitResponse> {
        self.record_result(self.client.commit(request).await, |all| &mut all.commits)
    }

    async fn read(&self, request: api::ReadRequest) -> Result<api::ReadResponse> {
        self.record_result(self.client.read(request).await, |all| &mut all.reads)
    }

    async fn search(&self, request: api::SearchRequest) -> Result<api::SearchResponse> {
        self.record_result(self.client.search(request).await, |all| &mut all.reads)
    }

    async fn move_group(&self, request: api::MoveRequest) -> Result<()> {
        self.record_result(self.client.move_group(request).await.map(drop), |all| &mut all.moves)
    }
}

#[async_trait]
impl WatchStore for Monitor {
    async fn watch(&self, request: api::WatchRequest) -> Result<api::WatchResponse> {
        let (first, mut others) = self.client.open_watch(request.clone()).await?;
        if !first.records.is_empty() || request.cursor.is_empty() && first.created_version != 0 {
            return Ok(first);
        }
        let next = tokio::time::timeout(MAX_WATCH_WAIT, others.try_next()).await;
        Ok(next.unwrap_or(Ok(None))?.unwrap_or(first))
    }
}
