//! Holes in segments: what they free, and a planted bug for each condition of the hole rule.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use tiermem_node::Node;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::fault::Bug;
use tiermem_proto::{DEFAULT_TENANT, GroupKey, Location, SegmentId, ShardId, Tier, api};
use tiermem_shard::{
    Command, GroupRelocation, LocationChange, Outcome, PayloadRecord, Relocate, Slot, query,
};
use tiermem_storage::disk::{Disk, Durability};
use tiermem_storage::scheduler::Priority;
use tiermem_verify::simulation::ClusterOptions;
use tokio::time::sleep;

use crate::erasure::{find_group, wait_for_erasure};
use crate::fixture::{
    DATA_SHARD, Scenario, run_script_once, run_script_with_options, sleep_seconds, wait_until,
};
use crate::planted_bugs::check_run;

const FILE_BYTES: usize = 100_000;
/// The files of this many groups share one segment on each holder.
const FILE_COUNT: usize = 6;
/// The drop of a blob leads to its hole. That of a state waits for a search of its segment.
const BLOB: u8 = 2;
const STATE: u8 = 0;

fn create_options() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::mib(64);
    options.config.dram.capacity = ByteSize::b(0);
    options
}

fn run_hole_script(script: impl AsyncFnOnce(&Scenario) -> Result<()>) -> Result<()> {
    run_script_once(create_options().without_inline_commits(), script)
}

impl Scenario {
    /// Writes the object `name` to the first groups, and waits until its segments are quiescent.
    async fn write_neighbors(&self, name: u8) -> Result<()> {
        for group in 0..FILE_COUNT {
            self.commit(group, self.build_puts(&[(name, FILE_BYTES)])).await?;
        }
        sleep_seconds(7).await;
        Ok(())
    }

    fn get_group_key(&self, group: usize) -> GroupKey {
        let (namespace, name) = self.workload.name_group(group);
        GroupKey::new(DEFAULT_TENANT, &namespace, &name)
    }

    fn get_node(&self, machine: usize) -> Result<Arc<Node>> {
        Ok(self.get_service(machine)?.get_node()?.clone())
    }

    /// The first payload of `group`.
    fn get_file_payload(&self, group: usize) -> Result<(Slot, PayloadRecord)> {
        let shard = self
            .get_node(self.find_leader()?)?
            .store
            .replicas
            .get_led_shard(ShardId(DATA_SHARD))?;
        let rows = shard.take_snapshot().rows;
        query::list_payloads(&rows, &self.get_group_key(group), Slot::default(), 1)?
            .pop()
            .context("no payload")
    }

    fn find_machine_of(&self, location: Location) -> Result<usize> {
        let machine = location.holder().and_then(|node| self.cluster.find_machine(node));
        Ok(machine.context("the location has no holder")?.index)
    }

    fn has_copy(&self, location: Location) -> bool {
        let disk = self
            .find_machine_of(location)
            .map(|index| self.cluster.get_machine(index).get_storage().disk);
        disk.is_ok_and(|disk| disk.read_durable(location, FILE_BYTES as u32).is_some())
    }

    fn count_punches(&self) -> u64 {
        self.cluster
            .list_machines()
            .iter()
            .map(|machine| machine.get_storage().disk.count_punches())
            .sum()
    }

    /// Moves `group` to the archive, and returns its local copies once all have been freed.
    async fn free_group(&self, group: usize) -> Result<Vec<Location>> {
        let copies = self.list_locations(group);
        self.move_group(group, Tier::Archive).await?;
        let is_freed = async || !copies.iter().any(|copy| self.has_copy(*copy));
        wait_until("the copies are freed", 40, is_freed).await.map(|()| copies)
    }

    fn list_neighbor_locations(&self) -> Vec<Location> {
        (1..FILE_COUNT).flat_map(|group| self.list_locations(group)).collect()
    }

