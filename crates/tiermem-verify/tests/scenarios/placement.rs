//! The calls that inspect and steer placement. The groups here are outside the checked history.

use std::time::Duration;

use anyhow::{Result, ensure};
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::{DEFAULT_TENANT, Tier, api};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};

pub const NAMESPACE: &str = "placement";

/// Five nodes on which a group leaves DRAM after 5 s and NVMe after `recall_seconds`.
pub fn create_options(recall_seconds: u64) -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    let policy = &mut options.config.policy;
    policy.time_scale = 1.0;
    policy.hot_window = Duration::from_secs(5);
    policy.upload_delay = Duration::from_secs(10);
    policy.recall_window = Duration::from_secs(recall_seconds);
    options
}

pub fn build_put(group: &str, name: &str, size: usize) -> api::CommitRequest {
    let puts =
        vec![api::Put { name: name.into(), data: vec![7; size].into(), ..Default::default() }];
    api::CommitRequest {
        namespace: NAMESPACE.into(),
        group: group.into(),
        puts,
        ..Default::default()
    }
}

pub async fn import_group(
    scenario: &Scenario,
    group: &str,
    size: usize,
    idle_seconds: u64,
) -> Result<()> {
    let imported = Some(Imported::IdleTimeUs(idle_seconds * 1_000_000));
    scenario
        .client
        .commit(api::CommitRequest { imported, ..build_put(group, "state", size) })
        .await?;
    Ok(())
}

pub async fn explain_group(scenario: &Scenario, group: &str) -> Result<api::ExplainResponse> {
    let request = api::ExplainRequest { namespace: NAMESPACE.into(), group: group.into() };
    Ok(scenario.get_service(scenario.find_leader()?)?.explain(DEFAULT_TENANT, &request).await?)
}

/// Waits until `group` is on `tier` for `reason`.
pub async fn wait_for_placement(
    scenario: &Scenario,
    group: &str,
    tier: Tier,
    reason: &str,
) -> Result<()> {
    let is_reached = async || {
        let explanation = explain_group(scenario, group).await;
        explanation.is_ok_and(|e| e.stat.unwrap_or_default().tier() == tier && e.reason == reason)
    };
    let result = wait_until(&format!("{group} is on {tier:?} for {reason}"), 10, is_reached).await;
    ensure!(result.is_ok(), "{result:?}: {:?}", explain_group(scenario, group).await);
    Ok(())
}

#[test]
fn explain_predicts_each_move_and_is_no_touch() -> Result<()> {
    run_script_with_options(create_options(30), async |scenario| {
        scenario.client.commit(build_put("trip", "state", 1000)).await?;
        let start_time = tokio::time::Instant::now();
        let first = explain_group(scenario, "trip").await?;
        ensure!(first.reason == "hot_window" && first.upload_delay_us.is_some(), "{first:?}");
        let expected = [(Tier::Dram, Tier::Nvme), (Tier::Nvme, Tier::Archive)];
        ensure!(first.moves.len() == expected.len(), "{first:?}");
        for (planned, (source, target)) in first.moves.iter().zip(expected) {
            ensure!(planned.tier() == target, "{first:?}");
            let move_time = start_time + Duration::from_micros(planned.delay_us);
            tokio::time::sleep_until(move_time - Duration::from_millis(200)).await;
            let before = explain_group(scenario, "trip").await?;
            ensure!(before.stat.unwrap_or_default().tier() == source, "{before:?}");
            sleep_seconds(2).await;
            let after = explain_group(scenario, "trip").await?;
            ensure!(after.stat.unwrap_or_default().tier() == target, "{after:?}");
        }
        let last = explain_group(scenario, "trip").await?;
        let cost = last.monthly_cost.unwrap_or_default();
        ensure!(last.reason == "idle" && last.moves.is_empty(), "{last:?}");
        ensure!(
            cost.dram + cost.nvme == 0.0 && (cost.archive - 0.023e-6).abs() < 1e-15,
            "{cost:?}"
        );
        import_group(scenario, "import", 1000, 6).await?;
        wait_for_placement(scenario, "import", Tier::Nvme, "recall_window").await
    })
}

