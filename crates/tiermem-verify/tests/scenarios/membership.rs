//! Recovery from the loss of power, disks and machines.

mod availability;
mod core_quorum;
mod declarations;
mod drained_nodes;
mod dropped_joins;
mod dropped_splits;
mod former_voters;
mod impaired_leaders;
mod lost_splits;
mod outdated_survivors;
mod prepared_losses;
mod skipped_splits;
mod unapplied_splits;

use anyhow::{Context, Result, ensure};
use tiermem_proto::{ErrorKind, Tier, api};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{
    DATA_SHARD, Scenario, run_payloads_first_script, run_script, run_script_with_options,
    sleep_seconds, wait_until,
};

const CONTROL_SHARD: u32 = 0;

pub async fn declare_lost(
    scenario: &Scenario,
    via: usize,
    machines: &[usize],
    accept_data_loss: bool,
) -> Result<()> {
    let names = machines.iter().map(|index| scenario.cluster.get_machine(*index).name()).collect();
    let request = api::DeclareLostRequest { names, accept_data_loss, ..Default::default() };
    Ok(scenario.get_service(via)?.declare_lost(&request).await?)
}

/// Accepts the loss of `machines`, also if the archive cannot prove that no other node has joined.
pub async fn force_accepted_loss(
    scenario: &Scenario,
    via: usize,
    machines: &[usize],
) -> Result<()> {
    let names = machines.iter().map(|index| scenario.cluster.get_machine(*index).name()).collect();
    let request =
        api::DeclareLostRequest { names, accept_data_loss: true, assume_no_other_quorum: true };
    Ok(scenario.get_service(via)?.declare_lost(&request).await?)
}

/// Declares `machines` lost without accepting a loss, also if the archive may lack joins.
pub async fn force_declaration(scenario: &Scenario, via: usize, machines: &[usize]) -> Result<()> {
    let names = machines.iter().map(|index| scenario.cluster.get_machine(*index).name()).collect();
    let request =
        api::DeclareLostRequest { names, accept_data_loss: false, assume_no_other_quorum: true };
    Ok(scenario.get_service(via)?.declare_lost(&request).await?)
}

/// Checks for `seconds` that none of `machines` answers a read. An answer enters the history.
async fn ensure_unavailable(scenario: &Scenario, machines: &[usize], seconds: u64) -> Result<()> {
    for _ in 0..seconds {
        sleep_seconds(1).await;
        for machine in machines {
            let client = scenario.connect_directly(*machine)?;
            let result = scenario.workload.read(&client, 0, None, false).await;
            ensure!(result.is_err(), "machine {machine} answered without a quorum: {result:?}");
        }
    }
    Ok(())
}

/// Waits until neither group has a voter on `machine`, and both are healthy.
pub async fn wait_for_replacement(scenario: &Scenario, machine: usize) -> Result<()> {
    let is_replaced = async || {
        let is_removed = |shard_id| {
            let leader = scenario.cluster.find_leader(shard_id);
            let status = leader.and_then(|leader| scenario.get_replica_status(leader, shard_id));
            status.is_some_and(|status| !status.voter_ids.contains(&(machine as u32 + 1)))
        };
        is_removed(CONTROL_SHARD) && is_removed(DATA_SHARD) && scenario.cluster.is_healthy()
    };
    wait_until(&format!("machine {machine} is replaced"), 60, is_replaced).await
}

#[test]
fn cluster_resumes_after_power_cuts_under_load() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(3, Tier::Archive).await?;
        (0..3).for_each(|_| scenario.spawn_load());
        for _ in 0..3 {
            sleep_seconds(1).await;
            (0..5).for_each(|index| scenario.cluster.power_off(index));
            scenario.wait_until_healthy().await?;
        }
        Ok(())
    })
}

