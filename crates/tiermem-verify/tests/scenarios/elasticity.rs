//! Balancing after joins and drains, and the failover of idle shards.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::{Tier, api};
use tiermem_storage::disk::{Disk, FileName};
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{
    DATA_SHARD, GROUP_COUNT, Scenario, run_script_with_options, sleep_seconds, wait_until,
};

const SHARD_COUNT: u32 = 12;

fn run_on_many_shards(script: impl AsyncFn(&Scenario) -> Result<()>) -> Result<()> {
    let mut options = ClusterOptions { shard_count: SHARD_COUNT, ..ClusterOptions::new(0) };
    options.config.dram.capacity = bytesize::ByteSize(0);
    run_script_with_options(options, async |scenario| {
        for group in 0..GROUP_COUNT {
            for _ in 0..4 {
                scenario.commit(group, scenario.build_append()).await?;
            }
        }
        script(scenario).await
    })
}

/// The payload bytes on `machine`.
fn count_held_bytes(scenario: &Scenario, machine: usize) -> u64 {
    let is_held = |copy: &&tiermem_proto::Location| {
        let holder = copy.holder().and_then(|node| scenario.cluster.find_machine(node));
        holder.is_some_and(|holder| holder.index == machine)
    };
    let payloads = scenario.cluster.list_live_payloads().into_iter();
    payloads
        .map(|(_, p)| p.locations.iter().filter(is_held).count() as u64 * u64::from(p.size))
        .sum()
}

/// The relocated bytes, and the bytes from and to the archive.
fn count_moved_bytes(scenario: &Scenario) -> (u64, u64) {
    let count_node = |node: api::NodeStatus| {
        let traffic = node.archive_traffic.unwrap_or_default();
        let archive_bytes = traffic.downloaded_bytes + traffic.uploaded_bytes;
        (node.migrations.unwrap_or_default().relocated_bytes, archive_bytes)
    };
    let counts = scenario.cluster.collect_statuses().into_iter().map(count_node);
    counts.fold((0, 0), |total, count| (total.0 + count.0, total.1 + count.1))
}

/// Waits until no move is open, and `machine` has the mean number of replicas and leads a shard.
async fn wait_for_balance(scenario: &Scenario, machine: usize) -> Result<()> {
    let is_balanced = async || {
        let Ok(map) = scenario.get_service(machine).and_then(|service| Ok(service.get_map()?))
        else {
            return false;
        };
        let node = map.find_node(&scenario.cluster.get_machine(machine).name());
        let is_member = |replicas: &[_]| node.is_some_and(|node| replicas.contains(&node));
        let shards = || map.data_shards().map(|(_, shard)| shard);
        shards().all(|shard| shard.moves.is_empty())
            && shards().filter(|shard| is_member(&shard.replicas)).count()
                >= shards().count() * 5 / map.list_up_nodes().count()
            && shards().any(|shard| is_member(&shard.replicas[..1]))
    };
    wait_until("the new node has its share", 120, is_balanced).await
}

