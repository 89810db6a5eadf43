//! Disks that complete no operation for a while, and the rules by which a leader applies entries early.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use tiermem_proto::fault::Bug;
use tiermem_proto::{ShardId, Tier};
use tiermem_replica::load_replica_snapshots;
use tiermem_storage::index::{Direction, IndexRead};
use tiermem_verify::simulation::{ClusterOptions, DiskImage, Slowdown};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::erasure::{find_group, wait_for_erasure};
use crate::fixture::{
    DATA_SHARD, Scenario, run_payloads_first_script, run_script, run_script_once,
    run_script_with_options, sleep_seconds, wait_until,
};
use crate::open_loop::{OpenLoop, TurnLatency};
use crate::planted_bugs::check_run;
use crate::splits::build_split_after;

/// Shorter than the write after which a leader passes its role on.
pub const STALL: Duration = Duration::from_millis(1800);

impl Scenario {
    /// Stalls the disk of the leader for `STALL`. Returns that machine, and the end of the stall.
    pub async fn stall_leader(&self) -> Result<(usize, Instant)> {
        // The first attachment of a boot waits for a flush of the index.
        self.write_turn(9).await?;
        sleep(Duration::from_millis(200)).await;
        let leader = self.find_leader()?;
        self.cluster.get_machine(leader).get_storage().stall(STALL);
        Ok((leader, Instant::now() + STALL))
    }

    /// Writes a turn to `group`, and checks that the stalled `leader` has applied it early.
    pub async fn write_early_turn(&self, leader: usize, group: usize) -> Result<()> {
        self.write_turn(group).await?;
        ensure!(self.cluster.is_ahead_of_disk(leader), "the commit has waited for the disk");
        Ok(())
    }
}

fn get_applied_index(storage: &DiskImage) -> Result<u64> {
    let snapshots = load_replica_snapshots(storage.get_index().snapshot())?;
    Ok(snapshots[&ShardId(DATA_SHARD)].applied.index)
}

/// All reads go to a disk.
fn create_uncached_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config = Default::default();
    options.config.dram.capacity = ByteSize::b(0);
    options
}

#[test]
fn stalls_of_a_leader_or_a_follower_delay_no_turn() -> Result<()> {
    run_script_with_options(create_uncached_options(), async |scenario| {
        let turns = OpenLoop::start(scenario)?;
        sleep_seconds(12).await;
        let leader = scenario.find_leader()?;
        // An undisturbed commit takes up to 20 ms.
        for machine in [leader, scenario.list_followers()?[0]] {
            scenario.cluster.get_machine(machine).get_storage().stall(Duration::from_secs(1));
            let p99 = turns.measure_p99(5).await?;
            let [recall, commit] = [25, 50].map(Duration::from_millis);
            p99.check_ratio(TurnLatency { recall, commit }, 1.0)?;
            ensure!(scenario.find_leader()? == leader, "the leader has changed");
        }
        turns.stop().await
    })
}

#[test]
fn attached_payload_on_a_stalled_leader_is_read_from_another_member() -> Result<()> {
    run_script_once(create_uncached_options(), async |scenario| {
        let _suspensions = scenario.suspend_locators();
        scenario.write_turn(0).await?;
        let (_, stall_end) = scenario.stall_leader().await?;
        for _ in 0..2 {
            scenario.read(0).await?;
        }
        ensure!(Instant::now() + STALL * 9 / 10 < stall_end, "the reads have waited for the disk");
        Ok(())
    })
}

#[test]
fn warm_copy_is_read_from_the_archive_only_after_a_long_stall() -> Result<()> {
    run_script_once(create_uncached_options(), async |scenario| {
        let make_warm = async |group| {
            scenario.commit(group, scenario.build_puts(&[(2, 100_000)])).await?;
            scenario.move_group(group, Tier::Archive).await?;
            scenario.move_group(group, Tier::Nvme).await
        };
        try_join_all((0..8).map(make_warm)).await?;
        sleep_seconds(5).await;
        let holders = Vec::from_iter(scenario.list_holders(0));
        ensure!(holders.len() == 1, "holders={holders:?}");
        scenario.cluster.archive.set_latency(100..101);
        let service = scenario.get_service(scenario.find_leader()?)?;
        let count_gets =
            || service.get_node().map(|node| node.store.packs.get_traffic().get_requests);
        for (stall_ms, max_latency_ms, uses_archive) in [(80, 100, false), (1000, 300, true)] {
            let (start_time, get_count) = (Instant::now(), count_gets()?);
            let storage = scenario.cluster.get_machine(holders[0]).get_storage();
            storage.stall(Duration::from_millis(stall_ms));
            try_join_all((0..8).map(|group| scenario.read(group))).await?;
            let (latency, get_count) = (start_time.elapsed(), count_gets()? - get_count);
            ensure!(
                latency.as_millis() < max_latency_ms
                    && get_count <= if uses_archive { 8 } else { 0 },
                "stall_ms={stall_ms}: latency={latency:?}, get_count={get_count}"
            );
        }
        Ok(())
    })
}

