//! The stored files of many users, and the sessions in which those users return.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tiermem_client::Client;
use tiermem_proto::api;
use tokio::time::sleep;

const FILES_PER_USER: usize = 4;
const FILE_BYTES: usize = 128 << 10;
const CONCURRENCY: usize = 16;
const MONTH: Duration = Duration::from_secs(30 * 86_400);
const SESSION_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two reads of a session, in which a model would generate its answer.
const THINK_TIME: Duration = Duration::from_secs(1);
const LATENCY_TARGET: Duration = Duration::from_millis(50);
/// The report divides an outage into this many periods.
const PERIOD_COUNT: usize = 6;

/// Each user has a namespace, and each file its own group.
pub(super) struct Users {
    client: Client,
    user_count: usize,
}

fn generate_file(user_index: usize, file_index: usize) -> Bytes {
    let mut data = vec![0; FILE_BYTES];
    SmallRng::seed_from_u64((user_index * FILES_PER_USER + file_index) as u64)
        .fill_bytes(&mut data);
    data.into()
}

fn name_group(user_index: usize, file_index: usize) -> (String, String) {
    (format!("user-{user_index}"), format!("conversation-{file_index}"))
}

fn format_latencies(latencies: impl Iterator<Item = Duration>) -> String {
    let mut latencies = Vec::from_iter(latencies);
    latencies.sort();
    let slow_count = latencies.iter().filter(|latency| **latency > LATENCY_TARGET).count();
    let p99 = latencies[(latencies.len() * 99).div_ceil(100) - 1];
    format!("{slow_count} of {} over {LATENCY_TARGET:?}, p99 {p99:.0?}", latencies.len())
}

impl Users {
    pub fn new(client: Client, user_count: usize) -> Self {
        Self { client, user_count }
    }

    async fn visit_files(&self, visit: impl AsyncFn(usize, usize) -> Result<()>) -> Result<()> {
        let indexes = stream::iter(0..self.user_count * FILES_PER_USER);
        let visits = indexes.map(|index| visit(index / FILES_PER_USER, index % FILES_PER_USER));
        visits.buffer_unordered(CONCURRENCY).try_collect().await
    }

    pub async fn write_files(&self, is_month_old: bool) -> Result<()> {
        let age = api::commit_request::Imported::IdleTimeUs(MONTH.as_micros() as u64);
        self.visit_files(async |user_index, file_index| {
            let (namespace, group) = name_group(user_index, file_index);
            let data = generate_file(user_index, file_index);
            let puts = vec![api::Put { name: "file".into(), data, ..Default::default() }];
            let imported = is_month_old.then_some(age);
            let request =
                api::CommitRequest { namespace, group, puts, imported, ..Default::default() };
            self.client.commit(request).await?;
            Ok(())
        })
        .await
    }

    /// Returns the latency of a verified read.
    async fn read_file(&self, user_index: usize, file_index: usize) -> Result<Duration> {
        let ((namespace, group), start_time) = (name_group(user_index, file_index), Instant::now());
        let data = self.client.group(&namespace, &group).get("file").await?;
        let latency = start_time.elapsed();
        ensure!(
            data == Some(generate_file(user_index, file_index)),
            "{namespace}/{group} has changed"
        );
        Ok(latency)
    }

    pub async fn verify_files(&self) -> Result<()> {
        self.visit_files(async |user, file| self.read_file(user, file).await.map(drop)).await
    }

    /// For `duration`, lets one user after the other read each of its files, and prints the latencies.
    pub async fn measure_reads(&self, duration: Duration) -> Result<()> {
        let session_count =
            self.user_count.min(duration.div_duration_f64(SESSION_INTERVAL) as usize);
        let run_session = async |user_index: usize| {
            sleep(SESSION_INTERVAL * user_index as u32).await;
            let mut latencies = vec![self.read_file(user_index, 0).await?];
            for file_index in 1..FILES_PER_USER {
                sleep(THINK_TIME).await;
                latencies.push(self.read_file(user_index, file_index).await?);
            }
            anyhow::Ok(latencies)
        };
        let sessions = try_join_all((0..session_count).map(run_session)).await?;
        let period_length = session_count.div_ceil(PERIOD_COUNT).max(1);
        for (index, period) in sessions.chunks(period_length).enumerate() {
            println!(
                "sessions from {:.0?}: first reads {}; later reads {}",
                SESSION_INTERVAL * (index * period_length) as u32,
                format_latencies(period.iter().map(|session| session[0])),
                format_latencies(period.iter().flat_map(|session| &session[1..]).copied()),
            );
        }
        Ok(())
    }
}