#[test]
fn join_and_drain_move_only_the_necessary_bytes() -> Result<()> {
    run_on_many_shards(async |scenario| {
        for group in 0..GROUP_COUNT / 2 {
            scenario.move_group(group, Tier::Archive).await?;
            if group % 2 == 0 {
                scenario.move_group(group, Tier::Nvme).await?;
            }
        }
        let total_bytes: u64 = (0..5).map(|machine| count_held_bytes(scenario, machine)).sum();
        let (packs, (_, archive_bytes)) =
            (scenario.list_stored_packs(), count_moved_bytes(scenario));
        let payloads = scenario.cluster.list_live_payloads();
        let joined = scenario.cluster.add_machine().index;
        wait_for_balance(scenario, joined).await?;
        let (joined_bytes, (moved_bytes, _)) =
            (count_held_bytes(scenario, joined), count_moved_bytes(scenario));
        println!("join: moved {moved_bytes} of {total_bytes} bytes; the node has {joined_bytes}");
        ensure!(moved_bytes == joined_bytes, "moved {moved_bytes}, arrived {joined_bytes}");
        // The node gets no more than its share of the replicas, and only their copies follow.
        let map = scenario.get_service(joined)?.get_map()?;
        let node =
            map.find_node(&scenario.cluster.get_machine(joined).name()).context("no node")?;
        let replica_count =
            map.data_shards().filter(|(_, shard)| shard.replicas.contains(&node)).count();
        ensure!(replica_count == SHARD_COUNT as usize * 5 / 6, "replica_count={replica_count}");
        let mut displaced_bytes = 0;
        for (group, payload) in payloads {
            let replicas = &map.shards[&map.find_shard(group.as_bytes())].replicas;
            let holders = payload.locations.iter().filter_map(|copy| copy.holder());
            displaced_bytes += holders.filter(|node| !replicas.contains(node)).count() as u64
                * u64::from(payload.size);
        }
        ensure!(
            moved_bytes > 0 && moved_bytes == displaced_bytes,
            "moved {moved_bytes}, displaced {displaced_bytes}"
        );

        let (drained_bytes, service) = (count_held_bytes(scenario, 0), scenario.get_service(0)?);
        service.drain(&scenario.cluster.get_machine(0).name()).await?;
        let is_drained = async || service.get_node_status().state == "drained";
        wait_until("the node is drained", 120, is_drained).await?;
        let (expected, actual) =
            ((moved_bytes + drained_bytes, archive_bytes), count_moved_bytes(scenario));
        ensure!(scenario.list_stored_packs() == packs, "the packs have changed");
        ensure!(actual == expected, "moved {actual:?} bytes, expected {expected:?}");
        Ok(())
    })
}

#[test]
fn drained_node_reports_no_replica_after_late_messages() -> Result<()> {
    run_on_many_shards(async |scenario| {
        wait_for_balance(scenario, scenario.cluster.add_machine().index).await?;
        scenario.cluster.network.lock().delay_rate = 0.05;
        let service = scenario.get_service(0)?;
        let name = scenario.cluster.get_machine(0).name();
        wait_until("the drain starts", 60, async || service.drain(&name).await.is_ok()).await?;
        let is_drained = async || service.get_node_status().state == "drained";
        wait_until("the node is drained", 300, is_drained).await?;
        for _ in 0..10 {
            let replicas = service.get_node_status().replicas;
            ensure!(replicas.is_empty(), "the drained node reports {replicas:?}");
            sleep_seconds(1).await;
        }
        Ok(())
    })
}

#[test]
fn balancing_survives_the_loss_of_the_control_leader_and_of_a_target() -> Result<()> {
    run_on_many_shards(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.spawn_load();
        let [destroyed, joined] = [(); 2].map(|()| cluster.add_machine().index);
        let has_replica = async || {
            let service = scenario.get_service(destroyed);
            service.is_ok_and(|service| !service.get_node_status().replicas.is_empty())
        };
        wait_until("a move has started", 60, has_replica).await?;
        let control_leader = cluster.find_leader(0).context("no control leader")?;
        cluster.destroy(destroyed);
        cluster.power_off(control_leader);
        sleep_seconds(2).await;
        cluster.power_on(control_leader);
        sleep_seconds(10).await;
        wait_for_balance(scenario, joined).await
    })
}