#[test]
fn early_commit_survives_a_crash_of_its_leader_and_the_loss_of_two_followers() -> Result<()> {
    run_script(async |scenario| {
        let followers = scenario.list_followers()?;
        // Only the other three followers can store the commits.
        scenario.cluster.partition(&followers[3..]);
        let (leader, _) = scenario.stall_leader().await?;
        let storage = scenario.cluster.get_machine(leader).get_storage();
        let stored_index = get_applied_index(&storage)?;
        for group in 0..4 {
            scenario.write_early_turn(leader, group).await?;
            scenario.read(group).await?;
        }
        // The flush has written the index long before it returns.
        let _ = timeout(STALL / 10, storage.get_index().flush()).await;
        let flushed_index = get_applied_index(&scenario.cluster.capture_image(leader))?;
        ensure!(flushed_index == stored_index, "flushed_index={flushed_index} exceeds the log");
        scenario.cluster.power_off(leader);
        followers[..2].iter().for_each(|follower| scenario.cluster.wipe(*follower));
        Ok(())
    })
}

#[test]
fn stalled_leader_does_not_count_as_a_third_copy() -> Result<()> {
    check_run(Bug::LeaderCountedBeforeWrite, "with two copies", || {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let (_, stall_end) = scenario.stall_leader().await?;
            scenario.cluster.partition(&scenario.list_followers()?[..2]);
            scenario.write_turn(0).await?;
            ensure!(Instant::now() >= stall_end, "a commit was acknowledged with two copies");
            Ok(())
        })
    })
}

#[test]
fn commit_after_an_unstored_rejoin_waits_for_it() -> Result<()> {
    check_run(Bug::EarlyApplyPastRejoin, "early_outcome", || {
        run_payloads_first_script(async |scenario| {
            let followers = scenario.list_followers()?;
            scenario.cluster.partition(&followers[3..]);
            let (_, stall_end) = scenario.stall_leader().await?;
            let breakpoint = scenario.breakpoints.set("Commit.after_copies");
            scenario.spawn_commit(1, scenario.build_turn());
            let hit = breakpoint.wait_for_hit().await?;
            // The first three followers have a copy. The `Rejoin` of a new boot invalidates it.
            scenario.cluster.power_off(followers[1]);
            scenario.cluster.heal();
            let has_rejoined = async || {
                scenario
                    .get_replica_status(followers[1], DATA_SHARD)
                    .is_some_and(|status| status.active)
            };
            wait_until("the follower has rejoined", 1, has_rejoined).await?;
            drop(hit);
            scenario.join_tasks().await?;
            sleep_until(stall_end + STALL).await;
            Ok(())
        })
    })
}

#[test]
fn commit_after_an_unstored_split_waits_for_it() -> Result<()> {
    check_run(Bug::EarlyApplyPastSplit, "early_outcome", || {
        run_payloads_first_script(async |scenario| {
            scenario.write_turns().await?;
            let (namespace, group) = scenario.workload.name_group(0);
            let request = build_split_after(&namespace, &group);
            let breakpoint = scenario.breakpoints.set("Split.before_proposal");
            let commit_after_split = async {
                let hit = breakpoint.wait_for_hit().await?;
                scenario.stall_leader().await?;
                drop(hit);
                sleep(STALL / 4).await;
                scenario.write_turn(1).await
            };
            tokio::try_join!(scenario.split(&request), commit_after_split).map(drop)
        })
    })
}

#[test]
fn early_rows_end_when_the_index_has_them() -> Result<()> {
    check_run(Bug::StaleEarlyRows, "stale", || {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let (leader, stall_end) = scenario.stall_leader().await?;
            scenario.write_early_turn(leader, 0).await?;
            sleep_until(stall_end + STALL).await;
            let version = scenario.commit(0, scenario.build_turn()).await?;
            let (leader, _) = scenario.stall_leader().await?;
            scenario.write_early_turn(leader, 1).await?;
            let actual = scenario.stat_group(0).await?.version;
            ensure!(actual == version, "version={actual} is stale, expected {version}");
            Ok(())
        })
    })
}

#[test]
fn early_rows_are_exact_while_the_log_stores_a_part_of_their_commands() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        sleep(Duration::from_millis(200)).await;
        let leader = scenario.find_leader()?;
        let node = scenario.get_service(leader)?.get_node()?.clone();
        let shard = node.replicas.get_led_shard(ShardId(DATA_SHARD))?;
        scenario.cluster.slow_down_machine(leader, Slowdown::Disk(Duration::from_millis(40)));
        let (mut previous_state, mut comparison_count) = (None, 0);
        for step in 0..1000 {
            // Each commit deletes the payload row that the previous one has created.
            if step % 50 < 8 {
                scenario.spawn_commit(0, scenario.build_puts(&[(0, 5000)]));
            }
            sleep(Duration::from_millis(1)).await;
            let snapshot = shard.take_snapshot();
            let rows = snapshot.rows.scan(&[], &[0xFF], Direction::Forward);
            let (index, rows) = (snapshot.applied.index, rows.collect::<Result<Vec<_>, _>>()?);
            if let Some((previous_index, previous_rows)) = &previous_state
                && *previous_index == index
            {
                ensure!(*previous_rows == rows, "the rows at applied index={index} have changed");
                comparison_count += usize::from(shard.is_ahead_of_disk());
            }
            previous_state = Some((index, rows));
        }
        ensure!(comparison_count > 100, "comparison_count={comparison_count} with early rows");
        scenario.join_tasks().await
    })
}

