//! A seeded slice of the simulation.

use tiermem_verify::simulation::{CallMix, CoveragePoint, RunShape, run_seed, run_seed_with_shape};

#[test]
fn seeds_keep_the_guarantees() {
    let check_seed = |seed| {
        let summary = run_seed(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(summary.commit_count >= 200, "seed {seed}: {summary:?}");
        assert!(summary.move_count > 0 && summary.fault_count > 0, "seed {seed}: {summary:?}");
        summary
    };
    let threads = [0..20, 20..40, 40..60]
        .map(|seeds| std::thread::spawn(move || Vec::from_iter(seeds.map(check_seed))));
    let summaries = Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
    assert!(summaries.iter().any(|summary| summary.join_count > 0), "no node joined");
    assert!(summaries.iter().any(|summary| summary.drain_count > 0), "no drain completed");
    assert!(summaries.iter().any(|summary| summary.split_count > 0), "no shard split");
    assert!(summaries.iter().any(|s| s.partly_cold_group_count > 0), "no group was partly cold");
    assert!(summaries.iter().any(|s| s.followed_record_count > 0), "no record was followed");
    assert!(summaries.iter().any(|s| s.trimmed_read_count > 0), "no trimmed trace was read");
    assert!(summaries.iter().any(|summary| summary.restore_count > 0), "no restore");
    assert!(summaries.iter().any(|summary| summary.expiry_count > 0), "no group expired");
    assert!(summaries.iter().any(|summary| summary.short_ttl_count > 0), "no object expired");
    let has_control_failure = summaries.iter().any(|summary| summary.control_failure_count > 0);
    assert!(has_control_failure, "no control leader lost power");
    for (point, description) in CoveragePoint::ALL {
        assert!(summaries.iter().any(|s| s.coverage.contains_key(point)), "no {description}");
    }
}

#[test]
fn seed_replays_exactly() {
    for seed in 1000..1005 {
        let first = run_seed(seed).unwrap();
        let second = std::thread::spawn(move || run_seed(seed).unwrap()).join().unwrap();
        assert_eq!(first, second, "seed {seed}");
    }
}

#[test]
fn seed_with_all_shapes_replays_exactly() {
    let shape = RunShape {
        call_mix: CallMix {
            stream_rate: 0.5,
            pipeline_rate: 0.5,
            term_query_rate: 0.5,
            cancellation_rate: 0.2,
        },
        burst_client_count: 64,
        has_large_values: true,
        has_files: true,
        has_range_reads: true,
        has_upgrade: true,
        has_log_audit: true,
        has_zones: true,
        has_slow_apply_thread: true,
        has_read_errors: true,
        has_write_mode_changes: true,
        has_several_services: true,
        has_disk_stalls: true,
        has_follower: true,
    };
    let run = move || run_seed_with_shape(1005, shape).unwrap();
    assert_eq!(run(), std::thread::spawn(run).join().unwrap());
}
