//! A failed read of a segment is no proof that its bytes are gone.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tiermem_proto::Location;
use tiermem_replica::AttachedCopy;
use tiermem_verify::simulation::ClusterOptions;

use crate::attached_commits::run_attached_script;
use crate::fixture::{Scenario, run_script_once, sleep_seconds, wait_until};
use crate::membership::declare_lost;

impl Scenario {
    fn find_holder(&self, location: Location) -> Result<usize> {
        let machine = location.holder().and_then(|node| self.cluster.find_machine(node));
        Ok(machine.context("the copy has no holder")?.index)
    }

    /// Adds a bad sector 10,000 bytes into the copy at `location`, past the header of its batch.
    pub fn add_bad_sector(&self, location: Location) -> Result<()> {
        let storage = self.cluster.get_machine(self.find_holder(location)?).get_storage();
        storage.disk.add_bad_block(Location { offset: location.offset + 10_000, ..location });
        Ok(())
    }
}

#[test]
fn read_errors_at_a_start_lose_no_commit() -> Result<()> {
    // The nodes wait for the end of the first two durations, and exit during the third.
    for (seconds, lost_disk_count) in [(1, 0), (6, 0), (30, 0), (6, 2)] {
        run_attached_script(async |scenario| {
            let (cluster, holders) = (&scenario.cluster, scenario.write_unhedged_turn().await?);
            scenario.write_turns().await?;
            cluster.power_off_all();
            holders[..lost_disk_count].iter().for_each(|machine| cluster.wipe(*machine));
            cluster.fail_segment_reads(Duration::from_secs(seconds));
            cluster.heal();
            sleep_seconds(seconds).await;
            Ok(())
        })
        .with_context(|| format!("seconds={seconds}, lost_disk_count={lost_disk_count}"))?;
    }
    Ok(())
}

#[test]
fn read_errors_during_a_write_back_lose_no_payload() -> Result<()> {
    run_attached_script(async |scenario| {
        let (cluster, locators) = (&scenario.cluster, scenario.suspend_locators());
        scenario.write_turns().await?;
        cluster.power_off_all();
        cluster.heal();
        sleep_seconds(5).await;
        cluster.fail_segment_reads(Duration::from_secs(30));
        drop(locators);
        sleep_seconds(29).await;
        ensure!(scenario.count_unlocated_payloads() > 0, "unreadable payloads have locations");
        Ok(())
    })
}

#[test]
fn bad_sector_in_a_pinned_segment_does_not_prevent_the_start() -> Result<()> {
    run_attached_script(async |scenario| {
        let (cluster, holder) = (&scenario.cluster, scenario.write_unhedged_turn().await?[0]);
        let [AttachedCopy::Segment(location), ..] = scenario.list_attached_copies(holder)[..]
        else {
            bail!("machine {holder} has no copy in a segment");
        };
        cluster.power_off_all();
        cluster.get_machine(holder).get_storage().disk.add_bad_block(location);
        cluster.heal();
        scenario.write_turn(0).await
    })
}

#[test]
fn copy_with_a_bad_sector_is_replaced_after_a_read() -> Result<()> {
    let mut options = ClusterOptions::new(0).without_inline_commits();
    options.config.dram.capacity = bytesize::ByteSize(0);
    options.config.nvme.scrub_interval = Duration::from_secs(3600);
    run_script_once(options, async |scenario| {
        scenario.write_turn(0).await?;
        let leader = scenario.cluster.get_machine(scenario.find_leader()?);
        let mut locations = scenario.list_locations(0).into_iter();
        let location = locations
            .find(|copy| copy.holder().is_some_and(|node| node.0 as usize == leader.index + 1));
        let location = location.context("the leader has no copy")?;
        leader.get_storage().disk.add_bad_block(location);
        scenario.read(0).await?;
        let is_replaced = async || !scenario.list_locations(0).contains(&location);
        wait_until("the copy is replaced", 10, is_replaced).await
    })
}

#[test]
fn segment_with_a_damaged_inode_is_replaced_after_a_start() -> Result<()> {
    run_attached_script(async |scenario| {
        scenario.write_turn(0).await?;
        scenario.wait_for_locations().await?;
        let (cluster, location) = (&scenario.cluster, scenario.list_locations(0)[0]);
        let machine = location.holder().and_then(|node| cluster.find_machine(node));
        let machine = machine.context("the copy has no holder")?;
        cluster.power_off(machine.index);
        machine.get_storage().disk.set_damaged_inode(location.segment());
        scenario.wait_until_healthy().await?;
        ensure!(!scenario.list_locations(0).contains(&location), "the copy was not replaced");
        Ok(())
    })
}

/// DISK-20
#[test]
fn unreadable_unlocated_payload_does_not_block_repairs() -> Result<()> {
    run_attached_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(1).await?;
        let holders = scenario.write_unhedged_turn().await?;
        let locators = scenario.suspend_locators();
        sleep_seconds(1).await;
        cluster.accept_payload_loss();
        let mut bad_copies = Vec::new();
        for copy in scenario.list_attached_copies(holders[2]) {
            let AttachedCopy::Segment(location) = copy else { bail!("copy={copy:?}") };
            cluster.get_machine(holders[2]).get_storage().disk.add_bad_block(location);
            bad_copies.push(location);
        }
        let mut lost_copies = scenario.list_locations(1);
        lost_copies
            .retain(|copy| scenario.find_holder(*copy).is_ok_and(|m| holders[..2].contains(&m)));
        ensure!(!lost_copies.is_empty(), "holders={holders:?} have no copy of group 1");
        for machine in &holders[..2] {
            cluster.power_off(*machine);
            cluster.wipe(*machine);
        }
        cluster.heal();
        drop(locators);
        let is_repaired = async || {
            let locations = scenario.list_locations(1);
            !locations.is_empty() && locations.iter().all(|copy| !lost_copies.contains(copy))
        };
        wait_until("the lost copies are replaced", 60, is_repaired).await?;
        scenario.wait_for_locations().await?;
        // The unreadable copies outlive the reclamation of segments, and serve after the errors.
        sleep_seconds(120).await;
        let locations = scenario.list_locations(0);
        ensure!(bad_copies.iter().all(|copy| locations.contains(copy)), "locations={locations:?}");
        cluster.get_machine(holders[2]).get_storage().disk.clear_bad_blocks();
        scenario.read(0).await?;
        let is_repaired =
            async || scenario.list_locations(0).iter().all(|copy| !bad_copies.contains(copy));
        wait_until("the unreadable copies are replaced", 120, is_repaired).await
    })
}