    async fn check_space_accounting(&self) -> Result<()> {
        for (machine, status) in
            self.cluster.list_machines().iter().zip(self.cluster.collect_statuses())
        {
            let disk = machine.get_storage().disk;
            let [lengths, holes] =
                [disk.list_files().await?, disk.list_sparse_files().await?].map(|files| {
                    let segments = files
                        .into_iter()
                        .filter(|(name, _)| name.to_string().ends_with(".segment"));
                    segments.map(|(_, bytes)| bytes).sum::<u64>()
                });
            ensure!(
                status.nvme_bytes == lengths - holes,
                "{status:?}: lengths={lengths}, holes={holes}"
            );
        }
        Ok(())
    }
}

async fn cool_beside_neighbors(scenario: &Scenario) -> Result<()> {
    scenario.write_neighbors(BLOB).await?;
    let (expected, initial_bytes) =
        (scenario.list_neighbor_locations(), scenario.sum_segment_bytes());
    scenario.free_group(0).await?;
    sleep_seconds(30).await;
    let freed_bytes = initial_bytes - scenario.sum_segment_bytes();
    ensure!(freed_bytes > 3 * 80_000, "freed_bytes={freed_bytes}");
    scenario.check_space_accounting().await?;
    // The power loss may undo holes, and the scrubs of the next boot must accept the others.
    scenario.cluster.power_off_all();
    scenario.wait_until_healthy().await?;
    sleep_seconds(60).await;
    scenario.check_space_accounting().await?;
    let freed_bytes = initial_bytes - scenario.sum_segment_bytes();
    ensure!(freed_bytes > 3 * 80_000, "after the restart, freed_bytes={freed_bytes}");
    ensure!(scenario.list_neighbor_locations() == expected, "a neighbor was rewritten");
    Ok(())
}

#[test]
fn cooling_frees_a_file_without_a_rewrite_of_its_neighbors() -> Result<()> {
    run_hole_script(cool_beside_neighbors)
}

#[test]
fn hole_follows_the_drop_of_a_warm_copy_within_two_seconds() -> Result<()> {
    let mut options = create_options();
    options.config.policy.upload_delay = Duration::from_secs(2);
    run_script_with_options(options, async |scenario| {
        scenario.write_neighbors(BLOB).await?;
        sleep_seconds(30).await;
        for group in 0..2 {
            let copies = Vec::from_iter(
                scenario.list_locations(group).into_iter().filter(|c| c.pack().is_none()),
            );
            ensure!(copies.len() == 1 && scenario.has_copy(copies[0]), "copies={copies:?}");
            scenario.move_group(group, Tier::Archive).await?;
            wait_until("the copy is freed", 2, async || !scenario.has_copy(copies[0])).await?;
        }
        Ok(())
    })
}

#[test]
fn hole_spares_the_blocks_that_its_payload_shares() -> Result<()> {
    check_run(Bug::HoleBeyondPayload, "is not durable", || {
        run_hole_script(async |scenario| {
            scenario.commit(0, scenario.build_puts(&[(2, FILE_BYTES), (5, FILE_BYTES)])).await?;
            scenario.commit(0, scenario.build_puts(&[(2, FILE_BYTES)])).await?;
            wait_until("a hole is punched", 30, async || scenario.count_punches() > 0).await
        })
    })
}

#[test]
fn delayed_location_of_a_freed_copy_is_refused() -> Result<()> {
    check_run(Bug::UnfencedHole, "is not durable", || {
        run_hole_script(async |scenario| {
            scenario.write_neighbors(BLOB).await?;
            let (slot, payload) = scenario.get_file_payload(0)?;
            let added = scenario.free_group(0).await?;
            let (group, node) = (scenario.get_group_key(0), scenario.get_node(0)?);
            let propose = |command| node.store.replicas.propose(ShardId(DATA_SHARD), command);
            let Outcome::Began(epoch) =
                propose(Command::BeginMigration(vec![group.clone()])).await?
            else {
                anyhow::bail!("the migration has not begun");
            };
            let changes = vec![LocationChange { slot, id: payload.id, added, removed: Vec::new() }];
            let groups = vec![GroupRelocation { group, changes, cutover: None }];
            let relocate =
                Relocate { epoch, pack_sizes: Vec::new(), groups, extension: Default::default() };
            propose(Command::Relocate(relocate)).await?;
            scenario.cluster.audit_step();
            propose(Command::CloseAttempts(vec![epoch])).await?;
            Ok(())
        })
    })
}

