//! Measures the segment store, the I/O scheduler and the DRAM tier alone, in a temporary directory.
//!
//! `cargo run --release -p tiermem-storage --example segment_bench -- write --help`

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use rand::Rng;
use tiermem_config::{SchedulerConfig, SchedulerMode};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{AgingTime, BootId, GroupKey, NodeId, PayloadId};
use tiermem_storage::disk::DirectDisk;
use tiermem_storage::dram::DramTier;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentOptions, SegmentStore, SegmentWrite};
use tiermem_storage::{Extent, Payload, Tasks};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, ValueEnum)]
enum Workload {
    /// Commits of one turn in a closed loop, while closed segments are deleted.
    Write,
    /// Paced 16 KiB reads, alternately alone and beside a background flood.
    Flood,
    /// The lookups, inserts and removals of one turn in the DRAM tier, on `client_count` threads.
    Dram,
}

#[derive(Clone, Parser)]
struct Arguments {
    workload: Workload,
    /// Stores that share the disk, as the nodes of a local cluster do.
    #[arg(long, default_value_t = 1)]
    store_count: u32,
    /// Concurrent clients of each store.
    #[arg(long, default_value_t = 16)]
    client_count: u64,
    /// The duration of each measured phase.
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// Gives all payloads one lifetime, so that one foreground segment is open.
    #[arg(long)]
    one_lifetime: bool,
    /// Turns the I/O scheduler off.
    #[arg(long)]
    no_scheduler: bool,
}

fn create_write(size: usize, lifetime: Lifetime) -> SegmentWrite {
    let mut data = vec![0; size];
    rand::rng().fill(&mut data[..]);
    let id = PayloadId { boot: BootId([1; 16]), sequence: rand::random() };
    let payload = Payload { id, checksum: compute_checksum(&data), data: data.into() };
    SegmentWrite { group: GroupKey::new("default", "user", "conversation"), lifetime, payload }
}

fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies[latencies.len() * percent / 100].as_micros();
    format!("p50_us={} p99_us={}", get_percentile(50), get_percentile(99))
}

fn get_cpu_time_us() -> i64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

/// Runs `operation` in a loop on every client of every store, and returns its results.
async fn run_clients<F: Future<Output = Result<Duration>> + Send>(
    stores: &[Arc<SegmentStore>],
    client_count: u64,
    seconds: f64,
    operation: impl Fn(usize, Arc<SegmentStore>) -> F + Clone + Send + 'static,
) -> Result<Vec<Duration>> {
    let deadline = Instant::now() + Duration::from_secs_f64(seconds);
    let clients = (0..stores.len() * client_count as usize).map(|client_index| {
        let index = client_index % stores.len();
        let (store, operation) = (stores[index].clone(), operation.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            while Instant::now() < deadline {
                latencies.push(operation(index, store.clone()).await?);
            }
            anyhow::Ok(latencies)
        })
    });
    Ok(try_join_all(clients).await?.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

/// Deletes the closed segments that are created from now on.
fn spawn_collectors(stores: &[Arc<SegmentStore>], tasks: &Tasks) {
    for store in stores {
        let store = store.clone();
        let last_kept = store.list_segments().last().map(|segment| segment.id);
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(Duration::from_millis(20)).await;
                for segment in store.list_segments() {
                    if !segment.is_open && Some(segment.id) > last_kept {
                        store.delete(segment.id).await.expect("cannot delete a segment");
                    }
                }
            }
        });
    }
}

async fn measure_writes(
    stores: &[Arc<SegmentStore>],
    arguments: &Arguments,
    tasks: &Tasks,
) -> Result<()> {
    // Spare files must exist before the measurement, as they do on a node that has run for a while.
    let writes = vec![create_write(1 << 20, Lifetime::Long); 270];
    spawn_collectors(stores, tasks);
    for store in stores {
        store.write(writes.clone(), Priority::Eviction).await?;
    }
    tokio::time::sleep(Duration::from_millis(300)).await;

    let short = if arguments.one_lifetime { Lifetime::Long } else { Lifetime::Short };
    let sizes = [(8192, short), (4096, short), (1024, Lifetime::Long), (1024, Lifetime::Long)];
    let writes = sizes.map(|(size, lifetime)| create_write(size, lifetime));
    let commit = move |_, store: Arc<SegmentStore>| {
        let writes = writes.to_vec();
        async move {
            let start_time = Instant::now();
            store.write(writes, Priority::Foreground).await?;
            Ok(start_time.elapsed())
        }
    };
    let start_cpu_time_us = get_cpu_time_us();
    let latencies = run_clients(stores, arguments.client_count, arguments.seconds, commit).await?;
    let rate = latencies.len() as f64 / arguments.seconds;
    let cpu_us = (get_cpu_time_us() - start_cpu_time_us) / latencies.len() as i64;
    println!(
        "writes_per_second={rate:.0} cpu_us_per_write={cpu_us} {}",
        format_latencies(latencies)
    );
    Ok(())
}