#[test]
fn power_cut_with_two_destroyed_machines_waits_for_declare_lost() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
        let (destroyed, survivors) = ([scenario.find_leader()?, followers[0]], &followers[1..]);
        scenario.write_turns().await?;
        (0..5).for_each(|index| cluster.power_off(index));
        destroyed.iter().for_each(|index| cluster.destroy(*index));
        cluster.heal();
        ensure_unavailable(scenario, survivors, 20).await?;
        declare_lost(scenario, survivors[0], &destroyed[..1], false).await?;
        ensure_unavailable(scenario, survivors, 5).await?;
        declare_lost(scenario, survivors[0], &destroyed[1..], false).await?;
        scenario.read(0).await?;
        scenario.write_turns().await?;
        destroyed.iter().for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn deposed_leader_does_not_revive_three_empty_voters() -> Result<()> {
    run_deposed_leader(true).context("the new leader keeps its disk")?;
    run_deposed_leader(false).context("a follower of the new leader keeps its disk")
}

fn run_deposed_leader(is_leader_kept: bool) -> Result<()> {
    run_script(async |scenario| {
        let (cluster, mut followers) = (&scenario.cluster, scenario.list_followers()?);
        let old_leader = scenario.find_leader()?;
        scenario.write_turn(0).await?;
        // The first turn survives through the copy of the old leader.
        scenario.wait_for_locations().await?;
        cluster.get_machine(old_leader).set_paused(true);
        cluster.partition(&[old_leader]);
        scenario.write_turn(1).await?;
        scenario.wait_for_locations().await?;
        // Three of the four machines hold the payloads of the second turn. One of them is kept.
        let (new_leader, holders) = (scenario.find_leader()?, scenario.list_holders(1));
        ensure!(holders.len() == 3 && !holders.contains(&old_leader), "holders={holders:?}");
        let kept = holders.into_iter().find(|machine| (*machine == new_leader) == is_leader_kept);
        let kept = kept.context("the new leader has no copy")?;
        followers.sort_by_key(|machine| *machine == kept);
        let wiped = &followers[..3];
        sleep_seconds(1).await;
        cluster.accept_payload_loss();
        for machine in wiped {
            cluster.wipe(*machine);
            cluster.power_on(*machine);
        }
        sleep_seconds(2).await;
        // Only the fourth follower still has the second turn.
        cluster.partition(&[followers[3]]);
        cluster.get_machine(old_leader).set_paused(false);
        ensure_unavailable(scenario, &[old_leader], 10).await?;
        for machine in wiped {
            let replicas = scenario.get_service(*machine)?.get_node_status().replicas;
            ensure!(replicas.iter().all(|replica| replica.applied_index == 0), "{replicas:?}");
        }
        cluster.destroy(wiped[0]);
        cluster.partition(&[]);
        declare_lost(scenario, followers[3], &wiped[..1], true).await?;
        cluster.add_machine();
        Ok(())
    })
}

#[test]
fn three_destroyed_machines_need_accept_data_loss() -> Result<()> {
    for has_power_cut in [false, true] {
        run_script(async |scenario| {
            let cluster = &scenario.cluster;
            scenario.write_turn(1).await?;
            scenario.move_group(1, Tier::Archive).await?;
            scenario.write_turn(0).await?;
            scenario.wait_for_locations().await?;
            sleep_seconds(1).await;
            let destroyed = Vec::from_iter(scenario.list_holders(0));
            let survivors: Vec<_> = (0..5).filter(|index| !destroyed.contains(index)).collect();
            cluster.accept_payload_loss();
            destroyed.iter().for_each(|index| cluster.destroy(*index));
            if has_power_cut {
                survivors.iter().for_each(|index| cluster.power_off(*index));
            }
            cluster.heal();
            ensure_unavailable(scenario, &survivors, 5).await?;
            let result = declare_lost(scenario, survivors[0], &destroyed, false).await;
            let error = result.err().context("three machines were declared lost")?;
            ensure!(error.to_string().contains("--accept-data-loss"), "error: {error}");
            ensure_unavailable(scenario, &survivors, 5).await?;
            declare_lost(scenario, survivors[0], &destroyed, true).await?;
            scenario.read(1).await?;
            destroyed.iter().for_each(|_| drop(cluster.add_machine()));
            scenario.write_turn(2).await?;
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let result = scenario.workload.read(&client, 0, None, false).await;
            let error = result.err().context("a group without copies was read")?;
            ensure!(error.message.contains("no copy of the data"), "error: {error}");
            scenario.delete_group(0).await
        })
        .with_context(|| format!("has_power_cut={has_power_cut}"))?;
    }
    Ok(())
}

