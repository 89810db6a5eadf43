//! Reads whose client counts the terms of the voters. Each script also fails without one of their rules.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{ready, try_join_all};
use tiermem_proto::fault::Bug;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};
use tiermem_verify::simulation::{Answer, ClusterOptions, VoterChoice, answer_read};
use tiermem_verify::workload::Store;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{DATA_SHARD, GROUP_COUNT, Scenario, run_script_once, sleep_seconds};
use crate::membership::wait_for_replacement;
use crate::planted_bugs::check_run;
use crate::splits::build_split_after;
use crate::tenants::{TENANT, build_commit, create_tenant};

const STALE_READ: &str = "a stale read";

fn check_bug(
    bug: Bug,
    expected: &str,
    script: impl AsyncFn(&Scenario) -> Result<()>,
) -> Result<()> {
    check_run(bug, expected, || run_script_once(ClusterOptions::new(0), &script))
}

impl Scenario {
    fn build_version_read(&self, group: usize) -> api::ReadRequest {
        let (namespace, group) = self.workload.name_group(group);
        api::ReadRequest { namespace, group, ..Default::default() }
    }

    async fn ask_leader(&self, leader: usize, request: &api::ReadRequest) -> Result<Answer> {
        Ok(answer_read(&*self.get_service(leader)?, DEFAULT_TENANT, request).await)
    }

    /// What a client returns that asks `leader` for `request`, and all other machines for the term of
    /// `shard_id`. `None` if it would retry.
    async fn read_at(
        &self,
        leader: usize,
        shard_id: u32,
        request: &api::ReadRequest,
    ) -> Result<Option<tiermem_proto::Result<api::ReadResponse>>> {
        let machines = (0..self.cluster.list_machines().len()).filter(|index| *index != leader);
        let choice =
            VoterChoice { shard_id, machines: machines.collect(), has_quorum_query: false };
        let service = self.get_service(leader)?;
        let answer = answer_read(&service, DEFAULT_TENANT, request);
        let read = self.cluster.confirm_answer(leader, &choice, answer);
        let is_retried = |kind| matches!(kind, ErrorKind::NotLeader | ErrorKind::Unavailable);
        let result = timeout(Duration::from_secs(5), read).await.ok();
        Ok(result.filter(|result| !result.as_ref().is_err_and(|error| is_retried(error.kind()))))
    }

    /// Fails if a client that asks `leader` reads an older version of `group` than `version`.
    async fn check_read(&self, leader: usize, id: u32, group: usize, version: u64) -> Result<()> {
        if let Some(result) = self.read_at(leader, id, &self.build_version_read(group)).await? {
            let actual = result?.version;
            ensure!(actual >= version, "{STALE_READ} has version {actual}, expected {version}");
        }
        Ok(())
    }

    /// Cuts off and pauses `machines`, which thus notice nothing until `action` has ended.
    async fn run_without<T>(&self, machines: &[usize], action: impl Future<Output = T>) -> T {
        let set_paused = |is_paused| {
            machines.iter().for_each(|index| self.cluster.get_machine(*index).set_paused(is_paused))
        };
        sleep(Duration::from_millis(200)).await;
        self.cluster.partition(machines);
        set_paused(true);
        let output = action.await;
        set_paused(false);
        output
    }
}

#[test]
fn read_takes_one_round_trip_and_no_raft_message_also_on_an_idle_shard() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let version = scenario.commit(0, scenario.build_turn()).await?;
        let (leader, request) = (scenario.find_leader()?, scenario.build_version_read(0));
        for idle_seconds in [1, 30] {
            sleep_seconds(idle_seconds).await;
            // No round of the leader could end.
            scenario.cluster.partition(&[leader]);
            let start_time = Instant::now();
            let response = scenario.read_at(leader, DATA_SHARD, &request).await?;
            ensure!(response.context("the read was not confirmed")??.version == version);
            ensure!(start_time.elapsed() <= Duration::from_millis(4), "{:?}", start_time.elapsed());
            scenario.cluster.heal();
        }
        Ok(())
    })
}

#[test]
fn leader_confirms_a_read_whose_voters_are_slow_or_refuse() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let version = scenario.commit(0, scenario.build_turn()).await?;
        let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
        sleep_seconds(1).await;
        scenario.cluster.get_machine(followers[0]).set_paused(true);
        for (shard_id, has_quorum_query) in [(1, false), (1, true), (99, false), (99, true)] {
            let choice =
                VoterChoice { shard_id, machines: followers[..2].into(), has_quorum_query };
            let answer = scenario.ask_leader(leader, &scenario.build_version_read(0)).await?;
            ensure!(answer.1.is_some(), "the answer has no condition");
            let response = scenario.cluster.confirm_answer(leader, &choice, ready(answer)).await?;
            ensure!(response.version == version, "choice={choice:?}");
        }
        Ok(())
    })
}

