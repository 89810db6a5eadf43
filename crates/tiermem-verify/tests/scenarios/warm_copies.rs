//! The only local copy of a warm payload: where it is, and what follows if its node stops answering.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_admission::Resource;
use tiermem_proto::{GroupKey, Location, Tier, api};
use tiermem_shard::PayloadRecord;
use tiermem_verify::simulation::ArchiveFaults;
use tiermem_verify::workload::Store;

use crate::fixture::{
    GROUP_COUNT, Scenario, run_script_once, run_script_with_options, sleep_seconds, wait_until,
};
use crate::placement::create_options;

/// The rebuild starts after a sixth of it.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes group 0 warm, runs `script` with its holder, and checks the history.
fn run_with_warm_group(script: impl AsyncFn(&Scenario, usize) -> Result<()>) -> Result<()> {
    let mut options = create_options(3600);
    options.config.cluster.failure_timeout = FAILURE_TIMEOUT;
    run_script_with_options(options, async |scenario| {
        scenario.write_turn(0).await?;
        wait_until("the group is warm", 30, async || scenario.list_holders(0).len() == 1).await?;
        script(scenario, scenario.list_holders(0).pop_first().context("no holder")?).await
    })
}

#[test]
fn warm_copy_is_rebuilt_long_before_the_failure_timeout() -> Result<()> {
    run_with_warm_group(async |scenario, holder| {
        scenario.cluster.power_off(holder);
        sleep_seconds(15).await;
        ensure!(scenario.list_holders(0) == [holder].into(), "a short outage has moved the copy");
        sleep_seconds(15).await;
        let holders = scenario.list_holders(0);
        ensure!(holders.len() == 1 && !holders.contains(&holder), "holders={holders:?}");
        Ok(())
    })
}

#[test]
fn warm_copy_stays_if_it_cannot_be_rebuilt() -> Result<()> {
    run_with_warm_group(async |scenario, holder| {
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        scenario.cluster.power_off(holder);
        sleep_seconds(60).await;
        let holders = scenario.list_holders(0);
        ensure!(holders == [holder].into(), "holders={holders:?}, expected {holder}");
        Ok(())
    })
}

#[test]
fn reads_that_wait_for_the_archive_hold_no_permit_of_local_reads() -> Result<()> {
    run_with_warm_group(async |scenario, holder| {
        scenario.cluster.power_off(holder);
        sleep_seconds(8).await;
        scenario.cluster.archive.set_latency(3000..3001);
        let node = scenario.get_service(scenario.find_leader()?)?.get_node()?.clone();
        let get_used_costs = async {
            sleep_seconds(2).await;
            [Resource::Calls, Resource::Bulk, Resource::ArchiveReads]
                .map(|resource| node.store.admission.get_status(resource).used_cost)
        };
        let (result, costs) = tokio::join!(biased; scenario.read(0), get_used_costs);
        ensure!(costs[..2] == [0, 0] && costs[2] > 0, "costs={costs:?}");
        result.map(drop)
    })
}

#[test]
fn rebuild_reads_each_pack_with_few_requests_that_are_not_urgent() -> Result<()> {
    const PACK_COUNT: usize = 8;
    let mut options = create_options(3600);
    options.config.cluster.failure_timeout = FAILURE_TIMEOUT;
    options.config.nvme.capacity = bytesize::ByteSize::gib(1);
    run_script_once(options, async |scenario| {
        let list_holders = || {
            let payloads = scenario.cluster.list_live_payloads().into_iter();
            let copies = payloads.flat_map(|(_, payload)| payload.locations);
            Vec::from_iter(copies.filter_map(|copy| Some(copy.holder()?.0 as usize - 1)))
        };
        // Each pack has groups from the whole key range.
        for round in 1..=PACK_COUNT {
            for index in 0..16 {
                let data = vec![index as u8; 512 << 10].into();
                let request = api::CommitRequest {
                    namespace: "files".into(),
                    group: format!("{index:02}-{round}"),
                    puts: vec![api::Put { name: "file".into(), data, ..Default::default() }],
                    ..Default::default()
                };
                scenario.client.commit(request).await?;
            }
            wait_until("the files are warm", 30, async || list_holders().len() == 16 * round)
                .await?;
        }
        let (holder, pack_count) =
            (list_holders()[0], scenario.list_referenced_packs().len() as u64);
        let count_gets = || -> Result<[u64; 2]> {
            let mut counts = [0, 0];
            for machine in (0..5).filter(|machine| *machine != holder) {
                let traffic = scenario.get_service(machine)?.get_node()?.store.packs.get_traffic();
                counts =
                    [counts[0] + traffic.get_requests, counts[1] + traffic.urgent_get_requests];
            }
            Ok(counts)
        };
        let initial_counts = count_gets()?;
        scenario.cluster.power_off(holder);
        wait_until("all copies are rebuilt", 60, async || !list_holders().contains(&holder))
            .await?;
        let [get_count, urgent_count] = count_gets()?;
        // Each of the four attempts may end within a pack.
        let expected_counts = initial_counts[0] + 1..=initial_counts[0] + pack_count + 4;
        ensure!(
            expected_counts.contains(&get_count),
            "{get_count} GETs, expected {expected_counts:?}"
        );
        ensure!(urgent_count == initial_counts[1], "urgent_count={urgent_count}");
        Ok(())
    })
}

