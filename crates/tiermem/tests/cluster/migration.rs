//! Reads and commits during migrations.

use futures::future::join_all;
use tiermem_client::{Kind, Put, REPLAY_LIMIT_BYTES, Tier};

use crate::support::workload::{Agent, commit_turns, run_under_load, verify_all};
use crate::support::{TestCluster, generate_data};

/// Includes every ordered pair of distinct tiers, given that it starts from DRAM.
const TIER_CYCLE: [Tier; 6] =
    [Tier::Nvme, Tier::Archive, Tier::Nvme, Tier::Dram, Tier::Archive, Tier::Dram];

#[tokio::test]
async fn commits_and_reads_stay_correct_while_groups_move() {
    let cluster = TestCluster::start().await;
    let agents = Agent::create_all(&cluster.client, 6);
    commit_turns(&agents, 1).await;
    let move_repeatedly = async |agent: &Agent| {
        for tier in TIER_CYCLE.repeat(5) {
            agent.group.move_to(tier).await.unwrap();
        }
    };
    run_under_load(&agents, async {
        join_all(agents.iter().map(move_repeatedly)).await;
    })
    .await;
    assert!(agents.iter().all(|agent| agent.turn_count() > 1));
    let status = cluster.get_status().await.unwrap();
    assert!(status.archive_traffic.unwrap().uploaded_bytes > 0);
}

#[tokio::test]
async fn move_changes_tier_but_not_version_or_content() {
    let cluster = TestCluster::start().await;
    let agents = Agent::create_all(&cluster.client, 1);
    commit_turns(&agents, 20).await;
    let group = &agents[0].group;
    let version = group.stat().await.unwrap().version;
    for tier in TIER_CYCLE {
        group.move_to(tier).await.unwrap();
        verify_all(&agents).await;
        let stat = group.stat().await.unwrap();
        assert_eq!((stat.tier(), stat.version), (tier, version));
        let expected_cold_bytes = if tier == Tier::Archive { stat.logical_bytes } else { 0 };
        assert_eq!(stat.cold_bytes, expected_cold_bytes, "tier: {tier:?}");
    }
}

#[tokio::test]
async fn unusual_names_and_values_are_identical_on_every_tier() {
    let cluster = TestCluster::start().await;
    let group = cluster.client.group("a/b%2F:..", "../ \0🙂");
    let values = [("empty", vec![]), ("\0", vec![0]), ("a/../b c", (0..=255).collect())];
    let mut commit = group.commit().append("trace", values.clone().map(|(_, data)| data));
    for (name, data) in values.clone() {
        commit = commit.put(name, data);
    }
    commit.await.unwrap();
    for tier in TIER_CYCLE {
        group.move_to(tier).await.unwrap();
        let read = group.read().objects(values.iter().map(|(name, _)| *name)).trace("trace");
        let snapshot = read.no_touch().await.unwrap();
        assert_eq!(snapshot.records("trace"), values.clone().map(|(_, data)| data));
        for (name, data) in &values {
            assert_eq!(snapshot.data(name).unwrap(), data, "{name:?} on {tier:?}");
        }
    }
}

#[tokio::test]
async fn large_streamed_value_round_trips_on_nvme_and_archive() {
    let cluster = TestCluster::start().await;
    let group = cluster.client.group("bela", "video");
    // Larger than one gRPC message, and not a multiple of the payload size.
    let data = generate_data(1, 80_000_001);
    let path = cluster.data_directory().join("clip");
    std::fs::write(&path, &data).unwrap();
    let cli = cluster.create_command_line();
    cli.get_text(&["put", "bela/video/clip", path.to_str().unwrap()]).await;
    // Within the replay limit, a source that can be read only once must succeed too.
    let prefix = data[..REPLAY_LIMIT_BYTES - 1_000_001].to_vec();
    let put = Put::from_reader(std::io::Cursor::new(prefix.clone())).kind(Kind::Blob);
    group.commit().put_with("prefix", put).await.unwrap();
    for tier in [Tier::Nvme, Tier::Archive] {
        group.move_to(tier).await.unwrap();
        assert!(group.get("prefix").await.unwrap().unwrap() == prefix, "tier: {tier:?}");
        let range = group.read().byte_range("clip", 1_048_000, 3 << 20).no_touch().await.unwrap();
        assert!(*range.data("clip").unwrap() == data[1_048_000..][..3 << 20], "tier: {tier:?}");
        let mut downloaded = Vec::new();
        group.download("clip").await.unwrap().unwrap().write_to(&mut downloaded).await.unwrap();
        assert!(downloaded == data, "tier: {tier:?}");
    }
}
