use std::cell::Cell;

use bytesize::ByteSize;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::*;

const MIB: f64 = (1 << 20) as f64;

fn create_controller(now: Instant, rate_mib: u64) -> RateController {
    let mut controller = RateController::new(now);
    controller
        .apply_config(&SchedulerConfig { rate: ByteSize::mib(rate_mib), ..Default::default() });
    controller
}

/// Runs a controller for `seconds` with 2,000 requests a second, and returns the mean background
/// rate in MiB/s. `get_slowdown` maps the current rate in MiB/s to a factor of the latency.
fn run_controller(
    controller: &mut RateController,
    now: &mut Instant,
    seconds: u32,
    has_demand: bool,
    get_slowdown: impl Fn(f64) -> f64,
) -> f64 {
    let mut random = SmallRng::seed_from_u64(seconds.into());
    let mut total_mib = 0.0;
    for _ in 0..seconds * 2000 {
        *now += Duration::from_micros(500);
        let rate = match controller.get_admission(*now) {
            Admission::Limited { bytes_per_second } if has_demand => bytes_per_second.min(2e9),
            _ => 0.0,
        };
        controller.record_admission((rate / 2000.0) as u64);
        total_mib += rate / 2000.0 / MIB;
        let quiet_latency = 0.001 * (1.0 - random.random::<f64>().ln() / 2.0);
        let latency = Duration::from_secs_f64(quiet_latency * get_slowdown(rate / MIB));
        controller.record_latency(LatencyClass::Request, latency, *now);
        controller.record_latency(LatencyClass::Read, latency / 2, *now);
    }
    total_mib / f64::from(seconds)
}

#[test]
fn rate_follows_the_interference_of_the_device() {
    type Slowdown = fn(f64) -> f64;
    let cases: [(&str, Slowdown, std::ops::Range<f64>); 4] = [
        ("20% slower at 100 MiB/s", |rate| 1.0 + rate / 500.0, 40.0..100.0),
        ("20% slower at 1,000 MiB/s", |rate| 1.0 + rate / 5000.0, 400.0..1000.0),
        ("no interference", |_| 1.0, 1500.0..2000.0),
        ("any rate interferes", |rate| if rate > 0.0 { 10.0 } else { 1.0 }, 13.0..20.0),
    ];
    for (case_name, get_slowdown, expected) in cases {
        // Without a quiet period, probes must provide the baseline.
        for quiet_seconds in [0, 5] {
            let now = &mut Instant::now();
            let controller = &mut create_controller(*now, 16);
            run_controller(controller, now, quiet_seconds, false, get_slowdown);
            run_controller(controller, now, 15, true, get_slowdown);
            let rate = run_controller(controller, now, 60, true, get_slowdown);
            println!("{case_name}: quiet_seconds={quiet_seconds}, rate={rate:.0} MiB/s");
            assert!(expected.contains(&rate), "case: {case_name}: rate={rate}");
        }
    }
}

#[test]
fn rate_settles_below_a_bandwidth_quota() {
    for quota_mib in [60.0, 150.0, 600.0] {
        let now = &mut Instant::now();
        let controller = &mut create_controller(*now, 200);
        let (request_count, stall_count) = (Cell::new(0), Cell::new(0));
        let get_slowdown = |rate| {
            request_count.set(request_count.get() + 1);
            stall_count.set(stall_count.get() + u32::from(rate > quota_mib));
            if rate > quota_mib { 50.0 } else { 1.0 }
        };
        run_controller(controller, now, 5, false, get_slowdown);
        run_controller(controller, now, 60, true, get_slowdown);
        request_count.take();
        stall_count.take();
        let rate = run_controller(controller, now, 600, true, get_slowdown);
        assert!(rate > quota_mib * 0.6, "quota_mib={quota_mib}, rate={rate}");
        let stall_fraction = f64::from(stall_count.get()) / f64::from(request_count.get());
        assert!(stall_fraction < 0.005, "quota_mib={quota_mib}, stall_fraction={stall_fraction}");
    }
}

