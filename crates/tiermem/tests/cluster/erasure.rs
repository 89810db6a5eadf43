//! The bytes and names of deleted objects, groups and namespaces leave the disks of all processes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use tiermem_client::{Bytes, CommitBuilder, Group, NameRange, Put, Tier};

use crate::support::command::expect_failure;
use crate::support::decoded_files::find_decoded_files;
use crate::support::files::find_files;
use crate::support::{TIMEOUT, TestCluster, generate_data, wait_until};

// No marker repeats four bytes of anything else, so LZ4 stores its first occurrence literally.
const NAMESPACE: &str = "q7Zk2WmX9vRb4TyH";
const GROUP: &str = "J5nP8cLd3GsV6fQa";
const OBJECT: &str = "x1Ue0KwM7hYo2BiC";
const METADATA: &str = "D4rN9tSj6EgA3pFz";
const PAYLOAD: &str = "m8Ol5IuR1yWq7XcT";
const OVERWRITTEN_PAYLOAD: &str = "V2bH6aZe0kJn4dLs";
const MARKERS: [&str; 6] = [NAMESPACE, GROUP, OBJECT, METADATA, PAYLOAD, OVERWRITTEN_PAYLOAD];
const SURVIVOR_COUNT: u64 = 6;

async fn start_cluster(deadline: Duration) -> TestCluster {
    TestCluster::start_with(|config| {
        // Segments are small, so that their files are reused.
        config.nvme.capacity = ByteSize::mib(64);
        config.policy.upload_delay = Duration::from_secs(2);
        config.erasure.deadline = deadline;
    })
    .await
}

/// The files of all nodes and of the archive that have `marker`, as text or as part of a key.
fn find_marker(cluster: &TestCluster, marker: &str) -> Vec<PathBuf> {
    let key_encoding: Vec<u8> = marker.bytes().map(|byte| byte + 1).collect();
    find_decoded_files(cluster.data_directory(), &[marker.as_bytes(), &key_encoding])
}

fn find_all_markers(cluster: &TestCluster) -> Vec<(&'static str, PathBuf)> {
    let find = |marker| find_marker(cluster, marker).into_iter().map(move |path| (marker, path));
    MARKERS.into_iter().flat_map(find).collect()
}

/// Waits until the search finds each marker in each kind of file that stores it.
async fn assert_markers_are_found(cluster: &TestCluster, has_log: bool) {
    let archive = cluster.archive().unwrap().data_directory();
    let classify = |path: PathBuf| {
        let has_component = |name: &&str| path.components().any(|part| part.as_os_str() == *name);
        let kind = ["segments", "index", "log"].into_iter().find(has_component);
        if path.starts_with(archive) { Some("archive") } else { kind }
    };
    let everywhere = &["segments", "archive", "index", "log"][..];
    let (payload_files, metadata_files) = everywhere.split_at(2);
    let expected_kinds = [everywhere, everywhere, metadata_files, metadata_files, payload_files];
    for (marker, expected) in MARKERS.into_iter().zip(expected_kinds) {
        let list_kinds = async || -> BTreeSet<_> {
            find_marker(cluster, marker).into_iter().filter_map(classify).collect()
        };
        wait_until(&format!("{marker} is in {expected:?}"), list_kinds, |kinds| {
            expected.iter().all(|kind| kinds.contains(kind) || (*kind == "log" && !has_log))
        })
        .await;
    }
    assert!(!find_marker(cluster, OVERWRITTEN_PAYLOAD).is_empty());
}

/// The value with `PAYLOAD` is compressible, so that only a decoded frame shows its marker.
fn create_value(marker: &str, seed: u64) -> Bytes {
    let mask = if marker == PAYLOAD { 0x3F } else { 0xFF };
    marker.bytes().chain(generate_data(seed, 20_000).iter().map(|byte| byte & mask)).collect()
}

fn create_survivor(cluster: &TestCluster, seed: u64) -> (Group, Bytes) {
    (cluster.client.group("shared", format!("survivor-{seed}")), generate_data(seed, 400_000))
}

fn list_marked_groups(cluster: &TestCluster) -> [Group; 5] {
    let names = [
        ("shared", GROUP),
        ("shared", "created-again"),
        (NAMESPACE, "cold"),
        (NAMESPACE, "warm"),
        (NAMESPACE, "hot"),
    ];
    names.map(|(namespace, name)| cluster.client.group(namespace, name))
}

async fn put_marked(group: &Group, value: Bytes) {
    group.commit().put_with(OBJECT, Put::new(value).metadata("owner", METADATA)).await.unwrap();
}

