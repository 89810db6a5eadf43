//! The scrubs find damage in real files that no client reads.

use std::path::{Path, PathBuf};
use std::time::Duration;

use tiermem_client::Tier;

use crate::support::files::{find_files, list_files};
use crate::support::{TestCluster, assert_contains, generate_data, wait_until};

async fn start_cluster() -> TestCluster {
    TestCluster::start_with(|config| {
        config.dram.capacity = bytesize::ByteSize(0);
        config.scrub.metadata_interval = Duration::from_secs(1);
        config.scrub.pack_interval = Duration::from_secs(1);
        config.scrub.archive_requests_per_day = 100_000_000.try_into().unwrap();
    })
    .await
}

/// Inverts the byte at `offset`, unless the file has gone.
fn flip_byte(path: &Path, offset: u64) -> std::io::Result<()> {
    use std::os::unix::fs::FileExt;
    let (file, mut byte) = (std::fs::File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[!byte[0]], offset)
}

#[tokio::test]
async fn damaged_index_and_log_are_replaced() {
    let mut cluster = start_cluster().await;
    let group = cluster.client.group("user", "idle");
    group.commit().put("state", "value").await.unwrap();
    for (node_index, subdirectory, pattern) in [(0, "index", "/tables/"), (1, "log", ".raftlog")] {
        let directory = cluster.nodes()[node_index].data_directory().to_owned();
        let damage_files = async || {
            let mut paths = list_files(&directory.join(subdirectory));
            paths.retain(|path| path.to_string_lossy().contains(pattern));
            // A table is verified once it is complete, and only a scrub reads its last byte.
            let select_offset = |path: &PathBuf| match subdirectory {
                "index" => path.metadata().map_or(0, |file| file.len().saturating_sub(1)),
                // The header of the first frame. Any later byte may be padding.
                _ => 20,
            };
            paths.iter().filter(|path| flip_byte(path, select_offset(path)).is_ok()).count()
        };
        wait_until("a file is damaged", damage_files, |count| *count > 0).await;
        let quarantine = directory.join("quarantine");
        wait_until("the files are set aside", async || quarantine.exists(), |exists| *exists).await;
        cluster.wait_until_healthy().await.unwrap();
        let log = std::fs::read_to_string(cluster.nodes()[node_index].log_path()).unwrap();
        assert_contains(&log, &["the scrub found corrupt metadata"]);
    }
    // The two repaired nodes are now part of every quorum.
    cluster.node_mut(2).kill();
    cluster.node_mut(3).kill();
    assert_eq!(group.get("state").await.unwrap().unwrap(), "value");
}

#[tokio::test]
async fn damaged_pack_is_rebuilt_or_reported() {
    let mut cluster = start_cluster().await;
    let archive = cluster.archive().unwrap().data_directory().to_owned();
    for (seed, name, is_deleted) in
        [(1, "corrupt", false), (2, "missing", true), (3, "cold", false)]
    {
        let (group, data) = (cluster.client.group("user", name), generate_data(seed, 50_000));
        group.commit().put("state", data.clone()).await.unwrap();
        group.move_to(Tier::Archive).await.unwrap();
        if name != "cold" {
            group.move_to(Tier::Nvme).await.unwrap();
        }
        let path = find_files(&archive, &data[..32]).remove(0);
        if is_deleted {
            std::fs::remove_file(&path).unwrap();
        } else {
            flip_byte(&path, 25_000).unwrap();
        }
        let get_status = async || cluster.client.get_status().await.unwrap();
        wait_until("the damage is counted", get_status, |status| {
            let counters = status.nodes.iter().filter_map(|node| node.scrub.as_ref()?.packs);
            counters.map(|counters| counters.damaged_file_count).sum::<u64>() == seed
        })
        .await;
        if name != "cold" {
            wait_until("the pack is replaced", get_status, |status| status.healthy).await;
            group.move_to(Tier::Archive).await.unwrap();
            assert_eq!(group.get("state").await.unwrap(), Some(data));
        }
    }
    let command_line = cluster.create_command_line();
    let text = command_line.get_text(&["status"]).await;
    assert_contains(&text, &["not healthy", ".pack is damaged or missing", "3 damaged"]);
    cluster.client.group("user", "cold").delete().await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
}
