//! The compaction of small payloads while the disk of another member is nearly full.

use super::*;
use crate::fixture::run_script_once;

const OBJECT_COUNT: usize = 200;
const AMPLE_DISK_MIB: u64 = 1 << 20;

fn list_used_bytes(scenario: &Scenario) -> Vec<u64> {
    scenario.cluster.collect_statuses().iter().map(|status| status.nvme_bytes).collect()
}

fn sum_used_bytes(scenario: &Scenario) -> u64 {
    list_used_bytes(scenario).iter().sum()
}

fn resize_disks(scenario: &Scenario, size_mib: u64) {
    for machine in scenario.cluster.list_machines() {
        machine.get_storage().set_disk_capacity_bytes(size_mib << 20);
    }
}

/// Deletes three quarters of the values while a follower has a disk of `follower_disk_mib`, which is
/// less than its headroom of 32 MiB, and the other nodes have disks of `other_disk_mib`.
fn check_deferred_compaction(
    shard_count: u32,
    follower_disk_mib: u64,
    other_disk_mib: u64,
) -> Result<()> {
    let mut options = create_options();
    options.shard_count = shard_count;
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        let names = || (0..OBJECT_COUNT).map(|index| index.to_string());
        for group in 0..GROUP_COUNT {
            let puts = names().flat_map(|name| build_put("", &name, 300).puts).collect();
            scenario.client.commit(api::CommitRequest { puts, ..build_indexed_put(group) }).await?;
        }
        sleep_seconds(120).await;
        let follower_index = (scenario.find_leader()? + 1) % 5;
        let storage = scenario.cluster.get_machine(follower_index).get_storage();
        resize_disks(scenario, other_disk_mib);
        storage.set_disk_capacity_bytes(follower_disk_mib << 20);
        sleep_seconds(30).await;
        let sum_other_bytes =
            || sum_used_bytes(scenario) - list_used_bytes(scenario)[follower_index];
        let (initial_bytes, initial_other_bytes) = (sum_used_bytes(scenario), sum_other_bytes());
        for group in 0..GROUP_COUNT {
            let (deletes, puts) = (names().skip(OBJECT_COUNT / 4).collect(), Vec::new());
            let request = api::CommitRequest { deletes, puts, ..build_indexed_put(group) };
            scenario.client.commit(request).await?;
        }
        sleep_seconds(120).await;
        let other_bytes = sum_other_bytes();
        ensure!(
            other_bytes >= initial_other_bytes,
            "a holder has compacted: initial_other_bytes={initial_other_bytes}, other_bytes={other_bytes}"
        );
        // Only a follower with more than 16 MiB may compact its own segments.
        let used_bytes = sum_used_bytes(scenario);
        ensure!(
            follower_disk_mib > 16 || used_bytes >= initial_bytes,
            "the follower has compacted: initial_bytes={initial_bytes}, used_bytes={used_bytes}"
        );
        storage.set_disk_capacity_bytes(AMPLE_DISK_MIB << 20);
        let is_compacted = async || sum_used_bytes(scenario) < initial_bytes / 2;
        wait_until("the holders have compacted", 120, is_compacted).await?;
        // The fixture ends with commits.
        resize_disks(scenario, AMPLE_DISK_MIB);
        sleep_seconds(10).await;
        Ok(())
    })
}

#[test]
fn compaction_of_small_payloads_waits_for_a_member_with_a_full_disk() -> Result<()> {
    check_deferred_compaction(10, 16, AMPLE_DISK_MIB)
}

/// Two followers exchange no heartbeats.
#[test]
fn compaction_of_small_payloads_waits_for_a_full_member_that_leads_no_shard() -> Result<()> {
    check_deferred_compaction(1, 16, AMPLE_DISK_MIB)
}

/// All disks are inside their headroom. The other four do not wait for each other in the end.
#[test]
fn compaction_of_small_payloads_waits_for_the_fullest_of_several_full_disks() -> Result<()> {
    check_deferred_compaction(10, 20, 30)
}

/// SPACE-20: the other disks have their headroom, but no space for commits.
#[test]
#[should_panic(expected = "a holder has compacted")]
fn compaction_of_small_payloads_on_a_full_tier_waits_for_a_member_with_a_full_disk() {
    check_deferred_compaction(10, 20, 48).unwrap();
}
