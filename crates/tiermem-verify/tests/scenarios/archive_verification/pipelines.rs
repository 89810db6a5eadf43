//! The requests of a cooling wave, and the overlapping steps of a large group.

use bytesize::ByteSize;
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::codec::compute_checksum;
use tiermem_verify::workload::Store;

use super::*;
use crate::placement::{build_put, import_group};

const DAY_SECONDS: u64 = 86_400;
/// They take three steps of an attempt.
const LARGE_OBJECT_COUNT: usize = 20_000;
const COMMIT_OBJECT_COUNT: usize = 1000;

/// The payloads with a copy in the archive and `local_copy_count` on NVMe.
fn count_archived_payloads(scenario: &Scenario, local_copy_count: usize) -> usize {
    let payloads = scenario.cluster.list_live_payloads();
    let is_selected = |copies: &[tiermem_proto::Location]| {
        copies.len() == 1 + local_copy_count && copies.iter().any(|copy| copy.pack().is_some())
    };
    payloads.iter().filter(|(_, payload)| is_selected(&payload.locations)).count()
}

#[test]
fn scattered_files_share_their_gets_and_checks() -> Result<()> {
    const FILE_COUNT: usize = 400;
    const RECALL_SECONDS: u64 = 30 * DAY_SECONDS;
    let mut options = ClusterOptions { archive_service_count: 4, ..create_options(RECALL_SECONDS) };
    options.config.nvme.capacity = ByteSize::gb(2);
    options.config.backup.enabled = false;
    // All files become due at the same time.
    options.config.policy.time_scale = 0.0;
    run_script_once(options, async |scenario| {
        let (mut cooling_count, mut cooling_bytes, mut retained_groups) = (0, 0, Vec::new());
        for index in 0..FILE_COUNT {
            let hash = compute_checksum(&index.to_le_bytes()) as usize;
            let (size, is_cooling) = (16_000 + hash % 302_000, hash % 10 < 3);
            let group = format!("file-{index}");
            import_group(scenario, &group, size, RECALL_SECONDS - DAY_SECONDS).await?;
            retained_groups.extend((!is_cooling).then_some(group));
            cooling_count += usize::from(is_cooling);
            cooling_bytes += if is_cooling { size as u64 } else { 0 };
        }
        let is_warm = async || count_archived_payloads(scenario, 1) == FILE_COUNT;
        wait_until("all files are warm", 30, is_warm).await?;
        for group in retained_groups {
            let api::CommitRequest { namespace, group, .. } = build_put(&group, "", 0);
            scenario
                .client
                .read(api::ReadRequest { namespace, group, ..Default::default() })
                .await?;
        }
        let pack_count = scenario.list_referenced_packs().len() as u64;
        let node = scenario.get_service(scenario.find_leader()?)?.get_node()?.clone();
        let before = node.store.packs.get_traffic();
        scenario.get_service(0)?.set_time_scale(2.0 * DAY_SECONDS as f64).await?;
        sleep_seconds(1).await;
        scenario.get_service(0)?.set_time_scale(1.0).await?;
        let is_cold = async || count_archived_payloads(scenario, 0) == cooling_count;
        wait_until("the files are cold", 10, is_cold).await?;
        let after = node.store.packs.get_traffic();
        let downloaded_bytes = after.downloaded_bytes - before.downloaded_bytes;
        let get_count = after.get_requests - before.get_requests;
        let check_count = after.claim_requests - before.claim_requests;
        println!(
            "{pack_count} packs, {cooling_count} files: {get_count} GETs, {check_count} checks"
        );
        let expected_bytes = cooling_bytes..cooling_bytes * 13 / 10;
        ensure!(
            expected_bytes.contains(&downloaded_bytes),
            "{downloaded_bytes} for {cooling_bytes}"
        );
        ensure!(
            get_count < cooling_count as u64 * 2 / 3,
            "{get_count} GETs for {cooling_count} files"
        );
        ensure!(check_count <= 3 * pack_count + 4, "{check_count} checks for {pack_count} packs");
        Ok(())
    })
}

async fn import_large_group(scenario: &Scenario) -> Result<()> {
    for start in (0..LARGE_OBJECT_COUNT).step_by(COMMIT_OBJECT_COUNT) {
        let build = |index: usize| build_put("large", &format!("{index:05}"), 200).puts.remove(0);
        let request = api::CommitRequest {
            puts: (start..start + COMMIT_OBJECT_COUNT).map(build).collect(),
            imported: Some(Imported::IdleTimeUs(0)),
            ..build_put("large", "", 0)
        };
        scenario.client.commit(request).await?;
    }
    Ok(())
}

#[test]
fn large_group_sends_its_next_packs_while_the_first_waits_for_its_marker() -> Result<()> {
    run_script_once(create_options(DAY_SECONDS), async |scenario| {
        let breakpoint = scenario.breakpoints.set("Demotion.after_copy");
        import_large_group(scenario).await?;
        let hit = breakpoint.wait_for_hit().await?;
        let pack_count = scenario.list_stored_packs().len();
        ensure!(pack_count == 3, "{pack_count} packs are stored at the end of the first step");
        drop(hit);
        let is_warm = async || count_archived_payloads(scenario, 1) == LARGE_OBJECT_COUNT;
        wait_until("the group is warm", 60, is_warm).await
    })
}
