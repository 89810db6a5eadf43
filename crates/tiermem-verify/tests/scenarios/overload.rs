//! A leader that gets more requests than it admits, or than the link of a follower carries.

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};

use crate::fixture::{DATA_SHARD, run_script, wait_until};

#[test]
fn shed_commits_have_no_effect_and_spare_another_tenant() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (namespace, group) = ("burst".to_owned(), "group".to_owned());
        let appends = vec![api::Append { name: "trace".into(), records: vec!["record".into()] }];
        let commit = api::CommitRequest {
            namespace: namespace.clone(),
            group: group.clone(),
            appends,
            ..Default::default()
        };
        let burst = join_all((0..2000).map(|_| service.commit(DEFAULT_TENANT, &commit)));
        let (results, quiet) = join(burst, service.commit("quiet", &commit)).await;
        quiet?;

        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        ensure!((1..2000).contains(&errors.len()), "{} commits were shed", errors.len());
        for error in &errors {
            let is_retryable = error.kind() == ErrorKind::Unavailable;
            ensure!(is_retryable && error.detail.retry_after_ms > 0, "{error:?}");
        }
        let traces = vec![api::TraceRead { name: "trace".into(), ..Default::default() }];
        let read = api::ReadRequest { namespace, group, traces, ..Default::default() };
        let length = service.read(DEFAULT_TENANT, &read).await?.traces[0].length;
        ensure!(length as usize == 2000 - errors.len(), "length={length}");
        Ok(())
    })
}

/// Each read causes a heartbeat response, which must not make the leader send further entries. The
/// network of the simulation fails the scenario if the queued Raft messages exceed their limit.
#[test]
fn slow_follower_bounds_the_queued_appends_and_catches_up() -> Result<()> {
    run_script(async |scenario| {
        let leader = scenario.find_leader()?;
        let (service, follower) = (scenario.get_service(leader)?, scenario.list_followers()?[0]);
        let get_status = |machine| scenario.get_replica_status(machine, DATA_SHARD).unwrap();
        let term = get_status(leader).term;
        scenario.cluster.limit_bandwidth(follower, 20_000_000 / 8);
        let (namespace, group) = ("slow".to_owned(), "group".to_owned());
        let create_put = |index| api::Put {
            name: format!("object-{index}"),
            metadata: [("key".to_owned(), "v".repeat(4000))].into(),
            ..Default::default()
        };
        let commit = api::CommitRequest {
            namespace: namespace.clone(),
            group: group.clone(),
            puts: (0..25).map(create_put).collect(),
            ..Default::default()
        };
        let read = api::ReadRequest { namespace, group, ..Default::default() };
        for _ in 0..400 {
            let (commit_result, read_result) =
                join(service.commit(DEFAULT_TENANT, &commit), service.read(DEFAULT_TENANT, &read))
                    .await;
            commit_result?;
            read_result?;
        }
        let expected_index = get_status(leader).applied_index;
        ensure!(get_status(follower).applied_index < expected_index, "the follower does not lag");
        let has_caught_up = async || get_status(follower).applied_index >= expected_index;
        wait_until("the follower has caught up", 60, has_caught_up).await?;
        ensure!(get_status(leader).term == term, "the slow link caused an election");
        Ok(())
    })
}
