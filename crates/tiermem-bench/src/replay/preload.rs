//! Stores the preload records with their ages, and waits for placement to converge.
//!
//! A commit imports one age, so a group takes one commit for each distinct age, and more where
//! the commit limits require them. The youngest objects go first: the group then has its final
//! idle time at once, and is not demoted only to be promoted again.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tiermem_client::{Client, ErrorKind};
use tiermem_proto::api::{CommitRequest, commit_request::Imported};
use tiermem_proto::limits::MAX_OPERATION_COUNT;
use tokio::sync::Semaphore;

use super::MAX_IN_FLIGHT_BYTES;
use super::messages::LineWriter;
use super::session::{Group, Session};
use super::trace::{GroupName, Kind, MAX_PAYLOAD_BYTES, Preload};

/// The payload bytes of one commit, which is also the largest payload of a trace file.
const MAX_COMMIT_BYTES: u64 = MAX_PAYLOAD_BYTES as u64;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time for which placement must be idle to count as converged.
const QUIET_PERIOD: Duration = Duration::from_secs(3);

/// A preload record and its line number.
pub type PreloadLine = (u64, Preload);

/// The content of one commit: ranges of `get_sizes()` of records, by record index.
type CommitPlan = Vec<(usize, Range<usize>)>;

/// Stores groups, with a bound on the payload bytes in memory.
pub struct Preloader {
    session: Arc<Session>,
    in_flight_bytes: Semaphore,
    /// The limit for the wait until a full tier accepts one commit.
    timeout: Duration,
}

impl Preloader {
    /// Creates a preloader that waits up to `timeout` for space on a full tier.
    pub fn new(session: Arc<Session>, timeout: Duration) -> Arc<Self> {
        Arc::new(Self { session, in_flight_bytes: Semaphore::new(MAX_IN_FLIGHT_BYTES), timeout })
    }

    /// Stores all preload records of `group` and adds them to its model.
    pub async fn preload_group(&self, group: &Group, mut records: Vec<PreloadLine>) -> Result<()> {
        records.sort_by_key(|(_, preload)| preload.age_s);
        for plan in plan_commits(&records) {
            let sizes =
                plan.iter().flat_map(|(i, range)| &records[*i].1.get_sizes()[range.clone()]);
            let _permit = self.in_flight_bytes.acquire_many(sizes.sum()).await?;
            let request = create_request(self.session.seed, &group.name, &records, &plan);
            let line = records[plan[0].0].0;
            let result = self.send_commit(request).await;
            result.with_context(|| format!("line {line}: cannot preload group {}", group.name))?;
        }
        let mut model = group.model.lock();
        records.iter().for_each(|(line, preload)| model.add_preload(*line, preload));
        Ok(())
    }

    /// The preload may exceed the NVMe tier, which then accepts more as old groups are demoted.
    async fn send_commit(&self, request: CommitRequest) -> tiermem_client::Result<()> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match self.session.client.commit(request.clone()).await {
                Err(error) if error.kind() == ErrorKind::TierFull && Instant::now() < deadline => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                result => return result.map(drop),
            }
        }
    }
}

/// Splits `records` into commits that each have one age and respect the commit limits.
fn plan_commits(records: &[PreloadLine]) -> Vec<CommitPlan> {
    let mut plans: Vec<CommitPlan> = Vec::new();
    let (mut age_s, mut operation_count, mut byte_count) = (None, 0, 0);
    for (record_index, (_, preload)) in records.iter().enumerate() {
        let sizes = preload.get_sizes();
        // An empty trace takes one operation.
        for index in 0..sizes.len().max(1) {
            let size = sizes.get(index).map_or(0, |&size| u64::from(size));
            if age_s != Some(preload.age_s)
                || operation_count == MAX_OPERATION_COUNT
                || byte_count + size > MAX_COMMIT_BYTES
            {
                plans.push(Vec::new());
                (age_s, operation_count, byte_count) = (Some(preload.age_s), 0, 0);
            }
            (operation_count, byte_count) = (operation_count + 1, byte_count + size);
            let plan = plans.last_mut().expect("the first age starts a plan");
            let end = sizes.len().min(index + 1);
            match plan.last_mut() {
                Some((last_index, range)) if *last_index == record_index => range.end = end,
                _ => plan.push((record_index, index..end)),
            }
        }
    }
    plans
}

fn create_request(
    seed: u64,
    group: &GroupName,
    records: &[PreloadLine],
    plan: &CommitPlan,
) -> CommitRequest {
    let GroupName { namespace, group } = group.clone();
    let mut request = CommitRequest { namespace, group, ..CommitRequest::default() };
    for (record_index, range) in plan {
        let (line, preload) = &records[*record_index];
        let (writer, name) = (LineWriter { seed, line: *line }, &preload.object);
        let sizes = &preload.get_sizes()[range.clone()];
        match preload.kind {
            Kind::Trace => request.appends.push(writer.create_append(name, range.start, sizes)),
            kind => request.puts.push(writer.create_put(name, kind, sizes[0])),
        }
        request.imported = Some(Imported::IdleTimeUs(preload.age_s.saturating_mul(1_000_000)));
    }
    request
}

/// Waits until no migration is pending or completes, and no NVMe space is released, for
/// [`QUIET_PERIOD`]. Returns false if migrations stay pending without progress for
/// `stall_timeout`, as they do when the archive is full.
pub async fn wait_for_placement(client: &Client, stall_timeout: Duration) -> Result<bool> {
    let (mut progress_time, mut busy_time) = (Instant::now(), Instant::now());
    let (mut completed_count, mut min_nvme_bytes) = (0, u64::MAX);
    loop {
        let status = client.get_status().await.context("cannot read the cluster status")?;
        let migrations = status.migrations.unwrap_or_default();
        let nvme_bytes = status.nvme.unwrap_or_default().physical_bytes;
        let has_progress = migrations.completed != completed_count || nvme_bytes < min_nvme_bytes;
        (completed_count, min_nvme_bytes) = (migrations.completed, min_nvme_bytes.min(nvme_bytes));
        if has_progress {
            progress_time = Instant::now();
        }
        if has_progress || migrations.pending > 0 {
            busy_time = Instant::now();
        }
        if busy_time.elapsed() >= QUIET_PERIOD {
            return Ok(true);
        }
        if migrations.pending > 0 && progress_time.elapsed() >= stall_timeout {
            let pending = migrations.pending;
            eprintln!("warning: {pending} migrations made no progress for {stall_timeout:?}");
            return Ok(false);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_trace(age_s: u64, record_sizes: &[u32]) -> PreloadLine {
        let record = json!({"namespace": "n", "group": "g", "object": "t", "kind": "trace",
            "age_s": age_s, "record_sizes": record_sizes});
        (2, serde_json::from_value(record).unwrap())
    }

    #[test]
    fn plan_commits_splits_at_ages_and_limits() {
        let cases = [
            (
                "ages",
                vec![create_trace(1, &[32, 32]), create_trace(1, &[]), create_trace(2, &[32])],
                vec![vec![(0, 0..2), (1, 0..0)], vec![(2, 0..1)]],
            ),
            (
                "operation count",
                vec![create_trace(1, &[32]), create_trace(1, &[32; 10_001])],
                vec![vec![(0, 0..1), (1, 0..9999)], vec![(1, 9999..10_001)]],
            ),
            (
                "byte count",
                vec![create_trace(1, &[16 << 20, 32, 32])],
                vec![vec![(0, 0..1)], vec![(0, 1..3)]],
            ),
        ];
        for (case_name, records, expected) in cases {
            assert_eq!(plan_commits(&records), expected, "case: {case_name}");
        }
    }
}
