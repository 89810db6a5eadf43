//! The cost and the stability of automatic placement, in the simulation. `--nocapture` prints the
//! figures, and `TIERMEM_SEED_OFFSET=N` selects another seed.

#![cfg(debug_assertions)]

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::Rng;
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, Tier, api};
use tiermem_verify::simulation::{Cluster, ClusterOptions, SimulatedClient, run_scenario};
use tiermem_verify::workload::Store;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(86_400);
const OBJECT_BYTES: usize = 128 << 10;
const OBJECT_COUNT: usize = 4;
const GROUP_BYTES: u64 = (OBJECT_BYTES * OBJECT_COUNT) as u64;

fn create_options() -> ClusterOptions {
    let seed = std::env::var("TIERMEM_SEED_OFFSET").map_or(0, |text| text.parse().unwrap());
    let mut options = ClusterOptions::new(seed);
    options.config.nvme.scrub_interval = 7 * DAY;
    options
}

struct Fixture {
    cluster: Arc<Cluster>,
    client: SimulatedClient,
}

impl Fixture {
    fn new(cluster: Arc<Cluster>) -> Self {
        cluster.skip_deletion_audits();
        Self { client: SimulatedClient::new(cluster.clone()), cluster }
    }

    /// Overwrites `objects`, and retries while the NVMe tier is full.
    async fn write_objects(
        &self,
        group: usize,
        objects: Range<usize>,
        idle_time: Option<Duration>,
    ) -> Result<()> {
        let create_put = |index: usize| api::Put {
            name: index.to_string(),
            kind: api::Kind::Blob.into(),
            data: vec![group as u8; OBJECT_BYTES].into(),
            ..Default::default()
        };
        let request = api::CommitRequest {
            namespace: group.to_string(),
            group: "files".into(),
            puts: objects.map(create_put).collect(),
            imported: idle_time.map(|time| Imported::IdleTimeUs(time.as_micros() as u64)),
            ..Default::default()
        };
        loop {
            match self.client.commit(request.clone()).await {
                Err(error) if error.kind() == ErrorKind::TierFull => sleep(SECOND / 5).await,
                result => return Ok(result.map(drop)?),
            }
        }
    }

    async fn import_groups(&self, groups: Range<usize>, idle_days: u32) -> Result<()> {
        for group in groups {
            self.write_objects(group, 0..OBJECT_COUNT, Some(DAY * idle_days)).await?;
        }
        Ok(())
    }

    async fn touch_group(&self, group: usize) -> Result<()> {
        let objects = vec![api::ObjectRead { name: "0".into(), ..Default::default() }];
        let (namespace, name) = (group.to_string(), "files".into());
        let request = api::ReadRequest { namespace, group: name, objects, ..Default::default() };
        let data = self.client.read(request).await?.objects.remove(0).data;
        ensure!(data == vec![group as u8; OBJECT_BYTES], "group {group} has wrong data");
        Ok(())
    }

    async fn stat_groups(&self, groups: Range<usize>) -> Result<Vec<api::StatResponse>> {
        let leader = self.cluster.find_leader(1).context("the data shard has no leader")?;
        let service =
            self.cluster.get_machine(leader).get_service().context("the leader is off")?;
        let mut stats = Vec::new();
        for group in groups {
            let request = api::StatRequest { namespace: group.to_string(), group: "files".into() };
            stats.push(service.stat(DEFAULT_TENANT, &request).await?);
        }
        Ok(stats)
    }

    async fn count_moves(&self, groups: Range<usize>) -> Result<u32> {
        Ok(self.stat_groups(groups).await?.iter().map(|stat| stat.archive_move_count).sum())
    }

    /// Waits until `groups` are cold, for the archive, or warm, for NVMe.
    async fn wait_for_tier(
        &self,
        groups: Range<usize>,
        tier: Tier,
        timeout: Duration,
    ) -> Result<()> {
        let get_placed_bytes = |stat: &api::StatResponse| match tier {
            Tier::Archive => stat.cold_bytes,
            _ => stat.warm_bytes,
        };
        let start_time = Instant::now();
        loop {
            let stats = self.stat_groups(groups.clone()).await.unwrap_or_default();
            if stats.iter().map(get_placed_bytes).sum::<u64>() == GROUP_BYTES * groups.len() as u64
            {
                println!("groups {groups:?} reached {tier:?} after {:?}", start_time.elapsed());
                return Ok(());
            }
            ensure!(
                start_time.elapsed() < timeout,
                "expected {tier:?} for groups {groups:?}: {stats:?}"
            );
            sleep(SECOND).await;
        }
    }
}

#[test]
fn month_old_groups_follow_the_latency_of_the_archive() -> Result<()> {
    run_scenario(create_options(), async |cluster| {
        let fixture = Fixture::new(cluster.clone());
        cluster.archive.set_latency(4..6);
        fixture.import_groups(0..2, 30).await?;
        fixture.import_groups(2..4, 55).await?;
        fixture.import_groups(4..5, 1).await?;
        fixture.wait_for_tier(0..4, Tier::Archive, 1000 * SECOND).await?;

        // Neither a new leader nor two slow minutes bring them back.
        cluster.power_off(cluster.find_leader(1).context("the data shard has no leader")?);
        sleep(2 * SECOND).await;
        cluster.heal();
        cluster.archive.set_latency(100..200);
        sleep(120 * SECOND).await;
        assert_eq!(fixture.count_moves(0..4).await?, 4);

        fixture.wait_for_tier(0..4, Tier::Nvme, 1000 * SECOND).await?;
        assert_eq!((fixture.count_moves(0..4).await?, fixture.count_moves(4..5).await?), (8, 0));
        Ok(())
    })
}

