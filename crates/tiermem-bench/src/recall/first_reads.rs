//! Open-loop reads of files of one size. Each file has its own group, so every read is a first one.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tiermem_client::{Client, Group, Kind, Put, Tier};
use tokio_util::sync::CancellationToken;

use super::report::FirstReadRow;
use crate::convergence::{count_gets, wait_for_quiet_archive};
use crate::latency::LatencyHistogram;
use crate::payload::{PayloadCodec, WriteId};
use crate::schedule::run_dispatcher;
use crate::tasks::run_concurrently;

const NAME: &str = "file";
const WRITE: WriteId = WriteId { commit: 0, index: 0 };
const MIN_READ_INTERVAL: Duration = Duration::from_millis(5);
/// A quarter of the default bandwidth of the archive, so that reads rarely queue.
const READ_BYTES_PER_SECOND: f64 = 50e6;
const UNTIMED_BYTES: usize = 64 << 20;
const MAX_UNTIMED_CONCURRENCY: usize = 32;

#[derive(Clone)]
struct File {
    group: Group,
    codec: PayloadCodec,
    size: usize,
}

impl File {
    /// Verifies the bytes and the serving tier, and returns the time since `scheduled_time`.
    async fn read_file(self, tier: Tier, scheduled_time: Instant) -> Result<Duration> {
        let snapshot = self.group.read().object(NAME).await?;
        let (latency, namespace) = (scheduled_time.elapsed(), self.group.namespace());
        let actual = snapshot.data(NAME).map(|data| (data.len(), self.codec.identify(data)));
        let expected = Some((self.size, Some(WRITE)));
        ensure!(
            actual == expected,
            "wrong answer: {namespace} is {actual:?}, expected {expected:?}"
        );
        ensure!(
            snapshot.tier == tier,
            "{namespace} has tier {:?}, expected {tier:?}",
            snapshot.tier
        );
        Ok(latency)
    }
}

pub struct SizeClass {
    size: usize,
    files: Vec<File>,
}

impl SizeClass {
    pub fn new(client: &Client, seed: u64, size: usize, file_count: usize) -> Self {
        let create_file = |index| {
            let namespace = format!("size-{size}-{index}");
            let codec = PayloadCodec::new(seed, &namespace);
            File { group: client.group(namespace, "files"), codec, size }
        };
        Self { size, files: (0..file_count).map(create_file).collect() }
    }

    fn compute_concurrency(&self) -> usize {
        (UNTIMED_BYTES / self.size).clamp(1, MAX_UNTIMED_CONCURRENCY)
    }

    pub async fn import_files(&self, idle_time: Duration) -> Result<()> {
        let imports = self.files.iter().cloned().map(|file| async move {
            let put = Put::new(file.codec.generate(WRITE, file.size)).kind(Kind::Blob);
            file.group.commit().idle_time(idle_time).put_with(NAME, put).await?;
            Ok(())
        });
        run_concurrently(self.compute_concurrency(), imports).await
    }

    /// Reads each file once. Only for DRAM does it move them to `tier` first.
    pub async fn measure_reads(
        &self,
        client: &Client,
        tier: Tier,
    ) -> Result<(FirstReadRow, Vec<Duration>)> {
        if tier == Tier::Dram {
            let files = self.files.iter().cloned();
            let moves = files.map(|file| async move { Ok(file.group.move_to(tier).await?) });
            run_concurrently(self.compute_concurrency(), moves).await?;
        }
        let before = client.get_status().await?.archive_traffic.unwrap_or_default();
        let interval = Duration::from_secs_f64(self.size as f64 / READ_BYTES_PER_SECOND)
            .max(MIN_READ_INTERVAL);
        let files = self.files.clone();
        let reads = run_dispatcher(CancellationToken::new(), move |timer| {
            let times = std::iter::successors(Some(Instant::now()), |time| Some(*time + interval));
            let due_files = files.into_iter().zip(times).take_while(|(_, t)| timer.sleep_until(*t));
            due_files
                .map(|(file, time)| tokio::spawn(file.read_file(tier, time)))
                .collect::<Vec<_>>()
        });
        let (mut latencies, mut histogram) = (Vec::new(), LatencyHistogram::default());
        for read in reads.await? {
            let latency = read.await??;
            histogram.record_latency(latency);
            latencies.push(latency);
        }
        let after = match tier {
            Tier::Archive => wait_for_quiet_archive(client).await?,
            _ => client.get_status().await?.archive_traffic.unwrap_or_default(),
        };
        let read_count = latencies.len();
        let downloaded_bytes = after.downloaded_bytes.saturating_sub(before.downloaded_bytes);
        let row = FirstReadRow {
            tier: format!("{tier:?}").to_lowercase(),
            size_bytes: self.size,
            read_count,
            latency: histogram.compute_summary().context("no file was read")?,
            gets_per_read: count_gets(before, after) as f64 / read_count as f64,
            download_ratio: downloaded_bytes as f64 / (read_count * self.size) as f64,
        };
        Ok((row, latencies))
    }
}
