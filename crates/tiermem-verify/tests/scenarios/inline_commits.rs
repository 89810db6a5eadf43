//! Attached and inline payloads, with faults and other work before they have their locations.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::TryStreamExt;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, Tier, api};
use tiermem_verify::simulation::ClusterOptions;

use crate::breakpoint::Hit;
use crate::fixture::{Scenario, run_script_once, sleep_seconds, wait_until};

/// The simulation proposes inline payloads at that version, as its builds do.
fn create_inline_options() -> ClusterOptions {
    ClusterOptions { initial_version: ClusterVersion::V5, ..ClusterOptions::new(0) }
}

/// Runs `script` on five nodes whose small commits are inline.
pub fn run_inline_script(script: impl AsyncFnOnce(&Scenario) -> Result<()>) -> Result<()> {
    run_script_once(create_inline_options(), script)
}

/// Runs `script` with inline payloads, and with attached ones.
fn run_unlocated_script(mut script: impl AsyncFnMut(&Scenario) -> Result<()>) -> Result<()> {
    run_inline_script(&mut script).context("inline")?;
    run_script_once(ClusterOptions::new(0), script).context("attached")
}

impl Scenario {
    pub fn count_unlocated_payloads(&self) -> usize {
        self.cluster
            .list_live_payloads()
            .iter()
            .filter(|(_, payload)| payload.is_unlocated())
            .count()
    }

    /// Afterwards, every live payload has its locations.
    pub async fn wait_for_locations(&self) -> Result<()> {
        wait_until("no payload is inline", 30, async || self.count_unlocated_payloads() == 0).await
    }

    /// Writes turns to four groups, and suspends their write-back at `step`.
    pub async fn suspend_write_back(&self, step: &str) -> Result<Hit> {
        let breakpoint = self.breakpoints.set(step);
        self.write_turns().await?;
        breakpoint.wait_for_hit().await
    }

    pub fn sum_segment_bytes(&self) -> u64 {
        self.cluster.collect_statuses().iter().map(|status| status.nvme_bytes).sum()
    }

    pub fn measure_log(&self, machine: usize) -> Result<usize> {
        let logs = self.cluster.get_machine(machine).get_storage().get_log().load()?;
        Ok(logs
            .into_values()
            .flat_map(|log| log.entries)
            .map(|entry| entry.data.len() + entry.context.len())
            .sum())
    }

    /// Writes an object that the history does not cover.
    pub async fn put_object(
        &self,
        name: &str,
        data: impl Into<Bytes>,
    ) -> tiermem_proto::Result<()> {
        let puts = vec![api::Put { name: name.into(), data: data.into(), ..Default::default() }];
        let (namespace, group) = ("inline".into(), "group".into());
        let request = api::CommitRequest { namespace, group, puts, ..Default::default() };
        let service = self.find_leader().and_then(|leader| self.get_service(leader));
        service.expect("the leader runs").commit(DEFAULT_TENANT, &request).await.map(drop)
    }
}

#[test]
fn small_commit_is_answered_before_any_segment_write() -> Result<()> {
    run_inline_script(async |scenario| {
        scenario.write_turns().await?;
        ensure!(scenario.sum_segment_bytes() == 0, "a small commit has written a segment");
        scenario.wait_for_locations().await?;
        ensure!(scenario.list_holders(0).len() == 3, "one write-back did not cover the group");
        scenario.put_object("large", vec![1; 300 << 10]).await?;
        ensure!(scenario.count_unlocated_payloads() == 0, "a large value is inline");
        Ok(())
    })
}

#[test]
fn inline_payloads_survive_two_lost_disks_and_a_power_cut_at_each_step() -> Result<()> {
    let steps = [
        "WriteBack.before_copies",
        "Holder.after_write_back",
        "WriteBack.after_copies",
        "WriteBack.after_apply",
    ];
    for (step, follower_index) in steps.into_iter().flat_map(|s| (0..4).map(move |i| (s, i))) {
        run_inline_script(async |scenario| {
            let hit = scenario.suspend_write_back(step).await?;
            let lost = [scenario.find_leader()?, scenario.list_followers()?[follower_index]];
            (0..5).for_each(|machine| scenario.cluster.power_off(machine));
            lost.into_iter().for_each(|machine| scenario.cluster.wipe(machine));
            drop(hit);
            scenario.wait_until_healthy().await?;
            scenario.wait_for_locations().await
        })
        .with_context(|| format!("step={step}, follower_index={follower_index}"))?;
    }
    Ok(())
}

/// Every replica ends with a state that it has downloaded, and no log has the commits any more.
#[test]
fn snapshots_carry_inline_payloads() -> Result<()> {
    let mut options = create_inline_options();
    options.config.cluster.log_retention = ByteSize(0);
    run_script_once(options, async |scenario| {
        let _breakpoints: Vec<_> =
            (0..50).map(|_| scenario.breakpoints.set("WriteBack.before_copies")).collect();
        scenario.write_turns().await?;
        let count = scenario.count_unlocated_payloads();
        sleep_seconds(12).await;
        for machine in 0..5 {
            scenario.cluster.wipe(machine);
            scenario.wait_until_healthy().await?;
        }
        ensure!(count > 0 && scenario.count_unlocated_payloads() == count, "a write-back has run");
        ensure!(scenario.read(0).await?.records.len() == 3, "records are missing");
        Ok(())
    })
}

