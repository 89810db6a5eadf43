//! Short runs of the fault injection of `tiermem-verify`. They are in this package because Cargo
//! gives the path of the `tiermem` executable only to its own tests.

use std::time::Duration;

use tiermem_launcher::{ClusterOptions, LocalCluster};
use tiermem_verify::chaos::{
    ChaosOptions, FailoverOptions, Fault, LeaderFault, RecordOptions, UpgradeOptions,
    ZoneOutageOptions, measure_failover, run_chaos, run_recording, run_upgrade, run_zone_outages,
};
use tiermem_verify::history::{Event, check_history};

const BINARY: &str = env!("CARGO_BIN_EXE_tiermem");

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn guarantees_hold_under_random_faults() {
    use Fault::*;
    let faults = vec![
        KillTwo,
        KillAll,
        Pause,
        OneWayCut,
        Wipe,
        RollbackWithinBoot,
        Destroy,
        SegmentBitFlip,
        LogTruncation,
        ArchiveErrors,
    ];
    let options = ChaosOptions {
        binary: BINARY.into(),
        seed: 1,
        duration: Duration::from_secs(40),
        round_duration: Duration::from_secs(20),
        node_count: 5,
        faults,
        archive_url: None,
        archive_endpoint: None,
    };
    let report = run_chaos(&options).await.unwrap();
    if let Some(failure) = report.failure {
        panic!("{failure:#}");
    }
    assert!(report.passed_count > 0 && report.fault_counts.values().sum::<u64>() > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recording_across_a_restart_writes_a_valid_history() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(BINARY)).await.unwrap();
    let output = cluster.data_directory().join("history.jsonl");
    let options = RecordOptions {
        credentials: Default::default(),
        endpoints: cluster.endpoints().join(","),
        seed: 1,
        duration: Duration::from_secs(4),
        recovery_timeout: Duration::from_secs(120),
        output: Some(output.clone()),
    };
    let restart = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.node_mut(0).restart().await.unwrap();
    };
    let (results, ()) = tokio::join!(run_recording(&options), restart);
    assert_eq!(results.unwrap().into_iter().map(Result::unwrap).count(), 1);

    let history = std::fs::read_to_string(output).unwrap();
    let events: Vec<Event> = history.lines().map(|l| serde_json::from_str(l).unwrap()).collect();
    assert!(!events.is_empty());
    check_history(&events).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_serve_again_after_each_leader_fault() {
    let faults = vec![LeaderFault::Kill, LeaderFault::Pause, LeaderFault::Cut];
    let options = FailoverOptions { binary: BINARY.into(), seed: 1, trial_count: 1, faults };
    let reports = measure_failover(&options).await.unwrap();
    for fault in options.faults {
        let report = &reports[&fault];
        assert!(!report.outages.is_empty() && report.errors.is_empty(), "{fault:?}: {report:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build acts as the next version")]
async fn two_builds_serve_together_and_roll_back_until_the_finalization() {
    let options = UpgradeOptions { binary: BINARY.into(), new_binary: None, seed: 1 };
    print!("{}", run_upgrade(&options).await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_call_fails_while_one_zone_fails_after_the_other() {
    let options = ZoneOutageOptions {
        nodes_per_zone: 3,
        shards: 9,
        users: 30,
        capacity: "512 MiB".parse().unwrap(),
        warm_copies: 1,
        archive_bandwidth: "100 MB".parse().unwrap(),
        failure_timeout: Duration::from_secs(4),
        seed: 1,
    };
    run_zone_outages(BINARY.as_ref(), &options).await.unwrap();
}
