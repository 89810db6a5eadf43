//! Runs the commands of `tiermem-bench` on real clusters. The tests live in this package because
//! Cargo builds the `tiermem` binary for them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use clap::Parser;
use futures::TryStreamExt;
use serde_json::{Value, json};
use tiermem_bench::Command;
use tiermem_client::{Client, ClientOptions};
use tiermem_launcher::{ClusterOptions, LocalCluster};

const BINARY: &str = env!("CARGO_BIN_EXE_tiermem");
const EXAMPLE_TRACE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../tiermem-bench/traces/example.jsonl");
const LOCAL_CLUSTER: [&str; 4] = ["--tiermem-binary", BINARY, "--server-cpus", "0"];

/// Returns the JSON report, or null if there is none, and the error message.
async fn run_command(arguments: &[&[&str]]) -> (Value, Option<String>) {
    let arguments = [&["tiermem-bench"][..], &arguments.concat(), &["--json"]].concat();
    let command = Command::try_parse_from(arguments).unwrap();
    let run = move || {
        let mut output = Vec::new();
        let error = command.run(&mut output).err().map(|error| format!("{error:#}"));
        (serde_json::from_slice(&output).unwrap_or_default(), error)
    };
    tokio::task::spawn_blocking(run).await.unwrap()
}

async fn run_replay(trace: &Path, directory: &Path, options: &[&str]) -> (Value, Option<String>) {
    let paths = [trace.to_str().unwrap(), "--output-dir", directory.to_str().unwrap()];
    run_command(&[&["replay"], &paths, options]).await
}

async fn start_cluster() -> (LocalCluster, String, Client) {
    let cluster = LocalCluster::start(ClusterOptions::new(BINARY)).await.unwrap();
    let endpoints = cluster.endpoints().join(",");
    let client = Client::new(&endpoints, ClientOptions::default()).unwrap();
    (cluster, endpoints, client.with_timeout(Duration::from_secs(60)))
}

/// Writes a trace of the group `n/g`.
fn write_trace(path: &Path, duration_us: u64, records: impl IntoIterator<Item = Value>) {
    let header = json!({"type": "header", "format_version": 1, "time_compression": 60,
        "duration_us": duration_us, "payload_seed": 7});
    let records = records.into_iter().map(|mut record| {
        (record["namespace"], record["group"]) = (json!("n"), json!("g"));
        record
    });
    let lines: Vec<_> = [header].into_iter().chain(records).map(|r| r.to_string()).collect();
    fs::write(path, lines.join("\n")).unwrap();
}

fn create_commit(time_us: u64, puts: Value, appends: Value, deletes: Value) -> Value {
    json!({"type": "commit", "time_us": time_us, "phase": "p", "puts": puts, "appends": appends,
        "deletes": deletes})
}

