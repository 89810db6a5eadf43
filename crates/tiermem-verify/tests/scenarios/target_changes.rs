//! The effect of a changed or deleted target on archived data, and on the calls that follow it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::api::Target;
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::limits::MAX_OBJECT_TARGET_COUNT;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, Tier, api};
use tiermem_verify::workload::Store;

use crate::fixture::{Scenario, run_script_once, sleep_seconds, wait_until};
use crate::overrides::{create_latency, expect_error, list_objects, set_target};
use crate::placement::{NAMESPACE, build_put, create_options, explain_group, import_group};

const RECALL_SECONDS: u64 = 3600;

async fn wait_for_cold_bytes(scenario: &Scenario, group: &str, expected: u64) -> Result<()> {
    let has_cold_bytes = async || {
        let explanation = explain_group(scenario, group).await;
        explanation.is_ok_and(|e| e.stat.unwrap_or_default().cold_bytes == expected)
    };
    let result = wait_until(&format!("cold_bytes={expected}"), 30, has_cold_bytes).await;
    result.context(format!("{:?}", explain_group(scenario, group).await))
}

async fn move_to_archive(scenario: &Scenario, group: &str) -> Result<()> {
    let (namespace, tier) = (NAMESPACE.into(), Tier::Archive.into());
    Ok(scenario
        .client
        .move_group(api::MoveRequest { namespace, group: group.into(), tier })
        .await?)
}

async fn read_object(scenario: &Scenario, group: &str, name: &str) -> Result<()> {
    let objects = vec![api::ObjectRead { name: name.into(), ..Default::default() }];
    let (namespace, group) = (NAMESPACE.into(), group.into());
    let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
    Ok(scenario.client.read(request).await.map(drop)?)
}

/// Imports `file_count` blobs of 1 MB that are past the recall window. No working set includes them.
async fn import_old_files(scenario: &Scenario, group: &str, file_count: u64) -> Result<()> {
    for index in 0..file_count {
        let mut request = build_put(group, &index.to_string(), 1_000_000);
        request.puts[0].set_kind(api::Kind::Blob);
        request.imported = Some(Imported::IdleTimeUs(2 * RECALL_SECONDS * 1_000_000));
        scenario.client.commit(request).await?;
    }
    Ok(())
}

#[test]
fn recent_object_returns_after_the_removal_of_its_archive_pin() -> Result<()> {
    run_script_once(create_options(RECALL_SECONDS), async |scenario| {
        import_group(scenario, "a", 1000, 2 * RECALL_SECONDS).await?;
        set_target(scenario, &["a", "state"], Target::from_pin(Tier::Archive)).await?;
        scenario.client.commit(build_put("a", "photo", 20_000)).await?;
        scenario.client.commit(build_put("a", "note", 10)).await?;
        set_target(scenario, &["a", "photo"], Target::from_pin(Tier::Archive)).await?;
        wait_for_cold_bytes(scenario, "a", 21_000).await?;
        sleep_seconds(5).await;
        set_target(scenario, &["a", "photo"], Target::default()).await?;
        wait_for_cold_bytes(scenario, "a", 1000).await
    })
}

#[test]
fn large_group_returns_with_the_commits_under_its_archive_pin() -> Result<()> {
    const FILE_COUNT: u64 = 17;
    let mut options = create_options(RECALL_SECONDS);
    options.config.nvme.capacity = bytesize::ByteSize::mb(200);
    run_script_once(options, async |scenario| {
        // Unlike a state, a large blob is not in the working set, so it stays in the archive.
        let mut request = build_put("a", "old", 1_000_000);
        request.puts[0].set_kind(api::Kind::Blob);
        request.imported = Some(Imported::IdleTimeUs(2 * RECALL_SECONDS * 1_000_000));
        scenario.client.commit(request).await?;
        set_target(scenario, &[], Target::from_pin(Tier::Archive)).await?;
        wait_for_cold_bytes(scenario, "a", 1_000_000).await?;
        for index in 0..FILE_COUNT {
            let mut request = build_put("a", &index.to_string(), 1_000_000);
            request.puts[0].set_kind(api::Kind::Blob);
            scenario.client.commit(request).await?;
        }
        wait_for_cold_bytes(scenario, "a", (1 + FILE_COUNT) * 1_000_000).await?;
        set_target(scenario, &[], Target::default()).await?;
        wait_for_cold_bytes(scenario, "a", 1_000_000).await
    })
}

