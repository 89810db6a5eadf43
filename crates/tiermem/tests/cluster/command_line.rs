//! The data and status commands.

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use crate::support::command::{CommandLine, expect_failure, expect_success};
use crate::support::{TIMEOUT, TestCluster, assert_contains, generate_data, wait_until};

async fn start_cluster() -> (TestCluster, CommandLine) {
    let cluster = TestCluster::start().await;
    let command_line = cluster.create_command_line();
    (cluster, command_line)
}

#[tokio::test]
async fn objects_round_trip() {
    let (cluster, cli) = start_cluster().await;
    let data = generate_data(1, 5_000_000);
    expect_success(cli.run(&["put", "bela/trip/stdin"], &data).await);
    assert!(expect_success(cli.run(&["get", "bela/trip/stdin"], b"").await) == data);
    let range = cli.run(&["get", "bela/trip/stdin", "--offset=7", "--length=9"], b"").await;
    assert_eq!(expect_success(range), data[7..16]);
    cli.get_text(&["put", "bela/trip/empty"]).await;
    assert_eq!(cli.get_text(&["get", "bela/trip/empty"]).await, "");

    let path = cluster.data_directory().join("photo");
    let (file, address) = (path.to_str().unwrap(), "bela/trip/files/photo");
    cli.get_text(&["get", "bela/trip/stdin", "--output", file]).await;
    let version = cli.get_text(&["put", address, file, "--metadata", "type=a=b"]).await;
    cli.get_text(&["move", "bela/trip", "archive"]).await;
    let stat = cli.get_json(&["stat", "bela/trip"]).await;
    assert_eq!((&stat["tier"], &stat["object_count"]), (&"archive".into(), &3.into()));
    assert_eq!(stat["version"].to_string(), version.trim());
    let stat = cli.get_json(&["stat", address]).await;
    assert_eq!((&stat["kind"], &stat["metadata"]["type"]), (&"blob".into(), &"a=b".into()));
    cli.get_text(&["put", address, "--value=other", "--if-absent"]).await;
    expect_failure(cli.run(&["put", address, "--if-version=0"], b"other").await, &["version"]);
    assert!(expect_success(cli.run(&["get", address], b"").await) == data);

    let absent = cli.run(&["get", "bela/trip/absent", "--output", file], b"").await;
    expect_failure(absent, &["bela/trip/absent", "does not exist"]);
    assert!(std::fs::read(file).unwrap() == data);
    std::fs::File::create(file).unwrap().set_len((1 << 30) + 1).unwrap();
    expect_failure(cli.run(&["put", address, file], b"").await, &["1073741825", "1073741824"]);

    let mut child = cli.create_command(&["get", address]).spawn().unwrap();
    drop(child.stdout.take());
    let output = child.wait_with_output().await.unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "closed stdout: {output:?}");
}

#[tokio::test]
async fn failed_get_keeps_the_previous_output_file() {
    let (cluster, cli) = start_cluster().await;
    expect_success(cli.run(&["put", "n/g/o"], &generate_data(1, 5_000_000)).await);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("output");
    std::fs::write(&path, "previous").unwrap();
    // The limit of the file size makes a write fail in the middle of the download.
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", "trap '' XFSZ; ulimit -f 100; exec \"$@\"", "sh"]);
    command.args([env!("CARGO_BIN_EXE_tiermem"), "get", "n/g/o", "--endpoints"]);
    command.arg(cluster.endpoints().join(",")).arg("--output").arg(&path);
    expect_failure(command.output().await.unwrap(), &["cannot write", "too large"]);
    assert_eq!(std::fs::read(&path).unwrap(), b"previous");
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 1);
}

#[tokio::test]
async fn put_of_large_file_survives_crash_beyond_replay_limit() {
    let (mut cluster, cli) = start_cluster().await;
    let (data, path) = (generate_data(1, 160 << 20), cluster.data_directory().join("video"));
    std::fs::write(&path, &data).unwrap();
    let mut put = cli.create_command(&["put", "bela/trip/video", "--if-version=0"]);
    let put = put.arg(path).spawn().unwrap();
    let get_bytes = async || cluster.get_status().await.unwrap().nvme.unwrap().physical_bytes;
    let limit = 3 * tiermem_client::REPLAY_LIMIT_BYTES as u64;
    wait_until("the upload passes the replay limit", get_bytes, |bytes| *bytes > limit).await;
    cluster.kill_all();
    cluster.launch_healthy().await;
    let output = put.wait_with_output().await.unwrap();
    println!("{}", String::from_utf8_lossy(&output.stderr));
    expect_success(output);
    assert!(expect_success(cli.run(&["get", "bela/trip/video"], b"").await) == data);
}