#[test]
fn rate_recovers_from_a_stall_with_another_cause() {
    let now = &mut Instant::now();
    let controller = &mut create_controller(*now, 200);
    let get_slowdown = |rate| if rate > 0.0 { 1.5 } else { 1.0 };
    run_controller(controller, now, 5, false, get_slowdown);
    run_controller(controller, now, 5, true, get_slowdown);
    let stall_count = Cell::new(0);
    let rate = run_controller(controller, now, 30, true, |rate| {
        if stall_count.replace(stall_count.get() + 1) < 1000 { 50.0 } else { get_slowdown(rate) }
    });
    assert!((190.0..205.0).contains(&rate), "rate={rate}");
}

#[test]
fn rate_recovers_from_an_episode_of_recurring_congestion() {
    let now = &mut Instant::now();
    let controller = &mut create_controller(*now, 200);
    run_controller(controller, now, 5, false, |_| 1.0);
    run_controller(controller, now, 15, true, |rate| if rate > 80.0 { 50.0 } else { 1.5 });
    run_controller(controller, now, 5, true, |_| 1.5);
    assert_eq!(controller.get_floor(), 200.0 * MIB);
}

#[test]
fn delayed_reads_of_earlier_windows_do_not_indicate_a_quota() {
    let now = &mut Instant::now();
    let controller = &mut create_controller(*now, 200);
    run_controller(controller, now, 5, false, |_| 1.0);
    run_controller(controller, now, 1, true, |_| 30.0);
    for step_index in 0..1000 {
        *now += Duration::from_millis(1);
        controller.record_admission(CHUNK_BYTES);
        controller.record_transfer(Duration::from_millis(if step_index % 50 == 0 {
            10
        } else {
            1
        }));
        controller.record_latency(LatencyClass::Read, Duration::from_millis(1), *now);
    }
    assert_eq!(controller.get_floor(), 200.0 * MIB);
}

#[tokio::test(start_paused = true)]
async fn uploads_yield_to_stalls_for_a_bounded_time_and_catch_up() {
    // The seconds of an episode, and the expected uploads during it, in seconds at the configured rate.
    for (episode_seconds, expected) in [(10, 0.5..2.5), (60, 48.0..51.0)] {
        let scheduler = &Scheduler::default();
        scheduler.apply_config(&SchedulerConfig { rate: ByteSize::mib(25), ..Default::default() });
        let run_phase = async |seconds, latency_us, has_uploads| {
            let (latency, chunk_count) = (Duration::from_micros(latency_us), Cell::new(0));
            let report_writes = async {
                loop {
                    sleep(latency).await;
                    scheduler.record_latency(LatencyClass::Write, latency);
                }
            };
            let uploads =
                futures::stream::repeat(()).take(if has_uploads { usize::MAX } else { 0 });
            let uploads = uploads.for_each(async |()| {
                scheduler.acquire(Priority::Demotion, CHUNK_BYTES).await;
                scheduler.acquire_budget(Budget::Upload, CHUNK_BYTES).await;
                chunk_count.update(|count| count + 1);
            });
            let work = futures::future::join(report_writes, uploads);
            let _ = timeout(Duration::from_secs(seconds), work).await;
            f64::from(chunk_count.get()) / 100.0
        };
        run_phase(5, 500, false).await;
        run_phase(30, 1000, true).await;
        let episode_uploads = run_phase(episode_seconds, 4000, true).await;
        assert!(expected.contains(&episode_uploads), "episode_uploads={episode_uploads}");
        let total_uploads = episode_uploads + run_phase(30, 1000, true).await;
        assert!(total_uploads > (episode_seconds + 27) as f64, "total_uploads={total_uploads}");
    }
}

#[test]
fn uploads_get_no_surplus() {
    let now = &mut Instant::now();
    let controller = &mut create_controller(*now, 50);
    run_controller(controller, now, 5, false, |_| 1.0);
    let rate = run_controller(controller, now, 30, true, |_| 1.0);
    assert!(rate > 500.0, "rate={rate}");
    assert_eq!(controller.get_upload_rate(), 50.0 * MIB);
}

