//! The rules of the commit in one round. Each planted bug removes one of them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::fault::Bug;
use tiermem_proto::{ShardId, api};
use tiermem_replica::{AttachedCopy, Shard, select_lifetime};
use tiermem_shard::Command;
use tiermem_storage::segment::Lifetime;
use tiermem_verify::simulation::{ClusterOptions, Slowdown};
use tokio::time::{sleep, timeout};

use crate::breakpoint::Breakpoint;
use crate::fixture::{DATA_SHARD, Scenario, run_script_once, sleep_seconds, wait_until};
use crate::inline_commits;
use crate::membership::declare_lost;
use crate::planted_bugs::check_run;

pub fn run_attached_script(script: impl AsyncFnOnce(&Scenario) -> Result<()>) -> Result<()> {
    run_script_once(ClusterOptions::new(0), script)
}

/// Checks that `script` passes, and with `bug` fails with a message that contains `expected`.
fn check_rule(
    bug: Bug,
    expected: &str,
    script: impl AsyncFn(&Scenario) -> Result<()>,
) -> Result<()> {
    check_run(bug, expected, || run_attached_script(&script))
}

impl Scenario {
    fn get_data_shard(&self, machine: usize) -> Result<std::sync::Arc<Shard>> {
        let shard = self.get_service(machine)?.get_node()?.replicas.get_shard(ShardId(DATA_SHARD));
        shard.with_context(|| format!("machine {machine} has no replica"))
    }

    pub fn list_attached_copies(&self, machine: usize) -> Vec<AttachedCopy> {
        let copies =
            self.get_data_shard(machine).map(|shard| shard.attachments.copies.lock().clone());
        copies.unwrap_or_default().0.into_values().collect()
    }

    /// The founders with a copy of an attached payload.
    fn list_attachment_holders(&self) -> Vec<usize> {
        let founders = 0..self.cluster.options.node_count;
        founders.filter(|machine| !self.list_attached_copies(*machine).is_empty()).collect()
    }

    /// No leader commits locations until the result is dropped.
    pub fn suspend_locators(&self) -> Vec<Breakpoint> {
        (0..50).map(|_| self.breakpoints.set("WriteBack.before_copies")).collect()
    }

    async fn wait_for_released_attachments(&self) -> Result<()> {
        let is_released = async || self.list_attachment_holders().is_empty();
        wait_until("all attachments are released", 30, is_released).await
    }

    /// Writes a turn to the group 0 that no hedge has brought to a fourth machine. Returns its holders.
    pub async fn write_unhedged_turn(&self) -> Result<Vec<usize>> {
        loop {
            self.wait_for_released_attachments().await?;
            self.write_turn(0).await?;
            sleep(Duration::from_millis(150)).await;
            if let holders @ [_, _, _] = &self.list_attachment_holders()[..] {
                return Ok(holders.to_vec());
            }
        }
    }
}

#[test]
fn each_byte_is_written_once_on_three_nodes() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = bytesize::ByteSize::gib(1);
    run_script_once(options, async |scenario| {
        // The hedge delay adapts to the latency.
        for _ in 0..50 {
            scenario.put_object("value", "data").await?;
        }
        for index in 0..200 {
            scenario.put_object(&index.to_string(), vec![1; 100_000]).await?;
        }
        ensure!(scenario.count_unlocated_payloads() > 0, "the payloads were not attached");
        scenario.wait_for_locations().await?;
        let segment_bytes = scenario.sum_segment_bytes();
        ensure!((60_000_000..70_000_000).contains(&segment_bytes), "segment_bytes={segment_bytes}");
        for machine in 0..5 {
            let log_bytes = scenario.measure_log(machine)?;
            ensure!(log_bytes < 100_000, "machine {machine} has log_bytes={log_bytes}");
        }
        scenario.put_object("large", vec![1; 300 << 10]).await?;
        ensure!(scenario.count_unlocated_payloads() == 0, "a large value is attached");
        scenario.wait_for_released_attachments().await
    })
}