#[test]
fn log_keeps_the_early_commands_that_a_flush_has_missed() -> Result<()> {
    let mut options = ClusterOptions::new(0).without_inline_commits();
    options.config.cluster.log_retention = ByteSize::kib(1);
    check_run(Bug::TruncationThroughEarlyCommands, "does not continue", || {
        run_script_once(options.clone(), async |scenario| {
            let leader = scenario.find_leader()?;
            let get_flushed_index = || get_applied_index(&scenario.cluster.capture_image(leader));
            sleep_seconds(10).await;
            scenario.write_turn(0).await?;
            let previous_index = get_flushed_index()?;
            let has_flushed = async || get_flushed_index().is_ok_and(|i| i > previous_index);
            wait_until("the index is flushed", 10, has_flushed).await?;
            // The next flush follows after 5 s, within the stall.
            sleep(Duration::from_millis(3500)).await;
            scenario.stall_leader().await?;
            scenario.write_turns().await?;
            let node = scenario.get_service(leader)?.get_node()?.clone();
            let shard = node.replicas.get_led_shard(ShardId(DATA_SHARD))?;
            for _ in 0..6 {
                sleep(Duration::from_millis(500)).await;
                let (first_index, flushed_index) =
                    (shard.get_view().first_log_index, get_flushed_index()?);
                ensure!(
                    first_index <= flushed_index + 1,
                    "the log from {first_index} does not continue flushed_index={flushed_index}"
                );
            }
            Ok(())
        })
    })
}

#[test]
fn commits_wait_for_the_disk_once_the_early_commands_have_used_their_memory() -> Result<()> {
    run_script(async |scenario| {
        let (leader, stall_end) = scenario.stall_leader().await?;
        let budget = scenario.get_service(leader)?.get_node()?.replicas.early_bytes.clone();
        let capacity = budget.available_permits();
        scenario.write_early_turn(leader, 0).await?;
        ensure!(budget.available_permits() < capacity, "an early command takes no memory");
        let remainder = budget.try_acquire_many(budget.available_permits() as u32)?;
        scenario.write_turn(1).await?;
        ensure!(Instant::now() >= stall_end, "a commit has exceeded the budget");
        drop(remainder);
        timeout(STALL, budget.acquire_many(capacity as u32))
            .await
            .context("leaked memory")??
            .forget();
        budget.add_permits(capacity);
        Ok(())
    })
}

#[test]
fn leader_with_a_hung_disk_passes_its_role_on_and_loses_no_early_commit() -> Result<()> {
    run_script(async |scenario| {
        (0..4).for_each(|_| scenario.spawn_load());
        let (leader, _) = scenario.stall_leader().await?;
        scenario.cluster.get_machine(leader).get_storage().stall(Duration::from_secs(10));
        scenario.write_early_turn(leader, 0).await?;
        let has_changed = async || scenario.find_leader().is_ok_and(|other| other != leader);
        wait_until("another machine leads", 4, has_changed).await?;
        scenario.write_turns().await?;
        let has_caught_up = async || !scenario.cluster.is_ahead_of_disk(leader);
        wait_until("the index has the early commands", 15, has_caught_up).await
    })
}

#[test]
fn group_that_is_written_and_deleted_early_is_erased() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let (leader, _) = scenario.stall_leader().await?;
        scenario.write_early_turn(leader, 0).await?;
        scenario.delete_group(0).await?;
        ensure!(scenario.cluster.is_ahead_of_disk(leader), "the deletion has waited for the disk");
        wait_for_erasure(scenario).await?;
        let kinds = find_group(scenario, 0).await?;
        ensure!(kinds.is_empty(), "the group remains in {kinds:?}");
        Ok(())
    })
}

#[test]
fn hedge_delay_of_reads_follows_their_latency() -> Result<()> {
    run_script_once(create_uncached_options().without_inline_commits(), async |scenario| {
        scenario.write_turn(0).await?;
        for _ in 0..400 {
            scenario.read(0).await?;
        }
        scenario.cluster.get_machine(scenario.find_leader()?).get_storage().stall(STALL);
        let start_time = Instant::now();
        scenario.read(0).await?;
        let latency = start_time.elapsed();
        // The initial delay alone is 42 ms.
        ensure!(latency < Duration::from_millis(30), "latency={latency:?}");
        Ok(())
    })
}
