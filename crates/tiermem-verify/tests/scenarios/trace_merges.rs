//! Uploads that merge the records of a trace, beside other changes and faults.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Tier, api};
use tiermem_shard::PayloadRecord;
use tiermem_verify::history::Commit;
use tiermem_verify::simulation::{ClusterOptions, ObjectFaults, SimulatedClient};

use crate::erasure::{find_bytes, wait_for_erasure};
use crate::fixture::{Scenario, VALUE_BYTES, run_script_with_options, sleep_seconds, wait_until};
use crate::splits::build_split_after;

const RECORD_COUNT: usize = 40;
const BEFORE_MERGE: &str = "Demotion.before_merge";

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0).with_compression();
    options.config.policy.upload_delay = Duration::from_secs(40);
    options
}

/// Appends each record in its own commit, and returns the first one.
async fn append_records(scenario: &Scenario) -> Result<bytes::Bytes> {
    for _ in 0..RECORD_COUNT {
        scenario.commit(0, scenario.build_append()).await?;
    }
    let (namespace, group) = scenario.workload.name_group(0);
    let traces = vec![api::TraceRead { name: "trace".into(), ..Default::default() }];
    let request = api::ReadRequest { namespace, group, traces, ..Default::default() };
    let response =
        scenario.get_service(scenario.find_leader()?)?.read(DEFAULT_TENANT, &request).await?;
    Ok(response.traces[0].records[0].clone())
}

fn get_key(scenario: &Scenario) -> GroupKey {
    let (namespace, name) = scenario.workload.name_group(0);
    GroupKey::new(DEFAULT_TENANT, &namespace, &name)
}

fn list_payloads(scenario: &Scenario) -> Vec<PayloadRecord> {
    let key = get_key(scenario);
    let payloads = scenario.cluster.list_live_payloads().into_iter();
    payloads.filter(|(group, _)| *group == key).map(|(_, payload)| payload).collect()
}

/// Waits until all payloads of group 0 are warm, and returns their number.
async fn wait_for_upload(scenario: &Scenario) -> Result<usize> {
    let is_warm = |payload: &PayloadRecord| {
        payload.usage().warm_bytes > 0
            && payload.locations.len()
                == 1 + usize::from(scenario.cluster.options.config.policy.warm_copy_count)
    };
    let are_warm = async || list_payloads(scenario).iter().all(is_warm);
    let result = wait_until("all payloads are warm", 120, are_warm).await;
    result.with_context(|| format!("{:?}", list_payloads(scenario)))?;
    Ok(list_payloads(scenario).len())
}