#[test]
fn destroyed_leader_is_replaced_by_a_spare_without_an_operator() -> Result<()> {
    run_script(async |scenario| {
        scenario.cluster.add_machine();
        scenario.write_turns().await?;
        scenario.spawn_load();
        let leader = scenario.find_leader()?;
        scenario.cluster.destroy(leader);
        wait_for_replacement(scenario, leader).await?;
        ensure!((0..4).all(|group| !scenario.list_holders(group).contains(&leader)));
        Ok(())
    })
}

#[test]
fn all_founding_voters_are_replaced_without_an_operator() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.spawn_load();
        for machines in [&[0, 1][..], &[2, 3], &[4]] {
            for machine in machines {
                scenario.cluster.destroy(*machine);
                scenario.cluster.add_machine();
            }
            for machine in machines {
                wait_for_replacement(scenario, *machine).await?;
            }
        }
        Ok(())
    })
}

#[test]
fn nodes_with_empty_disks_catch_up() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.spawn_load();
        for machines in [[0, 1], [2, 3], [4, 0]] {
            machines.iter().for_each(|index| scenario.cluster.wipe(*index));
            scenario.wait_until_healthy().await?;
        }
        Ok(())
    })
}

#[test]
fn nodes_with_an_image_from_their_latest_boot_catch_up() -> Result<()> {
    run_script(async |scenario| {
        let machines = [scenario.find_leader()?, scenario.list_followers()?[0]];
        scenario.write_turns().await?;
        let images = machines.map(|index| scenario.cluster.capture_image(index));
        // These commits extend the segments that the images hold.
        scenario.write_turns().await?;
        scenario.spawn_load();
        for (index, image) in machines.iter().zip(&images) {
            scenario.cluster.restore_image(*index, image);
        }
        Ok(())
    })
}

/// One of the three replicas that acknowledged a commit returns without it, beside the other two.
pub async fn roll_back_into_minority(scenario: &Scenario) -> Result<()> {
    let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
    scenario.write_turn(0).await?;
    sleep_seconds(1).await;
    cluster.partition(&followers[..2]);
    let image = cluster.capture_image(followers[2]);
    scenario.write_turn(0).await?;
    cluster.restore_image(followers[2], &image);
    cluster.partition(&followers[..3]);
    cluster.power_on(followers[2]);
    sleep_seconds(3).await;
    ensure_unavailable(scenario, &followers[..3], 5).await
}

#[test]
fn rolled_back_replica_forms_no_quorum_with_the_minority() -> Result<()> {
    run_script(roll_back_into_minority)
}

#[test]
fn removed_replicas_cannot_revive_an_old_configuration() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turns().await?;
        for machine in 0..3 {
            cluster.add_machine();
            cluster.power_off(machine);
            wait_for_replacement(scenario, machine).await?;
            scenario.write_turns().await?;
        }
        // First a majority of the first configuration meets, then all of it.
        for side in [&[0, 1, 2][..], &[0, 1, 2, 3, 4]] {
            cluster.partition(side);
            side.iter().for_each(|index| cluster.power_on(*index));
            sleep_seconds(2).await;
            ensure_unavailable(scenario, side, 5).await?;
            scenario.write_turn(0).await?;
        }
        // A late message may create an empty replica, which answers with the tombstone.
        let is_empty = |status: api::ReplicaStatus| {
            let has_state = status.applied_index > 0 || status.group_count > 0;
            !has_state && !status.active && status.voter_ids.is_empty()
        };
        let are_removed = async || {
            (0..3).all(|index| scenario.get_replica_status(index, DATA_SHARD).is_none_or(is_empty))
        };
        wait_until("the removed replicas delete their state", 30, are_removed).await?;
        // A node may become a member again, but only with the state of the current configuration.
        let status = scenario.get_replica_status(scenario.find_leader()?, DATA_SHARD);
        let current_index = status.context("the leader has no replica")?.applied_index;
        scenario.wait_until_healthy().await?;
        for status in (0..3).filter_map(|index| scenario.get_replica_status(index, DATA_SHARD)) {
            ensure!(
                status.applied_index >= current_index || is_empty(status.clone()),
                "{status:?}"
            );
        }
        Ok(())
    })
}

