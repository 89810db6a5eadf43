//! `tiermem-bench archive-rate`: the rates that the archive sustains without any node.
//!
//! Each worker overwrites one object of one service, so the stored bytes are bounded. Several
//! machines follow one schedule from `--start-at`, and `scale-merge` adds up their rates.

use std::fmt;
use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::join_all;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tiermem_placement::PACK_BYTES;
use tiermem_security::{Credentials, SERVER_NAME};
use tiermem_storage::pack::{self, PrivateService};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::cluster::{parse_positive_duration, run_until_signal};
use crate::failures::FailureLog;
use crate::payload::{PayloadCodec, WriteId};
use crate::wave::WaveKind;

const PREFIX: &str = "tiermem-bench-archive-rate";
/// The first part of each phase opens the connections and fills the queues, and does not count.
const WARMUP_SHARE: f64 = 0.2;
/// A request that is still running this long after its phase is given up.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const ERROR_DELAY: Duration = Duration::from_millis(200);

/// The options of `archive-rate`.
#[derive(Debug, clap::Args)]
pub struct ArchiveRateArguments {
    /// The addresses of the bundled archive services
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        required_unless_present = "url"
    )]
    archive: Vec<String>,
    /// The credentials directory of those services
    #[arg(long, value_name = "DIR", env = "TIERMEM_CREDENTIALS")]
    credentials: Option<PathBuf>,
    /// As `archive.url`, with the `AWS_*` variables, in place of --archive
    #[arg(long, value_name = "s3://BUCKET/PREFIX", conflicts_with = "archive")]
    url: Option<String>,
    /// As `archive.endpoint`
    #[arg(long, value_name = "URL", requires = "url")]
    endpoint: Option<String>,
    /// The requests that this machine has in flight; each takes 16 MiB of the archive
    #[arg(long, value_name = "COUNT", default_value = "16")]
    concurrency: NonZeroUsize,
    /// This machine's number, from which its requests are spread evenly over the services
    #[arg(long, value_name = "NUMBER", default_value = "0")]
    index: u32,
    /// The length of the writes, and of the reads
    #[arg(long, default_value = "20s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// The size of one read; at most that of a pack, 16 MiB
    #[arg(long, value_name = "SIZE", default_value = "4MiB")]
    read_size: ByteSize,
    /// The common start of several machines, in seconds since the Unix epoch [default: now]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// The rates of one or more machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveRate {
    start_unix_s: u64,
    machine_count: usize,
    put_bytes_per_second: f64,
    get_bytes_per_second: f64,
    error_count: u64,
}

impl ArchiveRate {
    /// An upload wave writes each byte once, and a cooling wave reads each back once.
    pub fn get_wave_rate(&self, kind: WaveKind) -> f64 {
        match kind {
            WaveKind::Cooling => self.get_bytes_per_second,
            WaveKind::Upload => self.put_bytes_per_second,
        }
    }

    /// Adds the rates of other machines, which must have run at the same time.
    pub fn add_rate(&mut self, other: &Self) -> Result<()> {
        let (own_s, other_s) = (self.start_unix_s, other.start_unix_s);
        ensure!(own_s == other_s, "the runs of archive-rate started at {own_s} and at {other_s}");
        self.machine_count += other.machine_count;
        self.put_bytes_per_second += other.put_bytes_per_second;
        self.get_bytes_per_second += other.get_bytes_per_second;
        self.error_count += other.error_count;
        Ok(())
    }
}

/// The output of `archive-rate`.
#[derive(Serialize)]
pub struct ArchiveRateReport {
    pub archive_rate: ArchiveRate,
}

impl fmt::Display for ArchiveRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { machine_count, error_count, .. } = self;
        let [put, get] =
            [self.put_bytes_per_second, self.get_bytes_per_second].map(|rate| rate / 1e6);
        writeln!(
            formatter,
            "the archive sustains {put:.0} MB/s of PUTs and {get:.0} MB/s of GETs from {machine_count} \
             machines; {error_count} errors"
        )
    }
}

impl fmt::Display for ArchiveRateReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.archive_rate.fmt(formatter)
    }
}

async fn connect_services(arguments: &ArchiveRateArguments) -> Result<Vec<Arc<dyn ObjectStore>>> {
    if let Some(url) = &arguments.url {
        return Ok(vec![pack::connect(url, arguments.endpoint.as_deref())?]);
    }
    let credentials = arguments.credentials.as_deref().map(Credentials::load).transpose()?;
    let (url, mut stores) = (format!("s3://{}", tiermem_archive::DEFAULT_BUCKET), Vec::new());
    for name in &arguments.archive {
        let addresses = tokio::net::lookup_host(name).await;
        let address: SocketAddr = (addresses.ok().and_then(pack::select_service_address))
            .with_context(|| format!("cannot resolve {name:?} of --archive; expected HOST:PORT"))?;
        stores.push(match &credentials {
            Some(credentials) => {
                let (key_id, secret) = credentials.derive_archive_keys();
                let tls_config = credentials.get_trust_store().create_client_config();
                let (host, server_name, secret_key) = (None, SERVER_NAME, secret.expose());
                let service =
                    PrivateService { address, host, server_name, tls_config, key_id, secret_key };
                pack::connect_private(&url, service)?
            }
            None => pack::connect_plain_service(&url, address, None)?,
        });
    }
    Ok(stores)
}