/// Has `machine` search the segment of the states, and suspends that pass once the segment is fenced.
async fn suspend_search(
    scenario: &Scenario,
    machine: usize,
) -> Result<(crate::breakpoint::Hit, SegmentId)> {
    let mut copies = scenario.list_locations(1).into_iter();
    let copy =
        copies.find(|copy| scenario.find_machine_of(*copy).is_ok_and(|holder| holder == machine));
    let segment = copy.and_then(|copy| copy.segment()).context("the machine has no copy")?;
    scenario.delete_group(0).await?;
    loop {
        let hit = scenario
            .breakpoints
            .set_on_machine("Hole.before_snapshot", Some(machine))
            .wait_for_hit()
            .await?;
        let shard = scenario.get_node(machine)?.store.replicas.get_shard(ShardId(DATA_SHARD));
        let rows = shard.context("the machine has no replica")?.take_snapshot().rows;
        if query::get_fence(&rows, segment.node, segment.boot)?.covers(segment.sequence) {
            return Ok((hit, segment));
        }
    }
}

#[test]
fn hole_waits_for_the_log_of_its_holder() -> Result<()> {
    check_run(Bug::HoleFromEarlyRows, "is not durable", || {
        run_hole_script(async |scenario| {
            scenario.write_neighbors(STATE).await?;
            let leader = scenario.find_leader()?;
            let (hit, segment) = suspend_search(scenario, leader).await?;
            let copy =
                scenario.list_locations(1).into_iter().find(|copy| copy.segment() == Some(segment));
            scenario.cluster.get_machine(leader).get_storage().stall_log(Duration::from_secs(1));
            scenario.commit(1, scenario.build_puts(&[(STATE, 100)])).await?;
            drop(hit);
            sleep(Duration::from_millis(300)).await;
            ensure!(scenario.cluster.is_ahead_of_disk(leader) && scenario.count_punches() > 0);
            ensure!(copy.is_some_and(|copy| scenario.has_copy(copy)), "the copy is not durable");
            Ok(())
        })
    })
}

#[test]
fn parent_of_a_split_permits_no_hole_in_the_other_half() -> Result<()> {
    check_run(Bug::HoleOutsideRange, "is not durable", || {
        run_hole_script(async |scenario| {
            scenario.write_neighbors(STATE).await?;
            let (hit, _) = suspend_search(scenario, scenario.find_leader()?).await?;
            let keys = (1..FILE_COUNT).map(|group| scenario.get_group_key(group));
            let [_, namespace, group] = keys.min().context("no group")?.decode_names();
            scenario
                .split(&api::SplitShardRequest { namespace, group, ..Default::default() })
                .await?;
            sleep_seconds(10).await;
            let (machine, punch_count) =
                (scenario.cluster.get_machine(hit.machine), scenario.count_punches());
            drop(hit);
            sleep_seconds(5).await;
            let has_hole = machine.get_storage().disk.count_punches() > 0;
            ensure!(
                has_hole && scenario.count_punches() > punch_count,
                "no hole follows the split"
            );
            Ok(())
        })
    })
}