/// Puts marked groups on all tiers. They share files with much larger survivors, so that
/// compaction has no reason to rewrite those files.
async fn write_data(cluster: &TestCluster) {
    let marked = list_marked_groups(cluster);
    let write_marked =
        marked.iter().map(|group| put_marked(group, create_value(OVERWRITTEN_PAYLOAD, 1)));
    let write_survivors = (0..SURVIVOR_COUNT).map(async |seed| {
        let (group, data) = create_survivor(cluster, seed);
        group.commit().put("state", data).await.unwrap();
    });
    tokio::join!(
        futures::future::join_all(write_marked),
        futures::future::join_all(write_survivors)
    );
    for round in 0..2 {
        for group in &marked {
            let stat = async || group.stat().await.unwrap();
            wait_until("the group is uploaded", stat, |stat| stat.fresh_bytes == 0).await;
        }
        for group in marked.iter().filter(|_| round == 0) {
            put_marked(group, create_value(PAYLOAD, 2)).await;
        }
    }
    create_survivor(cluster, 0).0.move_to(Tier::Archive).await.unwrap();
    for (group, tier) in marked[2..].iter().zip([Tier::Archive, Tier::Nvme, Tier::Dram]) {
        group.move_to(tier).await.unwrap();
    }
}

/// Deletes the marked groups, of which two have just been written.
async fn delete_data(cluster: &TestCluster) {
    let marked = list_marked_groups(cluster);
    // The recorded result of a refused commit quotes the name of the object.
    let error =
        marked[0].commit().if_object_version(OBJECT, u64::MAX).delete(OBJECT).await.unwrap_err();
    assert!(error.message.contains(OBJECT), "{error}");
    for group in [&marked[0], &marked[4]] {
        group.commit().append("trace", [create_value(PAYLOAD, 3)]).await.unwrap();
    }
    marked[0].delete().await.unwrap();
    marked[1].delete().await.unwrap();
    cluster.client.delete_namespace(NAMESPACE).await.unwrap();
    for group in &marked {
        assert_eq!(group.get(OBJECT).await.unwrap(), None);
    }
    marked[1].commit().put("state", "successor").await.unwrap();
}

/// Reads the survivors from their durable copies.
async fn verify_survivors(cluster: &mut TestCluster) {
    cluster.kill_all();
    cluster.launch_healthy().await;
    for seed in 0..SURVIVOR_COUNT {
        let (group, data) = create_survivor(cluster, seed);
        assert_eq!(group.get("state").await.unwrap(), Some(data), "seed {seed}");
    }
    let successor = list_marked_groups(cluster)[1].get("state").await.unwrap();
    assert_eq!(successor.unwrap(), "successor");
}

#[tokio::test]
async fn erase_removes_all_markers_and_keeps_other_data() {
    let mut cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    write_data(&cluster).await;
    assert_markers_are_found(&cluster, true).await;
    // This moves the rows to the compressed level of the index, where the search must see them.
    cluster.client.erase_within(TIMEOUT, |_| {}).await.unwrap();
    assert_markers_are_found(&cluster, false).await;
    delete_data(&cluster).await;

    assert_eq!(command_line.get_text(&["erase", "--max-wait=120s"]).await, "erased\n");
    assert_eq!(find_all_markers(&cluster), []);
    verify_survivors(&mut cluster).await;
    assert_eq!(find_all_markers(&cluster), []);
    expect_failure(command_line.run(&["erase", "shared"], b"").await, &["--recursive"]);
}

#[tokio::test]
async fn erase_removes_deleted_objects_and_rewrites_only_their_packs() {
    let cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    let (group, data) = create_survivor(&cluster, 0);
    let upload = async || group.move_to(Tier::Archive).await.unwrap();
    put_marked(&group, create_value(OVERWRITTEN_PAYLOAD, 1)).await;
    let put_item = |commit: CommitBuilder, index| commit.put(format!("{GROUP}/{index}"), PAYLOAD);
    (0..3000).fold(group.commit().put("state", data.clone()), put_item).await.unwrap();
    upload().await;
    // The compaction of this pack would not pay.
    let large_data = generate_data(1, 3_000_000);
    group.commit().put("large", large_data.clone()).await.unwrap();
    put_marked(&group, create_value(PAYLOAD, 2)).await;
    upload().await;

    let other = cluster.client.group("shared", "other");
    other.commit().put("kept", create_value(NAMESPACE, 3)).await.unwrap();
    other.move_to(Tier::Archive).await.unwrap();
    let find_packs = |marker: &str| {
        find_decoded_files(cluster.archive().unwrap().data_directory(), &[marker.as_bytes()])
    };
    let intact_packs = find_packs(NAMESPACE);
    assert!(!intact_packs.is_empty() && !find_packs(PAYLOAD).is_empty());
    other.commit().append("trace", [PAYLOAD]).await.unwrap();
    other.commit().delete("trace").await.unwrap();

    let range = NameRange { prefix: GROUP.into(), ..NameRange::default() };
    group.commit().delete_range(range).await.unwrap();
    let address = format!("shared/{}/{OBJECT}", group.name());
    assert_eq!(command_line.get_text(&["erase", &address, "--max-wait=120s"]).await, "erased\n");
    let mut found = find_all_markers(&cluster);
    found.retain(|(marker, _)| *marker != NAMESPACE);
    assert_eq!(found, []);
    assert_eq!(find_packs(NAMESPACE), intact_packs);
    assert_eq!(group.get("state").await.unwrap(), Some(data));
    assert_eq!(group.get("large").await.unwrap(), Some(large_data));
}

