//! The TTLs of single objects, together with wrong clocks, faults, tiers, splits, restores and an upgrade.

use tiermem_proto::Tier;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_verify::simulation::SimulatedClient;

use super::machine_pauses::{power_off_followers, shift_both_clocks};
use super::*;
use crate::fixture::{DATA_SHARD, run_script_once};
use crate::splits::build_split_after;

const BEFORE_STAMP: &str = "TtlStamps.before_proposal";
const BEFORE_EXPIRY: &str = "ObjectExpiry.before_proposal";

/// Builds a commit of the object "hint" with a TTL, and of the object "state" without one.
fn build_ttl_put(group: &str, ttl_seconds: u64) -> api::CommitRequest {
    let mut request = build_put(group, "state", 100);
    let ttl_us = Some(ttl_seconds * SECOND_US as u64);
    request.puts.push(api::Put { name: "hint".into(), ttl_us, ..request.puts[0].clone() });
    request
}

async fn list_objects(client: &dyn Store, group: &str) -> Result<Vec<api::Object>> {
    let (namespace, group) = (NAMESPACE.into(), group.into());
    let ranges = vec![api::RangeRead { limit: 10_000, ..Default::default() }];
    let request =
        api::ReadRequest { namespace, group, ranges, no_touch: true, ..Default::default() };
    Ok(client.read(request).await?.ranges.remove(0).objects)
}

async fn expect_names(client: &dyn Store, group: &str, expected: &[&str]) -> Result<()> {
    let names = Vec::from_iter(list_objects(client, group).await?.into_iter().map(|o| o.name));
    ensure!(names == expected, "group {group:?} has {names:?}, expected {expected:?}");
    Ok(())
}

/// Checks that only the object "hint" of `group` expires `seconds` from now, give or take four.
async fn expect_hint_expiry(client: &dyn Store, group: &str, seconds: u64) -> Result<()> {
    sleep_seconds(seconds - 4).await;
    expect_names(client, group, &["hint", "state"]).await?;
    sleep_seconds(8).await;
    expect_names(client, group, &["state"]).await
}

#[test]
fn object_expires_on_time_while_two_clocks_are_wrong() -> Result<()> {
    for (skew_us, down_count) in [(300 * SECOND_US, 0), (-300 * SECOND_US, 0), (40 * DAY_US, 2)] {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let followers = scenario.list_followers()?;
            let machines = [scenario.find_leader()?, followers[0]];
            followers[1..=down_count].iter().for_each(|index| scenario.cluster.power_off(*index));
            set_skews(scenario, &machines, skew_us);
            scenario.client.commit(build_ttl_put("a", 20)).await?;
            set_skews(scenario, &machines, -skew_us);
            let expected_us = scenario.cluster.get_unix_time_us() + 20 * SECOND_US as u64;
            for delay_seconds in [0, 1] {
                sleep_seconds(delay_seconds).await;
                let time_us = list_objects(&*scenario.client, "a").await?[0].expiry_time_us;
                ensure!(time_us.abs_diff(expected_us) < 3 * SECOND_US as u64, "time_us={time_us}");
            }
            expect_hint_expiry(&*scenario.client, "a", 19).await
        })?;
    }
    Ok(())
}

#[test]
fn jump_of_both_clocks_of_the_leader_expires_nothing() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        scenario.client.commit(build_ttl_put("a", 40)).await?;
        sleep_seconds(1).await;
        power_off_followers(scenario, 2)?;
        shift_both_clocks(scenario, scenario.find_leader()?, 3600);
        sleep_seconds(14).await;
        scenario.cluster.heal();
        expect_hint_expiry(&*scenario.client, "a", 25).await
    })
}

#[test]
fn ttl_of_a_paused_leader_counts_from_its_commit() -> Result<()> {
    run_script(async |scenario| {
        let machine = scenario.find_leader()?;
        power_off_followers(scenario, 2)?;
        scenario.pause_virtual_machine(machine, 35).await;
        scenario.get_service(machine)?.commit(DEFAULT_TENANT, &build_ttl_put("a", 30)).await?;
        scenario.cluster.heal();
        expect_hint_expiry(&*scenario.client, "a", 30).await
    })
}