#[test]
fn uploads_and_promotions_leave_the_warm_copy_on_the_preferred_leader() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        let sizes = [500, 500, 500, 500, 16 << 10, 167_000, 256 << 10, 1 << 20];
        for (group, size) in sizes.into_iter().enumerate() {
            scenario.commit(group, scenario.build_puts(&[(0, size)])).await?;
        }
        let expected = [scenario.find_leader()?].into();
        for group in 0..sizes.len() {
            let is_warm = async || scenario.list_holders(group).len() == 1;
            wait_until("the group is warm", 30, is_warm).await?;
            let holders = scenario.list_holders(group);
            ensure!(holders == expected, "uploaded: holders={holders:?}, expected {expected:?}");
            scenario.move_group(group, Tier::Archive).await?;
            scenario.move_group(group, Tier::Nvme).await?;
            let holders = scenario.list_holders(group);
            ensure!(holders == expected, "promoted: holders={holders:?}, expected {expected:?}");
        }
        Ok(())
    })
}

#[test]
fn warm_copies_of_one_large_shard_do_not_fill_its_leader() -> Result<()> {
    let mut options = create_options(3600);
    options.config.nvme.capacity = bytesize::ByteSize::mib(16);
    run_script_with_options(options, async |scenario| {
        let mut copy_counts = [0; 5];
        for group in 0..48 {
            scenario.commit(group, scenario.build_puts(&[(0, 256 << 10)])).await?;
            let is_warm = async || scenario.list_holders(group).len() == 1;
            wait_until("the group is warm", 30, is_warm).await?;
            copy_counts[scenario.list_holders(group).pop_first().context("no holder")?] += 1;
        }
        let leader = scenario.find_leader()?;
        ensure!(copy_counts[leader] < 32, "copy_counts={copy_counts:?}, leader={leader}");
        Ok(())
    })
}

#[test]
fn warm_copies_follow_the_leaderships_of_a_joined_node() -> Result<()> {
    let mut options = create_options(3600);
    options.shard_count = 12;
    options.config.cluster.balance_interval = Duration::from_secs(20);
    run_script_with_options(options, async |scenario| {
        for group in 0..GROUP_COUNT {
            scenario.commit(group, scenario.build_append()).await?;
        }
        sleep_seconds(20).await;
        let (service, packs) = (scenario.get_service(0)?, scenario.list_stored_packs());
        let joined_name = scenario.cluster.add_machine().name();
        let has_converged = async || {
            let Ok(map) = service.get_map() else { return false };
            let mut leaders = Vec::new();
            let is_on_leader = |(group, payload): (GroupKey, PayloadRecord)| {
                let mut shards = map.data_shards().map(|(_, shard)| shard);
                let shard = shards.find(|shard| shard.range.contains(group.as_bytes()));
                let leader = shard.map(|shard| shard.replicas[0]);
                leaders.push(leader);
                payload.locations.iter().filter_map(Location::holder).eq(leader)
            };
            scenario.cluster.list_live_payloads().into_iter().all(is_on_leader)
                && leaders.contains(&map.find_node(&joined_name))
        };
        wait_until("each leader has the warm copies of its shards", 120, has_converged).await?;
        ensure!(scenario.list_stored_packs() == packs, "the packs have changed");
        Ok(())
    })
}

#[test]
fn second_warm_copy_serves_reads_without_the_archive_and_is_repaired() -> Result<()> {
    let mut options = create_options(3600);
    options.config.policy.warm_copy_count = 2;
    run_script_with_options(options, async |scenario| {
        scenario.commit(0, scenario.build_puts(&[(2, 100_000)])).await?;
        let has_two_copies = async || scenario.list_holders(0).len() == 2;
        wait_until("the group is warm", 30, has_two_copies).await?;
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        for holder in scenario.list_holders(0) {
            let old_locations = scenario.list_locations(0);
            scenario.cluster.wipe(holder);
            sleep_seconds(2).await;
            scenario.read(0).await?;
            scenario.cluster.power_on(holder);
            let is_repaired = async || scenario.list_locations(0) != old_locations;
            wait_until("the lost copy is replaced", 30, is_repaired).await?;
            ensure!(has_two_copies().await, "locations={:?}", scenario.list_locations(0));
        }
        Ok(())
    })
}
