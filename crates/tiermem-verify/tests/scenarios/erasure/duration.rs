//! The duration of an erasure depends neither on the history of the cluster nor on later activity.

use futures::future::try_join_all;
use tiermem_verify::workload::Store;

use super::*;
use crate::placement::build_put;

fn create_deadline_options(deadline_seconds: u64) -> ClusterOptions {
    let mut options = create_options();
    options.config.erasure.deadline = Duration::from_secs(deadline_seconds);
    options.config.backup.max_age = Duration::from_secs(10);
    options
}

fn check_deadline(scenario: &Scenario) -> Result<()> {
    let problems = scenario.cluster.collect_statuses().into_iter().flat_map(|status| status.scrub);
    let problems = Vec::from_iter(problems.flat_map(|scrub| scrub.problems));
    let time = scenario.cluster.get_elapsed_time();
    ensure!(problems.is_empty(), "time={time:?}, problems={problems:?}");
    Ok(())
}

async fn split_at_group(scenario: &Scenario, group: usize) -> Result<()> {
    let (namespace, group) = scenario.workload.name_group(group);
    let request = api::SplitShardRequest { namespace, group, ..Default::default() };
    scenario.get_service(0)?.split_shard(&request).await?;
    Ok(())
}

async fn restart_leader(scenario: &Scenario) -> Result<()> {
    let leader = scenario.find_leader()?;
    scenario.cluster.power_off(leader);
    scenario.cluster.power_on(leader);
    scenario.cluster.wait_until_rejoined(Duration::from_secs(20)).await
}

#[test]
fn erasure_finds_a_replayed_pack_among_many_removed_ones() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (archive, mut first_pack) = (&scenario.cluster.archive, None);
        for _ in 0..8 {
            let upload_group = async |group| {
                scenario.write_turn(group).await?;
                scenario.move_group(group, Tier::Archive).await
            };
            try_join_all((0..50).map(upload_group)).await?;
            let path = scenario.list_referenced_packs().pop_first().context("no pack")?.into();
            let body = archive.objects().get(&path).await?.bytes().await?;
            first_pack.get_or_insert((path, body));
            try_join_all((0..50).map(|group| scenario.delete_group(group))).await?;
        }
        scenario.wait_for_pack_collection(120).await?;
        sleep_seconds(600).await;
        let (path, body) = first_pack.context("no pack")?;
        archive.objects().put(&path, body.into()).await?;
        archive.set_latency(300..400);
        erase_group(scenario, 0).await?;
        ensure!(scenario.list_stored_packs().is_empty(), "the archive has the replayed pack");
        Ok(())
    })
}

/// The retention of backups, which is an eighth of the deadline, exceeds the term of each leader.
#[test]
fn new_leader_resumes_the_pass() -> Result<()> {
    run_script_once(create_deadline_options(320), async |scenario| {
        write_warm_groups(scenario).await?;
        scenario.delete_group(0).await?;
        let start_time = Instant::now();
        while start_time.elapsed() < Duration::from_secs(360) {
            restart_leader(scenario).await?;
            scenario.write_turn(1).await?;
            sleep_seconds(30).await;
            check_deadline(scenario)?;
        }
        let kinds = find_group(scenario, 0).await?;
        ensure!(kinds.is_empty(), "the group remains in {kinds:?}");
        Ok(())
    })
}

/// Deletes a group every 3 s, and checks the pass of a follower, which may restart before each deletion.
fn check_deadline_of_follower(restarts_follower: bool) -> Result<()> {
    run_script_once(create_deadline_options(90), async |scenario| {
        write_warm_groups(scenario).await?;
        let (cluster, machine) = (&scenario.cluster, scenario.list_followers()?[0]);
        let text = format!("node {} ", cluster.get_machine(machine).name());
        let start_time = Instant::now();
        while start_time.elapsed() < Duration::from_secs(120) {
            if restarts_follower {
                cluster.power_off(machine);
                cluster.power_on(machine);
                cluster.wait_until_rejoined(Duration::from_secs(20)).await?;
            }
            scenario.write_turn(0).await?;
            scenario.delete_group(0).await?;
            sleep_seconds(3).await;
            let reports = cluster.collect_statuses().into_iter().flat_map(|status| status.scrub);
            let problem = reports.flat_map(|scrub| scrub.problems).find(|p| p.contains(&text));
            ensure!(problem.is_none(), "problem={problem:?}");
        }
        Ok(())
    })
}

#[test]
fn follower_meets_a_deadline_of_90_seconds() -> Result<()> {
    check_deadline_of_follower(false)
}

/// A node records only the end of its pass, which takes longer than the time between the restarts.
#[test]
#[should_panic(expected = "erasure is behind its deadline")] // ERASE-35
fn restarted_follower_resumes_its_pass() {
    check_deadline_of_follower(true).unwrap();
}