/// DISK-21
#[test]
fn bad_sector_in_a_located_payload_does_not_prevent_a_start_during_an_outage() -> Result<()> {
    check_start_during_outage(10_000)
}

#[test]
fn bad_sector_in_a_batch_header_does_not_prevent_a_start_during_an_outage() -> Result<()> {
    check_start_during_outage(0)
}

/// Restarts the third voter of a core with a bad sector `offset` bytes into the first payload of a batch.
fn check_start_during_outage(offset: u64) -> Result<()> {
    run_attached_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.commit(1, scenario.build_puts(&[(0, 20_000)])).await?;
        scenario.wait_for_locations().await?;
        let (holders, location) = (scenario.list_holders(1), scenario.list_locations(1)[0]);
        (0..5).filter(|machine| !holders.contains(machine)).for_each(|m| cluster.power_off(m));
        for _ in 0..30 {
            scenario.write_turn(0).await?;
            tokio::time::sleep(Duration::from_millis(350)).await;
        }
        let holder = scenario.find_holder(location)?;
        cluster.power_off(holder);
        cluster
            .get_machine(holder)
            .get_storage()
            .disk
            .add_bad_block(Location { offset: location.offset + offset, ..location });
        cluster.power_on(holder);
        sleep_seconds(15).await;
        scenario.write_turn(0).await?;
        scenario.read(1).await.map(drop)
    })
}

/// DISK-22
#[test]
fn restart_does_not_delay_the_scrub_of_segments() -> Result<()> {
    let mut options = ClusterOptions::new(0).without_inline_commits();
    options.config.nvme.scrub_interval = Duration::from_secs(200);
    run_script_once(options, async |scenario| {
        scenario.write_turn(0).await?;
        let (cluster, location) = (&scenario.cluster, scenario.list_locations(0)[0]);
        let holder = scenario.find_holder(location)?;
        // The first restart closes the segments, and the second precedes their deadlines.
        let mut verified_bytes = 0;
        for seconds in [150, 65] {
            scenario.get_service(holder)?.get_node()?.member.environment.index.flush().await?;
            cluster.power_off(holder);
            cluster.power_on(holder);
            sleep_seconds(seconds).await;
            let scrub = scenario.get_service(holder)?.get_node_status().scrub;
            verified_bytes +=
                scrub.and_then(|scrub| scrub.segments).map_or(0, |c| c.verified_bytes);
        }
        let segments = scenario.get_service(holder)?.get_node()?.store.segments.list_segments();
        let expected: u64 = segments.iter().map(|segment| segment.physical_bytes).sum();
        ensure!(
            (1..=verified_bytes).contains(&expected),
            "verified_bytes={verified_bytes}, expected={expected}"
        );
        Ok(())
    })
}

/// QUORUM-100
#[test]
fn machine_is_declared_lost_after_transient_read_errors() -> Result<()> {
    check_declaration_after_read_errors(false)
}

#[test]
fn declaration_is_refused_while_marked_copies_are_unreadable() -> Result<()> {
    check_declaration_after_read_errors(true)
}

/// Has all copies of a turn marked as damaged, and destroys one holder during a power loss of the cluster.
fn check_declaration_after_read_errors(has_bad_sectors: bool) -> Result<()> {
    let mut options = ClusterOptions::new(0).without_inline_commits();
    options.config.dram.capacity = bytesize::ByteSize(0);
    run_script_once(options, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        let holders = Vec::from_iter(scenario.list_holders(0));
        cluster.fail_segment_reads(Duration::from_secs(60));
        ensure!(scenario.read(0).await.is_err(), "an unreadable payload was read");
        sleep_seconds(1).await;
        for machine in cluster.list_machines() {
            scenario
                .get_service(machine.index)?
                .get_node()?
                .member
                .environment
                .index
                .flush()
                .await?;
        }
        cluster.power_off_all();
        cluster.destroy(holders[0]);
        sleep_seconds(60).await;
        cluster.heal();
        sleep_seconds(20).await;
        if has_bad_sectors {
            for location in scenario.list_locations(0) {
                for holder in &holders[1..] {
                    cluster.get_machine(*holder).get_storage().disk.add_bad_block(location);
                }
            }
            let result = declare_lost(scenario, holders[1], &holders[..1], false).await;
            let error = result.err().context("the last readable copy was declared lost")?;
            ensure!(error.to_string().contains("on 3 lost or damaged nodes"), "error: {error}");
            for holder in &holders[1..] {
                cluster.get_machine(*holder).get_storage().disk.clear_bad_blocks();
            }
        }
        declare_lost(scenario, holders[1], &holders[..1], false).await?;
        cluster.add_machine();
        scenario.read(0).await.map(drop)
    })
}
