//! Flow control for imports: limits the bytes that one client has in flight to one shard.
//!
//! An importer keeps a fixed number of commits in flight, and those collect at the slowest node until its
//! queue outlasts their timeout. Here they wait in the client, and their timeout starts when they are sent.
//! See journal/design/import-flow-control.md.
//!
//! Invariants:
//! - A commit waits only while another one is in flight to its shard.
//! - The wait ends once the shard has answered no import for a whole timeout. The commit is then sent beyond
//!   the limit, so it ends also if the shard is down, or if nobody polls the commits in flight.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use tiermem_proto::GroupKey;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::api::{CommitRequest, CommitResponse};
use crate::locks::Mutex;
use crate::shard_map::Target;
use crate::{Client, Error, ErrorKind, Result, limits};

/// A smaller commit counts as this many bytes, so the highest limit admits 256 commits, as the pipeline does.
const MIN_COST_BYTES: usize = 256 << 10;
const INITIAL_LIMIT_BYTES: usize = 2 << 20;
const MAX_LIMIT_BYTES: usize = 64 << 20;
/// A commit that takes longer lowers the limit. A node refuses bulk work from a delay of 3 s on.
const MAX_TARGET_LATENCY: Duration = Duration::from_secs(1);

/// The windows of a client, by shard ID.
#[derive(Default)]
pub(crate) struct ImportWindows(Mutex<BTreeMap<Option<u32>, Arc<ImportWindow>>>);

struct WindowState {
    limit_bytes: usize,
    in_flight_bytes: usize,
    answer_time: Instant,
}

struct ImportWindow {
    state: Mutex<WindowState>,
    /// Admits the waiters in arrival order. Only its holder waits for `release`.
    turn: tokio::sync::Mutex<()>,
    release: Notify,
}

struct Permit<'a> {
    window: &'a ImportWindow,
    cost_bytes: usize,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.window.state.lock().in_flight_bytes -= self.cost_bytes;
        self.window.release.notify_one();
    }
}

impl Default for ImportWindow {
    fn default() -> Self {
        let state = WindowState {
            limit_bytes: INITIAL_LIMIT_BYTES,
            in_flight_bytes: 0,
            answer_time: Instant::now(),
        };
        Self { state: Mutex::new(state), turn: Default::default(), release: Notify::new() }
    }
}

impl ImportWindow {
    async fn acquire_permit(&self, cost_bytes: usize) -> Permit<'_> {
        let _turn = self.turn.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.in_flight_bytes < state.limit_bytes {
                    state.in_flight_bytes += cost_bytes;
                    return Permit { window: self, cost_bytes };
                }
            }
            self.release.notified().await;
        }
    }

    /// Returns once `timeout` has passed since both this call and the latest answer.
    async fn wait_for_inactivity(&self, timeout: Duration) {
        let mut deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            sleep_until(deadline).await;
            deadline = self.state.lock().answer_time + timeout;
        }
    }

    /// Runs `commit` within the limit. In each round trip, the limit grows by a quarter if all commits meet the
    /// target latency, and halves if none does.
    async fn run_commit<T>(
        &self,
        request_bytes: usize,
        timeout: Duration,
        commit: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let cost_bytes = request_bytes.max(MIN_COST_BYTES);
        let _permit = tokio::select! {
            biased;
            permit = self.acquire_permit(cost_bytes) => Some(permit),
            () = self.wait_for_inactivity(timeout) => None,
        };
        let start_time = Instant::now();
        let result = commit.await;
        let mut state = self.state.lock();
        if start_time.elapsed() > MAX_TARGET_LATENCY.min(timeout / 10) {
            state.limit_bytes = state.limit_bytes.saturating_sub(cost_bytes / 2).max(1);
        } else if 2 * state.in_flight_bytes >= state.limit_bytes {
            state.limit_bytes = (state.limit_bytes + cost_bytes / 4).min(MAX_LIMIT_BYTES);
        }
        let kind = result.as_ref().err().map(Error::kind);
        if !matches!(kind, Some(ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)) {
            state.answer_time = Instant::now();
        }
        result
    }
}

impl Client {
    /// Applies a commit that has `imported`, once the window of its shard admits it.
    pub(crate) async fn commit_import(&self, request: CommitRequest) -> Result<CommitResponse> {
        limits::validate_commit(&request)?;
        let group = GroupKey::new(self.get_tenant(), &request.namespace, &request.group);
        let target = Target::Key(group.as_bytes());
        if self.router.find_shard_id(target).is_none() {
            // If this finds no route, the commit itself reports why.
            let _ = timeout(self.options.timeout / 10, self.router.wait_for_route(target, 0)).await;
        }
        let shard_id = self.router.find_shard_id(target);
        let window = self.router.import_windows.0.lock().entry(shard_id).or_default().clone();
        window
            .run_commit(request.encoded_len(), self.options.timeout, self.send_commit(request))
            .await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);
    const COMMIT_BYTES: usize = 1 << 20;

    /// A node that completes one commit in each `service_time`, in arrival order, after a round trip of 20 ms.
    /// Returns the number of commits that fail, and the time that all take.
    async fn import_commits(
        service_time: Duration,
        client_count: usize,
        commit_count: usize,
    ) -> (usize, Duration) {
        let (node, start_time) = (tokio::sync::Mutex::new(()), Instant::now());
        let send_commit = || async {
            let serve = async {
                sleep(Duration::from_millis(20)).await;
                let _turn = node.lock().await;
                sleep(service_time).await;
            };
            timeout(TIMEOUT, serve).await.map_err(|_| Error::unavailable("timeout"))
        };
        let windows = Vec::from_iter((0..client_count).map(|_| ImportWindow::default()));
        let commits = windows.iter().cycle().take(commit_count);
        let results =
            join_all(commits.map(|window| window.run_commit(COMMIT_BYTES, TIMEOUT, send_commit())))
                .await;
        (results.iter().filter(|result| result.is_err()).count(), start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn imports_follow_the_rate_of_their_node_without_a_timeout() {
        for (service_ms, client_count) in [(2, 1), (50, 1), (50, 24), (2000, 1)] {
            let service_time = Duration::from_millis(service_ms);
            let (failed_count, duration) = import_commits(service_time, client_count, 2000).await;
            let case = format!("service_ms={service_ms}, client_count={client_count}");
            assert_eq!(failed_count, 0, "{case}");
            assert!(duration < service_time * 2200, "{case}: duration={duration:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_imports_fail_when_their_node_completes_nothing() {
        let (failed_count, duration) = import_commits(Duration::from_secs(3600), 1, 2000).await;
        assert_eq!((failed_count, duration), (2000, 2 * TIMEOUT));
    }

    #[tokio::test(start_paused = true)]
    async fn imports_that_are_not_polled_or_are_cancelled_block_no_other() {
        let window = ImportWindow::default();
        let hang =
            || window.run_commit(COMMIT_BYTES, TIMEOUT, std::future::pending::<Result<()>>());
        let mut unpolled = Box::pin(join_all([hang(), hang(), hang()]));
        assert!(timeout(TIMEOUT / 10, &mut unpolled).await.is_err());
        assert!(window.run_commit(COMMIT_BYTES, TIMEOUT, async { Ok(()) }).await.is_ok());
        drop(unpolled);
        assert_eq!(window.state.lock().in_flight_bytes, 0);
    }
}
