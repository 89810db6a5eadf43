//! A leader that gets more requests than it admits, or than the link of a follower carries.

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all};
use tiermem_control::AccessCommand;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};

use crate::fixture::{DATA_SHARD, run_script, wait_until};

#[test]
fn shed_commits_have_no_effect_and_spare_another_tenant() -> Result<()> {
    // More than the slots and the queue of a node together.
    const BURST_LENGTH: usize = 9000;
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (name, change) = ("quiet".into(), Default::default());
        service.change_access(AccessCommand::PutTenant { name, change, may_create: true }).await?;
        let (namespace, group) = ("burst".to_owned(), "group".to_owned());
        let appends = vec![api::Append { name: "trace".into(), records: vec!["record".into()] }];
        let commit = api::CommitRequest {
            namespace: namespace.clone(),
            group: group.clone(),
            appends,
            ..Default::default()
        };
        let burst = join_all((0..BURST_LENGTH).map(|_| service.commit(DEFAULT_TENANT, &commit)));
        let (results, quiet) = join(burst, service.commit("quiet", &commit)).await;
        quiet?;

        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        ensure!((1..BURST_LENGTH).contains(&errors.len()), "{} commits were shed", errors.len());
        for error in &errors {
            let is_retryable = error.kind() == ErrorKind::Unavailable;
            ensure!(is_retryable && error.detail.retry_after_ms > 0, "{error:?}");
        }
        let traces = vec![api::TraceRead { name: "trace".into(), ..Default::default() }];
        let read = api::ReadRequest { namespace, group, traces, ..Default::default() };
        let length = service.read(DEFAULT_TENANT, &read).await?.traces[0].length;
        ensure!(length as usize == BURST_LENGTH - errors.len(), "length={length}");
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

#[test]
fn read_plans_are_limited_singly_and_in_sum() -> Result<()> {
    const OBJECT_COUNT: usize = 600;
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (namespace, group) = ("large".to_owned(), "group".to_owned());
        let names: Vec<_> = (0..OBJECT_COUNT).map(|index| format!("{index:04}")).collect();
        let create_put = |name: &String| api::Put {
            name: name.clone(),
            metadata: [("key".to_owned(), "v".repeat(4000))].into(),
            ..Default::default()
        };
        let mut commit = api::CommitRequest {
            namespace: namespace.clone(),
            group: group.clone(),
            puts: names.iter().map(create_put).collect(),
            ..Default::default()
        };
        commit.puts[0].data = (0..100_000).map(|index| index as u8).collect();
        service.commit(DEFAULT_TENANT, &commit).await?;
        let empty = api::ReadRequest { namespace, group, ..Default::default() };
        let read_ranges = async |count| {
            let range = api::RangeRead { metadata_only: true, ..Default::default() };
            let request = api::ReadRequest { ranges: vec![range; count], ..empty.clone() };
            service.read(DEFAULT_TENANT, &request).await
        };

        let error = read_ranges(150).await.err().context("a plan of 360 MB was accepted")?;
        ensure!(error.kind() == ErrorKind::LimitExceeded, "{error}");
        ensure!(error.message.contains("268435456"), "{error}");

        let results = join_all((0..8).map(|_| async { read_ranges(50).await.map(drop) })).await;
        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        ensure!((1..8).contains(&errors.len()), "{} of 8 reads were shed", errors.len());
        ensure!(errors.iter().all(|error| error.detail.retry_after_ms > 0), "{errors:?}");
        for range in read_ranges(50).await?.ranges {
            ensure!(range.objects.iter().map(|object| &object.name).eq(&names));
            ensure!(range.next_cursor.is_empty());
        }

        // Each selection returns one byte of the same payload.
        let select_byte = |offset| api::ObjectRead {
            name: names[0].clone(),
            offset,
            length: Some(1),
            ..Default::default()
        };
        let request = api::ReadRequest { objects: (0..10_000).map(select_byte).collect(), ..empty };
        let objects = service.read(DEFAULT_TENANT, &request).await?.objects;
        ensure!(objects.iter().map(|o| o.data[0]).eq((0..10_000).map(|index| index as u8)));
        Ok(())
    })
}

#[test]
fn trace_read_of_several_steps_returns_each_record_once() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        scenario.cluster.skip_deletion_audits();
        let (namespace, group) = ("large".to_owned(), "group".to_owned());
        let records: Vec<_> = (0..600).map(|index| index.to_string().into()).collect();
        for pair in records.chunks(2) {
            let appends = vec![api::Append { name: "trace".into(), records: pair.to_vec() }];
            let (namespace, group) = (namespace.clone(), group.clone());
            let commit = api::CommitRequest { namespace, group, appends, ..Default::default() };
            service.commit(DEFAULT_TENANT, &commit).await?;
        }
        let select = |offset, limit| api::TraceRead {
            name: "trace".into(),
            start: Some(api::trace_read::Start::Offset(offset)),
            limit,
        };
        let traces = vec![select(0, None), select(51, Some(540))];
        let read = api::ReadRequest { namespace, group, traces, ..Default::default() };
        let traces = service.read(DEFAULT_TENANT, &read).await?.traces;
        ensure!(traces[0].records == records && traces[1].records == records[51..591]);
        Ok(())
    })
}
