//! A copy of the directories of a cluster runs on the archive of its original.

use std::path::Path;
use std::process::Command;

use tiermem_client::{Client, Tier};
use tiermem_launcher::{ClusterOptions, LocalCluster};

use crate::support::command::{CommandLine, expect_failure};
use crate::support::{BINARY, TIMEOUT, TestCluster, assert_contains, generate_data, wait_until};

async fn archive_group(client: &Client, index: u64) {
    let group = client.group("drill", index.to_string());
    group.commit().put("value", generate_data(index, 4096)).await.unwrap();
    group.move_to(Tier::Archive).await.unwrap();
}

async fn verify_group(client: &Client, index: u64) {
    let snapshot = client.group("drill", index.to_string()).read().object("value").await.unwrap();
    assert_eq!(snapshot.data("value").unwrap(), &generate_data(index, 4096));
}

async fn wait_for_warning(command_line: &CommandLine, expected_command: &str) {
    let get_status = async || command_line.get_text(&["status"]).await;
    let has_warning = |text: &String| text.contains(expected_command);
    let text = wait_until("the status names the command", get_status, has_warning).await;
    assert_contains(&text, &["leak", "erasure in the archive is held"]);
}

/// Leaves out the markers of the sequence number, and the empty objects: the probe, and the tombstone of
/// each upload that has timed out. Each file contains the key and the size of its object.
fn count_archive_objects(directory: &Path) -> usize {
    let files = directory.join("archive/buckets/tiermem").read_dir().unwrap();
    let objects = files.filter_map(|file| std::fs::read(file.unwrap().path()).ok());
    let is_counted = |text: &str| !text.contains("/sequence/") && !text.contains(r#""size":0,"#);
    objects.filter(|data| is_counted(&String::from_utf8_lossy(data))).count()
}

#[tokio::test]
async fn restore_drill_keeps_the_packs_of_the_original() {
    let mut original = TestCluster::start_uncached().await;
    let (directory, client) = (original.data_directory().to_owned(), original.client.clone());
    let command_line = original.create_command_line();
    archive_group(&client, 0).await;
    original.stop().await;
    let copy_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("cp");
    command.arg("-a").arg(directory.join(".")).arg(copy_directory.path());
    assert!(command.status().unwrap().success());
    let archive_path = copy_directory.path().join("archive");
    std::fs::remove_dir_all(&archive_path).unwrap();
    std::os::unix::fs::symlink(directory.join("archive"), archive_path).unwrap();

    // The copy has the ports of the original and starts first, so only its files show what it is.
    let data_directory = Some(copy_directory.path().to_owned());
    let options = ClusterOptions { data_directory, ..ClusterOptions::new(BINARY) };
    let mut copy = LocalCluster::start(options).await.unwrap();
    wait_for_warning(&command_line, "tiermem archive take-ownership").await;
    copy.stop().await;
    original.launch_healthy().await;
    archive_group(&client, 1).await;
    original.stop().await;

    copy.launch().await.unwrap();
    copy.wait_until_healthy().await.unwrap();
    let copy_client = copy.create_client().with_timeout(TIMEOUT);
    verify_group(&copy_client, 0).await;
    archive_group(&copy_client, 2).await;
    command_line.get_text(&["rm", "drill/0/value"]).await;
    let claims = command_line.get_json(&["archive", "claims"]).await;
    let arguments = ["archive", "forget", claims[1]["id"].as_str().unwrap()];
    expect_failure(command_line.run(&arguments, b"").await, &["this cluster is a copy"]);
    copy.stop().await;

    original.launch_healthy().await;
    wait_for_warning(&command_line, "tiermem archive forget").await;
    let hold_id = command_line.get_text(&["archive", "hold"]).await;
    let expected = ["owner", "copy", "hold", hold_id.trim()];
    assert_contains(&command_line.get_text(&["archive", "claims"]).await, &expected);
    let claims = command_line.get_json(&["archive", "claims"]).await;
    for claim in &claims.as_array().unwrap()[1..] {
        command_line.get_text(&["archive", "forget", claim["id"].as_str().unwrap()]).await;
    }
    let count_objects = async || count_archive_objects(&directory);
    wait_until("two packs and one claim remain", count_objects, |count| *count == 3).await;
    command_line.get_text(&["archive", "take-ownership"]).await;
    assert!(!command_line.get_text(&["status"]).await.contains("tiermem archive forget"));
    for index in 0..2 {
        verify_group(&client, index).await;
    }
}