fn read_outcomes(directory: &Path) -> Vec<String> {
    let text = fs::read_to_string(directory.join("operations.csv")).unwrap();
    text.lines().skip(1).map(|row| row.rsplit(',').next().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn turn_reports_verified_turns_on_its_own_cluster() {
    let options = ["turn", "--groups", "20", "--concurrency", "16", "--duration", "3"];
    let options = [&options[..], &["--warmup", "0", "--timeout", "60"], &LOCAL_CLUSTER];
    let (report, error) = run_command(&options).await;
    assert_eq!(error, None);
    assert_eq!((&report["errors"], &report["wrong_answers"]), (&json!(0), &json!(0)));
    for key in ["/turns_per_second", "/recall/p99_ms", "/commit/p99_ms", "/server_cpu_us_per_turn"]
    {
        assert!(report.pointer(key).unwrap().as_f64().unwrap() > 0.0, "{key} in {report}");
    }
}

#[tokio::test]
async fn recall_reads_every_tier_and_a_cold_group_in_two_gets() {
    let options =
        ["recall", "--seed", "1", "--samples", "4", "--bytes-per-size", "8MiB", "--day", "300ms"];
    let (report, error) = run_command(&[&options, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["first_reads"].as_array().unwrap().len(), 3 * 5);
    assert!(report["month_old_p99_ms"].as_f64().unwrap() > 0.0, "{report}");
    let rows = report["cold_groups"].as_array().unwrap();
    assert_eq!(rows.len(), 6);
    for row in rows {
        assert!((1..=2).contains(&row["gets"].as_u64().unwrap()), "{row}");
        assert_eq!(row["next_read_gets"], 0, "{row}");
        assert!(row["access"] != "concurrent" || row["gets"] == 1, "{row}");
    }
}

#[tokio::test]
async fn lifetime_demotes_unread_objects_of_active_groups_and_keeps_the_others() {
    let options = ["lifetime", "--agents", "2", "--days", "150", "--day", "100ms"];
    let (report, error) = run_command(&[&options, &["--cold-objects", "30"], &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    // The ideal share depends on the random seed, and is usually about a half.
    let ideal_cold_share = report["ideal_cold_share"].as_f64().unwrap();
    assert!(ideal_cold_share > 0.1, "{report}");
    assert!(report["cold_share"].as_f64().unwrap() > 0.9 * ideal_cold_share, "{report}");
    assert!(report["live_cost_ratio"].as_f64().unwrap() <= 1.15, "{report}");
    assert!(report["cost_ratio"].as_f64().unwrap() <= 1.15, "{report}");
    assert_eq!(report["recent_read_gets"], 0, "{report}");
    assert!(report["extra_download_bytes"].as_u64().unwrap() <= 16 << 20, "{report}");
}

#[tokio::test]
async fn oscillation_exceeds_the_move_budgets_only_without_damping() {
    let options =
        ["oscillation", "--seed", "1", "--duration", "3h", "--time-scale", "300", "--damping"];
    for damping in ["on", "off"] {
        let (report, error) = run_command(&[&options, &[damping], &LOCAL_CLUSTER]).await;
        assert_eq!(error, None);
        let get_count = |key: &str| report[key].as_u64().unwrap();
        assert_eq!(get_count("max_archive_moves_per_day") <= 2, damping == "on", "{report}");
        assert!(get_count("max_dram_moves_per_day") <= 24 || damping == "off", "{report}");
        assert!(get_count("heated_groups") > 0 && get_count("cooled_groups") > 0, "{report}");
    }
}

#[tokio::test]
async fn methods_verifies_every_method_and_log_catch_up_completes() {
    let (report, error) = run_command(&[&["methods", "--trials", "1"]]).await;
    assert_eq!(error, None);
    let rows = report["rows"].as_array().unwrap();
    assert_eq!(rows.len(), 3 * 4);
    for row in rows.iter().filter(|row| row["method"] != "copy_and_validate") {
        assert_eq!(row["completed_share"], 1.0, "{row}");
        assert!(row["copied_bytes"].as_f64().unwrap() >= f64::from(8 << 20), "{row}");
    }
}

#[tokio::test]
async fn turn_deletes_its_groups_from_an_external_cluster() {
    let (_cluster, endpoints, client) = start_cluster().await;
    client.group("user", "group").commit().put("state", "kept").await.unwrap();
    let options = ["turn", "--groups", "20", "--rate", "50", "--duration", "3", "--warmup", "0"];
    let (report, error) =
        run_command(&[&options, &["--timeout", "60", "--endpoints", &endpoints]]).await;
    assert_eq!(error, None);
    assert_eq!((&report["mode"], &report["errors"]), (&json!("open_loop"), &json!(0)));
    let namespaces: Vec<String> = client.list_namespaces("").try_collect().await.unwrap();
    assert_eq!(namespaces, ["user"]);
}

#[tokio::test]
async fn replay_verifies_the_example_trace_across_tiers() {
    let directory = tempfile::tempdir().unwrap();
    let (report, error) =
        run_replay(EXAMPLE_TRACE.as_ref(), directory.path(), &LOCAL_CLUSTER).await;
    assert_eq!(error, None);
    assert_eq!(read_outcomes(directory.path()), ["ok"; 22]);
    assert_eq!(report["placement_converged"], true);
    assert_eq!(report["phases"].as_array().unwrap().len(), 6);
    assert!(report["final_read"]["payload_bytes"].as_u64().unwrap() > 131_072, "{report}");

    let samples = fs::read_to_string(directory.path().join("samples.jsonl")).unwrap();
    let samples: Vec<Value> = samples.lines().map(|s| serde_json::from_str(s).unwrap()).collect();
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    // The 230-day-old blob is in the archive at time 0, and the trace reads it from there.
    assert!(first["archive_bytes"].as_u64().unwrap() > 1_500_000, "{first}");
    assert!(last["archive_downloaded_bytes"].as_u64().unwrap() > 0, "{last}");
}

#[tokio::test]
async fn replay_handles_long_traces_refusals_and_concurrent_kind_changes() {
    let directory = tempfile::tempdir().unwrap();
    let trace = directory.path().join("trace.jsonl");
    let append = |name, count| json!([{"object": name, "record_sizes": vec![32; count]}]);
    let mut records = vec![
        json!({"type": "preload", "object": "long", "kind": "trace", "age_s": 0,
            "record_sizes": vec![32; 10_500]}),
        json!({"type": "preload", "object": "empty", "kind": "trace", "age_s": 9,
            "record_sizes": []}),
        create_commit(0, json!([]), append("long", 10_001), json!(["empty"])),
    ];
    for index in 0..80 {
        let (time_us, put) = (index * 2000, json!([{"object": "x", "kind": "blob", "size": 99}]));
        records.push(json!({"type": "read", "time_us": time_us, "phase": "p",
            "objects": ["x", "long", "empty"], "trace_tail": 3}));
        records.push(match index % 4 {
            0 => create_commit(time_us, put, append("long", 1), json!([])),
            2 => create_commit(time_us, json!([]), append("x", 2), json!([])),
            _ => create_commit(time_us, json!([]), json!([]), json!(["x"])),
        });
    }
    write_trace(&trace, 200_000, records);
    let (report, error) = run_replay(&trace, directory.path(), &LOCAL_CLUSTER).await;
    assert_eq!(error, None);
    assert_eq!(read_outcomes(directory.path()), [&["refused"][..], &["ok"; 160]].concat());
    assert_eq!(report["final_read"]["payload_bytes"], (10_500 + 20) * 32);
}

#[tokio::test]
async fn replay_on_an_external_cluster_detects_foreign_data_and_restores_the_time_scale() {
    let (_cluster, endpoints, client) = start_cluster().await;
    let directory = tempfile::tempdir().unwrap();
    let trace = directory.path().join("trace.jsonl");
    let preload =
        json!({"type": "preload", "object": "a", "kind": "state", "age_s": 0, "size": 32});
    write_trace(&trace, 3_000_000, [preload]);
    let options = ["--endpoints", &endpoints];

    let overwrite_object = async {
        let group = client.group("n", "g");
        while group.get("a").await.unwrap().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        group.commit().put("a", vec![0; 32]).await.unwrap();
    };
    let overwrite_object = tokio::time::timeout(Duration::from_secs(120), overwrite_object);
    let ((report, error), overwrite_result) =
        tokio::join!(run_replay(&trace, directory.path(), &options), overwrite_object);
    assert_eq!(error.as_deref(), Some("1 operations failed verification"));
    overwrite_result.unwrap();
    assert_eq!(report["final_read"]["verification_failures"], 1);

    let (_, error) = run_replay(&trace, directory.path(), &options).await;
    assert!(error.unwrap().contains("already exists"));
    let options = [&options[..], &["--namespace-prefix", "second-"]].concat();
    assert_eq!(run_replay(&trace, directory.path(), &options).await.1, None);
    assert_eq!(client.get_status().await.unwrap().time_scale, 1.0);
}

#[tokio::test]
async fn wave_uploads_the_cohort_under_verified_turns() {
    let sizes =
        ["wave", "--kind", "upload", "--wave-size", "10MB", "--groups", "20", "--rate", "50"];
    let periods = ["--warmup", "0", "--quiet", "1", "--reclamation-timeout", "0", "--probes", "10"];
    let (report, error) = run_command(&[&sizes, &periods, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["wrong_answers"], 0);
    let wave_bytes = report["wave_bytes"].as_u64().unwrap();
    assert!(wave_bytes >= 10_000_000, "{report}");
    assert!(report["final_bytes"]["warm_bytes"].as_u64().unwrap() >= wave_bytes, "{report}");
    assert!(report["quiet"]["recall"]["p99_ms"].as_f64().unwrap() > 0.0, "{report}");
    let comparisons = report["quiet"]["tcp_comparisons"].as_array().unwrap();
    assert!(comparisons[0]["tcp"]["p50_ms"].as_f64().unwrap() > 0.0, "{report}");
    assert!(comparisons.iter().any(|row| row["operation"] == "month_old_read"), "{report}");
}

#[tokio::test]
async fn wave_cools_scattered_files_while_the_turns_are_uploaded() {
    let sizes =
        ["wave", "--wave-size", "40MB", "--wave-percent", "50", "--groups", "20", "--rate", "50"];
    let periods = ["--upload-delay", "1s", "--quiet", "1", "--reclamation-timeout", "0"];
    let (report, error) = run_command(&[&sizes, &periods, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    let get_number = |key: &str| report.pointer(key).and_then(Value::as_f64).expect(key);
    let wave_bytes = get_number("/wave_bytes");
    assert!(
        (wave_bytes..1.01 * wave_bytes).contains(&get_number("/final_bytes/cold_bytes")),
        "{report}"
    );
    assert!(get_number("/final_bytes/warm_bytes") >= 40e6, "{report}");
    assert!(get_number("/summary/migrated_share") >= 0.99, "{report}");
    assert_eq!((get_number("/summary/early_share"), get_number("/wrong_answers")), (0.0, 0.0));
    assert!(get_number("/returning_reads/p50_ms") > 0.0, "{report}");
}

#[tokio::test]
async fn archive_rate_writes_and_verifies_objects() {
    let (cluster, _, _) = start_cluster().await;
    let address = cluster.archive().unwrap().endpoint();
    let options = ["archive-rate", "--archive", &address, "--duration", "1s", "--concurrency", "2"];
    let (report, error) = run_command(&[&options]).await;
    assert_eq!(error, None);
    assert_eq!(report["archive_rate"]["error_count"], 0);
    assert!(report["archive_rate"]["get_bytes_per_second"].as_f64() > Some(0.0), "{report}");
}

async fn run_interference(cases: &str, options: &[&str]) -> (Value, Option<String>) {
    let load = ["--groups", "20", "--saturation-rate", "100", "--clients", "2", "--timeout", "60"];
    let periods = ["--warmup", "0", "--quiet", "1", "--duration", "3", "--recovery", "500ms"];
    run_command(&[&["interference", "--case", cases], &load, &periods, options]).await
}

#[tokio::test]
async fn interference_measures_the_victim_beside_a_fault_and_a_neighbor() {
    let (report, error) = run_interference("slow-process,uploads,slow-disk", &LOCAL_CLUSTER).await;
    let expected = "slow-disk: the case needs --cgroup, with the io or blkio controller";
    assert_eq!(error.as_deref(), Some(expected));
    let [slow_process, uploads] = [0, 1].map(|index| &report["cases"][index]);
    for case in [slow_process, uploads] {
        assert_eq!(case["wrong_answers"], 0);
        assert!(case["periods"]["after"]["recall"]["p99_ms"].as_f64().unwrap() > 0.0, "{case}");
        assert_eq!(case["timeline"][0]["time_s"], -1);
    }
    assert!(slow_process["periods"]["onset"]["turn_count"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(slow_process["metrics"]["recall_p99_ratio"]["target"], json!({"at_most": 1.5}));
    assert!(uploads["metrics"]["upload_mb_per_second"]["value"].is_number(), "{report}");
}

#[tokio::test]
async fn interference_verifies_and_removes_its_tenants_on_an_external_cluster() {
    let (_cluster, endpoints, client) = start_cluster().await;
    let tenants = client.list_tenants().await.unwrap();
    for case in ["retry-storm", "cold-readers"] {
        let (report, error) = run_interference(case, &["--endpoints", &endpoints]).await;
        assert_eq!(error, None);
        assert_eq!(report["cases"][0]["metrics"]["errors"]["is_met"], true, "{report}");
        assert_eq!(client.list_tenants().await.unwrap(), tenants);
    }
}

#[tokio::test]
async fn scale_merges_the_results_of_two_generators() {
    let (cluster, endpoints, _) = start_cluster().await;
    let start_time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs().to_string();
    let run_slice = async |slice: &str, name: &str| {
        let target =
            ["scale", "--endpoints", &endpoints, "--slice", slice, "--start-at", &start_time];
        let load = ["--groups", "20", "--rate", "40", "--duration", "12s", "--window", "4s"];
        let wave = ["--kind", "upload", "--wave-size", "2MB", "--wave-after", "4s"];
        let (report, error) = run_command(&[&target, &load, &wave]).await;
        assert_eq!(error, None);
        let path = cluster.data_directory().join(name);
        fs::write(&path, report.to_string()).unwrap();
        (
            path.to_str().unwrap().to_owned(),
            report["stages"][0]["turns_per_second"].as_f64().unwrap(),
        )
    };
    let (first, second) = tokio::join!(run_slice("0/2", "0.json"), run_slice("1/2", "1.json"));
    let (merged, error) = run_command(&[&["scale-merge", &first.0, &second.0]]).await;
    assert_eq!((error, &merged["results"]["verified_slices"]), (None, &json!([0, 1])));
    let rate = merged["stages"][0]["turns_per_second"].as_f64().unwrap();
    assert!((rate - first.1 - second.1).abs() < 1e-6, "{rate} from {first:?} and {second:?}");
    let (_, error) = run_command(&[&["scale-merge", &first.0]]).await;
    assert_eq!(error.as_deref(), Some("the files hold 1 of 2 slices"));
}

/// The paused nodes outlast the timeout of the commits, and then the generators continue.
#[tokio::test]
async fn scale_survives_timeouts_of_its_import_and_reports_where_the_time_goes() {
    let (mut cluster, endpoints, client) = start_cluster().await;
    let paths =
        ["0.json", "1.json"].map(|name| cluster.data_directory().join(name).display().to_string());
    let run_slice = async |index: usize| {
        let slice = format!("{index}/2");
        let target =
            ["scale", "--endpoints", &endpoints, "--slice", &slice, "--output", &paths[index]];
        let load = [
            "--groups",
            "20",
            "--rate",
            "40",
            "--duration",
            "6s",
            "--window",
            "1s",
            "--timeout",
            "1s",
        ];
        let setup = ["--run-name", "test", "--import-concurrency", "1", "--settle-time", "0"];
        let wave = ["--wave-size", "30MB", "--wave-percent", "50", "--upload-delay", "500ms"];
        run_command(&[&target, &load, &setup, &wave]).await.1
    };
    let pause_nodes = async {
        while client.get_status().await.unwrap().group_count < 5 {}
        (0..5).for_each(|index| cluster.node_mut(index).pause().unwrap());
        tokio::time::sleep(Duration::from_secs(3)).await;
        (0..5).for_each(|index| cluster.node_mut(index).resume().unwrap());
    };
    assert_eq!(tokio::join!(run_slice(0), run_slice(1), pause_nodes), (None, None, ()));
    let (report, error) = run_command(&[&["scale-merge", &paths[0], &paths[1]]]).await;
    assert_eq!(error, None);
    let get_number = |key: &str| report.pointer(key).and_then(Value::as_f64).expect(key);
    assert!(get_number("/import/retry_count") > 0.0);
    assert!(get_number("/wave/wave_bytes") >= 30e6);
    assert_eq!(
        (get_number("/wave/early_share"), get_number("/wave/wave_shares/node_count")),
        (0.0, 5.0)
    );
    assert!(get_number("/wave/wave_shares/requests/commit/stage_shares/replicate") > 0.0);
    assert!(get_number("/wave/wave_shares/background_wait_shares/archive") > 0.0);
    let verified_bytes = get_number("/results/file_verification/verified_bytes");
    assert_eq!(verified_bytes, get_number("/results/file_verification/imported_bytes"));
    assert_eq!(run_slice(0).await.as_deref(), Some("--run-name \"test\" has been used before"));
}

#[tokio::test]
async fn density_measures_both_sizes_a_restart_and_the_whole_wave() {
    let sizes = ["density", "--entries", "5000", "--baseline-entries", "1000"];
    let timing = ["--window", "300ms", "--repetitions", "1", "--rate", "50"];
    let (report, error) = run_command(&[&sizes, &timing, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["dense"]["entry_count"], 5000);
    assert_eq!(report["wave"]["moved_object_count"], 1500);
    assert!(report["restart"]["serving_seconds"].is_f64(), "{report}");
    assert!(report["dense"]["peak_memory_bytes"].is_u64(), "{report}");
}

#[tokio::test]
async fn restore_verifies_all_groups_after_the_loss_of_all_nodes_under_load() {
    let options = ["restore", "--objects", "3000", "--rate", "20", "--max-age", "2s"];
    let (report, error) =
        run_command(&[&options, &["--window", "300ms", "--repetitions", "1"], &LOCAL_CLUSTER])
            .await;
    assert_eq!(error, None);
    let loss = &report["restore"]["loss"];
    assert!(
        loss["lost_commit_count"].as_u64() < loss["acknowledged_commit_count"].as_u64(),
        "{report}"
    );
    assert!(report["phases"][1]["uploaded_bytes"].as_u64().unwrap() > 3000 * 32, "{report}");
}

#[tokio::test]
async fn churn_replaces_groups_and_reads_their_last_version() {
    let options = ["churn", "--size", "20MB", "--turnover-time", "2", "--duration", "2"];
    let (report, error) = run_command(&[&options, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["wrong_answers"], 0);
    assert!(report["replaced_bytes"].as_u64().unwrap() > 0, "{report}");
    assert!(report["max_cost_ratio"].as_f64().unwrap() > 1.0, "{report}");
}

#[tokio::test]
async fn operations_verifies_every_call_through_rust_and_the_cli() {
    let sizes = ["--sizes", "100B,5MB", "--large-count", "3000", "--stream-mib", "8"];
    let (report, error) =
        run_command(&[&["operations", "--repeats", "1"], &sizes, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["streams"].as_array().unwrap().len(), 4);
    let rows = report["latencies"].as_array().unwrap();
    assert!(rows.iter().all(|row| row["median_ms"]["rust"].is_f64()), "{report}");
    let listing = rows.iter().rfind(|row| row["operation"] == "list all names").unwrap();
    assert_eq!(listing["dataset"], "Group of 3000 objects");
    assert!(listing["median_ms"]["cli"].is_f64(), "{listing}");
}

#[tokio::test]
async fn compression_stores_text_almost_as_compactly_as_zstd() {
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/../../Cargo.lock");
    let options = ["compression", corpus, "--sizes", "1KiB,100KB", "--objects", "20"];
    let (report, error) = run_command(&[&options, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    let rows = report["cluster"].as_array().unwrap();
    assert_eq!(rows.len(), 4);
    for row in rows {
        let ratio = row["stored_bytes"].as_f64().unwrap() / row["zstd_bytes"].as_f64().unwrap();
        assert_eq!(row["is_enabled"], ratio <= 1.15, "{row}");
    }
}

#[tokio::test]
async fn search_matches_a_brute_force_scan() {
    let options = ["search", "--items", "600", "--users", "3", "--dimensions", "64"];
    let (report, error) = run_command(&[&options, &["--duration", "200ms"], &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["measurements"][0]["recall"], 1.0);
    assert!(report["measurements"][1]["recall"].as_f64().unwrap() >= 0.95, "{report}");
}

#[tokio::test]
async fn control_plane_verifies_its_turns_through_a_zone_outage_and_a_restart() {
    let options = ["control-plane", "--nodes", "9", "--shards", "300", "--window", "1s"];
    let (report, error) = run_command(&[&options, &LOCAL_CLUSTER]).await;
    assert_eq!(error, None);
    assert_eq!(report["phases"][6]["name"], "restart of all nodes");
    assert!(report["phases"][6]["longest_turn_seconds"].as_f64() > Some(0.0), "{report}");
}
