use serde_json::{Value, json};
use tiermem_config::Prices;
use tiermem_proto::api::{ArchiveTraffic, NodeStatus, ReplicaStatus};

use super::series::Recorder;
use super::*;
use crate::wave::WaveKind;

const MB: u64 = 1_000_000;
const WAVE_START_S: u64 = 10;
const NODE_WAVE_BYTES: u64 = 1000 * MB;

/// Node `node_id` leads the shard of the same ID. Its turns add 5 MB/s of warm data. From the start of the
/// wave, it migrates 200 MB/s, frees `freeing_rate`, and writes two bytes for each freed one.
fn create_status(node_id: u32, second: u64, freeing_rate: u64) -> NodeStatus {
    let wave_s = second.saturating_sub(WAVE_START_S);
    let [cold_bytes, freed_bytes] =
        [200 * MB, freeing_rate].map(|rate| (rate * wave_s).min(NODE_WAVE_BYTES));
    let stored_bytes = 3000 * MB + 5 * MB * second;
    let counters = [
        ("process/write_bytes", 30 * MB * second + 2 * freed_bytes),
        ("background_us/marker", 500_000 * wave_s),
    ];
    NodeStatus {
        node_id,
        boot_id: "boot".into(),
        allocated_segment_bytes: Some(stored_bytes + 100 * MB - freed_bytes),
        counters: counters.map(|(name, value)| (name.to_owned(), value)).into(),
        archive_traffic: Some(ArchiveTraffic {
            uploaded_bytes: 10 * MB * second,
            downloaded_bytes: cold_bytes,
            ..ArchiveTraffic::default()
        }),
        replicas: vec![ReplicaStatus {
            shard_id: node_id,
            leader_id: node_id,
            voter_ids: vec![1, 2, 3, 4, 5],
            warm_bytes: stored_bytes - cold_bytes,
            cold_bytes,
            pack_bytes: stored_bytes,
            ..ReplicaStatus::default()
        }],
        ..NodeStatus::default()
    }
}

/// Records 40 s of five nodes, and passes the series through JSON as `scale-merge` does.
fn record_series(create: impl Fn(u32, u64) -> Option<NodeStatus>) -> ClusterSeries {
    let record_node = |node_id| {
        let mut recorder = Recorder::default();
        for second in 0..=40 {
            create(node_id, second).inspect(|status| recorder.record_status(status, second as f64));
        }
        (format!("node-{node_id}"), recorder.series)
    };
    let series = ClusterSeries((1..=5).map(record_node).collect());
    let copy = serde_json::from_str(&serde_json::to_string(&series).unwrap()).unwrap();
    assert_eq!(series, copy);
    copy
}

fn summarize_wave(series: &ClusterSeries) -> Value {
    let schedule = WaveSchedule {
        kind: WaveKind::Cooling,
        quiet_period_s: 0.0..WAVE_START_S as f64,
        sample_interval_s: 1.0,
        nodes_per_disk: 1,
        warm_copy_count: 1,
    };
    let shard_bytes = (1..=5).map(|shard_id| (shard_id, NODE_WAVE_BYTES)).collect();
    let contents = WaveContents { shard_bytes, steady_fresh_bytes: None };
    let progress = Progress::new(&schedule, &contents, series);
    json!(WaveSummary::new(&progress, None, &Prices::default(), 40.0))
}

#[test]
fn growth_and_writes_of_the_turns_do_not_count_toward_the_wave() {
    let summary =
        summarize_wave(&record_series(|id, second| Some(create_status(id, second, 200 * MB))));
    let expected = [
        ("/duration_s", 5.0),
        ("/freed_bytes_per_second", 1e9),
        ("/min_node_bytes_per_second", 2e8),
        ("/written_bytes_per_freed_byte", 2.0),
        ("/downloaded_bytes_per_freed_byte", 1.0),
        ("/uploaded_bytes_per_kept_byte", 2.0),
        ("/wave_shares/background_wait_shares/marker", 0.5),
        ("/early_share", 0.0),
        ("/quiet_garbage_bytes_per_second", 0.0),
    ];
    for (key, expected) in expected {
        let actual = summary.pointer(key).and_then(Value::as_f64);
        assert!(
            actual.is_some_and(|actual| (actual - expected).abs() < 1e-6),
            "{key} is {actual:?}"
        );
    }
    assert_eq!(summary["is_node_gate_passed"], true);
}

#[test]
fn one_node_that_frees_slowly_misses_the_gate_although_all_have_migrated() {
    for (freeing_rate, expected_duration) in [(50 * MB, json!(15.0)), (0, json!(null))] {
        let select_rate = |node_id| if node_id == 4 { freeing_rate } else { 200 * MB };
        let summary = summarize_wave(&record_series(|id, second| {
            Some(create_status(id, second, select_rate(id)))
        }));
        assert_eq!(summary["migration"]["last_s"], 5.0);
        assert_eq!(
            (&summary["freeing"]["half_s"], &summary["duration_s"]),
            (&json!(5.0), &expected_duration)
        );
        assert_eq!(summary["min_node_bytes_per_second"], freeing_rate as f64);
        assert_eq!(summary["is_node_gate_passed"], false);
        assert_eq!(summary["nodes"][0]["name"], "node-4");
        assert_eq!(summary["cost_ratio"].as_f64() > Some(1.08), freeing_rate == 0, "{summary}");
    }
}

#[test]
fn leader_whose_copies_are_on_another_node_has_freed_its_part() {
    let series = record_series(|node_id, second| {
        let mut status = create_status(node_id, second, 200 * MB);
        let copy_count = [0, 2, 1, 1, 1][node_id as usize - 1];
        let live_bytes = copy_count * status.replicas[0].warm_bytes;
        status.live_segment_bytes = Some(live_bytes);
        status.allocated_segment_bytes = Some(live_bytes + 100 * MB);
        Some(status)
    });
    assert_eq!(summarize_wave(&series)["duration_s"], 5.0);
}

#[test]
fn stopped_node_is_an_outage_and_its_counters_continue_after_the_restart() {
    let series = record_series(|node_id, second| {
        let mut status = create_status(node_id, second, 200 * MB);
        if node_id == 2 && second >= 22 {
            status.boot_id = "second boot".into();
            status.counters = [("background_us/marker".into(), 250_000 * (second - 22))].into();
        }
        (node_id != 2 || !(13..22).contains(&second)).then_some(status)
    });
    assert_eq!(series.find_outage(), Some(Outage { period_s: 12.0..22.0, node_count: 1 }));
    let shares = TimeShares::new([&series.0["node-2"]], 22.0..40.0);
    assert_eq!(shares.background_wait_shares["marker"], 0.25);
    let cause = summarize_wave(&series)["nodes"][0]["cause"].clone();
    assert!(cause.as_str().unwrap().starts_with("fault: no answer for 10 s"), "{cause}");
}
