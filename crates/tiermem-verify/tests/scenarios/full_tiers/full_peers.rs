//! The compaction of small payloads while the disk of another member is nearly full.

use super::*;
use crate::fixture::run_script_once;

const OBJECT_COUNT: usize = 200;

fn sum_used_bytes(scenario: &Scenario) -> u64 {
    scenario.cluster.collect_statuses().iter().map(|status| status.nvme_bytes).sum()
}

/// Deletes three quarters of the values while a follower has less free space than its headroom.
fn check_deferred_compaction(shard_count: u32) -> Result<()> {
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
        let storage = scenario.cluster.get_machine((scenario.find_leader()? + 1) % 5).get_storage();
        storage.set_disk_capacity_bytes(16 << 20);
        sleep_seconds(30).await;
        let initial_bytes = sum_used_bytes(scenario);
        for group in 0..GROUP_COUNT {
            let (deletes, puts) = (names().skip(OBJECT_COUNT / 4).collect(), Vec::new());
            let request = api::CommitRequest { deletes, puts, ..build_indexed_put(group) };
            scenario.client.commit(request).await?;
        }
        sleep_seconds(120).await;
        let used_bytes = sum_used_bytes(scenario);
        ensure!(
            used_bytes >= initial_bytes,
            "a holder has compacted: initial_bytes={initial_bytes}, used_bytes={used_bytes}"
        );
        storage.set_disk_capacity_bytes(1 << 40);
        let is_compacted = async || sum_used_bytes(scenario) < initial_bytes / 2;
        wait_until("the holders have compacted", 120, is_compacted).await
    })
}

#[test]
fn compaction_of_small_payloads_waits_for_a_member_with_a_full_disk() -> Result<()> {
    check_deferred_compaction(10)
}

/// Two followers exchange no heartbeats, so neither knows the free space of the other.
#[test]
#[should_panic(expected = "a holder has compacted")]
fn compaction_of_small_payloads_waits_for_a_full_member_that_leads_no_shard() {
    check_deferred_compaction(1).unwrap();
}
