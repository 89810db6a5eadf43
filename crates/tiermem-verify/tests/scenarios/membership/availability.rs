//! Elections, changes of the members and joins that must end without an operator.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_verify::simulation::{ClusterOptions, Slowdown};

use super::{declare_lost, replace_by_drain, wait_for_replacement};
use crate::fixture::{DATA_SHARD, run_script, run_script_with_options, sleep_seconds, wait_until};

#[test]
fn election_succeeds_while_all_fsyncs_are_slow() -> Result<()> {
    for (latency_ms, has_power_cut, timeout_seconds) in
        [(400, false, 10), (400, true, 15), (2500, false, 60)]
    {
        run_script(async |scenario| {
            let (cluster, leader) = (&scenario.cluster, scenario.find_leader()?);
            scenario.write_turn(0).await?;
            for index in 0..5 {
                if has_power_cut || index == leader {
                    cluster.power_off(index);
                }
                cluster.slow_down_machine(index, Slowdown::Disk(Duration::from_millis(latency_ms)));
                if has_power_cut {
                    cluster.power_on(index);
                }
            }
            let is_serving = async || scenario.stat_group(0).await.is_ok();
            wait_until("the shard answers", timeout_seconds, is_serving).await
        })
        .with_context(|| format!("latency_ms={latency_ms}, has_power_cut={has_power_cut}"))?;
    }
    Ok(())
}

#[test]
fn leader_with_one_active_and_one_recovering_follower_steps_down() -> Result<()> {
    run_script(async |scenario| {
        let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
        scenario.write_turn(0).await?;
        let cuts = followers[..2].iter().flat_map(|other| [(leader, *other), (*other, leader)]);
        scenario.cluster.network.lock().cuts = cuts.collect();
        scenario.cluster.power_off(followers[2]);
        scenario.cluster.power_on(followers[2]);
        scenario.write_turn(0).await
    })
}

#[test]
fn all_five_voters_are_drained_at_once() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turns().await?;
        let successors = [(); 5].map(|()| cluster.add_machine());
        let service = scenario.get_service(0)?;
        let have_joined = async || service.get_map().is_ok_and(|map| map.nodes.len() == 10);
        wait_until("five nodes have joined", 10, have_joined).await?;
        // No learner catches up, so only draining nodes can take the copies of a commit.
        successors.iter().for_each(|machine| machine.set_paused(true));
        for index in 0..5 {
            service.drain(&cluster.get_machine(index).name()).await?;
        }
        sleep_seconds(1).await;
        scenario.write_turn(0).await?;
        cluster.heal();
        let are_drained =
            async || cluster.collect_statuses()[..5].iter().all(|node| node.state == "drained");
        wait_until("the founders are drained", 120, are_drained).await
    })
}

#[test]
fn single_survivor_resumes_its_shard() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        scenario.move_group(0, tiermem_proto::Tier::Archive).await?;
        sleep_seconds(1).await;
        (1..5).for_each(|index| cluster.destroy(index));
        sleep_seconds(20).await;
        declare_lost(scenario, 0, &[1, 2, 3, 4], true).await?;
        (1..5).for_each(|_| drop(cluster.add_machine()));
        Ok(())
    })
}

#[test]
fn node_rejoins_after_all_nodes_of_its_map_were_replaced() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        cluster.power_off(0);
        cluster.add_machine();
        wait_for_replacement(scenario, 0).await?;
        for machine in 1..5 {
            replace_by_drain(scenario, machine).await?;
            cluster.destroy(machine);
        }
        cluster.power_on(0);
        let service = scenario.get_service(5)?;
        let is_up = async || service.get_map().is_ok_and(|map| map.is_up(tiermem_proto::NodeId(1)));
        wait_until("the node is up", 20, is_up).await
    })
}

#[test]
fn cluster_starts_after_its_first_founder_crashes_during_init() -> Result<()> {
    run_script(async |scenario| {
        let cluster = &scenario.cluster;
        (0..5).for_each(|index| cluster.wipe(index));
        cluster.heal();
        sleep_seconds(1).await;
        for index in 0..5 {
            cluster.slow_down_machine(index, Slowdown::Delay(Duration::from_millis(50)));
        }
        // The node with the lowest boot ID stores the cluster first.
        let statuses = cluster.collect_statuses();
        let first = (0..5).min_by_key(|index| &statuses[*index].boot_id).context("no node runs")?;
        let service = scenario.get_service(first)?;
        let names = Vec::from_iter(statuses.into_iter().map(|status| status.name));
        let wait_for_map = async {
            while service.get_map().is_err() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        let cut_after_descriptions = async {
            tokio::time::sleep(Duration::from_millis(110)).await;
            cluster.partition(&[first]);
            wait_for_map.await;
        };
        tokio::select! {
            result = service.init(&names, 1) => anyhow::bail!("init returned {result:?}"),
            () = cut_after_descriptions => cluster.power_off(first),
        }
        ensure!(cluster.collect_statuses().iter().all(|status| status.node_id == 0));
        Ok(())
    })
}

#[test]
fn finalize_is_refused_until_an_unreachable_draining_node_is_replaced() -> Result<()> {
    let options = ClusterOptions { node_count: 6, ..ClusterOptions::new(0) };
    run_script_with_options(options, async |scenario| {
        let service = scenario.get_service(0)?;
        scenario.cluster.destroy(5);
        service.drain("node-5").await?;
        let error = service.finalize_upgrade().await.err().context("finalize has succeeded")?;
        ensure!(error.message.contains("node-5"), "error: {error}");
        wait_until("finalize succeeds", 30, async || service.finalize_upgrade().await.is_ok()).await
    })
}

#[test]
fn scrub_keeps_the_metadata_right_after_two_voters_of_an_idle_shard_fail() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.scrub.metadata_interval = Duration::from_secs(1);
    options.config.cluster.failure_timeout = Duration::from_secs(60);
    run_script_with_options(options, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turn(0).await?;
        sleep_seconds(30).await;
        (3..5).for_each(|index| cluster.power_off(index));
        cluster.get_machine(2).get_storage().damage_log();
        sleep_seconds(10).await;
        let status = scenario.get_replica_status(2, DATA_SHARD);
        ensure!(status.as_ref().is_some_and(|status| status.active), "status: {status:?}");
        Ok(())
    })
}

#[test]
fn voter_that_receives_nothing_is_inactive_and_replaced() -> Result<()> {
    crate::fixture::run_script_once(ClusterOptions::new(0), async |scenario| {
        let (cluster, leader) = (&scenario.cluster, scenario.find_leader()?);
        let (blocked, service) = (scenario.list_followers()?[0], scenario.get_service(leader)?);
        let blocked_id = scenario.get_service(blocked)?.get_node()?.member.id;
        scenario.spawn_load();
        cluster.network.lock().blocked_peer_ports.insert(blocked);
        sleep_seconds(3).await;
        for _ in 0..100 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let status = scenario.get_replica_status(leader, DATA_SHARD).unwrap_or_default();
            ensure!(status.active_voter_count == 4, "status={status:?}");
            ensure!(!service.get_node()?.member.get_peer_health(blocked_id).is_responsive);
        }
        cluster.add_machine();
        super::wait_for_replacement(scenario, blocked).await?;
        cluster.heal();
        let is_up = async || service.get_map().is_ok_and(|map| map.is_up(blocked_id));
        wait_until("the node is up again", 5, is_up).await
    })
}