/// Returns the moves of month-old groups that fill half of the NVMe tier, after a backfill of
/// twice their size, and after a scan of it.
fn count_displaced_groups(has_admission: bool) -> Result<(u32, u32)> {
    let (month_old, backfilled) = (0..56, 56..168);
    let mut options = create_options();
    options.config.damping.nvme_admission = has_admission;
    run_scenario(options, async |cluster| {
        let fixture = Fixture::new(cluster);
        for start in month_old.clone().step_by(8) {
            fixture.import_groups(start..start + 8, 30).await?;
            sleep(20 * SECOND).await;
        }
        fixture.import_groups(backfilled.clone(), 100).await?;
        fixture.wait_for_tier(backfilled.clone(), Tier::Archive, 60 * SECOND).await?;
        let backfill_move_count = fixture.count_moves(month_old.clone()).await?;
        sleep(30 * SECOND).await;
        for group in backfilled.clone() {
            fixture.touch_group(group).await?;
            sleep(SECOND / 2).await;
        }
        sleep(70 * SECOND).await;
        let scan_move_count = fixture.count_moves(month_old.clone()).await? - backfill_move_count;
        if has_admission {
            // A second touch promotes a group that the scan has left in the archive.
            fixture.touch_group(backfilled.end - 1).await?;
            fixture
                .wait_for_tier(backfilled.end - 1..backfilled.end, Tier::Nvme, 30 * SECOND)
                .await?;
        }
        println!("has_admission={has_admission}: moves {backfill_move_count}, {scan_move_count}");
        Ok((backfill_move_count, scan_move_count))
    })
}

#[test]
fn backfill_and_scan_leave_month_old_groups_on_nvme() -> Result<()> {
    assert_eq!(count_displaced_groups(true)?, (0, 0));
    Ok(())
}

#[test]
fn scan_displaces_month_old_groups_without_admission() -> Result<()> {
    assert!(count_displaced_groups(false)?.1 > 0);
    Ok(())
}

#[test]
fn cost_stays_near_ideal_under_steady_churn() -> Result<()> {
    const WRITE_COUNT: u32 = 600;
    let (warm, cold) = (0..160, 160..240);
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(40);
    options.config.policy.time_scale = 1800.0;
    // These are wall-clock time. On this aging clock, they are 30 minutes and the default of an hour.
    (options.config.backup.max_age, options.config.backup.retention) = (SECOND, 2 * SECOND);
    let (prices, policy) = (options.config.prices.clone(), options.config.policy.clone());
    run_scenario(options, async |cluster| {
        let fixture = Fixture::new(cluster.clone());
        fixture.import_groups(cold.clone(), 100).await?;
        for start in warm.clone().step_by(32) {
            fixture.import_groups(start..start + 32, 1).await?;
            sleep(20 * SECOND).await;
        }
        // Each step overwrites one warm object, and every fourth also a cold one.
        let fresh_count = policy.upload_delay.as_secs_f64() / policy.time_scale / 2.0;
        let fresh_bytes = fresh_count * OBJECT_BYTES as f64;
        let warm_bytes = (warm.len() as u64 * GROUP_BYTES) as f64 - fresh_bytes;
        let cold_bytes = (cold.len() as u64 * GROUP_BYTES) as f64;
        let ideal_cost = (3.0 * fresh_bytes + warm_bytes) * prices.nvme
            + (warm_bytes + cold_bytes) * prices.archive;
        let (mut ratios, mut steps) = (Vec::new(), tokio::time::interval(2 * SECOND));
        for write_index in 0..WRITE_COUNT {
            steps.tick().await;
            let draw = |range: Range<usize>| cluster.random.lock().random_range(range);
            let object = draw(0..OBJECT_COUNT);
            fixture.write_objects(draw(warm.clone()), object..object + 1, None).await?;
            if write_index % 4 == 0 {
                fixture
                    .write_objects(draw(cold.clone()), object..object + 1, Some(100 * DAY))
                    .await?;
            }
            let segment_bytes: u64 = cluster.collect_statuses().iter().map(|n| n.nvme_bytes).sum();
            let pack_bytes: u64 = cluster.archive.list_objects().iter().map(|pack| pack.size).sum();
            let cost = segment_bytes as f64 * prices.nvme + pack_bytes as f64 * prices.archive;
            ratios.push(cost / ideal_cost);
        }
        // The garbage has reached its steady level in the second half.
        let ratios = &ratios[ratios.len() / 2..];
        let mean_ratio = ratios.iter().sum::<f64>() / ratios.len() as f64;
        let max_ratio = ratios.iter().copied().fold(0.0, f64::max);
        println!("cost ratio: mean {mean_ratio:.3}, max {max_ratio:.3}");
        ensure!(
            mean_ratio <= 1.15,
            "the mean cost ratio is {mean_ratio:.3}, expected at most 1.15"
        );
        Ok(())
    })
}
