//! Attached and inline payloads, with faults and other work before they have their locations.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures::TryStreamExt;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, GroupKey, PayloadId, Tier, api, codec};
use tiermem_shard::{
    Command, Commit, NewPayload, ObjectKind, Operation, Outcome, RequestKey, WriteOutcome,
    encode_entry,
};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::breakpoint::Hit;
use crate::fixture::{DATA_SHARD, Scenario, run_script_once, sleep_seconds, wait_until};

/// Runs `script` once on five nodes.
pub fn run_inline_script(script: impl AsyncFnOnce(&Scenario) -> Result<()>) -> Result<()> {
    run_script_once(ClusterOptions::new(0), script)
}

/// Writes an object with its bytes in the entry and in a row, as the releases before format 6 did.
async fn put_inline_object(scenario: &Scenario, name: &str, data: &'static str) -> Result<()> {
    let service = scenario.get_service(scenario.find_leader()?)?;
    let (node, group) = (service.get_node()?, GroupKey::new(DEFAULT_TENANT, "inline", "group"));
    let payload = NewPayload {
        id: PayloadId { boot: Default::default(), sequence: node.member.draw_random() },
        size: data.len() as u32,
        checksum: codec::compute_checksum(data.as_bytes()),
        locations: Vec::new(),
        inline_data: Some(data.into()),
        uncompressed_size: None,
    };
    let put = Operation::Put {
        name: name.into(),
        kind: ObjectKind::State,
        metadata: Default::default(),
        if_absent: false,
        payloads: vec![payload],
        document: None,
        ttl_us: None,
    };
    let nonce = u128::from(node.member.draw_random()).to_le_bytes();
    let request = RequestKey { issue_time_us: node.member.get_request_time_us(), nonce };
    let (shard, time) = (node.replicas.find_led_shard(&group)?, node.member.get_aging_time());
    let commit = Commit { time, due_time: time, ..Commit::new(request, group, vec![put]) };
    let entry = encode_entry(&Command::Commit(commit));
    let outcome = shard.propose_encoded(entry, Bytes::new()).await?;
    ensure!(matches!(outcome, Outcome::Write(WriteOutcome::Applied { .. })), "{outcome:?}");
    Ok(())
}

/// Writes the object that [`check_inline_object`] expects, and suspends its write-back at `step`.
async fn suspend_inline_write_back(scenario: &Scenario, step: &str) -> Result<Hit> {
    let breakpoint = scenario.breakpoints.set(step);
    put_inline_object(scenario, "value", "inline bytes").await?;
    breakpoint.wait_for_hit().await
}

async fn check_inline_object(scenario: &Scenario) -> Result<()> {
    let objects = vec![api::ObjectRead { name: "value".into(), ..Default::default() }];
    let (namespace, group) = ("inline".into(), "group".into());
    let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
    let objects = scenario.client.read(request).await?.objects;
    ensure!(objects[0].data == "inline bytes", "objects={objects:?}");
    Ok(())
}

pub async fn overwrite_inline_payload(scenario: &Scenario) -> Result<()> {
    put_inline_object(scenario, "value", "overwritten").await?;
    put_inline_object(scenario, "value", "inline bytes").await?;
    scenario.cluster.audit_replicas()
}

async fn archive_inline_object(scenario: &Scenario) -> Result<()> {
    put_inline_object(scenario, "value", "inline bytes").await?;
    let (namespace, group, tier) = ("inline".into(), "group".into(), Tier::Archive.into());
    scenario.client.move_group(api::MoveRequest { namespace, group, tier }).await?;
    scenario.cluster.audit_replicas()?;
    check_inline_object(scenario).await
}