#[test]
fn drain_empties_the_leader_under_load() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, leader) = (&scenario.cluster, scenario.find_leader()?);
        let (service, name) = (scenario.get_service(leader)?, cluster.get_machine(leader).name());
        scenario.write_turns().await?;
        scenario.move_group(3, Tier::Archive).await?;
        scenario.move_group(3, Tier::Nvme).await?;
        let error = service.drain(&name).await.err().context("four nodes would remain")?;
        ensure!(error.kind() == ErrorKind::InvalidArgument, "error: {error}");
        cluster.add_machine();
        scenario.spawn_load();
        sleep_seconds(2).await;
        service.drain(&name).await?;
        let is_drained = async || service.get_node_status().state == "drained";
        wait_until("the node is drained", 60, is_drained).await?;
        cluster.destroy(leader);
        ensure!(cluster.is_healthy(), "the drained node still held a copy or a vote");
        Ok(())
    })
}

#[test]
fn data_path_works_while_the_control_group_is_down() -> Result<()> {
    check_data_path_without_control_group(0, 3)
}

/// In some of these seeds, the control leader has not confirmed the claim on the archive to any boot.
#[test]
fn data_path_works_if_the_control_group_stops_right_after_the_start() -> Result<()> {
    (0..24).try_for_each(|seed| check_data_path_without_control_group(seed, 0))
}

fn check_data_path_without_control_group(seed: u64, delay_seconds: u64) -> Result<()> {
    let options = ClusterOptions { node_count: 6, ..ClusterOptions::new(seed) };
    run_script_with_options(options, async |scenario| {
        sleep_seconds(delay_seconds).await;
        // The control group is on the machines 0 to 4, and the data shard on 1 to 5.
        scenario.write_turns().await?;
        (0..3).for_each(|index| scenario.cluster.power_off(index));
        sleep_seconds(10).await;
        ensure!(scenario.cluster.find_leader(CONTROL_SHARD).is_none(), "the control group is up");
        scenario.write_turns().await?;
        ensure!(scenario.move_group(0, Tier::Archive).await.is_err(), "the move needed no marker");
        ensure!(scenario.list_holders(0).len() >= 3, "the refused move has dropped a local copy");
        scenario.wait_for_condition("archive_write_failing").await?;
        for tier in [Tier::Nvme, Tier::Dram] {
            let result = scenario.move_group(0, tier).await;
            result.with_context(|| format!("the move to {tier:?} failed"))?;
            scenario.read(0).await?;
        }
        scenario.wait_until_healthy().await?;
        scenario.move_group(0, Tier::Archive).await
    })
}