/// Deletes one of two objects that share a pack. `request_migration` then keeps their group busy, at
/// intervals that are shorter than a request to the archive.
fn check_deadline_of_busy_group(
    deadline_seconds: u64,
    request_migration: impl AsyncFn(&Scenario) -> Result<()>,
) -> Result<()> {
    const DELETED_VALUE: &[u8] = b"the value of the deleted object";
    let mut options = create_deadline_options(deadline_seconds);
    options.config.backup.retention = Duration::from_secs(5);
    options.config.policy = Default::default();
    options.config.policy.time_scale = 200_000.0;
    run_script_once(options, async |scenario| {
        let mut request = build_put("busy", "kept", 1000);
        let data = Bytes::from_static(DELETED_VALUE);
        request.puts.push(api::Put { name: "deleted".into(), data, ..Default::default() });
        scenario.client.commit(request).await?;
        sleep_seconds(10).await;
        ensure!(find_bytes(scenario, DELETED_VALUE).await?.contains(&"archive"), "no upload");
        scenario.cluster.archive.set_latency(300..400);
        let (puts, deletes) = (Vec::new(), vec!["deleted".into()]);
        let request = api::CommitRequest { puts, deletes, ..build_put("busy", "", 0) };
        scenario.client.commit(request).await?;
        let end_time = Instant::now() + Duration::from_secs(180);
        while Instant::now() < end_time {
            request_migration(scenario).await?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let kinds = find_bytes(scenario, DELETED_VALUE).await?;
        ensure!(kinds.is_empty(), "the deleted object remains in {kinds:?}");
        check_deadline(scenario)
    })
}

#[test]
fn continuous_moves_do_not_starve_a_pack_rewrite() -> Result<()> {
    check_deadline_of_busy_group(180, move_busy_group)
}

/// ERASE-40
#[test]
fn continuous_moves_do_not_starve_a_forced_erasure() -> Result<()> {
    check_deadline_of_busy_group(86_400, async |scenario| {
        poll_erasure(scenario).await;
        move_busy_group(scenario).await
    })
}

async fn move_busy_group(scenario: &Scenario) -> Result<()> {
    let api::CommitRequest { namespace, group, .. } = build_put("busy", "", 0);
    let request = api::MoveRequest { namespace, group, tier: api::Tier::Nvme.into() };
    let service = scenario.get_service(scenario.find_leader()?)?;
    service.move_group(DEFAULT_TENANT, &request).await?;
    Ok(())
}

#[test]
fn continuous_uploads_do_not_starve_a_pack_rewrite() -> Result<()> {
    check_deadline_of_busy_group(180, async |scenario| {
        let name = format!("object-{}", scenario.cluster.get_elapsed_time().as_millis());
        scenario.client.commit(build_put("busy", &name, 100)).await?;
        Ok(())
    })
}

/// Each term empties another pack of the group, which the backups pin until after the end of that term.
#[test]
fn new_leader_adds_no_pack_to_the_pass() -> Result<()> {
    run_script_once(create_deadline_options(320), async |scenario| {
        let names = Vec::from_iter((0..12).map(|index| format!("object-{index}")));
        for name in &names {
            scenario.client.commit(build_put("files", name, 1000)).await?;
            sleep_seconds(10).await;
        }
        let pack_count = scenario.list_referenced_packs().len();
        ensure!(pack_count == names.len(), "pack_count={pack_count}");
        for name in names {
            let (puts, deletes) = (Vec::new(), vec![name]);
            let request = api::CommitRequest { puts, deletes, ..build_put("files", "", 0) };
            scenario.client.commit(request).await?;
            restart_leader(scenario).await?;
            sleep_seconds(30).await;
            check_deadline(scenario)?;
        }
        Ok(())
    })
}

#[test]
fn deadline_is_met_under_writes_deletions_splits_and_restarts() -> Result<()> {
    let mut options = create_deadline_options(90);
    options.config.backup.retention = Duration::from_secs(5);
    options.config.policy = Default::default();
    options.config.policy.time_scale = 200_000.0;
    run_script_once(options, async |scenario| {
        for _ in 0..3 {
            scenario.spawn_load();
        }
        for second in 1..=240 {
            match second % 30 {
                0 => restart_leader(scenario).await?,
                10 | 20 => split_at_group(scenario, second / 10).await?,
                _ => {}
            }
            sleep_seconds(1).await;
            check_deadline(scenario)?;
        }
        scenario.workload.stop();
        Ok(())
    })
}

#[test]
fn idle_shards_do_not_delay_an_erasure() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        write_warm_groups(scenario).await?;
        // Each child inherits the deletion, so all shards run a pass and replace their backups.
        scenario.delete_group(0).await?;
        for group in 0..89 {
            split_at_group(scenario, group).await?;
        }
        scenario.cluster.create_backup().await?;
        let is_erased = async || poll_erasure(scenario).await.is_empty();
        let start_time = Instant::now();
        let result = wait_until("it is erased", 30, is_erased).await;
        erase_group(scenario, 0).await?;
        println!("erasure_duration={:?}", start_time.elapsed());
        result
    })
}

#[test]
fn no_erasure_is_overdue_after_a_late_pass_without_later_deletions() -> Result<()> {
    run_script_once(create_deadline_options(15), async |scenario| {
        scenario.write_turns().await?;
        let breakpoint = scenario.breakpoints.set("Move.after_begin");
        scenario.spawn_move(0, Tier::Archive);
        let hit = breakpoint.wait_for_hit().await?;
        scenario.delete_group(0).await?;
        poll_erasure(scenario).await;
        sleep_seconds(30).await;
        ensure!(check_deadline(scenario).is_err(), "the blocked erasure is not reported");
        drop(hit);
        wait_for_erasure(scenario).await?;
        check_deadline(scenario)
    })
}

/// TIME-31
#[test]
fn deletion_under_a_leader_with_wrong_clocks_is_not_overdue() -> Result<()> {
    for shift_seconds in [2 * 86_400, -2 * 86_400] {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
            let (service, mut request) =
                (scenario.get_service(leader)?, build_put("group", "a", 100));
            service.commit(DEFAULT_TENANT, &request).await?;
            scenario.cluster.create_backup().await?;
            followers[..2].iter().for_each(|index| scenario.cluster.power_off(*index));
            crate::clocks::machine_pauses::shift_both_clocks(scenario, leader, shift_seconds);
            (request.puts, request.delete_group) = (Vec::new(), true);
            service.commit(DEFAULT_TENANT, &request).await?;
            sleep_seconds(5).await;
            scenario.cluster.heal();
            sleep_seconds(30).await;
            check_deadline(scenario)
        })?;
    }
    Ok(())
}