#[test]
fn restarted_node_deletes_its_segments_without_unrelated_shards() -> Result<()> {
    let options = ClusterOptions { node_count: 40, shard_count: 40, ..ClusterOptions::new(0) };
    run_script_with_options(options, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        scenario.wait_for_locations().await?;
        let segments = scenario.list_locations(0).into_iter().filter_map(|copy| copy.segment());
        let segment = segments.min().context("the group has no local copy")?;
        let holder = cluster.find_machine(segment.node).context("no holder")?;
        cluster.power_off(holder.index);
        cluster.power_on(holder.index);
        scenario.wait_until_healthy().await?;

        let map = scenario.get_service(holder.index)?.get_map()?;
        let list_replica_sets = || map.data_shards().map(|(_, shard)| &shard.replicas);
        let neighbors: BTreeSet<_> =
            list_replica_sets().filter(|set| set.contains(&segment.node)).flatten().collect();
        let unrelated = list_replica_sets().find(|set| set.iter().all(|n| !neighbors.contains(n)));
        let machines = unrelated.context("no unrelated shard")?.iter();
        let machines: Vec<_> = machines.filter_map(|node| cluster.find_machine(*node)).collect();
        machines.iter().for_each(|machine| machine.set_paused(true));
        scenario.delete_group(0).await?;
        let disk = holder.get_storage().disk;
        let is_deleted = async || {
            let files = disk.list_files().await;
            files.is_ok_and(|files| files.iter().all(|f| f.0 != FileName::Segment(segment)))
        };
        wait_until("the segment is deleted", 30, is_deleted).await?;
        machines.iter().for_each(|machine| machine.set_paused(false));
        Ok(())
    })
}

#[test]
fn idle_shard_fails_over_within_a_second_of_the_first_request() -> Result<()> {
    check_idle_failover(ClusterOptions::new(0))
}

/// Most of these nodes are outside the control group.
#[test]
fn idle_nodes_fail_over_within_a_second_of_the_first_request() -> Result<()> {
    check_idle_failover(ClusterOptions { node_count: 12, ..ClusterOptions::new(0) })
}

fn check_idle_failover(options: ClusterOptions) -> Result<()> {
    run_script_with_options(options, async |scenario| {
        let (mut idle_count, mut early_count) = (0, 0);
        while idle_count < 5 {
            scenario.write_turn(0).await?;
            let leader = scenario.find_leader()?;
            let is_follower = |machine: &usize| {
                *machine != leader && scenario.get_replica_status(*machine, DATA_SHARD).is_some()
            };
            let followers = (0..scenario.cluster.options.node_count).filter(is_follower);
            let follower = followers.min_by_key(|m| scenario.get_replica_status(*m, 0).is_some());
            let follower = scenario.connect_directly(follower.context("no follower")?)?;
            let list_terms = || {
                let machines = 0..scenario.cluster.options.node_count;
                Vec::from_iter(
                    machines.filter_map(|m| Some(scenario.get_replica_status(m, DATA_SHARD)?.term)),
                )
            };
            let old_terms = list_terms();
            sleep_seconds(10).await;
            scenario.cluster.power_off(leader);
            // At the normal speed, the followers would have elected a leader in this time.
            sleep_seconds(1).await;
            let result = scenario.workload.read(&follower, 0, None, false).await;
            let hint = result.err().and_then(|error| error.leader());
            let hinted = hint.and_then(|node| scenario.cluster.find_machine(node));
            // If the control group happens to be awake, it reports the failure to the idle shard.
            match hinted.is_some_and(|m| m.index == leader) {
                true => idle_count += 1,
                false => early_count += 1,
            }
            ensure!(early_count <= 2, "the shard was not idle");
            tokio::time::sleep(Duration::from_millis(900)).await;
            // A higher term without a leader means that the votes were split.
            scenario
                .find_leader()
                .with_context(|| format!("terms={:?}, old_terms={old_terms:?}", list_terms()))?;
            scenario.wait_until_healthy().await?;
            scenario.wait_for_preferred_leader().await?;
        }
        Ok(())
    })
}

#[test]
fn stopping_node_passes_its_leaderships_on() -> Result<()> {
    run_on_many_shards(async |scenario| {
        sleep_seconds(10).await;
        scenario.get_service(0)?.transfer_leaderships().await;
        scenario.cluster.power_off(0);
        for shard in 0..=SHARD_COUNT {
            scenario.cluster.find_leader(shard).with_context(|| format!("shard {shard}"))?;
        }
        Ok(())
    })
}