#[test]
fn turn_takes_one_segment_write_and_its_record_moves_before_it_is_located() -> Result<()> {
    run_attached_script(async |scenario| {
        let mut files = BTreeSet::new();
        for holder in scenario.write_unhedged_turn().await? {
            for copy in scenario.list_attached_copies(holder) {
                let AttachedCopy::Segment(location) = copy else { anyhow::bail!("copy={copy:?}") };
                files.insert(location.file);
            }
        }
        ensure!(files.len() == 3, "the three holders have written to files={files:?}");
        scenario.wait_for_released_attachments().await?;
        for (_, payload) in scenario.cluster.list_live_payloads() {
            let kept_count = payload.locations.iter().filter(|l| files.contains(&l.file)).count();
            let expected = if select_lifetime(payload.kind) == Lifetime::Short { 3 } else { 0 };
            ensure!(kept_count == expected, "kept_count={kept_count} for {payload:?}");
        }
        Ok(())
    })
}

#[test]
#[should_panic(expected = "copy_count=")] // ATTACHMENTS-2
fn many_uncommitted_attachments_get_few_further_copies_on_slow_disks() {
    const WRITER_COUNT: usize = 16;
    const COMMIT_COUNT: usize = 640;
    const COMMIT_BYTES: usize = 100 << 10;
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = bytesize::ByteSize::gib(1);
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        let slowdown = Slowdown::Disk(Duration::from_millis(90));
        (0..5).for_each(|machine| scenario.cluster.slow_down_machine(machine, slowdown));
        let run_writer = async |first_index| {
            for index in (first_index..COMMIT_COUNT).step_by(WRITER_COUNT) {
                scenario.put_object(&format!("{index}"), vec![1; COMMIT_BYTES]).await?;
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all((0..WRITER_COUNT).map(run_writer)).await?;
        let payloads = scenario.cluster.list_live_payloads();
        let stored_bytes: f64 = payloads.iter().map(|(_, payload)| f64::from(payload.size)).sum();
        let copy_count = scenario.sum_segment_bytes() as f64 / stored_bytes;
        println!("copy_count={copy_count}");
        ensure!((3.0..3.3).contains(&copy_count), "copy_count={copy_count}");
        Ok(())
    })
    .unwrap();
}

#[test]
fn wiped_holder_is_unhealthy_until_its_copies_are_replaced() -> Result<()> {
    run_attached_script(async |scenario| {
        let holders = scenario.write_unhedged_turn().await?;
        let locators = scenario.suspend_locators();
        scenario.cluster.wipe(holders[0]);
        scenario.cluster.heal();
        sleep_seconds(30).await;
        ensure!(!scenario.cluster.is_healthy(), "the cluster is healthy with two copies");
        drop(locators);
        scenario.wait_until_healthy().await?;
        holders[1..].iter().for_each(|holder| scenario.cluster.wipe(*holder));
        Ok(())
    })
}

#[test]
fn attached_payloads_survive_two_lost_disks_and_a_power_cut_at_each_step() -> Result<()> {
    let steps = [
        "Attachment.before_write",
        "Attachment.after_write",
        "Commit.before_reply",
        "WriteBack.before_copies",
        "WriteBack.after_copies",
        "WriteBack.after_apply",
    ];
    for (step, first_lost) in steps.into_iter().flat_map(|s| (0..5).map(move |i| (s, i))) {
        run_attached_script(async |scenario| {
            scenario.write_turns().await?;
            let breakpoint = scenario.breakpoints.set(step);
            scenario.spawn_commit(0, scenario.build_turn());
            let hit = breakpoint.wait_for_hit().await?;
            scenario.cluster.power_off_all();
            [first_lost, (first_lost + 1) % 5].into_iter().for_each(|m| scenario.cluster.wipe(m));
            drop(hit);
            scenario.wait_until_healthy().await?;
            scenario.wait_for_released_attachments().await
        })
        .with_context(|| format!("step={step}, first_lost={first_lost}"))?;
    }
    Ok(())
}