#[test]
fn upload_merges_records_and_keeps_their_version_dram_copy_and_backup() -> Result<()> {
    for (warm_copy_count, is_compressible) in [(1, false), (2, true)] {
        let mut options = create_options();
        options.config.policy.warm_copy_count = warm_copy_count;
        run_script_with_options(options, async |scenario| {
            if is_compressible {
                scenario.workload.enable_compressible_values();
            }
            append_records(scenario).await?;
            scenario.cluster.create_backup().await?;
            let expected = scenario.touch(0).await?;
            ensure!(wait_for_upload(scenario).await? == 1);
            sleep_seconds(1).await;
            let merged = list_payloads(scenario).remove(0);
            ensure!(merged.get_logical_size() as usize == RECORD_COUNT * VALUE_BYTES);
            ensure!(merged.extension.uncompressed_size.is_some() == is_compressible);
            let leader = scenario.get_service(scenario.find_leader()?)?;
            let dram_bytes = leader.get_node()?.store.dram.count_payload_bytes(&get_key(scenario));
            ensure!(dram_bytes == u64::from(merged.size), "dram_bytes={dram_bytes}");
            ensure!(scenario.read(0).await? == expected);

            scenario.cluster.create_backup().await?;
            let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
            clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
            let client = SimulatedClient::new(clone.clone());
            ensure!(scenario.workload.read(&client, 0, None, false).await? == expected);
            clone.power_off_all();

            scenario.move_group(0, Tier::Archive).await?;
            ensure!(scenario.read(0).await? == expected);
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn version_7_uploads_each_record_by_itself() -> Result<()> {
    let options = ClusterOptions { initial_version: ClusterVersion::V7, ..create_options() };
    run_script_with_options(options, async |scenario| {
        append_records(scenario).await?;
        ensure!(wait_for_upload(scenario).await? == RECORD_COUNT);
        Ok(())
    })
}

#[test]
fn merge_tolerates_a_concurrent_change_or_fault() -> Result<()> {
    // With the number of payloads afterwards.
    let events = [
        ("append", 2),
        ("trim", RECORD_COUNT - 3),
        ("deletion", 0),
        ("move", RECORD_COUNT),
        ("split", 1),
        ("crash", 1),
        ("power loss", 1),
    ];
    for (event, expected_count) in events {
        run_script_with_options(create_options(), async |scenario| {
            let first_record = append_records(scenario).await?;
            let hit = scenario.breakpoints.set(BEFORE_MERGE).wait_for_hit().await?;
            match event {
                "append" => drop(scenario.commit(0, scenario.build_append()).await?),
                "trim" => {
                    scenario
                        .commit(0, Commit { trim_offset: Some(3), ..Commit::default() })
                        .await?;
                }
                "deletion" => scenario.delete_group(0).await?,
                "move" => {
                    scenario.move_group(0, Tier::Archive).await?;
                    scenario.move_group(0, Tier::Nvme).await?;
                }
                "split" => {
                    let (namespace, group) = scenario.workload.name_group(0);
                    scenario.split(&build_split_after(&namespace, &group)).await?;
                }
                "crash" => scenario.cluster.power_off(hit.machine),
                _ => scenario.cluster.power_off_all(),
            }
            drop(hit);
            scenario.wait_until_healthy().await?;
            let count = wait_for_upload(scenario).await?;
            ensure!(count == expected_count, "count={count}");
            if ["trim", "deletion"].contains(&event) {
                wait_for_erasure(scenario).await?;
                let kinds = find_bytes(scenario, &first_record).await?;
                ensure!(kinds.is_empty(), "the first record remains in {kinds:?}");
            }
            Ok(())
        })
        .with_context(|| format!("event: {event}"))?;
    }
    Ok(())
}

#[test]
fn record_that_is_trimmed_from_a_merged_payload_is_erased() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        let first_record = append_records(scenario).await?;
        ensure!(wait_for_upload(scenario).await? == 1);
        scenario.commit(0, Commit { trim_offset: Some(1), ..Commit::default() }).await?;
        wait_for_erasure(scenario).await?;
        let kinds = find_bytes(scenario, &first_record).await?;
        ensure!(kinds.is_empty(), "the first record remains in {kinds:?}");
        ensure!(scenario.read(0).await?.records.len() == RECORD_COUNT - 1);
        Ok(())
    })
}

#[test]
fn read_restarts_after_its_sources_are_deleted() -> Result<()> {
    let mut options = create_options();
    options.config.dram.capacity = bytesize::ByteSize::kib(4);
    run_script_with_options(options, async |scenario| {
        append_records(scenario).await?;
        let merge = scenario.breakpoints.set(BEFORE_MERGE).wait_for_hit().await?;
        let (sources, expected) = (scenario.list_locations(0), scenario.read(0).await?);
        let client = scenario.connect_directly(merge.machine)?;
        let breakpoint = scenario.breakpoints.set("Read.after_snapshot");
        let delete_sources = async {
            let read = breakpoint.wait_for_hit().await?;
            drop(merge);
            let segments = Vec::from_iter(sources.iter().filter_map(|copy| copy.segment()));
            let mut stores = Vec::new();
            for index in 0..5 {
                stores.push(scenario.get_service(index)?.get_node()?.store.segments.clone());
                stores[index].seal_open_segments().await?;
            }
            let is_deleted = async || {
                let mut stored = stores.iter().flat_map(|store| store.list_segments());
                stored.all(|segment| !segments.contains(&segment.id))
            };
            let result =
                wait_until("the segments of the sources are deleted", 600, is_deleted).await;
            drop(read);
            result
        };
        let (actual, result) =
            tokio::join!(scenario.workload.read(&client, 0, None, false), delete_sources);
        result?;
        ensure!(actual? == expected);
        Ok(())
    })
}

#[test]
fn sources_stay_if_the_archive_damages_the_merged_payload() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        append_records(scenario).await?;
        let faults = ObjectFaults { damages_stored_packs: true, ..Default::default() };
        scenario.cluster.archive.set_object_faults(faults);
        sleep_seconds(60).await;
        let payloads = list_payloads(scenario);
        ensure!(payloads.len() == RECORD_COUNT && payloads.iter().all(|p| p.locations.len() == 3));
        scenario.cluster.archive.set_object_faults(ObjectFaults::default());
        ensure!(wait_for_upload(scenario).await? == 1);
        Ok(())
    })
}
