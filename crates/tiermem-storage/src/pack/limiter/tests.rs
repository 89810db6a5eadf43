//! Many clients, each with its own limiter, share one simulated service. Time is virtual.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use object_store::memory::InMemory;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::LocalSet;
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::pack::PackStore;
use crate::pack::attempt_error::AttemptError;
use crate::pack::client::ArchiveClient;
use crate::pack::retry::{Progress, RequestOptions, run_attempts};

const PACK_BYTES: u64 = 16 << 20;
const READ_BYTES: u64 = 16 << 10;
/// `Resource::UploadMemory` has room for this many packs.
const UPLOADER_COUNT: usize = 6;
const CONNECTION_BYTES_PER_SECOND: f64 = 100e6;
/// Until then, the reads have the service to themselves.
const START_SECOND: u64 = 8;
const FAULT_SECONDS: Range<u64> = 40..48;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// No request makes progress during `FAULT_SECONDS`.
    Stall,
    /// Each PUT gets 503 during `FAULT_SECONDS`.
    SlowDown,
    /// A PUT gets 503 instead of waiting for the bandwidth.
    RateLimit,
}

#[derive(Clone, Copy, Debug)]
struct Workload {
    client_count: usize,
    bytes_per_second: f64,
    fault: Fault,
    /// The time between two reads of each client.
    read_interval: Option<Duration>,
    /// The packs of each uploader. The run ends with the last one.
    pack_count: usize,
    duration_seconds: u64,
}

#[derive(Default)]
struct Statistics {
    /// The transferred bytes of the packs that were stored, by second.
    stored_bytes: BTreeMap<u64, f64>,
    pack_counts: BTreeMap<usize, u64>,
    /// The started PUT attempts, by second.
    put_counts: BTreeMap<u64, u64>,
    failed_put_count: u64,
    read_latencies: Vec<Duration>,
}

/// It has a latency of 100 to 200 ms, and then serves the transfers in arrival order, so a read waits
/// for every earlier pack.
struct Service {
    workload: Workload,
    start_time: Instant,
    busy_end_time: Cell<Instant>,
    random: RefCell<SmallRng>,
    statistics: RefCell<Statistics>,
}

impl Service {
    fn get_second(&self) -> u64 {
        self.start_time.elapsed().as_secs()
    }

    fn has_fault(&self, fault: Fault) -> bool {
        self.workload.fault == fault && FAULT_SECONDS.contains(&self.get_second())
    }

    async fn wait_for_stall_end(&self) {
        if self.has_fault(Fault::Stall) {
            sleep_until(self.start_time + Duration::from_secs(FAULT_SECONDS.end)).await;
        }
    }

    async fn serve_request(&self, bytes: u64) -> Result<(), AttemptError> {
        let is_put = bytes == PACK_BYTES;
        *self.statistics.borrow_mut().put_counts.entry(self.get_second()).or_default() +=
            u64::from(is_put);
        let latency = Duration::from_millis(self.random.borrow_mut().random_range(100..200));
        sleep(latency).await;
        self.wait_for_stall_end().await;
        let (now, fault) = (Instant::now(), self.workload.fault);
        let is_limited = fault == Fault::RateLimit && self.busy_end_time.get() > now + latency;
        if is_put && (is_limited || self.has_fault(Fault::SlowDown)) {
            return Err(AttemptError::Transient("<Code>SlowDown</Code>".into()));
        }
        let compute_duration = |rate: f64| Duration::from_secs_f64(bytes as f64 / rate);
        let end_time =
            self.busy_end_time.get().max(now) + compute_duration(self.workload.bytes_per_second);
        self.busy_end_time.set(end_time);
        sleep_until(end_time.max(now + compute_duration(CONNECTION_BYTES_PER_SECOND))).await;
        self.wait_for_stall_end().await;
        if is_put {
            let second = (end_time - self.start_time).as_secs();
            *self.statistics.borrow_mut().stored_bytes.entry(second).or_default() += bytes as f64;
        }
        Ok(())
    }