#[test]
fn large_group_with_a_former_archive_pin_returns_with_its_working_set() -> Result<()> {
    const FILE_COUNT: u64 = 17;
    let mut options = create_options(RECALL_SECONDS);
    options.config.nvme.capacity = bytesize::ByteSize::mb(200);
    run_script_once(options, async |scenario| {
        set_target(scenario, &[], Target::from_pin(Tier::Archive)).await?;
        import_old_files(scenario, "a", FILE_COUNT).await?;
        import_group(scenario, "a", 1000, 2 * RECALL_SECONDS).await?;
        wait_for_cold_bytes(scenario, "a", 1000 + FILE_COUNT * 1_000_000).await?;
        set_target(scenario, &[], Target::default()).await?;
        sleep_seconds(5).await;
        read_object(scenario, "a", "0").await?;
        wait_for_cold_bytes(scenario, "a", (FILE_COUNT - 1) * 1_000_000).await
    })
}

#[test]
fn calls_use_the_current_pin_of_a_large_namespace() -> Result<()> {
    const GROUP_COUNT: usize = 3000;
    let mut options = create_options(RECALL_SECONDS);
    options.config.split.automatic = false;
    options.config.policy.upload_delay = Duration::from_secs(RECALL_SECONDS);
    run_script_once(options, async |scenario| {
        let names = Vec::from_iter((0..GROUP_COUNT).map(|index| format!("{index:04}")));
        for page in names.chunks(100) {
            let commits = page.iter().map(|name| scenario.client.commit(build_put(name, "o", 1)));
            futures::future::try_join_all(commits).await?;
        }
        let (pin, last) = (Target::from_pin(Tier::Nvme), &names[GROUP_COUNT - 1]);
        set_target(scenario, &[], pin).await?;
        expect_error(move_to_archive(scenario, last).await, ErrorKind::Conflict)?;
        sleep_seconds(5).await;
        set_target(scenario, &[], Target::default()).await?;
        ensure!(explain_group(scenario, &names[GROUP_COUNT - 2]).await?.target.is_none());
        move_to_archive(scenario, last).await?;
        sleep_seconds(5).await;
        let explanation = explain_group(scenario, last).await?;
        ensure!(explanation.reason == "explicit_move", "{explanation:?}");

        set_target(scenario, &[], Target::from_pin(Tier::Archive)).await?;
        let request = api::PrefetchRequest { namespace: NAMESPACE.into(), ..Default::default() };
        let service = scenario.get_service(scenario.find_leader()?)?;
        let groups = service.prefetch(DEFAULT_TENANT, &request).await?.groups;
        ensure!(groups.is_empty(), "the prefetch has touched {} pinned groups", groups.len());
        Ok(())
    })
}

/// Gives the last objects of a large range in `group` the `targets`, and deletes that range.
async fn delete_targeted_range(scenario: &Scenario, group: &str, targets: &[Target]) -> Result<()> {
    let names = Vec::from_iter((0..9000).map(|index| format!("turn/{index:04}")));
    let mut request = build_put(group, "state", 1);
    request.puts.extend(names.iter().flat_map(|name| build_put(group, name, 1).puts));
    scenario.client.commit(request).await?;
    for (name, target) in names.iter().rev().zip(targets) {
        set_target(scenario, &[group, name], *target).await?;
    }
    let delete_ranges = vec![api::NameRange { prefix: "turn/".into(), ..Default::default() }];
    let request = api::CommitRequest { delete_ranges, ..build_put(group, "state", 1) };
    Ok(scenario.client.commit(request).await.map(drop)?)
}

#[test]
fn targets_of_deleted_objects_refuse_no_call() -> Result<()> {
    let mut options = create_options(RECALL_SECONDS);
    options.config.split.automatic = false;
    run_script_once(options, async |scenario| {
        delete_targeted_range(scenario, "a", &[Target::from_pin(Tier::Nvme)]).await?;
        move_to_archive(scenario, "a").await?;
        let targets = Vec::from_iter((0..MAX_OBJECT_TARGET_COUNT).map(|i| create_latency(10 + i)));
        delete_targeted_range(scenario, "b", &targets).await?;
        set_target(scenario, &["b", "state"], Target::from_pin(Tier::Nvme)).await
    })
}

#[test]
fn refused_move_keeps_the_touch_of_an_earlier_read() -> Result<()> {
    let mut options = create_options(RECALL_SECONDS);
    options.config.dram.capacity = bytesize::ByteSize::kb(20);
    run_script_once(options, async |scenario| {
        import_group(scenario, "a", 20_000, 2 * RECALL_SECONDS).await?;
        wait_for_cold_bytes(scenario, "a", 20_000).await?;
        // The move is refused, because the group exceeds the DRAM tier.
        let (namespace, tier) = (NAMESPACE.into(), Tier::Dram.into());
        let request = api::MoveRequest { namespace, group: "a".into(), tier };
        let service = scenario.get_service(scenario.find_leader()?)?;
        ensure!(list_objects(scenario, "a").await? == ["state"]);
        let result = service.move_group(DEFAULT_TENANT, &request).await;
        expect_error(result.map(drop).map_err(Into::into), ErrorKind::TierFull)?;
        wait_for_cold_bytes(scenario, "a", 0).await
    })
}