#[test]
fn prefetch_promotes_most_recently_used_groups_within_budget() -> Result<()> {
    run_script_with_options(create_options(600), async |scenario| {
        let groups = [("c", 1000), ("large", 2500), ("a", 1000), ("b", 1500)];
        for ((group, size), age) in groups.into_iter().zip(1..) {
            import_group(scenario, group, size, 1000 * age).await?;
            wait_for_placement(scenario, group, Tier::Archive, "idle").await?;
        }
        let request = api::PrefetchRequest {
            namespace: NAMESPACE.into(),
            group: None,
            max_bytes: Some(3000),
        };
        for _ in 0..2 {
            let response = scenario
                .get_service(scenario.find_leader()?)?
                .prefetch(DEFAULT_TENANT, &request)
                .await?;
            ensure!(
                response.groups == ["c", "a"] && response.logical_bytes == 2000,
                "{response:?}"
            );
            wait_for_placement(scenario, "c", Tier::Dram, "hot_window").await?;
            wait_for_placement(scenario, "a", Tier::Dram, "hot_window").await?;
        }
        wait_for_placement(scenario, "large", Tier::Archive, "idle").await?;
        wait_for_placement(scenario, "b", Tier::Archive, "idle").await
    })
}

#[test]
fn move_to_slow_archive_never_delays_a_continuous_writer() -> Result<()> {
    const MAX_COMMIT_LATENCY: Duration = Duration::from_millis(100);
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        scenario.write_turn(0).await?;
        scenario.cluster.archive.set_latency(900..1000);
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let is_moving = std::cell::Cell::new(true);
        let write_turns = async {
            while is_moving.get() {
                tokio::time::timeout(MAX_COMMIT_LATENCY, scenario.write_turn(0)).await??;
                scenario.read(0).await?;
            }
            anyhow::Ok(())
        };
        let move_group = async {
            scenario.workload.move_group(&client, 0, Tier::Archive).await?;
            is_moving.set(false);
            Ok(())
        };
        tokio::try_join!(biased; move_group, write_turns)?;
        let migrations = scenario.cluster.collect_statuses().into_iter().flat_map(|n| n.migrations);
        let abandoned_count: u64 = migrations.map(|counts| counts.abandoned).sum();
        ensure!(abandoned_count == 0, "abandoned_count={abandoned_count}");
        Ok(())
    })
}

#[test]
fn idle_shard_promotes_a_group_once_it_has_adopted_a_higher_archive_latency() -> Result<()> {
    let mut options = create_options(3600);
    options.config.nvme.scrub_interval = Duration::from_secs(24 * 3600);
    crate::fixture::run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        import_group(scenario, "trip", 1000, 400 * 24 * 3600).await?;
        let request = api::SetOverridesRequest {
            namespace: NAMESPACE.into(),
            group: Some("trip".into()),
            target: Some(tiermem_shard::Target::Latency(Duration::from_millis(300)).into()),
            ..Default::default()
        };
        let leader = scenario.get_service(scenario.find_leader()?)?;
        leader.set_overrides(DEFAULT_TENANT, &request).await?;
        scenario.cluster.archive.set_latency(600..700);
        wait_for_placement(scenario, "trip", Tier::Archive, "idle").await?;
        let is_adopted =
            async || explain_group(scenario, "trip").await.is_ok_and(|e| e.reason != "idle");
        // The estimate needs 250 probes, and an idle node sends one in 2 s to such an archive.
        wait_until("the leader has adopted the latency", 600, is_adopted).await?;
        wait_for_placement(scenario, "trip", Tier::Nvme, "latency_target").await
    })
}