#[test]
fn baseline_follows_a_change_of_the_foreground_load() {
    let now = &mut Instant::now();
    let controller = &mut create_controller(*now, 16);
    run_controller(controller, now, 5, false, |_| 1.0);
    run_controller(controller, now, 60, true, |_| 3.0);
    let rate = run_controller(controller, now, 30, true, |_| 3.0);
    assert!(rate > 500.0, "rate={rate}");
}

#[test]
fn stall_before_a_wave_does_not_raise_its_rate() {
    let now = &mut Instant::now();
    let controller = &mut create_controller(*now, 50);
    run_controller(controller, now, 10, false, |_| 1.0);
    run_controller(controller, now, 3, false, |_| 3.0);
    let rate = run_controller(controller, now, 15, true, |rate| 1.0 + rate / 200.0);
    assert!((45.0..55.0).contains(&rate), "rate={rate}");
}

/// Runs `work` while a constant foreground latency is reported.
async fn run_under_load<T>(scheduler: &Scheduler, work: impl Future<Output = T>) -> T {
    let report_latency = async {
        loop {
            scheduler.record_latency(LatencyClass::Read, Duration::from_millis(1));
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        biased;
        () = report_latency => unreachable!(),
        output = work => output,
    }
}

#[tokio::test(start_paused = true)]
async fn only_background_work_under_load_waits() {
    let scheduler = &Scheduler::default();
    let measure_wait = |priority| async move {
        let start_time = Instant::now();
        scheduler.acquire(priority, 16 << 20).await;
        start_time.elapsed().as_millis()
    };
    assert_eq!(measure_wait(Priority::Scrub).await, 0);
    assert_eq!(run_under_load(scheduler, measure_wait(Priority::Foreground)).await, 0);
    scheduler.apply_config(&SchedulerConfig { rate: ByteSize::mib(16), ..Default::default() });
    let wait_ms = run_under_load(scheduler, measure_wait(Priority::Repair)).await;
    assert!((400..=1100).contains(&wait_ms), "wait_ms={wait_ms}");
    scheduler.apply_config(&SchedulerConfig { mode: SchedulerMode::Off, ..Default::default() });
    assert_eq!(run_under_load(scheduler, measure_wait(Priority::Scrub)).await, 0);
}

#[tokio::test(start_paused = true)]
async fn chunks_run_one_at_a_time_in_priority_order() {
    use Priority::{Demotion, Eviction, Promotion, Repair, Scrub};
    let (scheduler, order) = (Scheduler::default(), Mutex::new(Vec::new()));
    let chunks = [Scrub, Scrub, Demotion, Repair, Eviction, Promotion].map(|priority| {
        let order = &order;
        scheduler.run_chunk(priority, CHUNK_BYTES, async move {
            order.lock().push(priority);
            sleep(Duration::from_millis(30)).await;
            assert_eq!(order.lock().last(), Some(&priority));
        })
    });
    run_under_load(&scheduler, join_all(chunks)).await;
    assert_eq!(order.into_inner(), [Scrub, Repair, Promotion, Eviction, Demotion, Scrub]);
}

#[tokio::test(start_paused = true)]
async fn lowest_priority_is_not_starved() {
    let scheduler = &Scheduler::default();
    let flood = join_all((0..4).map(|_| async {
        loop {
            scheduler
                .run_chunk(Priority::Repair, CHUNK_BYTES, sleep(Duration::from_millis(1)))
                .await;
        }
    }));
    let work = async {
        tokio::select! {
            biased;
            _ = flood => unreachable!(),
            () = scheduler.acquire(Priority::Scrub, 4 * CHUNK_BYTES) => {}
        }
    };
    timeout(Duration::from_secs(6), run_under_load(scheduler, work)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn steps_alternate_with_a_backlog_of_repairs() {
    let (scheduler, chunk_count) = (&Scheduler::default(), &Cell::new(0));
    let repairs = FuturesUnordered::from_iter((0..1000).map(|_| async {
        scheduler.acquire(Priority::Repair, CHUNK_BYTES).await;
        chunk_count.update(|count| count + 1);
    }));
    let steps = async {
        sleep(Duration::from_millis(10)).await;
        let initial_count = chunk_count.get();
        for _ in 0..20 {
            scheduler.acquire_cpu_step().await;
        }
        chunk_count.get() - initial_count
    };
    let work = futures::future::join(repairs.count(), steps);
    assert_eq!(run_under_load(scheduler, work).await, (1000, 20));
}

#[tokio::test(start_paused = true)]
async fn cancelled_chunks_do_not_block_the_queue() {
    let scheduler = Scheduler::default();
    let create_chunk =
        || scheduler.run_chunk(Priority::Repair, CHUNK_BYTES, std::future::pending::<()>());
    let cancelled = timeout(Duration::from_millis(50), join_all([create_chunk(), create_chunk()]));
    let last = scheduler.run_chunk(Priority::Scrub, CHUNK_BYTES, async {});
    let work = run_under_load(&scheduler, futures::future::join(cancelled, last));
    assert!(timeout(Duration::from_secs(1), work).await.unwrap().0.is_err());
    assert_eq!(scheduler.get_status().waiter_count, 0);
}

#[tokio::test(start_paused = true)]
async fn lack_of_space_raises_the_rate_until_it_ends() {
    let scheduler = Scheduler::default();
    let floor = scheduler.get_status().floor_bytes_per_second;
    for (urgency, expected) in [(1.0, 3 * floor), (0.0, floor)] {
        scheduler.set_space_urgency(urgency);
        assert_eq!(scheduler.get_status().rate_bytes_per_second, expected, "urgency={urgency}");
    }
}

#[tokio::test(start_paused = true)]
async fn background_work_avoids_bursts_of_slow_syncs_and_keeps_its_rate() {
    let scheduler = &Scheduler::default();
    scheduler.apply_config(&SchedulerConfig { rate: ByteSize::mib(25), ..Default::default() });
    let start_time = Instant::now();
    let is_in_burst = || start_time.elapsed().as_millis() % 500 >= 400;
    let report_syncs = async {
        loop {
            // The bursts start with the background work, so feedback keeps the rate at its floor.
            let is_slow = is_in_burst() && start_time.elapsed() > Duration::from_secs(2);
            let latency = Duration::from_millis(if is_slow { 5 } else { 1 });
            scheduler.record_latency(LatencyClass::Read, Duration::from_millis(1));
            scheduler.record_latency(LatencyClass::LogSync, latency);
            sleep(Duration::from_millis(1)).await;
        }
    };
    let (chunk_count, burst_chunk_count) = (Cell::new(0), Cell::new(0));
    let run_chunks = async {
        sleep(Duration::from_secs(2)).await;
        loop {
            scheduler.acquire(Priority::Demotion, CHUNK_BYTES).await;
            chunk_count.update(|count| count + 1);
            burst_chunk_count.update(|count| count + u32::from(is_in_burst()));
        }
    };
    let _ = timeout(Duration::from_secs(10), futures::future::join(report_syncs, run_chunks)).await;
    assert!(chunk_count.get() >= 780, "chunk_count={chunk_count:?}, expected 100 a second");
    assert!(burst_chunk_count.get() <= 16, "burst_chunk_count={burst_chunk_count:?}");
}

/// The device works as `io.max` of a cgroup: beyond its quota, requests wait for the next period of 100 ms.
#[tokio::test(start_paused = true)]
async fn default_rate_follows_the_quota_of_a_throttled_disk() {
    for quota_mib in [42, 125] {
        let (scheduler, start_time) = (&Scheduler::default(), Instant::now());
        let (period_bytes, position) = ((quota_mib << 20) / 10, Cell::new(0));
        let transfer = async |bytes: u64| {
            let period_index = start_time.elapsed().as_millis() as u64 / 100;
            position.set(position.get().max(period_index * period_bytes) + bytes);
            let start_ms = position.get() / period_bytes * 100;
            if start_ms > period_index * 100 {
                tokio::time::sleep_until(start_time + Duration::from_millis(start_ms)).await;
            }
        };
        let (wave_start, wave_seconds) = (start_time + Duration::from_secs(2), 120);
        let (wave_bytes, slow_count) = (Cell::new(0), Cell::new(0));
        let ticks = futures::stream::repeat(()).then(|()| sleep(Duration::from_millis(5)));
        let reads = ticks.for_each_concurrent(None, async |()| {
            let read_time = Instant::now();
            scheduler.run_foreground(LatencyClass::Read, 16 << 10, transfer(16 << 10)).await;
            slow_count.update(|count| count + u64::from(read_time.elapsed().as_millis() >= 10));
        });
        let wave = async {
            tokio::time::sleep_until(wave_start).await;
            loop {
                scheduler.run_chunk(Priority::Demotion, CHUNK_BYTES, transfer(CHUNK_BYTES)).await;
                wave_bytes.update(|bytes| bytes + CHUNK_BYTES);
            }
        };
        let end_time = wave_start + Duration::from_secs(wave_seconds);
        let _ = tokio::time::timeout_at(end_time, futures::future::join(reads, wave)).await;
        let quota_share = wave_bytes.get() as f64 / MIB / (wave_seconds * quota_mib) as f64;
        let slow_share = slow_count.get() as f64 / (wave_seconds * 200) as f64;
        println!("quota_mib={quota_mib}, quota_share={quota_share:.2}, slow_share={slow_share:.4}");
        assert!(quota_share > 0.5 && slow_share < 0.01, "quota_mib={quota_mib}");
    }
}

#[test]
fn lasting_slowdown_costs_at_most_one_second_of_the_rate() {
    let start_time = Instant::now();
    let mut pacer = Pacer::new(start_time);
    let times = (0..10_000).map(|time_ms| start_time + Duration::from_millis(time_ms));
    let admissions =
        times.filter(|now| pacer.try_admit(Duration::from_millis(10), 8.0, *now).is_ok());
    let count = admissions.count();
    assert!((900..1000).contains(&count), "count={count}");
}

#[tokio::test(start_paused = true)]
async fn compaction_follows_foreground_writes_beside_a_backlog_of_uploads() {
    const SECONDS: u64 = 20;
    // The rates of foreground writes and of compaction in MiB/s, at a background rate of 25 MiB/s.
    for (write_mib, expected_mib) in [(0, 0.0..2.0), (5, 9.0..12.0), (100, 22.0..27.0)] {
        let (rate, mode) = (ByteSize::mib(25), SchedulerMode::Fixed);
        let scheduler = &Scheduler::default();
        scheduler.apply_config(&SchedulerConfig { rate, mode, ..Default::default() });
        let write = async {
            loop {
                let request = sleep(Duration::from_millis(10));
                scheduler
                    .run_foreground(LatencyClass::Write, (write_mib << 20) / 100, request)
                    .await;
            }
        };
        let (upload_bytes, compaction_bytes) = (Cell::new(0), Cell::new(0));
        let upload = async || {
            sleep(Duration::from_millis(20)).await;
            loop {
                scheduler.run_chunk(Priority::Demotion, CHUNK_BYTES, async {}).await;
                scheduler.acquire_budget(Budget::Upload, CHUNK_BYTES).await;
                upload_bytes.update(|bytes| bytes + CHUNK_BYTES);
            }
        };
        let compact = async {
            sleep(Duration::from_millis(20)).await;
            loop {
                scheduler.run_chunk(Priority::Compaction, CHUNK_BYTES, async {}).await;
                compaction_bytes.update(|bytes| bytes + CHUNK_BYTES);
            }
        };
        let work = futures::future::join3(write, join_all((0..16).map(|_| upload())), compact);
        let _ = timeout(Duration::from_secs(SECONDS), work).await;
        let [upload_mib, compaction_mib] =
            [upload_bytes, compaction_bytes].map(|bytes| (bytes.get() / SECONDS) as f64 / MIB);
        assert!(
            upload_mib > 23.0 && expected_mib.contains(&compaction_mib),
            "write_mib={write_mib}, upload_mib={upload_mib}, compaction_mib={compaction_mib}"
        );
    }
}
