//! Trims of traces through the client and the command line.

use tiermem_client::ErrorKind;

use crate::support::command::expect_failure;
use crate::support::{TestCluster, assert_contains};

#[tokio::test]
async fn trimmed_trace_keeps_its_offsets_in_reads_and_exports() {
    let cluster = TestCluster::start().await;
    let (cli, group) = (cluster.create_command_line(), cluster.client.group("n", "g"));
    let list_records = |offsets: std::ops::Range<u64>| offsets.map(|offset| offset.to_string());
    // More records than one page of an export has.
    group.commit().put("state", "x").append("log", list_records(0..9000)).await.unwrap();
    let commit = group.commit().append("empty", list_records(0..3)).trim_to_last("empty", 0);
    commit.trim_before("log", 5).trim_before("absent", 1).await.unwrap();

    assert_eq!(group.get("log").await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    let download = group.download("log").await.unwrap().unwrap();
    download.write_to(Vec::new()).await.expect_err("a trace has no value");

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    cli.get_text(&["export", path, "--namespace=n"]).await;
    cli.get_text(&["import", path, "--namespace=copy"]).await;
    for namespace in ["n", "copy"] {
        let group = cluster.client.group(namespace, "g");
        let traces = group.read().trace("log").trace("empty").trace("absent").await.unwrap().traces;
        let offsets = traces.values().map(|t| (t.start_offset, t.first_offset, t.length));
        assert_eq!(Vec::from_iter(offsets), [(3, 3, 3), (5, 5, 9000)], "namespace={namespace}");
        assert_eq!(traces["log"].records, Vec::from_iter(list_records(5..9000)));
        let commit = group.commit().if_trace_length("empty", 3).append("empty", ["3"]);
        assert_eq!(commit.await.unwrap().first_offsets["empty"], 3);
    }

    assert_eq!(cli.get_text(&["trim", "n/g/log", "--keep=2"]).await, "8998\n");
    assert_eq!(cli.get_text(&["trim", "n/g/log", "--before=7"]).await, "8998\n");
    for start in ["--count=10", "--from=0"] {
        assert_eq!(cli.get_text(&["tail", "n/g/log", start]).await, "8998\n8999\n");
    }
    let output = cli.run(&["tail", "n/g/log", "--from=7"], b"").await;
    assert_eq!(output.stdout, b"8998\n8999\n");
    assert_contains(&String::from_utf8_lossy(&output.stderr), &["7 to 8997 have been trimmed"]);
    expect_failure(cli.run(&["trim", "n/g/log"], b"").await, &["--before"]);
    expect_failure(cli.run(&["trim", "n/g/absent", "--keep=1"], b"").await, &["does not exist"]);

    let refused = [
        (group.commit().trim_before("state", 1), ErrorKind::InvalidArgument),
        (group.commit().initial_offset("log", 1), ErrorKind::InvalidArgument),
        (
            group.commit().append("new", ["x"]).initial_offset("new", u64::MAX),
            ErrorKind::LimitExceeded,
        ),
    ];
    for (commit, expected) in refused {
        assert_eq!(commit.await.unwrap_err().kind(), expected);
    }
}

#[tokio::test]
async fn every_reachable_start_offset_can_be_imported() {
    let cluster = TestCluster::start().await;
    let (cli, group) = (cluster.create_command_line(), cluster.client.group("n", "g"));
    let commit = group.commit().append("log", ["a", "b"]).initial_offset("log", 1 << 62);
    commit.trim_to_last("log", 1).await.unwrap();
    let commit = group.commit().append("full", ["a"]).initial_offset("full", (1 << 63) - 1);
    commit.trim_to_last("full", 0).await.unwrap();
    let error = group.commit().append("full", ["b"]).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::LimitExceeded);

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    cli.get_text(&["export", path, "--namespace=n"]).await;
    cli.get_text(&["import", path, "--namespace=copy"]).await;
    let read = cluster.client.group("copy", "g").read().trace("full").trace("log");
    let traces = read.await.unwrap().traces;
    assert_eq!(Vec::from_iter(traces.values().map(|t| t.start_offset)), [1 << 63, (1 << 62) + 1]);
    assert_eq!(traces["log"].records, ["b"]);
}
