//! The clients of a seeded run. All of them use the same groups, and record their calls in one history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::Tier;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::overrides::run_override_client;
use super::{CallMix, Cluster, CoveragePoint, RunShape, SimulatedClient};
use crate::history::{Call, Commit, CommitOutcome};
use crate::workload::Workload;

const WRITER_COUNT: usize = 3;
const MAX_BURST_COUNT: usize = 4;
/// The calls of each client in one burst. They outlast the nemesis's `MAX_ANNOUNCEMENT_MS`.
const BURST_CALL_COUNT: usize = 8;
const MAX_LARGE_COMMIT_COUNT: usize = 6;
/// A read is streamed above four payloads.
const MAX_PAYLOAD_COUNT: usize = 5;

/// The next name is that of a state.
const BLOB_NAME: u8 = 2;
const MAX_FILE_COMMIT_COUNT: usize = 30;

/// One client task.
struct Client {
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    shape: RunShape,
    store: SimulatedClient,
    random: SmallRng,
}

/// Starts the clients of `shape`, which return after [`Workload::stop`].
pub(super) fn spawn_clients(
    cluster: &Arc<Cluster>,
    workload: &Arc<Workload>,
    shape: RunShape,
    sets_overrides: bool,
) -> Vec<JoinHandle<()>> {
    type Role = fn(Client, u64) -> BoxFuture<'static, ()>;
    let roles: [(usize, Role); 10] = [
        (1, |c, seed| async move { c.workload.run_mover(&c.store, seed).await }.boxed()),
        (1, |c, seed| async move { c.workload.run_reader(&c.store, seed).await }.boxed()),
        (WRITER_COUNT, |c, seed| {
            async move { c.workload.run_client(&c.store, seed).await }.boxed()
        }),
        (sets_overrides.into(), |c, seed| {
            async move { run_override_client(&c.workload, &c.store, seed).await }.boxed()
        }),
        ((shape.burst_client_count > 0).into(), |client, _| client.run_bursts().boxed()),
        (shape.has_large_values.into(), |client, _| client.transfer_large_values().boxed()),
        (shape.has_files.into(), |client, _| client.write_files().boxed()),
        (shape.has_range_reads.into(), |client, _| client.read_ranges().boxed()),
        ((shape.call_mix.cancellation_rate > 0.0).into(), |c, _| c.abandon_commits().boxed()),
        (shape.has_follower.into(), |c, seed| {
            async move { c.workload.run_follower(&c.store, seed).await }.boxed()
        }),
    ];
    let spawn_client =
        |run: Role| tokio::spawn(run(Client::new(cluster, workload, shape), cluster.draw_seed()));
    roles.into_iter().flat_map(|(count, role)| vec![role; count]).map(spawn_client).collect()
}

impl Client {
    fn new(cluster: &Arc<Cluster>, workload: &Arc<Workload>, shape: RunShape) -> Self {
        Self {
            store: SimulatedClient::new(cluster.clone()).with_call_mix(shape.call_mix),
            random: SmallRng::seed_from_u64(cluster.draw_seed()),
            cluster: cluster.clone(),
            workload: workload.clone(),
            shape,
        }
    }

    /// Waits until a fault is imminent, and skips some faults. Returns false after [`Workload::stop`].
    async fn wait_for_fault(&mut self, selection_rate: f64) -> bool {
        while !self.workload.is_stopped() {
            let signal = timeout(Duration::from_millis(500), self.cluster.fault_signal.notified());
            if signal.await.is_ok() && self.random.random_bool(selection_rate) {
                return true;
            }
        }
        false
    }

    /// Many clients without pauses are affordable only for milliseconds, so those overlap a fault.
    async fn run_bursts(mut self) {
        let create_client =
            |_| (Self::new(&self.cluster, &self.workload, self.shape), BTreeMap::new());
        let mut clients = Vec::from_iter((0..self.shape.burst_client_count).map(create_client));
        for burst_index in 0..MAX_BURST_COUNT {
            // The first burst runs on a healthy cluster, and its clients learn their leaders.
            if burst_index > 0 && !self.wait_for_fault(0.4).await {
                return;
            }
            join_all(clients.iter_mut().map(|(client, versions)| client.run_burst(versions))).await;
        }
    }

    async fn run_burst(&mut self, known_versions: &mut BTreeMap<usize, u64>) {
        for _ in 0..BURST_CALL_COUNT {
            self.workload.run_call(&self.store, &mut self.random, known_versions).await;
        }
    }