/// Moves a group to the archive while the write-back of its inline or attached payload is suspended.
pub async fn archive_during_write_back(scenario: &Scenario, is_inline: bool) -> Result<()> {
    let breakpoint = scenario.breakpoints.set("WriteBack.before_copies");
    match is_inline {
        true => put_inline_object(scenario, "value", "inline bytes").await?,
        false => scenario.put_object("value", "inline bytes").await?,
    }
    let hit = breakpoint.wait_for_hit().await?;
    let service = scenario.get_service(scenario.find_leader()?)?;
    let (namespace, group, tier) = ("inline".into(), "group".into(), Tier::Archive.into());
    let request = api::MoveRequest { namespace, group, tier };
    let resume_write_back = async {
        sleep_seconds(2).await;
        scenario.cluster.audit_replicas()?;
        ensure!(scenario.count_unlocated_payloads() == 1, "the payload has locations");
        ensure!(scenario.list_stored_packs().is_empty(), "a pack precedes the write-back");
        drop(hit);
        Ok(())
    };
    let move_group = async { Ok(service.move_group(DEFAULT_TENANT, &request).await?) };
    tokio::try_join!(resume_write_back, move_group)?;
    let payloads = scenario.cluster.list_live_payloads();
    ensure!(payloads.iter().all(|(_, payload)| payload.is_cold()), "payloads={payloads:?}");
    scenario.cluster.audit_replicas()?;
    check_inline_object(scenario).await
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
fn inline_payload_of_an_earlier_release_gets_its_locations() -> Result<()> {
    run_inline_script(archive_inline_object)?;
    run_inline_script(async |scenario| {
        overwrite_inline_payload(scenario).await?;
        scenario.wait_for_locations().await?;
        check_inline_object(scenario).await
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
            let hit = suspend_inline_write_back(scenario, step).await?;
            let lost = [scenario.find_leader()?, scenario.list_followers()?[follower_index]];
            (0..5).for_each(|machine| scenario.cluster.power_off(machine));
            lost.into_iter().for_each(|machine| scenario.cluster.wipe(machine));
            drop(hit);
            scenario.wait_until_healthy().await?;
            scenario.wait_for_locations().await?;
            check_inline_object(scenario).await
        })
        .with_context(|| format!("step={step}, follower_index={follower_index}"))?;
    }
    Ok(())
}

/// Every replica ends with a state that it has downloaded, and no log has the commits any more.
#[test]
fn snapshots_carry_inline_payloads() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.log_retention = ByteSize(0);
    run_script_once(options, async |scenario| {
        let _breakpoints: Vec<_> =
            (0..50).map(|_| scenario.breakpoints.set("WriteBack.before_copies")).collect();
        put_inline_object(scenario, "value", "inline bytes").await?;
        let count = scenario.count_unlocated_payloads();
        sleep_seconds(12).await;
        for machine in 0..5 {
            scenario.cluster.wipe(machine);
            scenario.cluster.heal();
            // The shard is not healthy before the write-back.
            let is_active =
                |shard| scenario.get_replica_status(machine, shard).is_some_and(|r| r.active);
            wait_until("the node has rejoined", 60, async || is_active(0) && is_active(DATA_SHARD))
                .await?;
        }
        ensure!(count > 0 && scenario.count_unlocated_payloads() == count, "a write-back has run");
        check_inline_object(scenario).await
    })
}

/// The holders delete the unreferenced copies before the leader commits their locations.
pub async fn delay_locations(scenario: &Scenario) -> Result<()> {
    let hit = suspend_inline_write_back(scenario, "WriteBack.after_copies").await?;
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

/// A stream reaches an inline or attached value only after a commit has overwritten it.
pub async fn overwrite_during_stream(scenario: &Scenario, is_inline: bool) -> Result<()> {
    scenario.put_object("large", vec![1; 4 << 20]).await?;
    match is_inline {
        true => put_inline_object(scenario, "small", "old").await?,
        false => scenario.put_object("small", "old").await?,
    }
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
    let mut options = ClusterOptions::new(0);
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
    run_inline_script(async |scenario| {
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
    run_inline_script(async |scenario| {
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