#[tokio::test]
async fn traces_round_trip() {
    let (_cluster, cli) = start_cluster().await;
    let address = "bela/trip/calls";
    assert_eq!(cli.get_text(&["append", address, "a", "b"]).await, "0\n");
    assert_eq!(expect_success(cli.run(&["append", address], b"c\n\nd").await), b"2\n");
    assert_eq!(cli.get_text(&["tail", address]).await, "a\nb\nc\n\nd\n");
    assert_eq!(cli.get_text(&["tail", address, "-n1"]).await, "d\n");

    let lines: String = (0..12_000).map(|index| format!("{index}\n")).collect();
    expect_success(cli.run(&["append", address], lines.as_bytes()).await);
    assert!(cli.get_text(&["tail", address, "--from=5"]).await == lines);
    let record = generate_data(1, 3 << 20);
    expect_success(cli.run(&["append", address, "--whole"], &record).await);
    let too_large = cli.run(&["append", address], &vec![b'x'; (16 << 20) + 1]).await;
    expect_failure(too_large, &["16777216", "0 lines"]);
    let tail = expect_success(cli.run(&["tail", address, "-n1"], b"").await);
    assert!(tail == [&record[..], b"\n"].concat());
    expect_failure(cli.run(&["get", address], b"").await, &["tiermem tail"]);

    // Each line arrives while the input of `append` is still open.
    let mut follower =
        cli.create_command(&["tail", address, "-f", "--from=12006"]).spawn().unwrap();
    let mut appender = cli.create_command(&["append", address]).spawn().unwrap();
    let mut followed_lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    for line in ["first", "second"] {
        appender.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await.unwrap();
        let followed = timeout(TIMEOUT, followed_lines.next_line()).await.unwrap().unwrap();
        assert_eq!(followed.as_deref(), Some(line));
    }
}

#[tokio::test]
async fn listed_names_are_escaped_and_reusable() {
    let (cluster, cli) = start_cluster().await;
    let group = cluster.client.group("org/bela", "line\nbreak\x1b[2J");
    group.commit().put(r"a/b\c", "value").put("other", "").await.unwrap();
    cli.get_text(&["put", r"org\/bela/second/state", "--value=x"]).await;
    assert_eq!(cli.get_text(&["ls"]).await, "org\\/bela\n");
    assert_eq!(cli.get_text(&["ls", r"org\/bela/"]).await, "line\\nbreak\\u{1b}[2J\nsecond\n");
    let address = r"org\/bela/line\nbreak\u{1b}[2J";
    assert_eq!(cli.get_text(&["ls", address]).await, "a/b\\\\c\nother\n");
    assert_eq!(cli.get_text(&["get", &format!(r"{address}/a/b\\c")]).await, "value");

    cli.get_text(&["rm", &format!("{address}/other")]).await;
    assert_contains(&cli.get_text(&["ls", "-l", address]).await, &["state", " 5 "]);
    assert_eq!(group.stat().await.unwrap().object_count, 1);
    cli.get_text(&["rm", address]).await;
    expect_failure(cli.run(&["stat", address], b"").await, &["does not exist"]);
    expect_failure(cli.run(&["rm", r"org\/bela"], b"").await, &["--recursive"]);
    expect_failure(cli.run(&["rm", "-r", r"org\/bela/"], b"").await, &["group name is empty"]);
    assert_eq!(cli.get_text(&["ls", r"org\/bela"]).await, "second\n");
    cli.get_text(&["rm", "-r", r"org\/bela"]).await;
    assert_eq!(cli.get_text(&["ls"]).await, "");
}

#[tokio::test]
async fn status_reports_health_and_tiers() {
    let (mut cluster, cli) = start_cluster().await;
    expect_success(cli.run(&["put", "bela/trip/state"], &generate_data(1, 100_000)).await);
    let status = cli.get_json(&["status"]).await;
    assert_eq!(status["healthy"], true);
    for key in ["pending", "completed", "abandoned"] {
        assert!(status["migrations"][key].is_u64(), "{status}");
    }
    for tier in ["dram", "nvme", "archive"] {
        assert!(status["tiers"][tier]["physical_bytes"].is_u64(), "{status}");
    }
    assert!(status["tiers"]["nvme"]["physical_bytes"].as_u64().unwrap() >= 300_000, "{status}");
    assert_contains(&cli.get_text(&["status"]).await, &["healthy", "5 of 5", "MONTHLY COST"]);

    cluster.node_mut(0).kill();
    assert_contains(&cli.get_text(&["status"]).await, &["not healthy", "problem:", "node-1"]);
    assert_contains(&cli.get_text(&["node", "list"]).await, &["node-5", "unreachable"]);
    expect_failure(cli.run(&["node", "drain", "node-9"], b"").await, &["node-9"]);
    expect_failure(cli.run(&["node", "declare-lost", "node-9"], b"").await, &["node-9"]);
}