    async fn run_client(&self, client_index: usize) {
        let client = &ArchiveClient::new(Arc::new(InMemory::new()), Default::default());
        let send_request = async |options, name: String, bytes| {
            let (describe, progress) = (|| format!("{client_index}/{name}"), Progress::default());
            run_attempts(&describe, options, &progress, |_| self.serve_request(bytes)).await
        };
        let run_uploader = async |uploader_index| {
            for pack_index in 0..self.workload.pack_count {
                let options = client.create_upload_options(RequestClass::Upload, PACK_BYTES);
                let name = format!("{uploader_index}/{pack_index}");
                let result = send_request(options, name, PACK_BYTES).await;
                let mut statistics = self.statistics.borrow_mut();
                *statistics.pack_counts.entry(client_index).or_default() += 1;
                statistics.failed_put_count += u64::from(result.is_err());
            }
        };
        let run_reader = async |interval: Duration| {
            sleep(interval.mul_f64(client_index as f64 / self.workload.client_count as f64)).await;
            loop {
                let options = client.create_read_options(RequestClass::ClientRead, READ_BYTES);
                let start_time = Instant::now();
                let _ = send_request(
                    options,
                    self.start_time.elapsed().as_nanos().to_string(),
                    READ_BYTES,
                )
                .await;
                if self.get_second() >= 20 {
                    self.statistics.borrow_mut().read_latencies.push(start_time.elapsed());
                }
                sleep_until(start_time + interval).await;
            }
        };
        let run_uploaders = async {
            sleep(Duration::from_secs(START_SECOND)).await;
            join_all((0..UPLOADER_COUNT).map(run_uploader)).await
        };
        tokio::join!(biased; run_uploaders, join_all(self.workload.read_interval.map(run_reader)));
    }
}

impl Statistics {
    fn compute_rate(&self, seconds: Range<u64>) -> f64 {
        let bytes: f64 = self.stored_bytes.range(seconds.clone()).map(|(_, bytes)| bytes).sum();
        bytes / (seconds.end - seconds.start) as f64
    }

    fn count_puts(&self, seconds: Range<u64>) -> u64 {
        self.put_counts.range(seconds).map(|(_, count)| count).sum()
    }

    fn get_read_latency(&self, percent: usize) -> Duration {
        let latencies = &self.read_latencies;
        latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default()
    }
}

async fn run_workload(workload: Workload) -> Statistics {
    let service = std::rc::Rc::new(Service {
        workload,
        start_time: Instant::now(),
        busy_end_time: Cell::new(Instant::now()),
        random: RefCell::new(SmallRng::seed_from_u64(1)),
        statistics: RefCell::default(),
    });
    let clients = LocalSet::new();
    for index in 0..workload.client_count {
        let service = service.clone();
        clients.spawn_local(async move { service.run_client(index).await });
    }
    clients.run_until(sleep(Duration::from_secs(workload.duration_seconds))).await;
    let mut statistics = service.statistics.take();
    statistics.read_latencies.sort();
    let (end, capacity) = (workload.duration_seconds, workload.bytes_per_second);
    println!(
        "{workload:?}: {:.1}% of the capacity, {:.2} PUTs for each pack, {} failed, {:?} packs of a \
         client, read p50 {:.0?}, p99 {:.0?}; % by second from the end of the fault: {:.0?}",
        100.0 * statistics.compute_rate(START_SECOND..end) / capacity,
        statistics.count_puts(0..end) as f64 / statistics.pack_counts.values().sum::<u64>() as f64,
        statistics.failed_put_count,
        itertools::Itertools::minmax(statistics.pack_counts.values()).into_option(),
        statistics.get_read_latency(50),
        statistics.get_read_latency(99),
        Vec::from_iter(
            (0..7)
                .map(|offset| FAULT_SECONDS.end + offset)
                .map(|second| { 100.0 * statistics.compute_rate(second..second + 1) / capacity })
        ),
    );
    statistics
}

const SATURATION: Workload = Workload {
    client_count: 300,
    bytes_per_second: 2.2e9,
    fault: Fault::None,
    read_interval: Some(Duration::from_secs(1)),
    pack_count: usize::MAX,
    duration_seconds: 70,
};

