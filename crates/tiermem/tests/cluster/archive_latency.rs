//! Placement follows the measured latency of the archive, with the default policy.

use std::time::{Duration, Instant};

use tiermem_client::{Group, Tier};

use crate::support::{TestCluster, generate_data};

const VALUE_BYTES: usize = 128 << 10;
const DAY: Duration = Duration::from_secs(86_400);
/// A leader adopts a new archive latency after 15 to 30 minutes.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(2400);

async fn wait_for_placement(group: &Group, tier: Tier) {
    let start_time = Instant::now();
    loop {
        let stat = group.stat().await.unwrap();
        let placed_bytes = if tier == Tier::Archive { stat.cold_bytes } else { stat.warm_bytes };
        if stat.tier() == tier && placed_bytes == VALUE_BYTES as u64 {
            return println!("reached {tier:?} after {:?}", start_time.elapsed());
        }
        assert!(start_time.elapsed() < ADOPTION_TIMEOUT, "expected {tier:?}: {stat:?}");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
#[ignore = "takes 41 minutes, and needs a machine on which the archive has a p99 under 29 ms"]
async fn month_old_group_sinks_to_fast_archive_and_returns_from_slow_one() {
    let mut cluster = TestCluster::start_with(|config| {
        config.archive.emulator.latency_min = Duration::from_millis(4);
        config.archive.emulator.latency_p99 = Duration::from_millis(5);
    })
    .await;
    let value = generate_data(0, VALUE_BYTES);
    let [month_old, day_old] = ["month", "day"].map(|name| cluster.client.group("user", name));
    for (group, idle_days) in [(&month_old, 30), (&day_old, 1)] {
        group.commit().put("file", value.clone()).idle_time(DAY * idle_days).await.unwrap();
    }
    wait_for_placement(&month_old, Tier::Archive).await;

    // Only the archive service restarts, so the nodes keep their configuration.
    let mut config = cluster.config().clone();
    config.archive.emulator = Default::default();
    let config_path = cluster.data_directory().join("config.generated.toml");
    std::fs::write(config_path, config.to_toml()).unwrap();
    let archive = cluster.archive_mut().unwrap();
    archive.terminate().await;
    archive.restart().await.unwrap();
    wait_for_placement(&month_old, Tier::Nvme).await;

    for (group, expected_move_count) in [(&month_old, 2), (&day_old, 0)] {
        assert_eq!(group.stat().await.unwrap().archive_move_count, expected_move_count);
        assert_eq!(group.get("file").await.unwrap(), Some(value.clone()));
    }
}
