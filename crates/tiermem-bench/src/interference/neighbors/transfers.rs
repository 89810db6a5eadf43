//! Concurrent downloads and uploads of large objects.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tiermem_client::{Kind, Put};
use tokio::time::sleep_until;
use tonic::async_trait;

use super::context::{count_seconds, run_clients, run_closed_loop};
use super::{NeighborContext, NeighborLoad, Schedule};
use crate::failures::FailureLog;
use crate::host::{read_peak_memory, read_process_written_bytes};
use crate::interference::monitor::SETUP_TIMEOUT;
use crate::interference::report::Metric;
use crate::interference::report::Target::{AtLeast, AtMost};
use crate::wave::dataset::FileGroup;

pub const OBJECT_BYTES: usize = 16 << 20;
const DOWNLOADS_PER_OBJECT: usize = 25;

/// Each client streams one object again and again.
pub struct Downloads {
    context: Arc<NeighborContext>,
    /// Each group with the content of its only file.
    objects: Vec<(Arc<FileGroup>, Bytes)>,
    received_bytes: AtomicU64,
    solo_bytes_per_second: OnceLock<f64>,
}

impl Downloads {
    pub async fn prepare(context: Arc<NeighborContext>) -> Result<Arc<Self>> {
        let object_count = context.client_count.div_ceil(DOWNLOADS_PER_OBJECT);
        let mut objects = Vec::new();
        for group in context.create_groups(object_count, &[OBJECT_BYTES], Duration::ZERO) {
            group.clone().import_files().await?;
            objects.push((group.clone(), group.generate_file(0)));
        }
        let window = Instant::now()..Instant::now() + context.solo_duration;
        let (received_bytes, solo_bytes_per_second) = Default::default();
        let downloads = Arc::new(Self { context, objects, received_bytes, solo_bytes_per_second });
        let (rate, _) = downloads.clone().measure_rate(window).await;
        downloads.solo_bytes_per_second.get_or_init(|| rate);
        Ok(downloads)
    }

    /// Returns the bytes each second, and the number of failed downloads.
    async fn measure_rate(self: Arc<Self>, window: Range<Instant>) -> (f64, f64) {
        self.received_bytes.store(0, Relaxed);
        let downloads = self.clone();
        let call = move |client_index| downloads.clone().download_object(client_index);
        let (_, error_count) =
            run_closed_loop(self.context.client_count, window.clone(), call).await;
        (self.received_bytes.load(Relaxed) as f64 / count_seconds(&window), error_count)
    }

    async fn download_object(self: Arc<Self>, client_index: usize) -> Result<()> {
        let (files, content) = &self.objects[client_index % self.objects.len()];
        let group = files.bind_client(self.context.get_client(client_index));
        let mut expected = Some(&content[..]);
        if let Some(mut download) = group.download("0").await? {
            while expected.is_some()
                && let Some(chunk) = download.try_next().await?
            {
                expected = expected.and_then(|expected| expected.strip_prefix(&chunk[..]));
                self.received_bytes.fetch_add(chunk.len() as u64, Relaxed);
            }
        }
        if expected != Some(&[]) {
            let message = format!("the download of {} differs from its upload", group.namespace());
            self.context.wrong_answers.record_failure(message);
        }
        Ok(())
    }
}

#[async_trait]
impl NeighborLoad for Downloads {
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)> {
        let (rate, error_count) = self.clone().measure_rate(schedule.window.clone()).await;
        let solo_rate = *self.solo_bytes_per_second.get().expect("`prepare` has measured it");
        let metrics = vec![
            Metric::new("neighbor_errors", error_count, None),
            Metric::new("solo_download_mb_per_second", solo_rate / 1e6, None),
            Metric::new("download_mb_per_second", rate / 1e6, None),
            Metric::new("download_rate_ratio", rate / solo_rate, AtLeast(0.5)),
        ];
        Ok((schedule.window.end, metrics))
    }
}

/// Each client uploads one object, and all start together.
pub struct Uploads {
    context: Arc<NeighborContext>,
    /// The content is generated in advance, because its page faults would delay the victim.
    objects: Vec<(Arc<FileGroup>, Bytes)>,
    acknowledged_groups: Mutex<Vec<Arc<FileGroup>>>,
    errors: FailureLog,
}

impl Uploads {
    pub fn new(context: Arc<NeighborContext>) -> Self {
        let errors = FailureLog::new("failed upload");
        let groups = context.create_groups(context.client_count, &[OBJECT_BYTES], Duration::ZERO);
        let objects = groups.iter().map(|group| (group.clone(), group.generate_file(0))).collect();
        Self { context, objects, acknowledged_groups: Mutex::default(), errors }
    }

    async fn upload_object(self: Arc<Self>, client_index: usize) {
        let (files, content) = &self.objects[client_index];
        let commit = files.bind_client(self.context.get_client(client_index)).commit();
        match commit.put_with("0", Put::new(content.clone()).kind(Kind::Blob)).await {
            Ok(_) => self.acknowledged_groups.lock().push(files.clone()),
            Err(error) => self.errors.record_failure(format!("{error:#}")),
        }
    }

    /// The bytes that all nodes have written to their disks; NaN for an external cluster.
    fn count_written_bytes(&self) -> f64 {
        let counts = self.context.node_pids.iter().map(|&pid| read_process_written_bytes(pid));
        let total = counts.sum::<Option<u64>>().filter(|&bytes| bytes > 0);
        total.map_or(f64::NAN, |bytes| bytes as f64)
    }
}

#[async_trait]
impl NeighborLoad for Uploads {
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)> {
        let (context, start_time) = (&self.context, schedule.window.start);
        let (quiet_time, quiet_bytes) = (Instant::now(), self.count_written_bytes());
        sleep_until(start_time.into()).await;
        let start_bytes = self.count_written_bytes();
        let victim_rate = (start_bytes - quiet_bytes) / quiet_time.elapsed().as_secs_f64();

        let uploads =
            (0..self.objects.len()).map(|index| self.clone().upload_object(index)).collect();
        let end_time = run_clients(uploads, start_time..start_time + SETUP_TIMEOUT).await;

        let duration_s = count_seconds(&(start_time..end_time));
        let written_bytes = self.count_written_bytes() - start_bytes - victim_rate * duration_s;
        let offered_bytes = (context.client_count * OBJECT_BYTES) as f64;
        let uploaded_bytes = (self.acknowledged_groups.lock().len() * OBJECT_BYTES) as f64;
        let peak_bytes = context.node_pids.iter().filter_map(|&pid| read_peak_memory(pid)).max();
        let peak_bytes = peak_bytes.map_or(f64::NAN, |bytes| bytes as f64);
        let metrics = vec![
            Metric::new("neighbor_errors", self.errors.get_count() as f64, AtMost(0.0)),
            Metric::new("upload_mb_per_second", uploaded_bytes / duration_s / 1e6, None),
            Metric::new("written_copies", written_bytes / offered_bytes, AtMost(3.3)),
            Metric::new("node_peak_memory_mb", peak_bytes / 1e6, None),
        ];
        Ok((end_time, metrics))
    }

    async fn verify_data(self: Arc<Self>) -> Result<()> {
        let groups = self.acknowledged_groups.lock().clone();
        for group in groups {
            group.read_file(0, &self.context.wrong_answers).await?;
        }
        Ok(())
    }
}