/// Discards the metadata of `holder`, stops two `others`, and returns once the holder has written a copy.
async fn write_after_metadata_loss(
    scenario: &Scenario,
    holder: usize,
    others: &[usize],
) -> Result<()> {
    let cluster = &scenario.cluster;
    cluster.wipe_metadata(holder);
    cluster.power_on(holder);
    while !scenario.get_service(holder).is_ok_and(|s| s.get_node_status().node_id != 0) {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    let write = scenario.breakpoints.set_on_machine("Holder.after_write", Some(holder));
    others.iter().for_each(|follower| cluster.power_off(*follower));
    let commit = scenario.build_turn();
    // The shard has no quorum for a while, so any outcome is valid.
    scenario.spawn_client(|workload, client| async move {
        workload.commit(&client, 0, commit).await;
    });
    write.wait_for_hit().await.map(drop)
}

/// The leader may still refer to the payload after the holder has rejoined, so its segment needs
/// a committed release of that shard.
#[test]
fn holder_without_a_replica_deletes_no_segment_without_a_release() -> Result<()> {
    run_payloads_first_script(async |scenario| {
        let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
        let (holder, others) = (followers[0], &followers[1..3]);
        // The write must arrive before the next heartbeat, which creates a replica.
        for attempt_count in 1.. {
            write_after_metadata_loss(scenario, holder, others).await?;
            if scenario.get_replica_status(holder, DATA_SHARD).is_none() {
                break;
            }
            ensure!(attempt_count < 8, "the holder had a replica in {attempt_count} attempts");
            scenario.wait_until_healthy().await?;
            scenario.wait_for_preferred_leader().await?;
        }
        let deletion = scenario.breakpoints.set_on_machine("Segment.before_delete", Some(holder));
        cluster.partition(&[holder]);
        others.iter().for_each(|follower| cluster.power_on(*follower));
        let is_deleting = deletion.wait_for_hit().await.is_ok();
        ensure!(!is_deleting, "it deletes a segment without a release");
        Ok(())
    })
}

/// An inactive replica would make the node look as if it were still recovering.
#[test]
fn replica_that_a_stale_message_created_is_dropped() -> Result<()> {
    run_script(async |scenario| {
        let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
        let (stale, drained) = (followers[0], followers[1]);
        let image = cluster.capture_image(stale);
        replace_by_drain(scenario, drained).await?;
        let service = scenario.get_service(drained)?;
        let has_no_replica = async || service.count_replicas() == 0;

        cluster.restore_image(stale, &image);
        cluster.partition(&[stale, drained]);
        cluster.power_on(stale);
        wait_until("a pre-vote has created a replica", 10, async || !has_no_replica().await)
            .await?;
        scenario.wait_until_healthy().await?;
        wait_until("the replica is dropped", 10, has_no_replica).await
    })
}

/// Drains `machine` after a new one has joined, and waits until it has no replica.
pub async fn replace_by_drain(scenario: &Scenario, machine: usize) -> Result<()> {
    scenario.cluster.add_machine();
    sleep_seconds(2).await;
    let service = scenario.get_service(machine)?;
    service.drain(&scenario.cluster.get_machine(machine).name()).await?;
    let has_no_replica = async || service.count_replicas() == 0;
    wait_until("the node is drained", 60, has_no_replica).await
}

#[test]
fn empty_replica_is_dropped_after_its_shard_has_moved_but_keeps_its_term() -> Result<()> {
    for has_restart in [false, true] {
        run_script(async |scenario| {
            let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
            let (empty, stale) = (followers[0], followers[1]);
            let get_status = || scenario.get_replica_status(empty, DATA_SHARD);
            // The term must exceed that of the image, or a pre-vote would say nothing about it.
            let image = cluster.capture_image(stale);
            for _ in 0..3 {
                cluster.power_off(scenario.find_leader()?);
                sleep_seconds(2).await;
                scenario.wait_until_healthy().await?;
            }
            cluster.wipe(empty);
            cluster.power_on(empty);
            while get_status().is_none_or(|status| status.term == 0) {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            cluster.partition(&[empty]);
            let term = get_status().context("the replica is gone")?.term;
            cluster.add_machine();
            wait_for_replacement(scenario, empty).await?;
            ensure!(get_status().is_some_and(|status| status.applied_index == 0), "it has state");
            let leader = scenario.get_service(scenario.find_leader()?)?;
            leader.drain(&cluster.get_machine(empty).name()).await?;
            if has_restart {
                cluster.power_off(empty);
            }
            scenario.wait_until_healthy().await?;
            wait_until("the replica is dropped", 10, async || get_status().is_none()).await?;

            cluster.restore_image(stale, &image);
            cluster.partition(&[stale, empty]);
            cluster.power_on(stale);
            wait_until("a pre-vote has created a replica", 10, async || get_status().is_some())
                .await?;
            ensure!(get_status().is_some_and(|status| status.term == term), "it lost term={term}");
            Ok(())
        })
        .with_context(|| format!("has_restart={has_restart}"))?;
    }
    Ok(())
}

/// None of the members that the old replica knows can tell it of its removal.
#[test]
fn replica_is_removed_after_all_its_peers_were_replaced() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turns().await?;
        let image = cluster.capture_image(0);
        for machine in 0..5 {
            replace_by_drain(scenario, machine).await?;
        }
        cluster.restore_image(0, &image);
        cluster.power_on(0);
        sleep_seconds(1).await;
        let service = scenario.get_service(0)?;
        let has_no_replica = async || service.count_replicas() == 0;
        wait_until("the old replicas are removed", 30, has_no_replica).await
    })
}
