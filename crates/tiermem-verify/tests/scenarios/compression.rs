//! Compressed payloads on every tier, and through repairs, restores and erasures.

use anyhow::{Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tiermem_proto::{Tier, api};
use tiermem_verify::history::CORRUPT;
use tiermem_verify::simulation::{ClusterOptions, SimulatedClient};
use tiermem_verify::workload::{Store, Workload};

use crate::erasure::{find_bytes, wait_for_erasure};
use crate::fixture::{Scenario, run_script_once, run_script_with_options, sleep_seconds};

const MIB: usize = 1 << 20;

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0).with_compression();
    options.config.nvme.capacity = ByteSize::mib(64);
    options.config.backup.max_age = std::time::Duration::from_secs(4);
    options
}

/// Writes records, a small value, and large values with both kinds of frames to group 0.
async fn write_values(scenario: &Scenario) -> Result<()> {
    scenario.workload.enable_compressible_values();
    let sizes = [(0, 2 * MIB + 2), (1, 3 * MIB + 1), (2, 700)];
    scenario.commit(0, scenario.build_puts(&sizes)).await?;
    for _ in 0..4 {
        scenario.commit(0, scenario.build_append()).await?;
    }
    Ok(())
}

fn build_commit(puts: Vec<api::Put>) -> api::CommitRequest {
    api::CommitRequest { namespace: "n".into(), group: "g".into(), puts, ..Default::default() }
}

fn build_put(name: &str, data: impl Into<Bytes>) -> api::Put {
    api::Put { name: name.into(), data: data.into(), ..Default::default() }
}

#[test]
fn sizes_and_byte_ranges_stay_logical_on_every_tier() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        write_values(scenario).await?;
        let (expected, mut random) = (scenario.read(0).await?, SmallRng::seed_from_u64(0));
        ensure!(!expected.objects.values().any(|id| *id == CORRUPT), "{expected:?}");
        for tier in [Tier::Nvme, Tier::Archive, Tier::Dram] {
            scenario.move_group(0, tier).await?;
            let stat = scenario.stat_group(0).await?;
            let home_bytes = stat.fresh_bytes + stat.warm_bytes + stat.cold_bytes;
            ensure!(stat.logical_bytes == 5 * MIB as u64 + 2703, "{stat:?}");
            ensure!(
                home_bytes == stat.logical_bytes && stat.stored_bytes < home_bytes / 2,
                "{stat:?}"
            );
            ensure!(scenario.read(0).await? == expected);
            for _ in 0..5 {
                let ranges = scenario.workload.read_ranges(&*scenario.client, 0, &mut random);
                ensure!(ranges.await?.objects == expected.objects, "tier={tier:?}");
            }
        }
        Ok(())
    })
}

#[test]
fn disabled_compression_stores_logical_bytes() -> Result<()> {
    let mut options = create_options();
    options.config.compression.enabled = false;
    run_script_once(options, async |scenario| {
        write_values(scenario).await?;
        let stat = scenario.stat_group(0).await?;
        ensure!(stat.stored_bytes == stat.logical_bytes, "{stat:?}");
        Ok(())
    })
}

#[test]
fn capacities_count_stored_bytes_and_sparse_ranges_are_exact() -> Result<()> {
    let mut options = create_options();
    (options.config.nvme.capacity, options.config.dram.capacity) =
        (ByteSize::mib(16), ByteSize::mib(8));
    run_script_once(options, async |scenario| {
        let data = Bytes::from_iter((0..24 * MIB).map(|offset| (offset / 1000 % 23) as u8));
        scenario.client.commit(build_commit(vec![build_put("a", data.clone())])).await?;
        let (namespace, group) = ("n".to_owned(), "g".to_owned());
        let tier = Tier::Dram.into();
        scenario
            .client
            .move_group(api::MoveRequest {
                namespace: namespace.clone(),
                group: group.clone(),
                tier,
            })
            .await?;

        let offsets = Vec::from_iter((0..48).rev().map(|index| index * MIB / 2 + 777));
        let select = |offset: &usize| api::ObjectRead {
            name: "a".into(),
            offset: *offset as u64,
            length: Some(1500),
            ..Default::default()
        };
        let objects = offsets.iter().map(select).collect();
        let response = scenario
            .client
            .read(api::ReadRequest { namespace, group, objects, ..Default::default() })
            .await?;
        let expected = offsets.iter().map(|offset| &data[*offset..][..1500]);
        ensure!(response.objects.iter().map(|object| &object.data[..]).eq(expected));
        Ok(())
    })
}

#[test]
fn compressed_values_survive_lost_disks_and_a_restore() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        write_values(scenario).await?;
        let expected = scenario.read(0).await?;
        for holder in scenario.list_holders(0) {
            scenario.cluster.wipe(holder);
            scenario.cluster.power_on(holder);
            scenario.wait_until_healthy().await?;
        }
        ensure!(scenario.read(0).await? == expected);

        sleep_seconds(20).await;
        let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
        clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
        let reader = Workload::new(scenario.workload.options.clone());
        ensure!(
            reader.read(&SimulatedClient::new(clone.clone()), 0, None, false).await? == expected
        );
        clone.audit_replicas()?;
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn erasure_removes_the_frames_of_a_deleted_value_and_keeps_its_sibling() -> Result<()> {
    let mut options = create_options();
    options.config.policy.upload_delay = std::time::Duration::from_secs(2);
    run_script_with_options(options, async |scenario| {
        let [deleted, kept] = ["deleted secret ", "kept sibling "].map(|text| text.repeat(100));
        let puts = vec![build_put("deleted", deleted.clone()), build_put("kept", kept.clone())];
        scenario.client.commit(build_commit(puts)).await?;
        sleep_seconds(15).await;
        let payloads = scenario.cluster.list_live_payloads();
        ensure!(payloads.iter().all(|(_, payload)| payload.size < 100), "{payloads:?}");
        let kinds = find_bytes(scenario, deleted.as_bytes()).await?;
        ensure!(kinds == ["archive", "segments"], "kinds={kinds:?}");

        let deletes = vec!["deleted".into()];
        scenario.client.commit(api::CommitRequest { deletes, ..build_commit(Vec::new()) }).await?;
        wait_for_erasure(scenario).await?;
        let kinds = find_bytes(scenario, b"deleted secret").await?;
        ensure!(kinds.is_empty(), "the value remains in {kinds:?}");
        ensure!(find_bytes(scenario, kept.as_bytes()).await? == ["archive", "segments"]);
        Ok(())
    })
}