async fn measure_flood(
    stores: &[Arc<SegmentStore>],
    arguments: &Arguments,
    tasks: &Tasks,
) -> Result<()> {
    let small = create_write(16 << 10, Lifetime::Long);
    let checksum = small.payload.checksum;
    let mut locations = Vec::new();
    for store in stores {
        let mode =
            if arguments.no_scheduler { SchedulerMode::Off } else { SchedulerMode::Feedback };
        store.scheduler().apply_config(&SchedulerConfig { mode, ..SchedulerConfig::default() });
        locations.push(store.write(vec![small.clone(); 4096], Priority::Foreground).await?);
        store.seal_open_segments().await?;
    }
    spawn_collectors(stores, tasks);
    let locations = Arc::new(locations);
    let read = move |index: usize, store: Arc<SegmentStore>, count: usize, priority| {
        let selected = &locations[index][rand::random_range(0..=4096 - count)..][..count];
        let segment = selected[0].segment().expect("the location is local");
        let selected = selected.iter().filter(|location| location.segment() == Some(segment));
        let extents: Vec<_> = selected
            .map(|location| Extent { offset: location.offset, size: 16 << 10, checksum })
            .collect();
        async move { store.read(segment, &extents, priority).await }
    };
    let recall = {
        let read = read.clone();
        move |index, store| {
            let read = read(index, store, 1, Priority::Foreground);
            async move {
                tokio::time::sleep(Duration::from_millis(rand::random_range(1..10))).await;
                let start_time = Instant::now();
                read.await?;
                Ok(start_time.elapsed())
            }
        }
    };
    // Each step of the flood reads 1 MiB, and every fourth one also writes 1 MiB.
    let flood_bytes = Arc::new(AtomicU64::new(0));
    let (counter, large) = (flood_bytes.clone(), create_write(1 << 20, Lifetime::Long));
    let flood = move |index, store: Arc<SegmentStore>| {
        let read = read(index, store.clone(), 64, Priority::Demotion);
        let (counter, large) = (counter.clone(), large.clone());
        async move {
            let mut bytes: usize = read.await?.iter().map(Bytes::len).sum();
            if rand::random_ratio(1, 4) {
                bytes += large.payload.data.len();
                store.write(vec![large], Priority::Demotion).await?;
            }
            counter.fetch_add(bytes as u64, Ordering::Relaxed);
            Ok(Duration::ZERO)
        }
    };
    let Arguments { client_count, seconds, .. } = *arguments;
    let quiet = run_clients(stores, client_count, seconds, recall.clone()).await?;
    println!(
        "quiet: reads_per_second={:.0} {}",
        quiet.len() as f64 / seconds,
        format_latencies(quiet)
    );
    let start_time = Instant::now();
    let (loaded, _) = tokio::try_join!(
        run_clients(stores, client_count, 2.0 * seconds, recall),
        run_clients(stores, 16 / stores.len().min(16) as u64, 2.0 * seconds, flood),
    )?;
    let rate =
        flood_bytes.load(Ordering::Relaxed) as f64 / start_time.elapsed().as_secs_f64() / 1e6;
    println!("flood: background_mb_per_second={rate:.0} {}", format_latencies(loaded));
    println!("{:?}", stores[0].scheduler().get_status());
    Ok(())
}

fn measure_dram(arguments: &Arguments) {
    let tier = DramTier::new(256 << 20);
    let groups: Vec<_> = (0..10_000)
        .map(|index| GroupKey::new("default", &format!("user-{index}"), "chat"))
        .collect();
    let ids: Vec<_> =
        (0..12).map(|sequence| PayloadId { boot: BootId([1; 16]), sequence }).collect();
    let data = Bytes::from(vec![1; 8192]);
    let create_payloads = |count: usize| {
        let sizes = [8192, 4096].into_iter().chain([1024; 10]).take(count);
        ids.iter().zip(sizes).map(|(id, size)| (*id, data.slice(..size))).collect()
    };
    groups.iter().for_each(|group| tier.insert(group, create_payloads(12), AgingTime(0)));
    let turn_count = AtomicU64::new(0);
    let start_time = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..arguments.client_count {
            scope.spawn(|| {
                while start_time.elapsed().as_secs_f64() < arguments.seconds {
                    let group = &groups[rand::random_range(0..groups.len())];
                    let now = AgingTime(turn_count.fetch_add(1, Ordering::Relaxed));
                    std::hint::black_box(tier.get(group, &ids, Some(now)));
                    tier.remove_payloads(group, &ids[..4]);
                    tier.insert(group, create_payloads(4), now);
                }
            });
        }
    });
    println!("turns_per_second={:.0}", turn_count.into_inner() as f64 / arguments.seconds);
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let tasks = Tasks::default();
    let mut stores = Vec::new();
    for number in 1..=arguments.store_count {
        let disk = Arc::new(DirectDisk::open(&directory.path().join(number.to_string()))?);
        let options = SegmentOptions {
            node: NodeId(number),
            boot: BootId(rand::random()),
            capacity_bytes: 4 << 30,
        };
        stores.push(SegmentStore::open(disk, options, &tasks).await?);
    }
    match arguments.workload {
        Workload::Write => measure_writes(&stores, &arguments, &tasks).await?,
        Workload::Flood => measure_flood(&stores, &arguments, &tasks).await?,
        Workload::Dram => measure_dram(&arguments),
    }
    tasks.stop();
    Ok(())
}