#[test]
fn holder_without_its_metadata_keeps_the_copy_of_an_unlocated_payload() -> Result<()> {
    check_run(Bug::HoleInUnlocatedPayload, "is not durable", || {
        run_script_once(create_options(), async |scenario| {
            for group in 0..FILE_COUNT {
                scenario.commit(group, scenario.build_puts(&[(STATE, FILE_BYTES)])).await?;
            }
            scenario.wait_for_locations().await?;
            let _suspensions = scenario.suspend_locators();
            scenario.commit(FILE_COUNT, scenario.build_puts(&[(STATE, FILE_BYTES)])).await?;
            sleep_seconds(7).await;
            let (key, mut attached_copies) = (scenario.get_group_key(FILE_COUNT), Vec::new());
            for machine in scenario.list_followers()? {
                let segments = scenario.get_node(machine)?.store.segments.clone();
                for summary in segments.list_segments() {
                    let entries = segments.read_directory(summary.id, Priority::Repair).await?;
                    let copies = entries
                        .iter()
                        .filter(|e| e.group == key && e.extent.size as usize == FILE_BYTES);
                    let file = tiermem_proto::FileId::Segment(summary.id);
                    attached_copies.extend(copies.map(|e| {
                        (
                            summary.physical_bytes,
                            machine,
                            Location { file, offset: e.extent.offset },
                        )
                    }));
                }
            }
            // The largest segment has the most neighbors.
            let (_, machine, copy) =
                attached_copies.into_iter().max().context("no follower has the payload")?;
            scenario.cluster.wipe_metadata(machine);
            scenario.cluster.power_on(machine);
            for group in 0..3 {
                scenario.delete_group(group).await?;
            }
            let disk = scenario.cluster.get_machine(machine).get_storage().disk;
            wait_until("the holder punches a hole", 40, async || disk.count_punches() > 0).await?;
            ensure!(scenario.count_unlocated_payloads() > 0, "the payload has its locations");
            sleep_seconds(1).await;
            ensure!(scenario.has_copy(copy), "the attached copy is not durable");
            Ok(())
        })
    })
}

#[test]
fn running_stream_keeps_an_overwritten_file() -> Result<()> {
    check_run(Bug::HoleInHeldSegment, "has been collected", || {
        run_hole_script(async |scenario| {
            scenario.put_object("large", vec![1; 1 << 20]).await?;
            sleep_seconds(7).await;
            for index in 0..FILE_COUNT {
                scenario.put_object(&format!("file-{index}"), vec![2; FILE_BYTES]).await?;
            }
            // The first holes fence the segments, which a hold would prevent.
            for name in ["file-2", "file-4"] {
                scenario.put_object(name, "new").await?;
            }
            let punch_count = 2 * 3;
            wait_until("all holders have both holes", 60, async || {
                scenario.count_punches() == punch_count
            })
            .await?;
            // The repetitions exceed what a stream fetches ahead of its client.
            let names = std::iter::repeat_n("large", 96).chain(["file-0"]);
            let objects =
                names.map(|name| api::ObjectRead { name: name.into(), ..Default::default() });
            let (namespace, group, objects) = ("inline".into(), "group".into(), objects.collect());
            let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
            let service = scenario.get_service(scenario.find_leader()?)?;
            let stream = service.read_stream(DEFAULT_TENANT, &request).await?.1;
            scenario.put_object("file-0", "new").await?;
            sleep_seconds(20).await;
            let parts: Vec<_> = stream.context("the read is not streamed")?.try_collect().await?;
            ensure!(parts.concat().ends_with(&[2; FILE_BYTES]), "the stream has another value");
            wait_until("the holes follow the stream", 10, async || {
                scenario.count_punches() > punch_count
            })
            .await
        })
    })
}