#[test]
fn entries_that_only_segments_have_survive_repeated_power_cuts() -> Result<()> {
    check_rule(Bug::IgnoredEntryRecords, "applied index", async |scenario| {
        scenario.write_turns().await?;
        for uptime_ms in [0, 20, 100, 400] {
            sleep(Duration::from_millis(uptime_ms)).await;
            scenario.cluster.power_off_all();
            scenario.cluster.heal();
        }
        Ok(())
    })
}

#[test]
fn hedge_brings_the_attachment_to_the_lazy_voters() -> Result<()> {
    check_rule(Bug::DetachedHedge, "an attached payload has", async |scenario| {
        for followers in scenario.list_followers()?.chunks(2) {
            followers.iter().for_each(|m| scenario.cluster.get_machine(*m).set_paused(true));
            timeout(Duration::from_millis(200), scenario.put_object("value", "data")).await??;
            scenario.wait_until_healthy().await?;
        }
        Ok(())
    })
}

#[test]
fn entry_is_acknowledged_only_after_its_attachment_is_durable() -> Result<()> {
    check_rule(
        Bug::EarlyAttachmentAcknowledgement,
        "an attached payload has",
        Scenario::write_turns,
    )
}

#[test]
fn segments_stay_until_their_payloads_have_locations() -> Result<()> {
    check_rule(Bug::UnpinnedAttachment, "an attached payload has", async |scenario| {
        let _locators = scenario.suspend_locators();
        scenario.write_turns().await?;
        for _ in 0..2 {
            sleep_seconds(30).await;
            scenario.cluster.power_off_all();
            scenario.cluster.heal();
        }
        sleep_seconds(30).await;
        ensure!(!scenario.cluster.is_healthy(), "the copies of a restarted node are unchecked");
        ensure!(scenario.read(0).await?.records.len() == 3, "records are missing");
        Ok(())
    })
}

#[test]
fn overwritten_payload_stays_pinned_until_the_log_has_its_entry() -> Result<()> {
    check_rule(Bug::UnpinnedRecord, "copy_count=1", async |scenario| {
        let leader = scenario.find_leader()?;
        scenario.put_object("value", "first").await?;
        scenario.wait_for_released_attachments().await?;
        let _locators = scenario.suspend_locators();
        let _log_write = scenario.breakpoints.set_on_machine("Log.before_write", Some(leader));
        for data in ["second", "third"] {
            scenario.put_object("value", data).await?;
            sleep(Duration::from_millis(200)).await;
        }
        let copy_count = scenario.list_attached_copies(leader).len();
        ensure!(copy_count == 2, "the leader pins copy_count={copy_count}");
        Ok(())
    })
}

#[test]
fn voter_with_a_full_tier_installs_a_snapshot_that_has_the_locations_of_its_log_copies()
-> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.log_retention = bytesize::ByteSize(0);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    run_script_once(options, async |scenario| {
        let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
        let voter = followers[0];
        cluster.partition(&followers[2..]);
        cluster.get_machine(voter).get_storage().disk.set_out_of_space(true);
        scenario.write_turn(0).await?;
        cluster.network.lock().cuts.clear();
        cluster.partition(&[voter]);
        let copies = scenario.list_attached_copies(voter);
        ensure!(matches!(copies[..], [AttachedCopy::Log(_), ..]), "copies={copies:?}");
        sleep_seconds(30).await;
        let index = scenario.get_data_shard(scenario.find_leader()?)?.get_view().applied.index;
        cluster.network.lock().cuts.clear();
        let shard = scenario.get_data_shard(voter)?;
        wait_until("the voter catches up", 30, async || shard.get_view().applied.index >= index)
            .await
    })
}