#[tokio::test]
async fn erase_leaves_no_name_in_the_boundaries_of_shards() {
    let cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    for name in [GROUP, OBJECT] {
        put_marked(&cluster.client.group(NAMESPACE, name), create_value(PAYLOAD, 1)).await;
    }
    let shard = command_line.get_text(&["shard", "split", "--at", NAMESPACE]).await;
    command_line.get_text(&["shard", "split", shard.trim()]).await;
    let list_shards = async || command_line.get_text(&["shard", "list"]).await;
    wait_until("the namespace is split", list_shards, |text| text.contains(" after ")).await;

    let output = command_line.run(&["erase", NAMESPACE, "-r", "--max-wait=120s"], b"").await;
    expect_failure(output, &["the data is erased", "keeps \"x\";"]);
    assert_eq!(find_all_markers(&cluster), []);
}

#[tokio::test]
async fn erase_removes_text_from_compressed_index_blocks_and_backup_rows() {
    let cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    // LZ4 stores the repetitions as references, so no compressed block has a whole marker.
    let markers = [NAMESPACE, GROUP, OBJECT, METADATA].map(|marker| marker.repeat(8));
    let [namespace, name, object, metadata] = &markers;
    let groups = [cluster.client.group(namespace, "g"), cluster.client.group("shared", name)];
    let survivor = cluster.client.group("shared", "survivor");
    for group in groups.iter().chain([&survivor]) {
        let commit = group.commit().put_with(object, Put::new("x").metadata("owner", metadata));
        commit.put("state", "kept").await.unwrap();
    }
    cluster.client.erase_within(TIMEOUT, |_| {}).await.unwrap();
    command_line.get_text(&["backup"]).await;
    // Only the record of the entry of a commit is not compressed.
    let paths = find_files(cluster.data_directory(), metadata.as_bytes());
    assert!(paths.iter().all(|path| path.iter().any(|part| part == "segments")), "{paths:?}");
    for marker in &markers {
        let paths = find_marker(&cluster, marker);
        for directory in ["index", "buckets"] {
            let is_in_directory = |path: &PathBuf| path.iter().any(|part| part == directory);
            assert!(paths.iter().any(is_in_directory), "{marker} is only in {paths:?}");
        }
    }

    cluster.client.delete_namespace(namespace.as_str()).await.unwrap();
    groups[1].delete().await.unwrap();
    survivor.commit().delete(object).await.unwrap();
    // This increment has the keys of the deleted rows.
    command_line.get_text(&["backup"]).await;
    assert_eq!(command_line.get_text(&["erase", "--max-wait=120s"]).await, "erased\n");
    for marker in &markers {
        assert_eq!(find_marker(&cluster, marker), [] as [PathBuf; 0], "marker={marker}");
    }
    assert_eq!(survivor.get("state").await.unwrap().unwrap(), "kept");
}

#[tokio::test]
async fn erase_fails_if_a_boundary_keeps_the_common_prefix_of_erased_groups() {
    let cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    for suffix in ["a", "z"] {
        put_marked(&cluster.client.group(NAMESPACE, format!("{GROUP}/{suffix}")), "x".into()).await;
    }
    let shard = command_line.get_text(&["shard", "split", "--at", NAMESPACE]).await;
    command_line.get_text(&["shard", "split", shard.trim()]).await;
    let output = command_line.run(&["erase", NAMESPACE, "-r", "--max-wait=120s"], b"").await;
    assert_eq!(output.stdout, b"");
    expect_failure(output, &["the lower boundary of shard", GROUP]);
    let markers = BTreeSet::from_iter(find_all_markers(&cluster).into_iter().map(|found| found.0));
    assert_eq!(markers, [GROUP].into());
}

#[tokio::test]
async fn erase_warns_of_an_absent_address() {
    let cluster = TestCluster::start().await;
    let command_line = cluster.create_command_line();
    cluster.client.group("alice", "chat").commit().put("state", "value").await.unwrap();
    for (address, is_absent) in [
        ("alcie", true),
        ("alice/caht", true),
        ("alice/chat/stat", true),
        ("alice/chat/state", false),
        ("alice", false),
    ] {
        let output = command_line.run(&["erase", address, "-r", "--max-wait=120s"], b"").await;
        let diagnostics = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.stdout, b"erased\n", "{diagnostics}");
        let warning = format!("'{address}' did not exist in tenant \"default\"");
        assert_eq!(diagnostics.contains(&warning), is_absent, "{diagnostics}");
    }
}