#[tokio::test]
async fn placement_commands_report_and_steer() {
    let (_cluster, cli) = start_cluster().await;
    expect_failure(cli.run(&["explain", "bela/trip"], b"").await, &["bela/trip", "does not exist"]);
    cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;
    assert_contains(
        &cli.get_text(&["explain", "bela/trip"]).await,
        &["to archive in 6", "a month"],
    );
    cli.get_text(&["move", "bela/trip", "archive"]).await;
    let explanation = cli.get_json(&["explain", "bela/trip"]).await;
    assert_eq!(explanation["tier"], "archive");
    assert_eq!(explanation["reason"], "explicit_move");

    assert_eq!(cli.get_text(&["prefetch", "bela", "--max-bytes=5"]).await, "");
    assert_eq!(cli.get_text(&["prefetch", "bela"]).await, "trip\n");
    let get_stat = async || cli.get_json(&["stat", "bela/trip"]).await;
    wait_until("the prefetched group is in DRAM", get_stat, |stat| stat["tier"] == "dram").await;
}

#[tokio::test]
async fn override_sets_targets_and_ttls() {
    let (_cluster, cli) = start_cluster().await;
    let overrides = cli.get_json(&["override", "bela", "--target=50ms", "--ttl=30d"]).await;
    assert_eq!(overrides, serde_json::json!({"target": "50ms", "ttl": "30days"}));
    expect_failure(cli.run(&["override", "bela/trip", "--ttl=1s"], b"").await, &["does not exist"]);
    expect_failure(cli.run(&["override", "bela", "--ttl=0s"], b"").await, &["ttl is 0"]);
    expect_failure(cli.run(&["override", "bela", "--target=ssd"], b"").await, &["ssd", "nvme"]);
    cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;
    expect_failure(
        cli.run(&["override", "bela/trip/state", "--ttl=1s"], b"").await,
        &["is set by a commit"],
    );
    cli.get_text(&["override", "bela/trip/state", "--target=archive"]).await;
    let explain = async || cli.get_json(&["explain", "bela/trip"]).await;
    let explanation =
        wait_until("the pin takes effect", explain, |json| json["tier"] == "archive").await;
    assert_eq!(
        (&explanation["reason"], &explanation["target_scope"]),
        (&"pinned".into(), &"object".into())
    );
    cli.get_text(&["override", "bela", "--ttl=100ms"]).await;
    let list_groups = async || cli.get_text(&["ls", "bela"]).await;
    wait_until("the group expires", list_groups, String::is_empty).await;
}

#[tokio::test]
async fn explain_names_the_target_of_each_scope_and_a_group_ttl_wins() {
    let (_cluster, cli) = start_cluster().await;
    for path in ["bela/trip/state", "bela/kept/state", "bela/short/state"] {
        cli.get_text(&["put", path, "--value=Lisbon"]).await;
    }
    let explain = async || cli.get_json(&["explain", "bela/trip"]).await;
    let scopes = [("namespace", "bela"), ("group", "bela/trip"), ("object", "bela/trip/state")];
    let targets = [
        ("dram", "dram", "pinned"),
        ("nvme", "nvme", "pinned"),
        ("1ms", "dram", "latency_target"),
        ("50ms", "nvme", "latency_target"),
        ("archive", "archive", "pinned"),
    ];
    // Each scope must override the pin to the archive that the wider one has left.
    for (scope, path) in scopes {
        for (target, tier, reason) in targets {
            cli.get_text(&["override", path, &format!("--target={target}")]).await;
            wait_until(&format!("{path} follows the target {target}"), explain, |json| {
                json["tier"] == tier && json["reason"] == reason && json["target_scope"] == scope
            })
            .await;
        }
    }
    let list_groups = async || cli.get_text(&["ls", "bela"]).await;
    cli.get_text(&["override", "bela/short", "--ttl=100ms"]).await;
    wait_until("one group expires", list_groups, |names| names == "kept\ntrip\n").await;
    cli.get_text(&["override", "bela/kept", "--ttl=never"]).await;
    cli.get_text(&["override", "bela", "--ttl=100ms"]).await;
    wait_until("the exempt group remains", list_groups, |names| names == "kept\n").await;
}

#[tokio::test]
async fn address_of_the_wrong_form_is_a_usage_error() {
    let cluster = TestCluster::start().await;
    let command_line = cluster.create_command_line();
    let cases = [
        (["put", "n/g"], 2),
        (["get", "n/g"], 2),
        (["tail", "n"], 2),
        (["append", "n/g"], 2),
        (["ls", "n/g/o"], 2),
        (["rm", "n"], 2),
        (["prefetch", "n/g/o"], 2),
        (["get", "n/g/absent"], 1),
    ];
    for (arguments, expected_code) in cases {
        let output = command_line.run(&arguments, b"").await;
        assert_eq!(output.status.code(), Some(expected_code), "{arguments:?}: {output:?}");
    }
}
