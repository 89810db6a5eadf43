//! `tiermem demo`.

use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::support::command::{create_command, expect_success, run_command, stop_child};
use crate::support::{acquire_cluster_permit, assert_contains};

#[tokio::test]
async fn demo_shows_every_tier_and_cleans_up() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    // The demo takes only `[archive]` from the file.
    let config = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config, "policy.recall_window = '90d'").unwrap();
    let mut command = create_command(&["demo", "--config"]);
    command.arg(config.path()).env("TMPDIR", directory.path());
    let output = String::from_utf8(expect_success(run_command(command, b"").await)).unwrap();
    let expected_parts = [
        "dram    (3 NVMe copies)",
        "nvme    (1 NVMe copy + archive)",
        "month-old files: median",
        "Three NVMe copies cost",
        "from archive",
        "from dram",
        "conversations are intact",
    ];
    assert_contains(&output, &expected_parts);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn interrupted_demo_cleans_up() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    for (signal, expected_code) in [(Signal::INT, 130), (Signal::HUP, 129)] {
        // The tests may run with SIGHUP ignored, which the demo would keep.
        let mut command = tokio::process::Command::new("env");
        command.args(["--default-signal=HUP", crate::support::BINARY, "demo"]).kill_on_drop(true);
        command.env("TMPDIR", directory.path()).stdout(std::process::Stdio::piped());
        let mut demo = command.spawn().unwrap();
        let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().expect("the demo starts").contains("Importing") {}
        assert_eq!(stop_child(&mut demo, signal).await.code(), Some(expected_code));
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