/// PLACEMENT-25
#[test]
fn object_that_was_read_under_its_archive_pin_returns_after_the_removal() -> Result<()> {
    run_script_once(create_options(RECALL_SECONDS), async |scenario| {
        import_old_files(scenario, "a", 2).await?;
        for name in ["0", "1"] {
            set_target(scenario, &["a", name], Target::from_pin(Tier::Archive)).await?;
        }
        scenario.client.commit(build_put("a", "state", 10)).await?;
        wait_for_cold_bytes(scenario, "a", 2_000_000).await?;
        read_object(scenario, "a", "0").await?;
        sleep_seconds(5).await;
        let stat = explain_group(scenario, "a").await?.stat.unwrap_or_default();
        ensure!(stat.cold_bytes == 2_000_000, "the read has promoted a pinned object: {stat:?}");
        for name in ["0", "1"] {
            set_target(scenario, &["a", name], Target::default()).await?;
        }
        wait_for_cold_bytes(scenario, "a", 1_000_000).await
    })
}

/// PLACEMENT-24 and PLACEMENT-25
#[test]
fn reads_before_and_just_after_the_removal_of_a_namespace_pin_promote_their_objects() -> Result<()>
{
    const FILE_COUNT: u64 = 19;
    let mut options = create_options(RECALL_SECONDS);
    options.config.nvme.capacity = bytesize::ByteSize::mb(200);
    options.config.split.automatic = false;
    run_script_once(options, async |scenario| {
        import_old_files(scenario, "last", FILE_COUNT).await?;
        wait_for_cold_bytes(scenario, "last", FILE_COUNT * 1_000_000).await?;
        // The garbage queue refreshes these empty groups before the last one.
        let names = Vec::from_iter((0..3000).map(|index| format!("{index:04}")));
        for page in names.chunks(100) {
            let build_commit =
                |name: &String| api::CommitRequest { puts: vec![], ..build_put(name, "", 0) };
            let commits = page.iter().map(|name| scenario.client.commit(build_commit(name)));
            futures::future::try_join_all(commits).await?;
        }
        set_target(scenario, &[], Target::from_pin(Tier::Archive)).await?;
        sleep_seconds(10).await;
        read_object(scenario, "last", "0").await?;
        sleep_seconds(5).await;
        let stat = explain_group(scenario, "last").await?.stat.unwrap_or_default();
        ensure!(stat.cold_bytes == FILE_COUNT * 1_000_000, "the pin has not held: {stat:?}");
        set_target(scenario, &[], Target::default()).await?;
        read_object(scenario, "last", "1").await?;
        sleep_seconds(5).await;
        wait_for_cold_bytes(scenario, "last", (FILE_COUNT - 2) * 1_000_000).await
    })
}

/// PLACEMENT-26
#[test]
fn earlier_target_of_a_long_trace_does_not_end_a_move() -> Result<()> {
    let mut options = create_options(RECALL_SECONDS);
    options.config.split.automatic = false;
    run_script_once(options, async |scenario| {
        for _ in 0..300 {
            let appends = vec![api::Append { name: "calls".into(), records: vec!["call".into()] }];
            let request = api::CommitRequest { appends, puts: vec![], ..build_put("a", "", 0) };
            scenario.client.commit(request).await?;
        }
        for batch in 0..3 {
            let mut request = build_put("deleted", "state", 0);
            let names = (0..9000).map(|index| format!("{batch}/{index}"));
            request.puts.extend(names.flat_map(|name| build_put("deleted", &name, 0).puts));
            scenario.client.commit(request).await?;
        }
        sleep_seconds(5).await;
        let deletion =
            api::CommitRequest { delete_group: true, puts: vec![], ..build_put("deleted", "", 0) };
        scenario.client.commit(deletion).await?;
        set_target(scenario, &["a", "calls"], Target::from_pin(Tier::Archive)).await?;
        let (namespace, tier) = (NAMESPACE.into(), Tier::Nvme.into());
        scenario.client.move_group(api::MoveRequest { namespace, group: "a".into(), tier }).await?;
        sleep_seconds(10).await;
        let explanation = explain_group(scenario, "a").await?;
        ensure!(explanation.reason == "explicit_move", "{explanation:?}");
        Ok(())
    })
}