    /// Writes, moves and reads large values. They are in the coldest group, because each read costs.
    async fn transfer_large_values(mut self) {
        let group = self.workload.get_group_count() - 1;
        for commit_index in 0..MAX_LARGE_COMMIT_COUNT {
            let min_count = if commit_index % 2 == 0 { MAX_PAYLOAD_COUNT } else { 1 };
            let payload_count = self.random.random_range(min_count..=MAX_PAYLOAD_COUNT);
            let commit = self.generate_large_commit(payload_count);
            self.workload.commit(&self.store, group, commit).await;
            if commit_index > 0 && self.random.random() {
                self.wait_for_fault(1.0).await;
            }
            let tier = [Tier::Dram, Tier::Nvme, Tier::Archive][self.random.random_range(0..3)];
            let Self { workload, store, random, shape, .. } = &mut self;
            let read = workload.read(store, group, None, random.random());
            let _ = futures::future::join(workload.move_group(store, group, tier), read).await;
            for _ in 0..if shape.has_range_reads { 3 } else { 0 } {
                let _ = workload.read_ranges(store, group, random).await;
            }
            if !self.wait_for_fault(0.8).await {
                return;
            }
        }
    }

    fn generate_large_commit(&mut self, payload_count: usize) -> Commit {
        let Self { workload, random, .. } = self;
        let boundary = payload_count * MAX_PAYLOAD_BYTES;
        let max_distance = if random.random() { 1 } else { MAX_PAYLOAD_BYTES / 2 };
        let size = random.random_range(boundary - max_distance..=boundary + max_distance);
        let mut commit = workload.generate_commit(random, None);
        commit.puts.insert(random.random_range(0..2), workload.allocate_write(size));
        commit.deletes.retain(|name| !commit.puts.contains_key(name));
        if random.random_bool(0.4) {
            let size = random.random_range(MAX_PAYLOAD_BYTES / 8..MAX_PAYLOAD_BYTES * 3 / 2);
            commit.records.insert(commit.records.len() / 2, workload.allocate_write(size));
        }
        commit
    }

    /// Writes blobs, which all clients overwrite, between large records, which stay. Its pauses grow, so
    /// that segments close during the faults.
    async fn write_files(mut self) {
        let Self { workload, store, random, .. } = &mut self;
        for commit_index in (0..MAX_FILE_COMMIT_COUNT).take_while(|_| !workload.is_stopped()) {
            let mut allocate_file = || workload.allocate_write(random.random_range(30_000..90_000));
            let puts = [(BLOB_NAME, allocate_file()), (BLOB_NAME + 1, allocate_file())].into();
            let commit = Commit { puts, records: vec![allocate_file()], ..Commit::default() };
            workload
                .commit(store, random.random_range(0..workload.get_group_count()), commit)
                .await;
            sleep(Duration::from_millis(random.random_range(0..=60 * commit_index as u64))).await;
        }
    }

    async fn read_ranges(mut self) {
        while !self.workload.is_stopped() {
            let group = self.workload.choose_group(&mut self.random);
            let _ = self.workload.read_ranges(&self.store, group, &mut self.random).await;
            sleep(Duration::from_millis(self.random.random_range(0..600))).await;
        }
    }

    /// Never learns the outcome of some commits. Each of them multiplies the orders that the checker
    /// must try, so a group gets at most one.
    async fn abandon_commits(mut self) {
        let call_mix = CallMix { cancellation_rate: 0.8, ..self.shape.call_mix };
        let store = SimulatedClient::new(self.cluster.clone()).with_call_mix(call_mix);
        for group in 0..self.workload.get_group_count() {
            if !self.wait_for_fault(0.3).await {
                return;
            }
            let Self { workload, random, .. } = &mut self;
            // This read finds the leader, so that the first attempt of the commit reaches it.
            let _ = workload.read(&store, group, Some(1), false).await;
            // A deletion with an unknown outcome could hide the loss of the group.
            let commit = Commit { deletes_group: false, ..workload.generate_commit(random, None) };
            let (start, duration_ms) =
                (workload.recorder.advance_time(), random.random_range(1..20));
            let call = workload.commit(&store, group, commit.clone());
            if timeout(Duration::from_millis(duration_ms), call).await.is_err() {
                let call = Call::Commit(commit, CommitOutcome::Unknown);
                workload.recorder.record(&workload.name_group(group).1, start, call);
                self.cluster.record_coverage(CoveragePoint::AbandonedCommit);
            }
        }
    }
}