/// Reads from a deposed leader, which `follower_count` followers still follow.
async fn read_from_deposed_leader(scenario: &Scenario, follower_count: usize) -> Result<()> {
    scenario.write_turn(0).await?;
    let leader = scenario.find_leader()?;
    let minority = [&[leader], &scenario.list_followers()?[..follower_count]].concat();
    let version =
        scenario.run_without(&minority, scenario.commit(0, scenario.build_turn())).await?;
    scenario.check_read(leader, DATA_SHARD, 0, version).await
}

#[test]
fn voters_in_a_later_term_confirm_no_read() -> Result<()> {
    [Bug::UncheckedReportTerm, Bug::StaleTermState].into_iter().try_for_each(|bug| {
        check_bug(bug, STALE_READ, async |scenario| read_from_deposed_leader(scenario, 0).await)
    })
}

#[test]
fn one_voter_confirms_no_read() -> Result<()> {
    check_bug(Bug::SingleTermReport, STALE_READ, async |s| read_from_deposed_leader(s, 1).await)
}

#[test]
fn error_of_a_deposed_leader_is_not_returned() -> Result<()> {
    check_bug(Bug::UnconfirmedReadError, "a stale error", async |scenario| {
        let mut commit = build_commit("kinds");
        scenario.client.commit(commit.clone()).await?;
        let traces = vec![api::TraceRead { name: "state".into(), ..Default::default() }];
        let (namespace, group) = (commit.namespace.clone(), commit.group.clone());
        let request = api::ReadRequest { namespace, group, traces, ..Default::default() };
        let leader = scenario.find_leader()?;
        let result = scenario.read_at(leader, DATA_SHARD, &request).await?;
        ensure!(result.is_some_and(|result| result.is_err()), "a value was read as a trace");
        (commit.puts, commit.delete_group) = (Vec::new(), true);
        scenario.run_without(&[leader], scenario.client.commit(commit)).await?;
        let result = scenario.read_at(leader, DATA_SHARD, &request).await?;
        result.transpose().map(drop).context("a stale error was returned")
    })
}

#[test]
fn former_voter_confirms_no_read() -> Result<()> {
    check_bug(Bug::UncheckedReportSource, STALE_READ, async |scenario| {
        scenario.write_turn(0).await?;
        let leader = scenario.find_leader()?;
        let [follower, former_voter, ..] = scenario.list_followers()?[..] else { unreachable!() };
        scenario.cluster.add_machine();
        scenario.cluster.partition(&[former_voter]);
        scenario.cluster.get_machine(former_voter).set_paused(true);
        wait_for_replacement(scenario, former_voter).await?;
        let commit = scenario.commit(0, scenario.build_turn());
        let version = scenario.run_without(&[leader, follower, former_voter], commit).await?;
        scenario.check_read(leader, DATA_SHARD, 0, version).await
    })
}

#[test]
fn rolled_back_voter_confirms_no_read() -> Result<()> {
    check_bug(Bug::RecoveringTermState, STALE_READ, async |scenario| {
        scenario.write_turn(0).await?;
        sleep_seconds(1).await;
        let (cluster, leader) = (&scenario.cluster, scenario.find_leader()?);
        let [follower, rolled_back, ..] = scenario.list_followers()?[..] else { unreachable!() };
        let image = cluster.capture_image(rolled_back);
        let commit_and_roll_back = async {
            let version = scenario.commit(0, scenario.build_turn()).await;
            cluster.restore_image(rolled_back, &image);
            cluster.get_machine(rolled_back).reset_directory_identity();
            cluster.partition(&[leader, follower, rolled_back]);
            cluster.power_on(rolled_back);
            sleep_seconds(5).await;
            version
        };
        let version = scenario.run_without(&[leader, follower], commit_and_roll_back).await?;
        // The leader reaches the new boot at some time before it steps down.
        let read_after = async |step: u32| {
            sleep(Duration::from_millis(20) * step).await;
            scenario.check_read(leader, DATA_SHARD, 0, version).await
        };
        try_join_all((0..100).map(read_after)).await.map(drop)
    })
}

