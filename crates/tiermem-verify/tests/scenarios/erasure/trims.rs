//! Trimmed records that share a payload with a remaining one. Their traces are outside the history.

use std::ops::Range;

use tiermem_verify::simulation::SimulatedClient;
use tiermem_verify::workload::Store;

use super::*;
use crate::splits::build_split_after;

const NAMESPACE: &str = "trims";
const TRACE: &str = "log";
const RECORD_COUNT: u64 = 40;
const AFTER_READ: &str = "TrimmedPayloads.after_read";

fn format_record(group: &str, offset: u64) -> Bytes {
    format!("<record {offset} of {group}>").into()
}

fn build_commit(group: &str) -> api::CommitRequest {
    api::CommitRequest { namespace: NAMESPACE.into(), group: group.into(), ..Default::default() }
}

async fn append_records(scenario: &Scenario, group: &str, offsets: Range<u64>) -> Result<()> {
    let records = offsets.map(|offset| format_record(group, offset)).collect();
    let appends = vec![api::Append { name: TRACE.into(), records }];
    Ok(scenario
        .client
        .commit(api::CommitRequest { appends, ..build_commit(group) })
        .await
        .map(drop)?)
}

/// Returns the version of the group.
async fn trim_before(scenario: &Scenario, group: &str, offset: u64) -> Result<u64> {
    let bound = Some(api::trim::Bound::BeforeOffset(offset));
    let trims = vec![api::Trim { name: TRACE.into(), bound }];
    Ok(scenario.client.commit(api::CommitRequest { trims, ..build_commit(group) }).await?.version)
}

async fn move_to_archive(scenario: &Scenario, group: &str) -> Result<()> {
    let (namespace, group) = (NAMESPACE.into(), group.into());
    let request = api::MoveRequest { namespace, group, tier: Tier::Archive.into() };
    Ok(scenario.client.move_group(request).await?)
}

/// Creates a trace whose first record is trimmed, and returns the version of the group.
async fn create_trimmed_trace(scenario: &Scenario, group: &str) -> Result<u64> {
    append_records(scenario, group, 0..RECORD_COUNT).await?;
    trim_before(scenario, group, 1).await
}

/// Checks that the trace has exactly the records at `offsets`, and returns the version of the group.
async fn check_trace(client: &SimulatedClient, group: &str, offsets: Range<u64>) -> Result<u64> {
    let request = api::ReadRequest {
        namespace: NAMESPACE.into(),
        group: group.into(),
        traces: vec![api::TraceRead { name: TRACE.into(), ..Default::default() }],
        no_touch: true,
        ..Default::default()
    };
    let response = client.read(request).await?;
    let trace = &response.traces[0];
    ensure!(trace.first_offset == offsets.start, "{trace:?}");
    ensure!(offsets.map(|offset| format_record(group, offset)).eq(&trace.records), "{trace:?}");
    Ok(response.version)
}

async fn check_erased(scenario: &Scenario, group: &str, offset: u64) -> Result<()> {
    let kinds = find_bytes(scenario, &format_record(group, offset)).await?;
    ensure!(kinds.is_empty(), "record {offset} of {group} remains in {kinds:?}");
    Ok(())
}

/// Returns the fresh, the warm and the cold bytes.
async fn get_usage(scenario: &Scenario, group: &str) -> Result<[u64; 3]> {
    let request = api::StatRequest { namespace: NAMESPACE.into(), group: group.into() };
    let stat =
        scenario.call_any_node(async |node| node.stat(DEFAULT_TENANT, &request).await).await?;
    Ok([stat.fresh_bytes, stat.warm_bytes, stat.cold_bytes])
}