#[test]
fn uncommitted_entry_whose_only_copy_is_damaged_is_dropped() -> Result<()> {
    check_rule(Bug::UntruncatedEntry, "an attached payload has 1 copies", async |scenario| {
        let (cluster, leader) = (&scenario.cluster, scenario.find_leader()?);
        let (shard, limit) = (scenario.get_data_shard(leader)?, Duration::from_millis(100));
        cluster.partition(&[leader]);
        ensure!(timeout(limit, scenario.put_object("value", "data")).await.is_err());
        // This entry takes the previous one to the log.
        ensure!(timeout(limit, shard.propose(&Command::MarkDamaged(Vec::new()))).await.is_err());
        let [AttachedCopy::Segment(location)] = scenario.list_attached_copies(leader)[..] else {
            anyhow::bail!("the leader has not written exactly one copy");
        };
        cluster.power_off_all();
        cluster.flip_bit(leader, location);
        Ok(())
    })
}

#[test]
fn leader_without_a_copy_reads_by_payload_id() -> Result<()> {
    run_attached_script(async |scenario| {
        for _ in 0..20 {
            let holders = scenario.write_unhedged_turn().await?;
            let locators = scenario.suspend_locators();
            scenario.cluster.power_off(scenario.find_leader()?);
            scenario.read(0).await?;
            ensure!(scenario.count_unlocated_payloads() > 0, "the payloads have locations");
            if !holders.contains(&scenario.find_leader()?) {
                return Ok(());
            }
            drop(locators);
            scenario.wait_until_healthy().await?;
            scenario.wait_for_preferred_leader().await?;
        }
        anyhow::bail!("no lazy voter has won an election")
    })
}

#[test]
fn replaced_voter_stays_until_earlier_payloads_have_locations() -> Result<()> {
    check_rule(Bug::RemovalBeforeLocations, "an attached payload has 2 copies", async |scenario| {
        scenario.cluster.add_machine();
        sleep_seconds(3).await;
        let holder = scenario.write_unhedged_turn().await?[0];
        let (locators, service) = (scenario.suspend_locators(), scenario.get_service(holder)?);
        service.drain(&scenario.cluster.get_machine(holder).name()).await?;
        sleep_seconds(60).await;
        ensure!(!scenario.list_attached_copies(holder).is_empty(), "the holder has been removed");
        drop(locators);
        let is_drained = async || service.get_node_status().state == "drained";
        wait_until("the node is drained", 120, is_drained).await
    })
}

#[test]
fn split_waits_until_all_payloads_have_locations() -> Result<()> {
    check_rule(Bug::SplitBeforeLocations, "audit: ", async |scenario| {
        let locators = scenario.suspend_locators();
        scenario.write_turns().await?;
        let (namespace, group) = scenario.workload.name_group(1);
        let request = api::SplitShardRequest { namespace, group, ..Default::default() };
        let service = scenario.get_service(scenario.find_leader()?)?;
        let resume_locators = async {
            sleep_seconds(3).await;
            drop(locators);
        };
        tokio::join!(service.split_shard(&request), resume_locators).0?;
        scenario.wait_for_locations().await
    })
}

#[test]
fn logs_take_the_attachments_while_all_segment_writes_fail() -> Result<()> {
    check_rule(Bug::TruncatedLogCopy, "is not durable", async |scenario| {
        let cluster = &scenario.cluster;
        let fill_disks = || {
            cluster.list_machines().iter().for_each(|m| m.get_storage().disk.set_out_of_space(true))
        };
        scenario.write_turn(1).await?;
        fill_disks();
        scenario.write_turn(0).await?;
        // These entries exceed what a log retains after its truncation.
        for _ in 0..600 {
            scenario.delete_group(1).await?;
        }
        sleep_seconds(20).await;
        cluster.power_off_all();
        cluster.heal();
        fill_disks();
        sleep_seconds(20).await;
        ensure!(scenario.count_unlocated_payloads() > 0, "a full disk has stored a payload");
        ensure!(scenario.read(0).await?.records.len() == 1, "the record is missing");
        cluster.power_off_all();
        scenario.wait_until_healthy().await?;
        scenario.wait_for_released_attachments().await
    })
}

