//! Compression with the default configuration, as the command line shows it.

use tiermem_client::{Bytes, Put, Tier};

use crate::support::{TestCluster, assert_contains};

#[tokio::test]
async fn json_is_stored_compressed_and_survives_an_export_and_a_crash() {
    let mut cluster = TestCluster::start().await;
    let (group, command_line) =
        (cluster.client.group("bela", "trip"), cluster.create_command_line());
    let format_line =
        |index| format!("{{\"role\": \"tool\", \"call\": {index}, \"result\": \"Lisbon\"}}\n");
    let lines = Vec::from_iter((0..100_000).map(format_line));
    let document = Bytes::from(lines.concat());
    let upload = Put::from_reader(std::io::Cursor::new(document.clone())).text("flights");
    group
        .commit()
        .put_with("document", upload)
        .append("calls", lines[..50].to_vec())
        .await
        .unwrap();

    let directory = tempfile::tempdir().unwrap();
    let export_path = directory.path().join("export");
    command_line.get_text(&["export", export_path.to_str().unwrap()]).await;
    group.delete().await.unwrap();
    command_line.get_text(&["import", export_path.to_str().unwrap()]).await;
    group.move_to(Tier::Archive).await.unwrap();
    cluster.kill_all();
    cluster.launch_healthy().await;

    for arguments in [&["status"][..], &["explain", "bela/trip"]] {
        assert_contains(&command_line.get_text(arguments).await, &["MiB logical", "KiB stored"]);
        let report = command_line.get_json(arguments).await;
        let [logical, stored] =
            ["logical_bytes", "stored_bytes"].map(|key| report[key].as_u64().unwrap());
        assert!(logical > document.len() as u64 && (1..logical / 10).contains(&stored), "{report}");
    }
    let snapshot =
        group.read().byte_range("document", 1_000_000, 99_999).trace("calls").await.unwrap();
    assert!(snapshot.data("document").unwrap() == &document[1_000_000..1_099_999]);
    assert_eq!(snapshot.records("calls"), &lines[..50]);
    let hit = group.search().text("flights").await.unwrap().hits.remove(0);
    assert!(hit.object.unwrap().data == document);
    assert!(group.get("document").await.unwrap() == Some(document));
}
