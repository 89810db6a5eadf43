//! Targets, pins and TTLs. The groups here are outside the checked history.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_config::PlacementTarget;
use tiermem_proto::api::Target;
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind, Tier, api};
use tiermem_verify::simulation::ArchiveFaults;
use tiermem_verify::workload::Store;
use tokio::time::Instant;

use crate::fixture::{Scenario, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::{
    NAMESPACE, build_put, create_options, explain_group, import_group, wait_for_placement,
};

/// `path` is empty for the namespace, or else names a group and optionally an object.
async fn set_overrides(
    scenario: &Scenario,
    path: &[&str],
    target: Option<Target>,
    ttl_seconds: Option<u64>,
) -> Result<()> {
    let get_name = |index: usize| path.get(index).map(|name| name.to_string());
    let request = api::SetOverridesRequest {
        call_id: 0,
        namespace: NAMESPACE.into(),
        group: get_name(0),
        object: get_name(1),
        request_id: None,
        if_version: None,
        target,
        ttl_us: ttl_seconds.map(|seconds| seconds * 1_000_000),
    };
    scenario.get_service(scenario.find_leader()?)?.set_overrides(DEFAULT_TENANT, &request).await?;
    Ok(())
}

pub async fn set_target(scenario: &Scenario, path: &[&str], target: Target) -> Result<()> {
    set_overrides(scenario, path, Some(target), None).await
}

pub fn create_latency(milliseconds: u64) -> Target {
    Target::from_latency(Duration::from_millis(milliseconds))
}

/// Reads a whole group, which touches it.
pub async fn list_objects(scenario: &Scenario, group: &str) -> Result<Vec<String>> {
    let (namespace, ranges) = (NAMESPACE.into(), vec![api::RangeRead::default()]);
    let request = api::ReadRequest { namespace, group: group.into(), ranges, ..Default::default() };
    let objects = scenario.client.read(request).await?.ranges.remove(0).objects;
    Ok(objects.into_iter().map(|object| object.name).collect())
}

pub fn expect_error(result: Result<()>, kind: ErrorKind) -> Result<()> {
    let actual = result.as_ref().err().and_then(|error| error.downcast_ref().map(Error::kind));
    ensure!(actual == Some(kind), "expected {kind:?}, but got {result:?}");
    Ok(())
}

pub async fn replace_leader(scenario: &Scenario) -> Result<()> {
    let previous = scenario.find_leader()?;
    scenario.cluster.power_off(previous);
    let is_replaced = async || scenario.find_leader().is_ok_and(|leader| leader != previous);
    wait_until("another node leads", 10, is_replaced).await
}

#[test]
fn targets_take_effect_without_touch_and_survive_leader_change() -> Result<()> {
    run_script_with_options(create_options(600), async |scenario| {
        import_group(scenario, "a", 1000, 1000).await?;
        import_group(scenario, "b", 1000, 1000).await?;
        wait_for_placement(scenario, "b", Tier::Archive, "idle").await?;
        set_target(scenario, &[], create_latency(50)).await?;
        wait_for_placement(scenario, "b", Tier::Nvme, "latency_target").await?;
        set_target(scenario, &["a"], Target::from_pin(Tier::Archive)).await?;
        wait_for_placement(scenario, "a", Tier::Archive, "pinned").await?;
        set_target(scenario, &["a", "state"], Target::from_pin(Tier::Dram)).await?;
        set_target(scenario, &["b"], create_latency(1)).await?;
        for has_new_leader in [false, true] {
            wait_for_placement(scenario, "a", Tier::Dram, "pinned").await?;
            wait_for_placement(scenario, "b", Tier::Dram, "latency_target").await?;
            sleep_seconds(12).await;
            let explanation = explain_group(scenario, "a").await?;
            let stat = explanation.stat.unwrap_or_default();
            ensure!(
                stat.dram_move_count == 1
                    && stat.idle_time_us > 1_000_000_000
                    && explanation.moves.is_empty()
                    && explanation.target_scope == "object"
                    && explanation.monthly_cost.unwrap_or_default().dram > 0.0,
                "{explanation:?}"
            );
            if !has_new_leader {
                replace_leader(scenario).await?;
            }
        }
        let (namespace, tier) = (NAMESPACE.into(), Tier::Nvme.into());
        let request = api::MoveRequest { namespace, group: "a".into(), tier };
        let result = scenario.client.move_group(request).await;
        expect_error(result.map_err(Into::into), ErrorKind::Conflict)?;
        set_target(scenario, &["a", "state"], Target::default()).await?;
        set_target(scenario, &["b"], Target::default()).await?;
        wait_for_placement(scenario, "a", Tier::Archive, "pinned").await?;
        wait_for_placement(scenario, "b", Tier::Nvme, "latency_target").await
    })
}

#[test]
fn touches_do_not_promote_beyond_kind_target() -> Result<()> {
    let mut options = create_options(600);
    options.config.policy.targets.blob = Some(PlacementTarget::Archive);
    run_script_with_options(options, async |scenario| {
        let mut request = build_put("a", "photo", 1000);
        request.puts[0].set_kind(api::Kind::Blob);
        for _ in 0..2 {
            scenario.client.commit(request.clone()).await?;
            for _ in 0..20 {
                ensure!(list_objects(scenario, "a").await? == ["photo"]);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            let stat = explain_group(scenario, "a").await?.stat.unwrap_or_default();
            let actual = (stat.tier(), stat.cold_bytes, stat.archive_move_count);
            ensure!(actual == (Tier::Archive, 1000, 1), "{stat:?}");
        }
        scenario.client.commit(build_put("a", "state", 1000)).await?;
        wait_for_placement(scenario, "a", Tier::Dram, "hot_window").await
    })
}

#[test]
fn slow_target_demotes_before_recall_window_ends() -> Result<()> {
    run_script_with_options(create_options(62 * 86_400), async |scenario| {
        import_group(scenario, "a", 500_000, 3600).await?;
        wait_for_placement(scenario, "a", Tier::Nvme, "recall_window").await?;
        set_target(scenario, &["a"], create_latency(1000)).await?;
        wait_for_placement(scenario, "a", Tier::Archive, "idle").await
    })
}

#[test]
fn pin_to_full_tier_is_refused_and_eviction_keeps_pins() -> Result<()> {
    let mut options = create_options(3600);
    options.config.dram.capacity = ByteSize::kb(100);
    options.config.policy.upload_delay = Duration::from_secs(3600);
    run_script_with_options(options, async |scenario| {
        for (group, size) in [("a", 18_000), ("b", 18_000), ("c", 18_000), ("large", 30_000)] {
            import_group(scenario, group, size, 100).await?;
        }
        let dram = Target::from_pin(Tier::Dram);
        expect_error(set_target(scenario, &["large"], dram).await, ErrorKind::TierFull)?;
        expect_error(set_target(scenario, &[], dram).await, ErrorKind::TierFull)?;
        set_target(scenario, &["a"], dram).await?;
        set_target(scenario, &["b"], dram).await?;
        expect_error(set_target(scenario, &["c"], dram).await, ErrorKind::TierFull)?;
        ensure!(explain_group(scenario, "c").await?.target.is_none());
        set_target(scenario, &["b"], Target::default()).await?;
        sleep_seconds(1).await;
        set_target(scenario, &["c"], dram).await?;

        scenario.cluster.archive.set_faults(ArchiveFaults { is_full: true, ..Default::default() });
        let result = set_target(scenario, &["b"], Target::from_pin(Tier::Archive)).await;
        expect_error(result, ErrorKind::TierFull)?;
        for index in 0..200 {
            if import_group(scenario, &format!("filler-{index}"), 250_000, 10).await.is_err() {
                break;
            }
        }
        let result = set_target(scenario, &["b"], Target::from_pin(Tier::Nvme)).await;
        expect_error(result, ErrorKind::TierFull)?;
        scenario.cluster.archive.set_faults(ArchiveFaults::default());
        sleep_seconds(30).await;
        let stat = explain_group(scenario, "a").await?.stat.unwrap_or_default();
        ensure!(stat.tier() == Tier::Dram && stat.archive_move_count == 0, "{stat:?}");
        Ok(())
    })
}

#[test]
fn ttl_deletes_whole_group_after_its_latest_commit() -> Result<()> {
    for changes_leader in [false, true] {
        run_script_with_options(create_options(600), async |scenario| {
            set_overrides(scenario, &[], None, Some(10)).await?;
            let start_time = Instant::now();
            let wait_for_second =
                |second| tokio::time::sleep_until(start_time + Duration::from_secs(second));
            scenario.client.commit(build_put("a", "first", 1000)).await?;
            scenario.client.commit(build_put("longer", "first", 1000)).await?;
            set_overrides(scenario, &["longer"], None, Some(100)).await?;
            wait_for_second(8).await;
            scenario.client.commit(build_put("a", "second", 1000)).await?;
            let commit_time = Instant::now();
            if changes_leader {
                replace_leader(scenario).await?;
            }
            // The TTL starts once a leader has stamped the commit.
            let max_delay_us = 1_500_000 + commit_time.elapsed().as_micros() as u64;
            for second in [12, 17] {
                wait_for_second(second).await;
                ensure!(list_objects(scenario, "a").await? == ["first", "second"]);
            }
            let delay_us = explain_group(scenario, "a").await?.expiry_delay_us;
            ensure!(delay_us.is_some_and(|delay_us| delay_us < max_delay_us), "{delay_us:?}");
            wait_for_second(20).await;
            ensure!(list_objects(scenario, "a").await?.is_empty());
            ensure!(list_objects(scenario, "longer").await? == ["first"]);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn commit_beats_planned_expiry() -> Result<()> {
    run_script_with_options(create_options(600), async |scenario| {
        scenario.client.commit(build_put("a", "first", 1000)).await?;
        let breakpoint = scenario.breakpoints.set("Expiry.before_proposal");
        set_overrides(scenario, &["a"], None, Some(3)).await?;
        let hit = breakpoint.wait_for_hit().await?;
        scenario.client.commit(build_put("a", "second", 1000)).await?;
        drop(hit);
        sleep_seconds(2).await;
        ensure!(list_objects(scenario, "a").await? == ["first", "second"]);
        sleep_seconds(2).await;
        ensure!(list_objects(scenario, "a").await?.is_empty());
        Ok(())
    })
}
