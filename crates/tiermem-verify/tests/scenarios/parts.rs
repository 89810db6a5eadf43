//! Groups that stay on NVMe while their old parts are only in the archive.

use anyhow::{Context, Result, ensure};
use tiermem_proto::{DEFAULT_TENANT, Kind, Tier, api};
use tiermem_verify::history::Commit;
use tiermem_verify::workload::Store;

use crate::fixture::{Scenario, VALUE_BYTES, run_script_with_options, sleep_seconds, wait_until};
use crate::placement::{NAMESPACE, build_put, create_options, explain_group, wait_for_placement};

const RECALL_SECONDS: u64 = 30;
const OLD_RECORD_COUNT: u64 = 5;
/// No upload merges such records, so each ages by itself.
const RECORD_BYTES: u64 = tiermem_shard::trace_merging::MAX_SOURCE_BYTES as u64 + 1;
const OLD_BYTES: u64 = OLD_RECORD_COUNT * RECORD_BYTES;

async fn wait_for_cold_bytes(
    scenario: &Scenario,
    timeout_seconds: u64,
    expected: u64,
) -> Result<()> {
    let has_cold_bytes = async || {
        // This read keeps the group, its objects and its last record on NVMe.
        let _ = scenario.workload.read(&*scenario.client, 0, Some(1), true).await;
        sleep_seconds(1).await;
        scenario
            .stat_group(0)
            .await
            .is_ok_and(|s| s.cold_bytes == expected && s.tier() != Tier::Archive)
    };
    let result =
        wait_until(&format!("cold_bytes={expected}"), timeout_seconds, has_cold_bytes).await;
    result.context(format!("{:?}", scenario.stat_group(0).await))
}

/// Runs `script` once the old records of the active group 0 are cold.
fn run_with_cold_records(script: impl AsyncFn(&Scenario) -> Result<()>) -> Result<()> {
    run_script_with_options(create_options(RECALL_SECONDS), async |scenario| {
        scenario.commit(0, scenario.build_puts(&[(2, 20_000)])).await?;
        for _ in 0..=OLD_RECORD_COUNT {
            let records = vec![scenario.workload.allocate_write(RECORD_BYTES as usize)];
            scenario.commit(0, Commit { records, ..Commit::default() }).await?;
        }
        wait_for_cold_bytes(scenario, 2 * RECALL_SECONDS, OLD_BYTES).await?;
        script(scenario).await
    })
}

#[test]
fn unread_records_of_an_active_group_are_demoted_and_a_touch_promotes_them() -> Result<()> {
    run_with_cold_records(async |scenario| {
        scenario.read(0).await?;
        wait_for_cold_bytes(scenario, 2, OLD_BYTES).await?;
        scenario.workload.read(&*scenario.client, 0, Some(3), true).await?;
        wait_for_cold_bytes(scenario, 5, OLD_BYTES - 2 * RECORD_BYTES).await?;
        scenario.commit(0, Commit { trim_offset: Some(2), ..Commit::default() }).await?;
        wait_for_cold_bytes(scenario, 2, RECORD_BYTES).await?;
        let (namespace, group) = scenario.workload.name_group(0);
        let request = api::PrefetchRequest { namespace, group: Some(group), max_bytes: None };
        scenario.get_service(scenario.find_leader()?)?.prefetch(DEFAULT_TENANT, &request).await?;
        wait_for_cold_bytes(scenario, 5, 0).await
    })
}

#[test]
fn merged_records_of_an_active_group_are_demoted_and_promoted_together() -> Result<()> {
    run_script_with_options(create_options(RECALL_SECONDS), async |scenario| {
        scenario.commit(0, scenario.build_puts(&[(2, 20_000)])).await?;
        for _ in 0..OLD_RECORD_COUNT {
            scenario.commit(0, scenario.build_append()).await?;
        }
        let is_uploaded = async || scenario.stat_group(0).await.is_ok_and(|s| s.fresh_bytes == 0);
        wait_until("the records are uploaded", RECALL_SECONDS, is_uploaded).await?;
        scenario.commit(0, scenario.build_append()).await?;
        let merged_bytes = OLD_RECORD_COUNT * VALUE_BYTES as u64;
        wait_for_cold_bytes(scenario, 2 * RECALL_SECONDS, merged_bytes).await?;
        scenario.workload.read(&*scenario.client, 0, Some(2), true).await?;
        wait_for_cold_bytes(scenario, 5, 0).await
    })
}

