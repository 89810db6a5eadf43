//! The only local copy of a warm payload: where it is, and what follows if its node stops answering.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::{GroupKey, Location, Tier};
use tiermem_shard::PayloadRecord;
use tiermem_verify::simulation::ArchiveFaults;

use crate::fixture::{GROUP_COUNT, Scenario, run_script_with_options, sleep_seconds, wait_until};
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