#[test]
fn trimmed_record_leaves_every_tier_and_the_backups() -> Result<()> {
    for is_forced in [true, false] {
        let mut options = create_options();
        options.config.erasure.deadline = Duration::from_secs(if is_forced { 86_400 } else { 240 });
        run_script_with_options(options, async |scenario| {
            let mut versions = Vec::new();
            for group in ["warm", "cold"] {
                versions.push((group, create_trimmed_trace(scenario, group).await?));
            }
            move_to_archive(scenario, "cold").await?;
            sleep_seconds(10).await;
            versions.push(("last", create_trimmed_trace(scenario, "last").await?));
            scenario.cluster.create_backup().await?;
            let kinds = find_bytes(scenario, &format_record("warm", 0)).await?;
            ensure!(kinds.contains(&"archive") && kinds.contains(&"segments"), "{kinds:?}");
            match is_forced {
                true => wait_for_erasure(scenario).await?,
                false => sleep_seconds(240).await,
            }
            for (group, version) in &versions {
                check_erased(scenario, group, 0).await?;
                ensure!(check_trace(&scenario.client, group, 1..RECORD_COUNT).await? == *version);
            }
            let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
            clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
            for (group, _) in versions {
                check_trace(&SimulatedClient::new(clone.clone()), group, 1..RECORD_COUNT).await?;
            }
            clone.power_off_all();
            sleep_seconds(20).await;
            let size = (1..RECORD_COUNT).map(|i| format_record("warm", i).len() as u64).sum();
            let usages = [get_usage(scenario, "warm").await?, get_usage(scenario, "cold").await?];
            ensure!(usages == [[0, size, 0], [0, 0, size]], "usages={usages:?}");
            Ok(())
        })
        .with_context(|| format!("is_forced={is_forced}"))?;
    }
    Ok(())
}

#[test]
fn rewrite_tolerates_a_concurrent_change_or_fault() -> Result<()> {
    for event in ["trim", "replacement", "move", "split", "crash"] {
        run_script_with_options(create_options(), async |scenario| {
            create_trimmed_trace(scenario, "a").await?;
            create_trimmed_trace(scenario, "b").await?;
            let breakpoint = scenario.breakpoints.set(AFTER_READ);
            scenario.get_service(0)?.erase(2).await?;
            let (hit, mut offsets) = (breakpoint.wait_for_hit().await?, 1..RECORD_COUNT);
            match event {
                "trim" => {
                    offsets.start = 5;
                    trim_before(scenario, "b", 5).await?;
                }
                "replacement" => {
                    offsets = 0..2;
                    let deletion = api::CommitRequest { delete_group: true, ..build_commit("b") };
                    scenario.client.commit(deletion).await?;
                    append_records(scenario, "b", 0..2).await?;
                }
                "move" => move_to_archive(scenario, "b").await?,
                "split" => scenario.split(&build_split_after(NAMESPACE, "a")).await.map(drop)?,
                _ => {
                    scenario.cluster.power_off(hit.machine);
                    scenario.wait_until_healthy().await?;
                }
            }
            drop(hit);
            wait_for_erasure(scenario).await?;
            check_erased(scenario, "a", 0).await?;
            check_erased(scenario, "b", offsets.start.checked_sub(1).unwrap_or(offsets.end))
                .await?;
            check_trace(&scenario.client, "a", 1..RECORD_COUNT).await?;
            check_trace(&scenario.client, "b", offsets).await.map(drop)
        })
        .with_context(|| format!("event={event}"))?;
    }
    Ok(())
}

#[test]
fn continuous_trims_do_not_delay_the_erasure_of_earlier_ones() -> Result<()> {
    for append_length in [2, RECORD_COUNT] {
        run_script_with_options(create_options(), async |scenario| {
            append_records(scenario, "a", 0..append_length).await?;
            let (mut offsets, deadline) =
                (0..append_length, Instant::now() + Duration::from_secs(60));
            while offsets.start == 0 || !poll_erasure(scenario).await.is_empty() {
                ensure!(Instant::now() < deadline, "pending: {:?}", poll_erasure(scenario).await);
                offsets.start += 1;
                if offsets.is_empty() {
                    append_records(scenario, "a", offsets.end..offsets.end + append_length).await?;
                    offsets = offsets.start + 1..offsets.end + append_length;
                }
                trim_before(scenario, "a", offsets.start).await?;
                check_trace(&scenario.client, "a", offsets.clone()).await?;
            }
            check_erased(scenario, "a", 0).await
        })
        .with_context(|| format!("append_length={append_length}"))?;
    }
    Ok(())
}

#[test]
fn unreadable_payload_is_reported_and_delays_no_other_erasure() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        for group in ["cold", "warm"] {
            create_trimmed_trace(scenario, group).await?;
        }
        move_to_archive(scenario, "cold").await?;
        write_warm_groups(scenario).await?;
        let faults = ArchiveFaults { error_rate: 1.0, ..Default::default() };
        scenario.cluster.archive.set_faults(faults);
        scenario.delete_group(0).await?;
        let is_reported = async || poll_erasure(scenario).await.concat().contains("cannot rewrite");
        wait_until("the failure is reported", 120, is_reported).await?;
        sleep_seconds(60).await;
        ensure!(find_group(scenario, 0).await? == ["archive"]);
        ensure!(find_bytes(scenario, &format_record("warm", 0)).await? == ["archive"]);
        scenario.cluster.heal();
        wait_for_erasure(scenario).await?;
        check_erased(scenario, "cold", 0).await
    })
}