#[test]
fn partly_cold_group_regains_its_warm_copies_and_dram_after_the_loss_of_its_leader() -> Result<()> {
    run_with_cold_records(async |scenario| {
        let leader = scenario.find_leader()?;
        scenario.cluster.wipe(leader);
        scenario.wait_until_healthy().await?;
        wait_for_cold_bytes(scenario, 10, OLD_BYTES).await?;
        let is_in_dram = async || {
            wait_for_cold_bytes(scenario, 2, OLD_BYTES).await.is_ok()
                && scenario.stat_group(0).await.is_ok_and(|stat| stat.tier() == Tier::Dram)
        };
        wait_until("the group is in DRAM", 10, is_in_dram).await
    })
}

/// Commits `count` blobs of 1 MB to the group "files", whose names are their indexes.
async fn put_files(scenario: &Scenario, count: usize, idle_seconds: u64) -> Result<()> {
    let puts = (0..count).flat_map(|index| build_put("", &index.to_string(), 1_000_000).puts);
    let puts = puts.map(|put| api::Put { kind: Kind::Blob.into(), ..put }).collect();
    let imported = Some(api::commit_request::Imported::IdleTimeUs(idle_seconds * 1_000_000));
    scenario
        .client
        .commit(api::CommitRequest { puts, imported, ..build_put("files", "", 0) })
        .await?;
    Ok(())
}

/// Waits until "files" has the `expected` tiers, reasons and megabytes.
async fn wait_for_parts(scenario: &Scenario, expected: &[(Tier, &str, u64)]) -> Result<()> {
    let has_parts = async || {
        explain_group(scenario, "files").await.is_ok_and(|explanation| {
            let parts = explanation.parts.iter();
            parts
                .map(|part| (part.tier(), &*part.reason, part.bytes / 1_000_000))
                .eq(expected.iter().copied())
        })
    };
    let result = wait_until(&format!("the parts are {expected:?}"), 20, has_parts).await;
    result.context(format!("{:?}", explain_group(scenario, "files").await))
}

#[test]
fn read_of_a_large_cold_group_promotes_only_the_nearest_siblings() -> Result<()> {
    let mut options = create_options(3600);
    options.config.nvme.capacity = bytesize::ByteSize::mib(128);
    run_script_with_options(options, async |scenario| {
        put_files(scenario, 20, 10_000).await?;
        wait_for_parts(scenario, &[(Tier::Archive, "idle", 20)]).await?;
        let objects = vec![api::ObjectRead { name: "7".into(), ..Default::default() }];
        let (namespace, group) = (NAMESPACE.into(), "files".into());
        scenario
            .client
            .read(api::ReadRequest { namespace, group, objects, ..Default::default() })
            .await?;
        wait_for_parts(scenario, &[(Tier::Nvme, "recently_read", 9), (Tier::Archive, "idle", 11)])
            .await
    })
}

#[test]
fn pin_of_an_object_moves_only_that_object() -> Result<()> {
    let mut options = create_options(3600);
    // A fifth of it is too little for the whole group.
    options.config.dram.capacity = bytesize::ByteSize::mib(12);
    run_script_with_options(options, async |scenario| {
        put_files(scenario, 4, 10_000).await?;
        wait_for_parts(scenario, &[(Tier::Archive, "idle", 4)]).await?;
        for (name, pinned_count) in [("2", 1), ("0", 2)] {
            let request = api::SetOverridesRequest {
                namespace: NAMESPACE.into(),
                group: Some("files".into()),
                object: Some(name.into()),
                target: Some(api::Target::from_pin(Tier::Dram)),
                ..Default::default()
            };
            scenario.client.set_overrides(request).await?;
            let expected =
                [(Tier::Nvme, "pinned", pinned_count), (Tier::Archive, "idle", 4 - pinned_count)];
            wait_for_parts(scenario, &expected).await?;
            wait_for_placement(scenario, "files", Tier::Dram, "pinned").await?;
            sleep_seconds(2).await;
            let cost = explain_group(scenario, "files").await?.monthly_cost.unwrap_or_default();
            let dram_megabytes = (cost.dram / 2.5e-3).round() as u64;
            ensure!(dram_megabytes == pinned_count, "dram_megabytes={dram_megabytes}");
        }
        Ok(())
    })
}