#[test]
fn late_read_of_a_freed_copy_neither_fails_nor_repairs_its_neighbors() -> Result<()> {
    check_run(Bug::HoleAsDamage, "a neighbor was rewritten", || {
        run_hole_script(async |scenario| {
            scenario.write_neighbors(BLOB).await?;
            let [freed, neighbor] =
                [scenario.get_file_payload(0)?.1, scenario.get_file_payload(1)?.1];
            let (keys, expected) =
                ([0, 1].map(|g| scenario.get_group_key(g)), scenario.list_neighbor_locations());
            scenario.free_group(0).await?;
            let node = scenario.get_node(scenario.find_leader()?)?;
            let payloads = [(&keys[0], &freed), (&keys[1], &neighbor)];
            let results = node.store.fetch_payloads(&payloads, Priority::Foreground).await;
            let is_expected =
                matches!(results[..], [Err(tiermem_storage::StorageError::NotFound(_)), Ok(_)]);
            ensure!(
                is_expected,
                "errors={:?}",
                Vec::from_iter(results.into_iter().map(Result::err))
            );
            sleep_seconds(20).await;
            ensure!(scenario.list_neighbor_locations() == expected, "a neighbor was rewritten");
            Ok(())
        })
    })
}

/// Accepts a loss that restores the references to the freed copies of group 0. Two holders survive, with an
/// older log and index. Those at `punched_indexes` keep their holes, and any other has an older disk.
/// With `allocates_holes`, zeros replace those holes, as in a copy that does not keep files sparse.
async fn restore_references_to_holes(
    scenario: &Scenario,
    punched_indexes: &[usize],
    allocates_holes: bool,
) -> Result<()> {
    let cluster = &scenario.cluster;
    scenario.write_neighbors(BLOB).await?;
    let holders = Vec::from_iter(scenario.list_holders(0));
    let mut images = [0, 1].map(|index| cluster.capture_image(holders[index]));
    scenario.free_group(0).await?;
    for &index in punched_indexes {
        let disk = cluster.get_machine(holders[index]).get_storage().disk;
        let lengths = BTreeMap::from_iter(disk.list_files().await?);
        for (name, _) in disk.list_sparse_files().await? {
            if allocates_holes {
                let data = disk.read(name, 0, lengths[&name] as usize).await?;
                let data = bytes::Bytes::copy_from_slice(&data);
                disk.write(name, 0, vec![data], Durability::Deferred).await?;
            }
            disk.sync_file(name).await?;
        }
        let is_allocated = disk.list_sparse_files().await?.is_empty();
        ensure!(is_allocated == allocates_holes, "is_allocated={is_allocated}");
        images[index].disk = disk;
    }
    cluster.accept_payload_loss();
    let lost = Vec::from_iter((0..5).filter(|machine| !holders[..2].contains(machine)));
    lost.iter().for_each(|machine| cluster.destroy(*machine));
    for (holder, image) in holders.iter().zip(&images) {
        cluster.restore_image(*holder, image);
        cluster.get_machine(*holder).reset_directory_identity();
    }
    cluster.heal();
    sleep_seconds(3).await;
    let names = lost.iter().map(|machine| cluster.get_machine(*machine).name()).collect();
    let request = api::DeclareLostRequest { names, accept_data_loss: true, ..Default::default() };
    scenario.get_service(holders[0])?.declare_lost(&request).await?;
    (0..3).for_each(|_| drop(cluster.add_machine()));
    Ok(())
}

async fn check_repair_of_hole(
    scenario: &Scenario,
    punched_index: usize,
    allocates_holes: bool,
) -> Result<()> {
    restore_references_to_holes(scenario, &[punched_index], allocates_holes).await?;
    scenario.wait_until_healthy().await?;
    let copies = scenario.list_locations(0);
    ensure!(
        copies.len() == 3 && copies.iter().all(|copy| scenario.has_copy(*copy)),
        "copies={copies:?}"
    );
    // `has_copy` does not tell allocated zeros from data.
    let (group, payload) = (scenario.get_group_key(0), scenario.get_file_payload(0)?.1);
    let node = scenario.get_node(scenario.find_leader()?)?;
    for copy in copies {
        let payload = PayloadRecord { locations: vec![copy], ..payload.clone() };
        let results = node.store.fetch_payloads(&[(&group, &payload)], Priority::Foreground).await;
        ensure!(results[0].is_ok(), "copy={copy:?} is unreadable");
    }
    Ok(())
}

