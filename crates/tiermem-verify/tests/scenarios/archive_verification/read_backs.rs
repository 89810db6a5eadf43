//! The archive must return a pack, and evaluate preconditions, before the pack replaces a local copy.

use tiermem_proto::codec::compute_checksum;
use tiermem_storage::Extent;
use tiermem_storage::scheduler::Priority;

use super::*;

/// Injects `faults` before the first upload of each node. A move must fail until they end.
fn check_move_under_faults(faults: ObjectFaults, expected_text: &str) -> Result<()> {
    run_script(async |scenario| {
        let archive = &scenario.cluster.archive;
        archive.set_checksum_support(ChecksumSupport::Verified);
        archive.set_object_faults(faults.clone());
        scenario.cluster.power_off_all();
        scenario.wait_until_healthy().await?;
        scenario.write_turns().await?;
        check_refused_move(scenario, 0).await?;
        let cause = scenario.wait_for_condition("archive_write_failing").await?.cause;
        ensure!(cause.contains(expected_text), "cause={cause}");
        archive.set_object_faults(ObjectFaults::default());
        move_to_free_service(scenario, 0).await?;
        scenario.wait_for_pack_collection(120).await
    })
}

/// ARCHIVE-42
#[test]
fn service_that_ignores_preconditions_takes_no_pack() -> Result<()> {
    let faults = ObjectFaults { ignores_preconditions: true, ..Default::default() };
    check_move_under_faults(faults, "If-None-Match")
}

/// ARCHIVE-43
#[test]
fn pack_that_is_damaged_after_its_checksum_replaces_no_last_copy() -> Result<()> {
    let faults = ObjectFaults { damages_stored_packs: true, ..Default::default() };
    check_move_under_faults(faults, "does not return it")
}

/// ARCHIVE-44. A slow download holds the buffer of its GET in the same way.
#[test]
fn move_does_not_read_a_pack_back_from_the_buffer_of_another_read() -> Result<()> {
    run_script_with_options(create_options(3600), async |scenario| {
        write_warm_group(scenario, 0).await?;
        let copy = scenario.list_locations(0).into_iter().find(|copy| copy.pack().is_some());
        let (copy, pack) = copy.and_then(|copy| Some((copy, copy.pack()?))).context("no pack")?;
        let path = scenario.list_referenced_packs().pop_first().context("no pack")?.into();
        let objects = scenario.cluster.archive.objects();
        let data = objects.get(&path).await?.bytes().await?;
        let extent =
            Extent { offset: 0, size: data.len() as u32, checksum: compute_checksum(&data) };
        let node = scenario.get_service(scenario.find_leader()?)?.get_node()?.clone();
        let buffers = node.store.packs.read(pack, &[extent], Priority::Foreground).await?;
        scenario.cluster.flip_pack_bit(copy)?;
        scenario.move_group(0, Tier::Archive).await?;
        ensure!(!scenario.list_referenced_packs().contains(path.as_ref()), "{path} is in use");
        drop(buffers);
        scenario.read(0).await.map(drop)
    })
}