#[test]
fn ttl_of_a_delayed_commit_counts_from_its_entry_and_survives_a_crash() -> Result<()> {
    // The entry carries the payloads. Holders would release their copies during the delay, and fail the commit.
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (leader, request) =
            (scenario.get_service(scenario.find_leader()?)?, build_ttl_put("a", 20));
        let (copies, stamp) = (
            scenario.breakpoints.set("Commit.after_copies"),
            scenario.breakpoints.set(BEFORE_STAMP),
        );
        let delay = async {
            let _hit = copies.wait_for_hit().await?;
            sleep_seconds(25).await;
            anyhow::Ok(())
        };
        tokio::try_join!(async { Ok(leader.commit(DEFAULT_TENANT, &request).await?) }, delay)?;
        drop(leader);
        let hit = stamp.wait_for_hit().await?;
        scenario.cluster.power_off(hit.machine);
        expect_hint_expiry(&*scenario.client, "a", 21).await
    })
}

#[test]
fn write_before_a_delayed_expiry_entry_keeps_the_object() -> Result<()> {
    run_script(async |scenario| {
        let breakpoint = scenario.breakpoints.set(BEFORE_EXPIRY);
        for group in ["expired", "overwritten", "refreshed", "retried"] {
            scenario.client.commit(build_ttl_put(group, 2)).await?;
        }
        let request_id = build_identified_put(scenario, "retried")?.request_id;
        let request = api::CommitRequest { request_id, ..build_ttl_put("retried", 2) };
        let response = scenario.client.commit(request.clone()).await?;
        let hit = breakpoint.wait_for_hit().await?;
        scenario.client.commit(build_put("overwritten", "hint", 100)).await?;
        let change = api::TtlChange { ttl_us: Some(20 * SECOND_US as u64) };
        let (puts, ttls) = (Vec::new(), [("hint".into(), change)].into());
        let refresh = api::CommitRequest { puts, ttls, ..build_ttl_put("refreshed", 1) };
        scenario.client.commit(refresh).await?;
        drop(hit);
        sleep_seconds(2).await;
        expect_names(&*scenario.client, "expired", &["state"]).await?;

        // A retry does not create the object again, and one with another TTL is another request.
        ensure!(scenario.client.commit(request).await? == response);
        let other = api::CommitRequest { request_id, ..build_ttl_put("retried", 3) };
        let result = scenario.connect_directly(scenario.find_leader()?)?.commit(other).await;
        ensure!(
            result.as_ref().is_err_and(|e| e.kind() == ErrorKind::InvalidArgument),
            "{result:?}"
        );
        expect_names(&*scenario.client, "retried", &["state"]).await?;
        expect_hint_expiry(&*scenario.client, "refreshed", 18).await?;
        expect_names(&*scenario.client, "overwritten", &["hint", "state"]).await
    })
}

#[test]
fn expiry_leaves_an_archived_group_there_and_keeps_its_ttl_running() -> Result<()> {
    run_script(async |scenario| {
        set_namespace_ttl(scenario, 40 * SECOND_US).await?;
        let version = scenario.client.commit(build_ttl_put("a", 15)).await?.version;
        let (namespace, group, tier) = (NAMESPACE.into(), "a".into(), Tier::Archive.into());
        scenario.client.move_group(api::MoveRequest { namespace, group, tier }).await?;
        expect_hint_expiry(&*scenario.client, "a", 15).await?;
        let stat = explain_group(scenario, "a").await?.stat.context("no stat")?;
        ensure!(stat.tier() == Tier::Archive && stat.version > version, "{stat:?}");
        ensure!(stat.cold_bytes == 100 && stat.idle_time_us > 18 * SECOND_US as u64, "{stat:?}");
        expect_expiry(scenario, "a", 21).await
    })
}