#[test]
fn reference_to_a_hole_after_an_accepted_loss_is_repaired() -> Result<()> {
    check_run(Bug::UncheckedHoleReferences, "not healthy", || {
        run_hole_script(async |scenario| check_repair_of_hole(scenario, 1, false).await)
    })
}

#[test]
fn reference_to_an_allocated_hole_after_an_accepted_loss_is_repaired() -> Result<()> {
    // The repair of the lost copy reads one survivor, and meets only the holes of that one.
    for punched_index in [0, 1] {
        run_hole_script(async |scenario| {
            check_repair_of_hole(scenario, punched_index, true).await
        })?;
    }
    Ok(())
}

#[test]
fn reads_of_holes_in_damaged_segments_add_no_log_entries() -> Result<()> {
    const READ_COUNT: u64 = 50;
    run_hole_script(async |scenario| {
        restore_references_to_holes(scenario, &[0, 1], false).await?;
        sleep_seconds(60).await;
        let (group, mut payload) = (scenario.get_group_key(0), scenario.get_file_payload(0)?.1);
        let node = scenario.get_node(scenario.find_leader()?)?;
        let map = node.store.member.get_map();
        payload.locations.retain(|copy| copy.holder().is_some_and(|holder| map.is_up(holder)));
        ensure!(payload.locations.len() == 2, "locations={:?}", payload.locations);
        let shard = node.store.replicas.get_led_shard(ShardId(DATA_SHARD))?;
        let first_index = shard.get_view().stored.get_position().index;
        for _ in 0..READ_COUNT {
            let results =
                node.store.fetch_payloads(&[(&group, &payload)], Priority::Foreground).await;
            ensure!(results[0].is_err(), "a copy is readable");
        }
        sleep_seconds(1).await;
        let entry_count = shard.get_view().stored.get_position().index - first_index;
        ensure!(entry_count < READ_COUNT / 2, "entry_count={entry_count}");
        scenario.delete_group(0).await
    })
}

#[test]
fn erasure_rewrites_the_segment_of_a_freed_payload() -> Result<()> {
    check_run(Bug::HoleAsErasure, "remains in [\"segments\"]", || {
        run_hole_script(async |scenario| {
            scenario.write_neighbors(BLOB).await?;
            scenario.free_group(0).await?;
            scenario.delete_group(0).await?;
            wait_for_erasure(scenario).await?;
            let kinds = find_group(scenario, 0).await?;
            ensure!(kinds.is_empty(), "the group remains in {kinds:?}");
            Ok(())
        })
    })
}

#[test]
fn compaction_frees_the_space_until_the_upgrade_is_finalized() -> Result<()> {
    check_run(Bug::HoleBeforeUpgrade, "a hole precedes cluster version 8", || {
        let options = ClusterOptions { initial_version: ClusterVersion::V7, ..create_options() };
        run_script_once(options.without_inline_commits(), async |scenario| {
            scenario.write_neighbors(BLOB).await?;
            scenario.free_group(0).await?;
            scenario.get_service(0)?.finalize_upgrade().await?;
            sleep_seconds(10).await;
            scenario.free_group(1).await?;
            ensure!(scenario.count_punches() > 0, "no hole follows the upgrade");
            Ok(())
        })
    })
}

#[test]
fn compaction_frees_the_space_where_the_file_system_has_no_holes() -> Result<()> {
    run_hole_script(async |scenario| {
        for machine in scenario.cluster.list_machines() {
            machine.get_storage().disk.set_supports_holes(false);
        }
        scenario.write_neighbors(BLOB).await?;
        scenario.free_group(0).await?;
        ensure!(scenario.count_punches() == 0);
        Ok(())
    })
}