#[tokio::test(start_paused = true)]
async fn clients_share_a_saturated_service() {
    for (client_count, bytes_per_second, read_interval, max_read_ms) in [
        (300, 10e9, SATURATION.read_interval, 600),
        (300, 2.2e9, SATURATION.read_interval, 2500),
        (300, 2.2e9, None, 0),
        (300, 0.2e9, None, 0),
        (4, 0.2e9, Some(Duration::from_millis(100)), 800),
    ] {
        let workload = Workload { client_count, bytes_per_second, read_interval, ..SATURATION };
        let statistics = run_workload(workload).await;
        let rate = statistics.compute_rate(START_SECOND..workload.duration_seconds);
        assert!(rate >= 0.85 * bytes_per_second, "{workload:?}");
        assert_eq!(statistics.failed_put_count, 0, "{workload:?}");
        assert_eq!(statistics.pack_counts.len(), client_count, "{workload:?}");
        assert!(statistics.get_read_latency(99).as_millis() <= max_read_ms, "{workload:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn wave_has_no_long_tail() {
    let (bytes_per_second, pack_count) = (10e9, 20);
    let workload = Workload { bytes_per_second, pack_count, duration_seconds: 100, ..SATURATION };
    let statistics = run_workload(workload).await;
    let total_count = (workload.client_count * UPLOADER_COUNT * pack_count) as u64;
    assert_eq!(statistics.pack_counts.values().sum::<u64>(), total_count);
    let duration_s = statistics.stored_bytes.last_key_value().unwrap().0 + 1 - START_SECOND;
    let utilization = (total_count * PACK_BYTES) as f64 / bytes_per_second / duration_s as f64;
    println!("utilization={utilization:.3}");
    assert!(utilization >= 0.85, "duration_s={duration_s}");
}

#[tokio::test(start_paused = true)]
async fn rate_returns_within_5_s_of_a_fault_that_adds_little_work() {
    // The service binds in the first two cases, and the memory of the client in the last.
    for (client_count, bytes_per_second) in [(300, 2.2e9), (300, 10e9), (1, 10e9)] {
        for fault in [Fault::Stall, Fault::SlowDown] {
            let workload = Workload { client_count, bytes_per_second, fault, ..SATURATION };
            let statistics = run_workload(workload).await;
            let Range { start, end } = FAULT_SECONDS;
            let rates = [start - 10..start, end + 5..end + 10].map(|s| statistics.compute_rate(s));
            assert!(rates[1] >= 0.9 * rates[0], "{workload:?}: rates={rates:?}");
            assert_eq!(statistics.failed_put_count, 0, "{workload:?}");
            // After the first seconds, a stall causes no attempt, and refusals about one in each second.
            let max_count = if fault == Fault::Stall { 0 } else { 8 * client_count as u64 };
            let put_count = statistics.count_puts(end - 4..end);
            assert!(put_count <= max_count, "{workload:?}: put_count={put_count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn service_that_refuses_its_overload_stays_busy() {
    for client_count in [4, 300] {
        let bytes_per_second = if client_count == 4 { 0.4e9 } else { 2.2e9 };
        let workload =
            Workload { client_count, bytes_per_second, fault: Fault::RateLimit, ..SATURATION };
        let statistics = run_workload(workload).await;
        let seconds = START_SECOND..workload.duration_seconds;
        assert!(
            statistics.compute_rate(seconds.clone()) >= 0.85 * bytes_per_second,
            "{workload:?}"
        );
        let pack_count: u64 = statistics.pack_counts.values().sum();
        assert!(statistics.count_puts(seconds) <= 3 * pack_count, "{workload:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn classes_start_in_their_order_and_no_class_starves() {
    use RequestClass::{ClientRead, Promotion, Repair, Scrub, Upload};
    let (mut state, start_time) = (LimiterState::default(), Instant::now());
    let create_attempt = |class| {
        let lane = if class == ClientRead { Lane::ClientRead } else { Lane::BackgroundRead };
        Attempt { lane, class, bytes: PACK_BYTES, jitter: 1.0 }
    };
    let arrivals = [(0, Scrub), (10, Scrub), (10, Upload), (10, Repair), (10, ClientRead)];
    for (second, class) in arrivals {
        let time = start_time + Duration::from_secs(second);
        state.enqueue_attempt(time, create_attempt(class), (second, class));
    }
    let now = start_time + Duration::from_secs(10);
    let start_attempts = |state: &mut LimiterState<_>| {
        Vec::from_iter(std::iter::from_fn(|| Some(state.start_next_attempt(now)?.1)))
    };
    assert_eq!(start_attempts(&mut state), [(10, ClientRead), (0, Scrub)]);
    state.enqueue_attempt(now, create_attempt(Promotion), (10, Promotion));
    assert_eq!(start_attempts(&mut state), [(10, Promotion)], "a full window delays a promotion");
    state.end_attempt(now, create_attempt(Promotion), now, Outcome::Cancelled);
    for class in [Repair, Upload, Scrub] {
        state.end_attempt(now, create_attempt(Scrub), now, Outcome::Cancelled);
        assert_eq!(start_attempts(&mut state), [(10, class)]);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_read_ends_the_hedges_until_a_fast_one() {
    let limiter = Limiter::default();
    for (latency_ms, expected) in [(100, true), (900, false), (100, true)] {
        let start_time = Instant::now();
        sleep(Duration::from_millis(latency_ms)).await;
        limiter.record_probe(start_time);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(limiter.accepts_hedge(), expected, "latency_ms={latency_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn failures_of_many_requests_share_one_budget() {
    let (client, attempt_count) =
        (&ArchiveClient::new(Arc::new(InMemory::new()), Default::default()), &Cell::new(0));
    for is_stalled in [false, true] {
        let send_request = async |index: usize| {
            let start_attempt = |_| async move {
                attempt_count.update(|count| count + 1);
                sleep(Duration::from_secs(if is_stalled { 3600 } else { 0 })).await;
                Err::<(), _>(AttemptError::Transient("500".into()))
            };
            let options = client.create_read_options(RequestClass::ClientRead, READ_BYTES);
            run_attempts(&|| index.to_string(), options, &Progress::default(), start_attempt).await
        };
        let start_time = Instant::now();
        assert!(join_all((0..100).map(send_request)).await.iter().all(Result::is_err));
        assert_eq!(start_time.elapsed().as_secs(), 5, "is_stalled={is_stalled}");
        let max_count = if is_stalled { 100 + 3 } else { 100 + 50 + 5 };
        let count = attempt_count.take();
        assert!((101..=max_count).contains(&count), "is_stalled={is_stalled}: count={count}");
    }
}

/// Sends one request that takes `latency`, and counts its attempts in `attempt_count`.
async fn send_timed_request(
    options: RequestOptions<'_>,
    latency: Duration,
    attempt_count: &Cell<u32>,
) {
    let start_attempt = |_| async {
        attempt_count.update(|count| count + 1);
        sleep(latency).await;
        Ok(())
    };
    run_attempts(&String::new, options, &Progress::default(), start_attempt).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reads_in_a_standing_queue_get_one_duplicate_in_10_s() {
    for interval_ms in [100, 1000] {
        let client = &ArchiveClient::new(Arc::new(InMemory::new()), Default::default());
        let (attempt_count, read_count) = (&Cell::new(0), 100_000 / interval_ms);
        let send_read = async |index: u32| {
            sleep(Duration::from_millis((index * interval_ms).into())).await;
            let options = client.create_read_options(RequestClass::ClientRead, READ_BYTES);
            let latency = Duration::from_millis(if index == 0 { 50 } else { 2500 });
            send_timed_request(options, latency, attempt_count).await;
        };
        join_all((0..read_count).map(send_read)).await;
        // Four hedges and four tests precede the longest interval.
        let duplicate_count = attempt_count.get() - read_count;
        assert!(duplicate_count <= 8 + 10, "interval_ms={interval_ms}: {duplicate_count}");
    }
}

/// Runs the uploaders, with PUTs of 500 ms, beside ten reads a second. `get_read_ms` receives the index of
/// a read. Returns the uploads each second.
async fn measure_upload_rate(
    client: &ArchiveClient,
    duration_s: u32,
    get_read_ms: fn(u32) -> u64,
) -> f64 {
    let (put_count, get_count) = (&Cell::new(0), &Cell::new(0));
    let run_uploader = async |_| {
        loop {
            let class = client.upload_permits.apply_urgency(RequestClass::Upload);
            let options = client.create_upload_options(class, PACK_BYTES);
            send_timed_request(options, Duration::from_millis(500), put_count).await;
        }
    };
    let send_read = async |index: u32| {
        sleep(Duration::from_millis(100) * index).await;
        let options = client.create_read_options(RequestClass::ClientRead, READ_BYTES);
        send_timed_request(options, Duration::from_millis(get_read_ms(index)), get_count).await;
    };
    let traffic = futures::future::join(
        join_all((0..UPLOADER_COUNT).map(run_uploader)),
        join_all((0..10 * duration_s).map(send_read)),
    );
    let _ = tokio::time::timeout(Duration::from_secs(duration_s.into()), traffic).await;
    f64::from(put_count.get()) / f64::from(duration_s)
}

#[tokio::test(start_paused = true)]
async fn uploads_yield_to_slow_reads_unless_an_erasure_waits_or_the_latency_lasts() {
    let packs = PackStore::new(Arc::new(InMemory::new()), Default::default());
    type LatencyModel = fn(u32) -> u64;
    // The full rate is 12 uploads a second, and `MIN_PROMOTION_COUNT` permits 8.
    let phases: [(&str, u32, bool, LatencyModel, Range<f64>); 7] = [
        ("a slow tail", 60, false, |index| if index % 20 == 19 { 900 } else { 100 }, 11.5..12.2),
        ("slow reads", 30, false, |_| 900, 0.05..4.0),
        ("an urgent erasure", 20, true, |_| 900, 7.8..8.5),
        ("recovery", 10, false, |_| 100, 4.0..12.7),
        ("recovered", 10, false, |_| 100, 11.0..12.7),
        ("slow without uploads too", 180, false, |_| 900, 0.2..8.0),
        ("a lasting change", 10, false, |_| 900, 11.0..12.7),
    ];
    for (phase_name, duration_s, is_urgent, get_read_ms, expected_rates) in phases {
        packs.set_upload_urgency(is_urgent);
        let rate = measure_upload_rate(&packs.client, duration_s, get_read_ms).await;
        assert!(expected_rates.contains(&rate), "{phase_name}: {rate} uploads/s");
    }
}