/// One request at a time, for one object.
struct Worker {
    store: Arc<dyn ObjectStore>,
    path: Path,
    data: Bytes,
    errors: Arc<FailureLog>,
}

impl Worker {
    /// Repeats `send_request` for `duration`, and returns the bytes each second. A request that spans an
    /// end of the measured period counts in proportion.
    async fn measure_rate<F: Future<Output = Result<usize>>>(
        &self,
        (start_time, duration): (Instant, Duration),
        send_request: impl Fn() -> F,
    ) -> f64 {
        let (period, mut bytes) =
            (start_time + duration.mul_f64(WARMUP_SHARE)..start_time + duration, 0.0);
        sleep_until(start_time).await;
        while Instant::now() < period.end {
            let send_time = Instant::now();
            let result = timeout_at(period.end + DRAIN_TIMEOUT, send_request()).await;
            match result.context("the request has not ended").flatten() {
                Ok(size) => {
                    let overlap = Instant::now().min(period.end) - send_time.max(period.start);
                    bytes += size as f64 * overlap.div_duration_f64(send_time.elapsed());
                }
                Err(error) => {
                    self.errors.record_failure(format!("{error:#}"));
                    sleep(ERROR_DELAY).await;
                }
            }
        }
        bytes / (period.end - period.start).as_secs_f64()
    }

    /// Returns the rates of the writes and of the reads.
    async fn run_phases(
        self,
        start_time: Instant,
        duration: Duration,
        read_bytes: usize,
    ) -> (f64, f64) {
        let Self { store, path, data, .. } = &self;
        let write_object = || async {
            store.put(path, data.clone().into()).await?;
            Ok(data.len())
        };
        let read_range = || async {
            let start = rand::rng().random_range(0..=data.len() - read_bytes);
            let body = store.get_range(path, start as u64..(start + read_bytes) as u64).await?;
            ensure!(
                body == data[start..start + read_bytes],
                "{path} has wrong bytes at offset {start}"
            );
            Ok(read_bytes)
        };
        let put_rate = self.measure_rate((start_time, duration), write_object).await;
        let get_rate = self
            .measure_rate(
                (start_time + duration + DRAIN_TIMEOUT.min(duration / 4), duration),
                read_range,
            )
            .await;
        if let Ok(Err(error)) = tokio::time::timeout(DRAIN_TIMEOUT, store.delete(path)).await {
            self.errors.record_failure(format!("cannot delete {path}: {error}"));
        }
        (put_rate, get_rate)
    }
}

async fn measure_archive(arguments: &ArchiveRateArguments) -> Result<ArchiveRate> {
    let (stores, concurrency) = (connect_services(arguments).await?, arguments.concurrency.get());
    let (run_id, errors) = (rand::random::<u64>(), Arc::new(FailureLog::new("error")));
    let data = PayloadCodec::new(run_id, PREFIX)
        .generate(WriteId { commit: 0, index: 0 }, PACK_BYTES as usize);
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let start = arguments.start_at.map_or(now, |seconds| Duration::from_secs(seconds.into()));
    let delay = start
        .checked_sub(now)
        .with_context(|| format!("--start-at passed {:.1?} ago", now.saturating_sub(start)))?;
    let start_time = Instant::now() + delay;
    let workers = (0..concurrency).map(|index| {
        let store = stores[(arguments.index as usize * concurrency + index) % stores.len()].clone();
        let path = Path::from(format!("{PREFIX}/{run_id:016x}-{index}/object"));
        let worker = Worker { store, path, data: data.clone(), errors: errors.clone() };
        tokio::spawn(worker.run_phases(
            start_time,
            arguments.duration,
            arguments.read_size.as_u64() as usize,
        ))
    });
    let mut rate =
        ArchiveRate { start_unix_s: start.as_secs(), machine_count: 1, ..ArchiveRate::default() };
    for result in join_all(workers).await {
        let (put_rate, get_rate) = result?;
        rate.put_bytes_per_second += put_rate;
        rate.get_bytes_per_second += get_rate;
    }
    Ok(ArchiveRate { error_count: errors.get_count(), ..rate })
}

/// Runs the benchmark. Fails after the report if no write or no read has succeeded.
pub fn run_benchmark(arguments: &ArchiveRateArguments, output: &mut dyn Write) -> Result<()> {
    let read_size = arguments.read_size;
    ensure!(
        (1..=PACK_BYTES).contains(&read_size.as_u64()),
        "--read-size is {read_size}, expected 1 B to 16 MiB"
    );
    let archive_rate =
        tokio::runtime::Runtime::new()?.block_on(run_until_signal(measure_archive(arguments)))?;
    let has_succeeded =
        archive_rate.put_bytes_per_second.min(archive_rate.get_bytes_per_second) > 0.0;
    crate::write_report(output, &ArchiveRateReport { archive_rate }, arguments.json)?;
    ensure!(has_succeeded, "no write or no read has succeeded");
    Ok(())
}