#[tokio::test]
async fn erase_names_what_is_down_and_survives_restarts() {
    let mut cluster = start_cluster(Duration::from_secs(86_400)).await;
    write_data(&cluster).await;
    assert_markers_are_found(&cluster, true).await;
    cluster.node_mut(1).kill();
    cluster.archive_mut().unwrap().kill();
    // The node then has the deleted groups as live rows, and a copy of them in its quarantine.
    let directory = cluster.node(1).data_directory().to_owned();
    std::fs::create_dir(directory.join("quarantine")).unwrap();
    std::fs::write(directory.join("quarantine/table"), METADATA).unwrap();
    let marked = list_marked_groups(&cluster);
    for group in &marked[..2] {
        group.delete().await.unwrap();
    }
    marked[1].commit().put("state", "successor").await.unwrap();

    let command_line = cluster.create_command_line();
    let output = command_line.run(&["erase", NAMESPACE, "-r", "--max-wait=20s"], b"").await;
    let unreachable = format!("node {} is unreachable", cluster.node(1).name());
    expect_failure(output, &["not complete", &unreachable, "packs in the archive"]);

    let client = cluster.client.clone();
    let restart_all = async {
        cluster.launch_healthy().await;
        cluster.kill_all();
        cluster.launch_healthy().await;
    };
    tokio::join!(client.erase_within(2 * TIMEOUT, |_| {}), restart_all).0.unwrap();
    assert_eq!(find_all_markers(&cluster), []);
    verify_survivors(&mut cluster).await;
}

#[tokio::test]
async fn erase_waits_for_the_target_of_a_link_in_the_quarantine() {
    let (cluster, target) = (TestCluster::start().await, tempfile::tempdir().unwrap());
    let link = cluster.node(1).data_directory().join("quarantine/2/index");
    std::fs::create_dir_all(link.parent().unwrap()).unwrap();
    std::fs::write(target.path().join("table"), METADATA).unwrap();
    std::os::unix::fs::symlink(target.path(), &link).unwrap();
    let mut is_reported = false;
    let remove_reported_link = |pending: &[String]| {
        if pending.concat().contains("quarantine/2/index is a symbolic link") && !is_reported {
            is_reported = true;
            std::fs::remove_file(&link).unwrap();
        }
    };
    cluster.client.erase_within(2 * TIMEOUT, remove_reported_link).await.unwrap();
    assert!(is_reported, "the erasure ignored the target of the link");
    assert!(target.path().join("table").exists());
}

#[tokio::test]
async fn markers_leave_without_a_command() {
    let mut cluster = start_cluster(Duration::from_secs(45)).await;
    write_data(&cluster).await;
    assert_markers_are_found(&cluster, false).await;
    delete_data(&cluster).await;
    let search = async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        find_all_markers(&cluster)
    };
    wait_until("no file has a marker", search, Vec::is_empty).await;
    verify_survivors(&mut cluster).await;
}

#[tokio::test]
async fn erase_reports_a_prefix_that_only_a_boundary_keeps() {
    let cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    for name in ["carol-1", "carol-3"] {
        cluster.client.group("users", name).commit().put("object", "data").await.unwrap();
    }
    command_line.get_text(&["shard", "split", "--at", "users/carol-2"]).await;
    for (address, is_expected) in [("users/carol-1", false), ("users/carol-3", true)] {
        let output = command_line.run(&["erase", address, "--max-wait=120s"], b"").await;
        let diagnostics = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(is_expected.into()), "{diagnostics}");
        assert_eq!(diagnostics.contains("keeps \"carol-\""), is_expected, "{diagnostics}");
    }
}

/// ERASE-12
#[tokio::test]
async fn erase_without_an_address_is_not_confirmed_once_only_a_boundary_has_a_name() {
    let cluster = start_cluster(Duration::from_secs(86_400)).await;
    let command_line = cluster.create_command_line();
    let groups = ["carol-1", "carol-3", "dave"].map(|name| cluster.client.group("users", name));
    for group in &groups {
        group.commit().put("object", "data").await.unwrap();
    }
    command_line.get_text(&["shard", "split", "--at", "users/carol"]).await;
    groups[0].delete().await.unwrap();
    assert_eq!(command_line.get_text(&["erase", "--max-wait=120s"]).await, "erased\n");
    groups[1].delete().await.unwrap();
    let output = command_line.run(&["erase", "--max-wait=120s"], b"").await;
    assert_eq!(output.stdout, b"removed, except for names in shard boundaries\n");
    assert!(String::from_utf8_lossy(&output.stderr).contains("keep the start of a group name"));
}