#[test]
fn new_leader_answers_no_read_before_it_has_committed_in_its_term() -> Result<()> {
    check_bug(Bug::TermStateBeforeFirstCommit, STALE_READ, async |scenario| {
        let old_leader = scenario.find_leader()?;
        scenario.write_turns().await?;
        let version = scenario.commit(0, scenario.build_turn()).await?;
        let breakpoint = scenario.breakpoints.set("Commit.before_reply");
        scenario.spawn_commit(0, scenario.build_turn());
        let hit = breakpoint.wait_for_hit().await?;
        // No follower learns that the entry is committed.
        scenario.cluster.partition(&[old_leader]);
        drop(hit);
        scenario.join_tasks().await?;
        scenario.cluster.power_off(old_leader);
        while scenario.find_leader().is_err() {
            sleep(Duration::from_millis(1)).await;
        }
        scenario.check_read(scenario.find_leader()?, DATA_SHARD, 0, version + 1).await
    })
}

#[test]
fn leader_with_a_core_confirms_each_read_itself() -> Result<()> {
    check_bug(Bug::TermStateWithoutPlainQuorum, "has a condition", async |scenario| {
        scenario.write_turn(0).await?;
        let leader = scenario.find_leader()?;
        scenario.cluster.partition(&scenario.list_followers()?[..2]);
        scenario.write_turn(0).await?;
        sleep_seconds(4).await;
        let (result, condition) =
            scenario.ask_leader(leader, &scenario.build_version_read(0)).await?;
        ensure!(condition.is_none(), "the answer has a condition");
        Ok(result.map(drop)?)
    })
}

#[test]
fn leader_that_has_not_applied_a_committed_split_answers_no_read_of_the_child() -> Result<()> {
    let script = async |scenario: &Scenario| {
        scenario.write_turns().await?;
        let (group, leader) = (GROUP_COUNT - 1, scenario.find_leader()?);
        scenario.write_turn(group).await?;
        let (namespace, name) = scenario.workload.name_group(0);
        let request = build_split_after(&namespace, &name);
        let breakpoint = scenario.breakpoints.set("Split.before_proposal");
        let read_after_split = async {
            let hit = breakpoint.wait_for_hit().await?;
            scenario.cluster.get_machine(leader).get_storage().stall(Duration::from_millis(1900));
            drop(hit);
            let child_leader = loop {
                sleep(Duration::from_millis(10)).await;
                if let Some(machine) = scenario.cluster.find_leader(DATA_SHARD + 1) {
                    break machine;
                }
            };
            // Without the new map, the leader of the parent still takes the group for its own.
            scenario.cluster.network.lock().call_cuts.insert(leader);
            let (client, turn) = (scenario.connect_directly(child_leader)?, scenario.build_turn());
            let outcome = scenario.workload.commit(&client, group, turn).await;
            let tiermem_verify::history::CommitOutcome::Applied { version, .. } = outcome else {
                anyhow::bail!("the commit to the child has the outcome {outcome:?}");
            };
            let result = scenario.check_read(leader, DATA_SHARD, group, version).await;
            scenario.cluster.heal();
            result
        };
        tokio::try_join!(scenario.split(&request), read_after_split).map(drop)
    };
    let options = ClusterOptions::new(0).without_inline_commits();
    check_run(Bug::UnappliedReadIndex, STALE_READ, || run_script_once(options.clone(), script))
}

/// The client skips the confirmation.
#[test]
fn deposed_leader_reveals_nothing_of_a_deleted_tenant_to_its_namesake() -> Result<()> {
    check_bug(Bug::UnconfirmedNamesakeRead, "the deleted tenant", async |scenario| {
        let leader = scenario.find_leader()?;
        let (old, other) =
            (scenario.get_service(leader)?, scenario.get_service(scenario.list_followers()?[0])?);
        old.commit(create_tenant(&old).await?, &build_commit("n")).await?;
        let replace_tenant = async {
            sleep_seconds(3).await;
            other.delete_tenant(TENANT, Some(0)).await?;
            create_tenant(&other).await
        };
        scenario.run_without(&[leader], replace_tenant).await?;
        old.get_node()?.member.cluster.adopt_map(other.get_map()?);
        let request =
            api::ReadRequest { namespace: "n".into(), group: "g".into(), ..Default::default() };
        let (result, _) = answer_read(&old, TENANT, &request).await;
        ensure!(!result.is_ok_and(|r| r.version > 0), "the answer has data of the deleted tenant");

        scenario.wait_until_healthy().await?;
        sleep_seconds(10).await;
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (_, condition) = answer_read(&service, TENANT, &request).await;
        ensure!(condition.is_some(), "a current leader confirms the reads of the namesake itself");
        Ok(())
    })
}