#[test]
fn ttls_continue_in_both_halves_of_a_split_and_after_a_restore() -> Result<()> {
    run_script(async |scenario| {
        for (group, ttl_seconds) in [("a", 20), ("b", 20), ("c", 90)] {
            scenario.client.commit(build_ttl_put(group, ttl_seconds)).await?;
        }
        let end_time = scenario.cluster.get_elapsed_time() + Duration::from_secs(90);
        let count_seconds = |end: Duration| (end - scenario.cluster.get_elapsed_time()).as_secs();
        scenario.split(&build_split_after(NAMESPACE, "a")).await?;
        let (client, seconds) = (&*scenario.client, count_seconds(end_time) - 70);
        tokio::try_join!(
            expect_hint_expiry(client, "a", seconds),
            expect_hint_expiry(client, "b", seconds)
        )?;

        // The backup has this object before its stamp, so its TTL starts after the restore.
        let breakpoint = scenario.breakpoints.set(BEFORE_STAMP);
        scenario.client.commit(build_ttl_put("a", 100)).await?;
        let hit = breakpoint.wait_for_hit().await?;
        scenario.cluster.create_backup().await?;
        sleep_seconds(10).await;
        let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
        drop(hit);
        let restore_time = scenario.cluster.get_elapsed_time();
        clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
        let client = SimulatedClient::new(clone.clone());
        expect_hint_expiry(&client, "c", count_seconds(end_time)).await?;
        sleep_seconds(count_seconds(restore_time + Duration::from_secs(100))).await;
        expect_names(&client, "a", &["hint", "state"]).await?;
        sleep_seconds(20).await;
        expect_names(&client, "a", &["state"]).await?;
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn ttl_is_refused_until_the_upgrade_is_finalized() -> Result<()> {
    let options = ClusterOptions { initial_version: ClusterVersion::V7, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        let ttls = [("state".into(), api::TtlChange::default())].into();
        for request in [
            build_ttl_put("a", 10),
            api::CommitRequest { ttls, ..build_put("a", "state", 100) },
            api::CommitRequest { defers_ttls: true, ..build_put("a", "state", 100) },
        ] {
            let error = scenario.client.commit(request).await.err().context("no error")?;
            let names_remedy = error.message.contains("tiermem upgrade finalize");
            ensure!(error.kind() == ErrorKind::InvalidArgument && names_remedy, "{error:?}");
        }
        ensure!(!has_group(scenario, "a").await?, "a refused commit has created its group");
        scenario.get_service(0)?.finalize_upgrade().await?;
        sleep_seconds(2).await;
        scenario.client.commit(build_ttl_put("a", 10)).await?;
        expect_hint_expiry(&*scenario.client, "a", 10).await
    })
}

#[test]
fn backlog_takes_few_entries_and_a_waiting_ttl_takes_none() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let mut request = build_ttl_put("a", 86_400);
        let put = api::Put { ttl_us: Some(SECOND_US as u64), ..Default::default() };
        request.puts.extend((0..5000).map(|n| api::Put { name: n.to_string(), ..put.clone() }));
        let (leader, client) = (scenario.find_leader()?, &*scenario.client);
        let get_index = || {
            let status = scenario.get_replica_status(leader, DATA_SHARD).context("no replica")?;
            anyhow::Ok(status.applied_index)
        };
        let first_index = get_index()?;
        client.commit(request).await?;
        sleep_seconds(5).await;
        expect_names(client, "a", &["hint", "state"]).await?;
        let entry_count = get_index()? - first_index;
        ensure!((79..120).contains(&entry_count), "entry_count={entry_count}");
        let expiry = scenario.breakpoints.set(BEFORE_EXPIRY).wait_for_hit().await;
        ensure!(expiry.is_err(), "the leader has proposed an expiry while no object was due");
        Ok(())
    })
}

#[test]
fn expiries_keep_the_history_linearizable_across_failovers() -> Result<()> {
    run_script(async |scenario| {
        scenario.workload.enable_object_ttls();
        (0..4).for_each(|_| scenario.spawn_load());
        for _ in 0..3 {
            let hit = scenario.breakpoints.set(BEFORE_EXPIRY).wait_for_hit().await?;
            scenario.cluster.power_off(hit.machine);
            scenario.spawn_move(0, Tier::Archive);
            sleep_seconds(3).await;
            scenario.wait_until_healthy().await?;
        }
        Ok(())
    })
}
