//! The clients of one round on fresh groups, and the checks of what they saw.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use super::monitor::Monitor;
use crate::history::{Call, Commit, CommitOutcome, Event, Snapshot, check_history};
use crate::workload::{Workload, WorkloadOptions};

const SMALL_GROUP_COUNT: usize = 24;
const LARGE_GROUP_COUNT: usize = 2;
const READ_CONCURRENCY: usize = 16;
/// How long a healthy cluster may refuse commits, while it reclaims the space of deleted data.
pub(super) const REFUSAL_TIMEOUT: Duration = Duration::from_secs(60);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum Role {
    Client,
    Reader,
    Follower,
    Mover,
}

pub(super) struct Traffic {
    store: Arc<Monitor>,
    /// Frequent small commits on shared groups.
    small: Arc<Workload>,
    /// Some of its values are streamed in several parts.
    large: Arc<Workload>,
    clients: JoinSet<()>,
    events: Vec<Event>,
}

/// The state of a group that no client writes to any more.
pub(super) struct FinalState {
    workload: Arc<Workload>,
    group: usize,
    expected: Snapshot,
}

impl Traffic {
    /// Starts clients on the groups whose names begin with `prefix`, which must be absent.
    pub fn start(store: &Arc<Monitor>, prefix: &str, seed: u64, has_searches: bool) -> Self {
        let small = Arc::new(Workload::new(WorkloadOptions {
            prefix: format!("{prefix}-small"),
            group_count: SMALL_GROUP_COUNT,
            small_bytes: 1500,
            large_bytes: 64 << 10,
            max_pause: Duration::from_millis(30),
        }));
        let large = Arc::new(Workload::new(WorkloadOptions {
            prefix: format!("{prefix}-large"),
            group_count: LARGE_GROUP_COUNT,
            small_bytes: 20 << 10,
            large_bytes: 6 << 20,
            max_pause: Duration::from_millis(400),
        }));
        small.enable_compressible_values();
        large.enable_compressible_values();
        if has_searches {
            small.enable_searches();
        }
        let roles = [
            (&small, Role::Client, 8),
            (&small, Role::Reader, 1),
            (&small, Role::Mover, 2),
            (&large, Role::Client, 2),
            (&large, Role::Mover, 1),
            (&small, Role::Follower, 1),
        ];
        let (mut random, mut clients) = (SmallRng::seed_from_u64(seed), JoinSet::new());
        for (workload, role, count) in roles {
            for _ in 0..count {
                let (workload, store, seed) = (workload.clone(), store.clone(), random.random());
                clients.spawn(async move {
                    match role {
                        Role::Client => workload.run_client(&*store, seed).await,
                        Role::Reader => workload.run_reader(&*store, seed).await,
                        Role::Follower => workload.run_follower(&*store, seed).await,
                        Role::Mover => workload.run_mover(&*store, seed).await,
                    }
                });
            }
        }
        Self { store: store.clone(), small, large, clients, events: Vec::new() }
    }

    /// Gives the later puts TTLs, for which the cluster needs version 8.
    pub fn enable_object_ttls(&self) {
        self.small.enable_object_ttls();
        self.large.enable_object_ttls();
    }

    /// Makes the clients return after their current call.
    pub fn stop(&self) {
        self.small.stop();
        self.large.stop();
    }

    /// On a healthy cluster: stops the clients, requires that every group accepts a commit, reads
    /// every group, and checks the history. The groups with large values are then deleted.
    pub async fn finish(&mut self) -> Result<Vec<FinalState>> {
        self.stop();
        while let Some(result) = self.clients.join_next().await {
            result?;
        }
        self.small.wait_for_expiries(&*self.store).await?;
        self.large.wait_for_expiries(&*self.store).await?;
        let groups = [(&self.small, SMALL_GROUP_COUNT), (&self.large, LARGE_GROUP_COUNT)]
            .into_iter()
            .flat_map(|(workload, count)| (0..count).map(move |group| (workload, group)));
        let mut states: Vec<FinalState> = stream::iter(groups)
            .map(|(workload, group)| capture_final_state(&self.store, workload, group))
            .buffered(READ_CONCURRENCY)
            .try_collect()
            .await?;
        self.collect_events();
        check_history(&self.events)?;
        self.small.check_watches(&self.events)?;
        for state in &mut states[SMALL_GROUP_COUNT..] {
            state.delete_group(&self.store).await?;
        }
        // A commit with an unknown outcome may still change its group.
        for event in &self.events {
            if matches!(event.call, Call::Commit(_, CommitOutcome::Unknown)) {
                states.retain(|state| state.workload.name_group(state.group).1 != event.group);
            }
        }
        Ok(states)
    }

    fn collect_events(&mut self) {
        self.events.extend(self.small.recorder.take_events());
        self.events.extend(self.large.recorder.take_events());
    }

    /// Appends the history to `path`, one JSON event a line. Times are comparable within a group.
    pub fn write_history(&mut self, path: &Path) -> Result<()> {
        self.collect_events();
        let file = File::options().create(true).append(true).open(path);
        let mut writer = BufWriter::new(file.with_context(|| format!("open {path:?}"))?);
        for event in &self.events {
            serde_json::to_writer(&mut writer, event)?;
            writer.write_all(b"\n")?;
        }
        Ok(writer.flush()?)
    }
}

async fn capture_final_state(
    store: &Monitor,
    workload: &Arc<Workload>,
    group: usize,
) -> Result<FinalState> {
    let (name, deadline) = (workload.name_group(group).1, Instant::now() + REFUSAL_TIMEOUT);
    loop {
        let commit = Commit { records: vec![workload.allocate_write(100)], ..Commit::default() };
        match workload.commit(store, group, commit).await {
            CommitOutcome::Applied { .. } => break,
            outcome => ensure!(
                outcome == CommitOutcome::Refused && Instant::now() < deadline,
                "the cluster is healthy, but a commit to group {name:?} ended as {outcome:?}"
            ),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    let expected = workload.read(store, group, None, false).await;
    let expected = expected.with_context(|| format!("the final read of group {name:?} failed"))?;
    Ok(FinalState { workload: workload.clone(), group, expected })
}

impl FinalState {
    /// Deletes the group, which must then stay absent.
    pub async fn delete_group(&mut self, store: &Monitor) -> Result<()> {
        let (namespace, name) = self.workload.name_group(self.group);
        let result = store.client.group(namespace, &name).delete().await;
        self.expected = Snapshot::default();
        result.with_context(|| format!("the deletion of group {name:?} failed"))
    }

    async fn verify(&self, store: &Monitor) -> Result<()> {
        let Self { workload, group, expected } = self;
        let name = workload.name_group(*group).1;
        let actual = workload.read(store, *group, None, false).await;
        let actual = actual.with_context(|| format!("a later read of group {name:?} failed"))?;
        workload.recorder.take_events();
        ensure!(
            actual == *expected,
            "violation of P1: group {name:?} is {actual:?}, but its final state was {expected:?}"
        );
        Ok(())
    }
}

/// Reads the groups again, and fails unless all are unchanged.
pub(super) async fn verify_final_states<'a>(
    store: &Monitor,
    states: impl IntoIterator<Item = &'a FinalState>,
) -> Result<()> {
    let reads = stream::iter(states).map(|state| state.verify(store));
    reads.buffer_unordered(READ_CONCURRENCY).try_collect().await
}
