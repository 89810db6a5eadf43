//! Measures commits without recalls to one group of a local cluster. Then kills all nodes, restarts
//! them, and compares the group with every acknowledged commit.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use tiermem_client::{Group, Kind, Put};
use tiermem_launcher::{ClusterOptions, LocalCluster};

const PHASE_DURATION: Duration = Duration::from_secs(1);
const RECORD_BYTES: usize = 1 << 10;

struct Acknowledgment {
    seed: u64,
    offset: u64,
    latency: Duration,
}

fn generate_data(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

/// Commits one record in a closed loop, or the state, vector page and two records of a turn.
async fn run_client(group: Group, is_turn: bool, deadline: Instant) -> Result<Vec<Acknowledgment>> {
    let mut acknowledgments = Vec::new();
    while Instant::now() < deadline {
        let seed = rand::random();
        let records = vec![generate_data(seed, RECORD_BYTES); 1 + usize::from(is_turn)];
        let mut commit = group.commit().append("trace", records);
        if is_turn {
            let page = Put::new(generate_data(!seed, 4 << 10)).kind(Kind::Vector);
            commit = commit.put("state", generate_data(seed, 8 << 10)).put_with("vector", page);
        }
        let start_time = Instant::now();
        let offset = commit.send().await?.first_offsets["trace"];
        acknowledgments.push(Acknowledgment { seed, offset, latency: start_time.elapsed() });
    }
    Ok(acknowledgments)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let binary = std::env::current_exe()?.with_file_name("tiermem");
    let mut cluster = LocalCluster::start(ClusterOptions::new(binary)).await?;
    let group = cluster.create_client().with_timeout(Duration::from_secs(30)).group("hot", "hot");
    let mut history = run_client(group.clone(), true, Instant::now() + PHASE_DURATION / 2).await?;
    for (is_turn, concurrency) in [1, 16, 256].into_iter().flat_map(|c| [(false, c), (true, c)]) {
        let start_time = Instant::now();
        let spawn_client =
            |_| tokio::spawn(run_client(group.clone(), is_turn, start_time + PHASE_DURATION));
        let mut latencies = Vec::new();
        for result in try_join_all((0..concurrency).map(spawn_client)).await? {
            let acknowledgments = result?;
            latencies.extend(acknowledgments.iter().map(|acknowledgment| acknowledgment.latency));
            history.extend(acknowledgments);
        }
        let rate = latencies.len() as f64 / start_time.elapsed().as_secs_f64();
        latencies.sort_unstable();
        let p50_us = latencies[latencies.len() / 2].as_micros();
        let size = if is_turn { "turn" } else { "1KiB" };
        println!("size={size} concurrency={concurrency} rate={rate:.0} p50_us={p50_us}");
    }

    cluster.kill_all();
    cluster.launch().await?;
    cluster.wait_until_healthy().await?;
    let snapshot = group.read().object("state").trace("trace").send().await?;
    for Acknowledgment { seed, offset, .. } in &history {
        let record = snapshot.records("trace").get(*offset as usize);
        ensure!(record == Some(&generate_data(*seed, RECORD_BYTES)), "record {offset} is wrong");
    }
    let last = history.iter().max_by_key(|acknowledgment| acknowledgment.offset);
    let expected_state = last.map(|last| generate_data(last.seed, 8 << 10));
    ensure!(snapshot.data("state") == expected_state.as_ref(), "the state is not the last one");
    println!("verified_commit_count={}", history.len());
    Ok(())
}