#[test]
fn many_unreadable_payloads_delay_no_erasure_beyond_its_deadline() -> Result<()> {
    let mut options = create_options();
    options.config.erasure.deadline = Duration::from_secs(60);
    run_script_with_options(options, async |scenario| {
        let groups = Vec::from_iter((0..32).map(|index| format!("cold-{index}")));
        for group in &groups {
            append_records(scenario, group, 0..RECORD_COUNT).await?;
            move_to_archive(scenario, group).await?;
        }
        for group in groups.iter().step_by(4) {
            scenario.split(&build_split_after(NAMESPACE, group)).await?;
        }
        scenario
            .cluster
            .archive
            .set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        for group in &groups {
            trim_before(scenario, group, 1).await?;
        }
        append_records(scenario, "local", 0..1).await?;
        sleep_seconds(20).await;
        let deletion = api::CommitRequest { delete_group: true, ..build_commit("local") };
        scenario.client.commit(deletion).await?;
        sleep_seconds(60).await;
        scenario.cluster.heal();
        let kinds = find_bytes(scenario, &format_record("local", 0)).await?;
        ensure!(kinds.iter().all(|kind| *kind == "archive"), "the record remains in {kinds:?}");
        Ok(())
    })
}

#[test]
fn damaged_pack_is_named_and_blocks_no_other_rewrite() -> Result<()> {
    run_script_with_options(create_options(), async |scenario| {
        check_erasure_beside_damaged_pack(scenario, 100).await
    })
}

#[test]
fn damaged_pack_with_many_payloads_delays_no_other_erasure() -> Result<()> {
    crate::fixture::run_script_once(create_options(), async |scenario| {
        check_erasure_beside_damaged_pack(scenario, 3000).await
    })
}

async fn check_erasure_beside_damaged_pack(scenario: &Scenario, trace_count: u32) -> Result<()> {
    let mut commit = build_commit("a");
    for name in (0..trace_count).map(|index| index.to_string()) {
        let records = Vec::from([0, 1].map(|offset| format_record("a", offset)));
        commit.appends.push(api::Append { name: name.clone(), records });
        commit.trims.push(api::Trim { name, bound: Some(api::trim::Bound::BeforeOffset(1)) });
    }
    scenario.client.commit(commit).await?;
    move_to_archive(scenario, "a").await?;
    scenario.cluster.accept_payload_loss();
    for (_, payload) in scenario.cluster.list_live_payloads() {
        scenario.cluster.flip_pack_bit(payload.locations[0])?;
    }
    create_trimmed_trace(scenario, "b").await?;
    move_to_archive(scenario, "b").await?;
    let is_erased = async || {
        let pending = poll_erasure(scenario).await.concat();
        pending.contains("cannot rewrite") && check_erased(scenario, "b", 0).await.is_ok()
    };
    wait_until("the record of the intact group is erased", 120, is_erased).await?;
    let pending = poll_erasure(scenario).await.concat();
    ensure!(!pending.contains("no reachable leader"), "{pending}");
    let deletion = api::CommitRequest { delete_group: true, ..build_commit("a") };
    Ok(scenario.client.commit(deletion).await.map(drop)?)
}

#[test]
fn rewritten_cold_payload_stays_in_the_archive_at_all_times() -> Result<()> {
    for delay_ms in (0..12_000).step_by(1500) {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            create_trimmed_trace(scenario, "cold").await?;
            move_to_archive(scenario, "cold").await?;
            scenario.cluster.create_backup().await?;
            let breakpoint = scenario.breakpoints.set(AFTER_READ);
            poll_erasure(scenario).await;
            drop(breakpoint.wait_for_hit().await?);
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            // A clone is the remedy after an accepted loss of all holders of the new payload.
            let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
            clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
            check_trace(&SimulatedClient::new(clone.clone()), "cold", 1..RECORD_COUNT).await?;
            clone.power_off_all();
            Ok(())
        })
        .with_context(|| format!("delay_ms={delay_ms}"))?;
    }
    Ok(())
}