#[test]
fn payloads_without_any_copy_block_no_replacement_after_an_accepted_loss() -> Result<()> {
    run_attached_script(async |scenario| {
        let (cluster, holders) = (&scenario.cluster, scenario.write_unhedged_turn().await?);
        let survivor = (0..5).find(|machine| !holders.contains(machine)).context("no survivor")?;
        cluster.accept_payload_loss();
        holders.iter().for_each(|machine| cluster.destroy(*machine));
        sleep_seconds(10).await;
        declare_lost(scenario, survivor, &holders, true).await?;
        holders.iter().for_each(|_| drop(cluster.add_machine()));
        scenario.write_turn(2).await?;
        scenario.wait_for_locations().await?;
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let result = scenario.workload.read(&client, 0, None, false).await;
        let error = result.err().context("a group without copies was read")?;
        ensure!(error.message.contains("no copy of the data"), "error: {error}");
        scenario.delete_group(0).await
    })
}

#[test]
fn unlocated_payloads_survive_the_loss_of_each_index_in_turn() -> Result<()> {
    run_attached_script(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_unhedged_turn().await?;
        let locators = scenario.suspend_locators();
        for machine in 0..5 {
            cluster.wipe_metadata(machine);
            cluster.heal();
            sleep_seconds(15).await;
            cluster.wait_until_rejoined(Duration::from_secs(30)).await?;
        }
        // The pin checkpoints of these boots omit the segments with the copies.
        cluster.power_off_all();
        cluster.heal();
        sleep_seconds(20).await;
        ensure!(scenario.count_unlocated_payloads() > 0, "the payloads have locations");
        drop(locators);
        scenario.wait_for_locations().await
    })
}

#[test]
fn attached_payloads_survive_the_loss_of_each_disk_in_turn() -> Result<()> {
    for first_machine in 0..5 {
        run_attached_script(async |scenario| {
            scenario.write_turns().await?;
            ensure!(scenario.count_unlocated_payloads() > 0, "the payloads were not attached");
            for offset in 0..5 {
                scenario.cluster.wipe((first_machine + offset) % 5);
                scenario.wait_until_healthy().await?;
            }
            let record_count = scenario.read(0).await?.records.len();
            ensure!(record_count == 3, "record_count={record_count}");
            Ok(())
        })
        .with_context(|| format!("first_machine={first_machine}"))?;
    }
    Ok(())
}

#[test]
fn payloads_of_both_write_modes_survive_two_lost_disks() -> Result<()> {
    run_attached_script(async |scenario| {
        let holders = scenario.write_unhedged_turn().await?;
        let _locators = scenario.suspend_locators();
        let suspension = scenario.cluster.suspend_attachments(Duration::from_millis(200));
        tokio::join!(biased; suspension, scenario.write_turn(1)).1?;
        ensure!(scenario.list_holders(1).len() >= 3, "the payloads of group 1 were attached");
        scenario.write_turn(2).await?;
        for group in [0, 2] {
            ensure!(scenario.list_locations(group).is_empty(), "group {group} has locations");
        }
        holders[..2].iter().for_each(|holder| scenario.cluster.wipe(*holder));
        scenario.cluster.heal();
        for group in 0..3 {
            ensure!(!scenario.read(group).await?.records.is_empty(), "group {group} is empty");
        }
        Ok(())
    })
}

#[test]
fn move_waits_for_the_locations() -> Result<()> {
    run_attached_script(inline_commits::archive_inline_payloads)
}

#[test]
fn stream_reads_an_attached_value_after_its_overwrite() -> Result<()> {
    run_attached_script(async |scenario| {
        inline_commits::overwrite_during_stream(scenario, false).await
    })
}