#[test]
fn both_halves_of_a_split_write_their_payloads_back() -> Result<()> {
    for step in ["WriteBack.before_copies", "WriteBack.after_copies"] {
        run_inline_script(async |scenario| {
            let hit = scenario.suspend_write_back(step).await?;
            let (namespace, group) = scenario.workload.name_group(0);
            let request = api::SplitShardRequest { namespace, group, ..Default::default() };
            scenario.get_service(hit.machine)?.split_shard(&request).await?;
            drop(hit);
            scenario.read(1).await?;
            scenario.wait_for_locations().await
        })
        .with_context(|| format!("step={step}"))?;
    }
    Ok(())
}

/// The holders delete the unreferenced copies before the leader commits their locations.
pub async fn delay_locations(scenario: &Scenario) -> Result<()> {
    let hit = scenario.suspend_write_back("WriteBack.after_copies").await?;
    wait_until("the segments are deleted", 30, async || scenario.sum_segment_bytes() == 0).await?;
    drop(hit);
    scenario.wait_for_locations().await
}

pub async fn archive_inline_payloads(scenario: &Scenario) -> Result<()> {
    scenario.write_turn(0).await?;
    ensure!(scenario.count_unlocated_payloads() > 0, "the commit was not inline");
    scenario.move_group(0, Tier::Archive).await?;
    let stat = scenario.stat_group(0).await?;
    ensure!(stat.cold_bytes == stat.logical_bytes, "the group is not cold: {stat:?}");
    scenario.cluster.audit_replicas()
}

/// A stream reaches an inline value only after a commit has overwritten it.
pub async fn overwrite_during_stream(scenario: &Scenario) -> Result<()> {
    scenario.put_object("large", vec![1; 4 << 20]).await?;
    scenario.put_object("small", "old").await?;
    // The repetitions exceed what a stream fetches ahead of its client.
    let names = std::iter::repeat_n("large", 24).chain(["small"]);
    let objects = names.map(|name| api::ObjectRead { name: name.into(), ..Default::default() });
    let (namespace, group, objects) = ("inline".into(), "group".into(), objects.collect());
    let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
    let service = scenario.get_service(scenario.find_leader()?)?;
    let stream = service.read_stream(DEFAULT_TENANT, &request).await?.1;
    scenario.put_object("small", "new").await?;
    sleep_seconds(20).await;
    let parts: Vec<_> = stream.context("the read is not streamed")?.try_collect().await?;
    ensure!(parts.last().is_some_and(|part| part == "old"), "the stream has another value");
    Ok(())
}

#[test]
fn acknowledged_payloads_are_written_back_to_a_full_tier() -> Result<()> {
    [create_inline_options(), ClusterOptions::new(0)]
        .into_iter()
        .try_for_each(fill_tier_before_write_back)
}

fn fill_tier_before_write_back(mut options: ClusterOptions) -> Result<()> {
    options.config.nvme.capacity = ByteSize::mib(4);
    options.config.archive.durable = Some(false);
    run_script_once(options, async |scenario| {
        let hit = scenario.suspend_write_back("WriteBack.before_copies").await?;
        for size in [300_000, 20_000, 1000] {
            for index in 0.. {
                match scenario.put_object(&format!("{size}-{index}"), vec![1; size]).await {
                    Err(error) if error.kind() == ErrorKind::TierFull => break,
                    result => result?,
                }
                ensure!(index * size < 8 << 20, "the full tier accepts commits of size={size}");
            }
        }
        drop(hit);
        wait_until("no payload is inline", 3, async || scenario.count_unlocated_payloads() == 0)
            .await?;
        let (namespace, group) = ("inline".into(), "group".into());
        let request =
            api::CommitRequest { namespace, group, delete_group: true, ..Default::default() };
        scenario.get_service(scenario.find_leader()?)?.commit(DEFAULT_TENANT, &request).await?;
        wait_until("the space is free", 60, async || scenario.sum_segment_bytes() < 4 << 20).await
    })
}

/// The devices report free space, so only the first failed write shows that they are full.
#[test]
fn full_devices_refuse_small_commits_once_the_nodes_have_noticed() -> Result<()> {
    run_unlocated_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.cluster.list_machines().iter().for_each(|m| m.get_storage().set_full(true));
        let first_commit =
            tokio::time::timeout(Duration::from_millis(200), scenario.put_object("a", "data"));
        ensure!(!matches!(first_commit.await, Ok(Ok(()))), "a full log has committed an entry");
        let error = scenario.put_object("a", "data").await.err().context("the commit succeeded")?;
        ensure!(error.kind() == ErrorKind::TierFull, "error: {error:?}");
        scenario.read(0).await?;
        sleep_seconds(10).await;
        scenario.wait_until_healthy().await?;
        scenario.wait_for_locations().await
    })
}

#[test]
fn writer_that_overwrites_inline_values_does_not_fail_a_move() -> Result<()> {
    run_unlocated_script(async |scenario| {
        scenario.write_turn(0).await?;
        let (client, workload) =
            (scenario.connect_directly(scenario.find_leader()?)?, scenario.workload.clone());
        let demotion = tokio::spawn(tokio::time::timeout(Duration::from_secs(5), async move {
            workload.move_group(&client, 0, Tier::Archive).await
        }));
        while !demotion.is_finished() {
            scenario.write_turn(0).await?;
        }
        Ok(demotion.await???)
    })
}
