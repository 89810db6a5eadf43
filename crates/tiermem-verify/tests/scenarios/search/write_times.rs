//! The write times of documents under wrong clocks.

use tiermem_proto::ErrorKind;

use super::*;
use crate::clocks::machine_pauses::shift_both_clocks;

const DAY_SECONDS: i64 = 86_400;
/// A simulated monotonic clock can fall behind only by the time for which it has run.
const ERROR_SECONDS: i64 = 200;

/// Puts a document, and fails unless its write time is within 2 s of the correct time.
async fn check_write_time(scenario: &Scenario, client: &dyn Store) -> Result<()> {
    let (model, start_us) = (create_model(1), scenario.cluster.get_unix_time_us());
    client.commit(build_commit(&model)).await?;
    let expected = start_us - 2_000_000..scenario.cluster.get_unix_time_us() + 2_000_000;
    let actual = check_search(client, &model, 1).await?.hits[0].write_time_us;
    ensure!(expected.contains(&actual), "write_time_us={actual}, expected={expected:?}");
    Ok(())
}

#[test]
fn one_wrong_clock_does_not_change_write_times() -> Result<()> {
    for (is_leader, down_count, days) in [(true, 0, 1), (false, 2, 1), (false, 2, -1), (true, 2, 1)]
    {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
            followers[..down_count].iter().for_each(|index| scenario.cluster.power_off(*index));
            let client = scenario.connect_directly(leader)?;
            let machine = if is_leader { leader } else { followers[3] };
            shift_both_clocks(scenario, machine, days * DAY_SECONDS);
            for _ in 0..4 {
                check_write_time(scenario, &client).await?;
                sleep_seconds(4).await;
            }
            scenario.cluster.heal();
            sleep_seconds(15).await;
            Ok(())
        })?;
    }
    Ok(())
}

/// Returns the write times of the documents within 60 s of `time_us`.
async fn search_around(client: &dyn Store, time_us: u64) -> tiermem_proto::Result<Vec<u64>> {
    let request = api::SearchRequest {
        namespace: NAMESPACE.into(),
        group: Some(GROUP.into()),
        written_after_us: Some(time_us - 60_000_000),
        written_before_us: Some(time_us + 60_000_000),
        ..Default::default()
    };
    Ok(client.search(request).await?.hits.iter().map(|hit| hit.write_time_us).collect())
}

#[test]
fn two_wrong_clocks_fail_no_commit_and_leave_no_wrong_write_time() -> Result<()> {
    // The errors of the leader and of two followers, in units of `ERROR_SECONDS`.
    let cases = [
        ("a tie", 1, [1, 1, 0], false),
        ("a tie behind", 1, [-1, -1, 0], false),
        ("a tie with a correct leader", 1, [0, -1, -1], false),
        ("three times", 2, [-1, 1, 0], false),
        ("two of three ahead", 2, [0, 1, 1], false),
        ("two of three behind", 2, [-1, -1, 0], false),
        ("the leader restarts", 2, [-1, -1, 0], true),
    ];
    for (case_name, down_count, errors, restarts_leader) in cases {
        let result = run_script_once(ClusterOptions::new(0), async |scenario| {
            sleep_seconds(ERROR_SECONDS as u64).await;
            let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
            followers[..down_count].iter().for_each(|index| scenario.cluster.power_off(*index));
            for (machine, factor) in [leader, followers[2], followers[3]].into_iter().zip(errors) {
                shift_both_clocks(scenario, machine, factor * ERROR_SECONDS);
            }
            sleep_seconds(12).await;
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let start_us = scenario.cluster.get_unix_time_us();
            let client_time_us = start_us - 30_000_000;
            for (name, write_time_us) in [("a", 0), ("b", 0), ("c", client_time_us), ("d", 0)] {
                let mut request = build_commit(&Model::from([(name.into(), 1)]));
                request.puts[0].search.as_mut().unwrap().write_time_us = write_time_us;
                client.commit(request).await?;
            }
            let expected = start_us - 2_000_000..scenario.cluster.get_unix_time_us() + 2_000_000;
            let result = search_around(&client, start_us).await;
            let is_refused = |error: &tiermem_proto::Error| error.message.contains("written_after");
            ensure!(result.as_ref().is_err_and(is_refused), "result={result:?}");
            if restarts_leader {
                scenario.cluster.power_off(leader);
            }
            scenario.cluster.heal();
            sleep_seconds(30).await;

            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let times_us = search_around(&client, start_us).await?;
            let [a, b, c, d] = times_us[..] else { anyhow::bail!("times_us={times_us:?}") };
            ensure!(
                [a, b, d].iter().all(|us| expected.contains(us)) && c == client_time_us,
                "times_us={times_us:?}"
            );
            for factor in [-1, 1] {
                let time_us = start_us.saturating_add_signed(factor * ERROR_SECONDS * 1_000_000);
                ensure!(search_around(&client, time_us).await?.is_empty(), "factor={factor}");
            }
            let objects = vec![api::ObjectRead {
                name: "a".into(),
                search_fields: true,
                ..Default::default()
            }];
            let (namespace, group) = (NAMESPACE.into(), GROUP.into());
            let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
            let object = client.read(request).await?.objects.remove(0);
            let fields =
                api::SearchFields::decode_stored(object.data, object.write_time_correction_us)?;
            ensure!(fields.write_time_us == a, "fields={fields:?}");
            Ok(())
        });
        anyhow::Context::context(result, case_name)?;
    }
    Ok(())
}

/// Stops two followers, and makes the clocks of the other two jump. Returns the leader and the followers.
async fn start_dispute(scenario: &Scenario, error_seconds: i64) -> Result<(usize, Vec<usize>)> {
    sleep_seconds(ERROR_SECONDS as u64).await;
    let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
    followers[..2].iter().for_each(|index| scenario.cluster.power_off(*index));
    followers[2..].iter().for_each(|index| shift_both_clocks(scenario, *index, error_seconds));
    sleep_seconds(12).await;
    Ok((leader, followers))
}

/// Commits a document `delay_seconds` after the start of a dispute, and restarts all nodes.
fn check_correction_after_restarts(delay_seconds: u64) -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (leader, _) = start_dispute(scenario, -ERROR_SECONDS).await?;
        sleep_seconds(delay_seconds).await;
        let start_us = scenario.cluster.get_unix_time_us();
        scenario.connect_directly(leader)?.commit(build_commit(&create_model(1))).await?;
        scenario.cluster.power_off_all();
        scenario.cluster.heal();
        sleep_seconds(30).await;
        let times_us =
            search_around(&scenario.connect_directly(scenario.find_leader()?)?, start_us).await?;
        ensure!(times_us.len() == 1, "times_us={times_us:?}");
        Ok(())
    })
}

/// SEARCH-10: the wrong time precedes the last agreement of the clocks.
#[test]
fn write_time_is_corrected_after_all_nodes_of_the_dispute_have_restarted() -> Result<()> {
    check_correction_after_restarts(0)
}

/// SEARCH-10: both times lie within the dispute, and no node can measure the age of its reading.
#[test]
#[should_panic(expected = "times_us=[]")]
fn write_time_is_corrected_after_all_nodes_of_a_long_dispute_have_restarted() {
    check_correction_after_restarts(ERROR_SECONDS as u64).unwrap();
}

/// SEARCH-31: the wrong time of a node equals a correct time that it reports later.
#[test]
fn node_whose_clock_is_set_during_a_dispute_confirms_no_wrong_time() -> Result<()> {
    const SKEW_US: i64 = 20_000_000;
    for restarts_node in [false, true] {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
            followers[..2].iter().for_each(|index| cluster.power_off(*index));
            sleep_seconds(10).await;
            for index in &followers[2..] {
                cluster.power_off(*index);
                cluster.get_machine(*index).set_clock_skew(SKEW_US);
                cluster.power_on(*index);
                sleep_seconds(10).await;
            }
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let start_us = cluster.get_unix_time_us();
            client.commit(build_commit(&create_model(1))).await?;
            let provisional_us = search_around(&client, start_us).await?[0];
            ensure!(provisional_us > start_us + 15_000_000, "provisional_us={provisional_us}");
            cluster.get_machine(followers[2]).set_clock_skew(0);
            if restarts_node {
                cluster.power_off(followers[2]);
                cluster.power_on(followers[2]);
            }
            sleep_seconds(30).await;
            cluster.power_off(followers[3]);
            followers[..2].iter().for_each(|index| cluster.power_on(*index));
            sleep_seconds(30).await;
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let error_us = search_around(&client, start_us).await?[0].abs_diff(start_us);
            ensure!(error_us < 2_000_000, "restarts_node={restarts_node}, error_us={error_us}");
            cluster.heal();
            Ok(())
        })?;
    }
    Ok(())
}

/// Builds a commit of documents with the given names and values of `write_time_us`.
fn build_dated_commit(documents: &[(&str, u64)]) -> api::CommitRequest {
    let model = Model::from_iter(documents.iter().map(|(name, _)| ((*name).into(), 1)));
    let mut request = build_commit(&model);
    for put in &mut request.puts {
        let (_, write_time_us) = documents.iter().find(|(name, _)| *name == put.name).unwrap();
        put.search.as_mut().unwrap().write_time_us = *write_time_us;
    }
    request
}

/// SEARCH-10 and SEARCH-32.
#[test]
fn disputed_times_are_corrected_between_and_beside_times_of_clients() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (leader, _) = start_dispute(scenario, ERROR_SECONDS).await?;
        let (client, start_us) =
            (scenario.connect_directly(leader)?, scenario.cluster.get_unix_time_us());
        for _ in 0..260 {
            client.commit(build_dated_commit(&[("a", start_us)])).await?;
            client.commit(build_dated_commit(&[("b", 0)])).await?;
        }
        client.commit(build_dated_commit(&[("c", start_us), ("d", 0)])).await?;
        let expected = start_us - 2_000_000..scenario.cluster.get_unix_time_us() + 2_000_000;
        scenario.cluster.heal();
        sleep_seconds(30).await;
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let times_us = search_around(&client, start_us).await?;
        let [a, b, c, d] = times_us[..] else { anyhow::bail!("times_us={times_us:?}") };
        let is_correct = [a, c] == [start_us; 2] && expected.contains(&b) && expected.contains(&d);
        ensure!(is_correct, "times_us={times_us:?}, expected={expected:?}");
        let entries = export_entries(scenario, 4).await??;
        let are_corrected = entries.iter().map(|entry| entry.write_time_correction_us != 0);
        ensure!(are_corrected.eq([false, true, false, true]), "entries={entries:?}");
        Ok(())
    })
}

/// Returns the entries of the first page of an export of the group.
async fn export_entries(
    scenario: &Scenario,
    format_version: u32,
) -> Result<tiermem_proto::Result<Vec<api::ExportEntry>>> {
    let (namespace, group) = (NAMESPACE.into(), GROUP.into());
    let request = api::ExportGroupRequest { namespace, group, format_version };
    let service = scenario.get_service(scenario.find_leader()?)?;
    let parts = service.export_group(tiermem_proto::DEFAULT_TENANT, &request).await?;
    match futures::TryStreamExt::try_collect::<Vec<_>>(parts).await.as_deref() {
        Ok([_, api::export_part::Part::Page(page), ..]) => Ok(Ok(page.entries.clone())),
        Ok(parts) => anyhow::bail!("parts={parts:?}"),
        Err(error) => Ok(Err(error.clone())),
    }
}

/// SEARCH-10 and EXPORT-24.
#[test]
fn export_refuses_a_write_time_that_an_import_would_store_wrongly() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (leader, _) = start_dispute(scenario, ERROR_SECONDS).await?;
        scenario.connect_directly(leader)?.commit(build_commit(&create_model(1))).await?;
        let disputed_kind = export_entries(scenario, 4).await?.err().map(|error| error.kind());
        scenario.cluster.heal();
        sleep_seconds(30).await;
        let corrected_kind = export_entries(scenario, 3).await?.err().map(|error| error.kind());
        let kinds = [disputed_kind, corrected_kind];
        let expected = [ErrorKind::Unavailable, ErrorKind::InvalidArgument].map(Some);
        ensure!(kinds == expected, "kinds={kinds:?}");
        let correction_us = export_entries(scenario, 4).await??[0].write_time_correction_us;
        let error_us = correction_us.abs_diff(-ERROR_SECONDS * 1_000_000);
        ensure!(error_us < 2_000_000, "correction_us={correction_us}");
        Ok(())
    })
}

/// SEARCH-35.
#[test]
fn streamed_commit_has_the_write_time_of_its_end() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (leader, start_us) = (scenario.find_leader()?, scenario.cluster.get_unix_time_us());
        let mut header = build_dated_commit(&[("a", 0), ("b", start_us), ("c", 0), ("d", 0)]);
        header.puts[3].data.clear();
        // The commit sorts its puts by name.
        header.puts.reverse();
        let mut upload =
            scenario.get_service(leader)?.begin_commit(DEFAULT_TENANT, &header).await?;
        let part = bytes::Bytes::from_iter((0..3 << 19).map(|index: u32| (index % 251) as u8));
        for _ in 0..3 {
            upload.add_put_data(3, part.clone()).await?;
            sleep_seconds(10).await;
        }
        let end_us = scenario.cluster.get_unix_time_us();
        upload.finish().await?;
        let (namespace, client) = (NAMESPACE.into(), scenario.connect_directly(leader)?);
        let hits =
            client.search(api::SearchRequest { namespace, ..Default::default() }).await?.hits;
        let value = format_value(1).into_bytes();
        let streamed_value = [&value[..], &part, &part, &part].concat();
        let expected =
            [(end_us, &streamed_value[..]), (start_us, &value), (end_us, &value), (end_us, &[])];
        ensure!(hits.len() == expected.len(), "hit_count={}", hits.len());
        for (hit, (time_us, data)) in hits.into_iter().zip(expected) {
            let (object, error_us) = (hit.object.unwrap(), hit.write_time_us.abs_diff(time_us));
            ensure!(error_us < 2_000_000, "name={}, error_us={error_us}", object.name);
            ensure!(object.data == data && hit.text == "SECRET1X", "name={}", object.name);
        }
        Ok(())
    })
}

/// SEARCH-39: a commit begins while only two voters of a core run, and ends after the restart of the third.
#[test]
fn commit_during_the_restart_of_a_third_voter_has_the_correct_write_time() -> Result<()> {
    let cases = [
        ("correct clocks", 0, 0),
        ("two clocks jump before the stop", ERROR_SECONDS, ERROR_SECONDS),
        ("two clocks jump after the stop", 0, ERROR_SECONDS),
    ];
    for (case_name, initial_error_seconds, final_error_seconds) in cases {
        let result = run_script_once(ClusterOptions::new(0), async |scenario| {
            let (cluster, followers) = (&scenario.cluster, scenario.list_followers()?);
            followers[..2].iter().for_each(|index| cluster.power_off(*index));
            sleep_seconds(30).await;
            let leader = scenario.find_leader()?;
            let is_other_voter =
                |index: &usize| *index != leader && !followers[..2].contains(index);
            let others = Vec::from_iter((0..5).filter(is_other_voter));
            let set_errors = |seconds| {
                [leader, others[0]].map(|index| shift_both_clocks(scenario, index, seconds))
            };
            set_errors(initial_error_seconds);
            sleep_seconds(3).await;
            cluster.power_off(others[1]);
            set_errors(final_error_seconds);
            let (node, start_us) =
                (scenario.get_service(leader)?.get_node()?.clone(), cluster.get_unix_time_us());
            let restart_third_voter = async {
                sleep_seconds(3).await;
                let time_us = node
                    .member
                    .clock
                    .fetch_write_time()
                    .await
                    .and_then(|time| time.require_plurality());
                cluster.power_on(others[1]);
                (time_us.ok(), cluster.get_unix_time_us())
            };
            let commit = async {
                let result = scenario.client.commit(build_commit(&create_model(1))).await;
                result.map(|_| cluster.get_unix_time_us())
            };
            let (end_us, (unconfirmed_us, restart_us)) = tokio::join!(commit, restart_third_voter);
            let end_us = end_us?;
            ensure!(end_us >= restart_us, "two voters have completed a commit");
            let is_correct = unconfirmed_us.is_none_or(|us| us.abs_diff(restart_us) < 1_000_000);
            ensure!(is_correct, "unconfirmed_us={unconfirmed_us:?}, restart_us={restart_us}");
            cluster.heal();
            sleep_seconds(30).await;
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let times_us = search_around(&client, start_us).await?;
            let expected = start_us - 1_000_000..end_us + 1_000_000;
            ensure!(
                matches!(&times_us[..], [us] if expected.contains(us)),
                "times_us={times_us:?}"
            );
            Ok(())
        });
        anyhow::Context::context(result, case_name)?;
    }
    Ok(())
}

/// Commits a document while two of three machines are 10 s behind. Those two then pause or restart, and
/// the dispute ends while the correct machine is partitioned. Returns it, and the time of the commit.
async fn end_dispute_without_correct_node(
    scenario: &Scenario,
    restarts_nodes: bool,
) -> Result<(usize, u64)> {
    let cluster = &scenario.cluster;
    let (leader, followers) = start_dispute(scenario, -10).await?;
    sleep_seconds(20).await;
    let start_us = cluster.get_unix_time_us();
    let client = scenario.connect_directly(scenario.find_leader()?)?;
    client.commit(build_commit(&create_model(1))).await?;
    let provisional_us = search_around(&client, start_us).await?[0];
    ensure!(provisional_us < start_us - 8_000_000, "provisional_us={provisional_us}");
    for index in &followers[2..] {
        if restarts_nodes {
            cluster.power_off(*index);
            cluster.power_on(*index);
        } else {
            shift_both_clocks(scenario, *index, -14);
        }
        sleep_seconds(10).await;
    }
    cluster.heal();
    cluster.partition(&[leader]);
    sleep_seconds(60).await;
    Ok((leader, start_us))
}

/// SEARCH-40.
#[test]
fn correction_waits_for_the_only_node_that_can_confirm_a_time() -> Result<()> {
    for restarts_nodes in [false, true] {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            let (_, start_us) = end_dispute_without_correct_node(scenario, restarts_nodes).await?;
            scenario.cluster.heal();
            sleep_seconds(30).await;
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let error_us = search_around(&client, start_us).await?[0].abs_diff(start_us);
            ensure!(error_us < 2_000_000, "restarts_nodes={restarts_nodes}, error_us={error_us}");
            export_entries(scenario, 4).await??;
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn correction_stops_waiting_for_a_node_that_is_declared_lost() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (correct_machine, _) = end_dispute_without_correct_node(scenario, true).await?;
        let names = vec![scenario.cluster.get_machine(correct_machine).name()];
        scenario.cluster.destroy(correct_machine);
        scenario.cluster.heal();
        let error_kind = export_entries(scenario, 4).await?.err().map(|error| error.kind());
        ensure!(error_kind == Some(ErrorKind::Unavailable), "error_kind={error_kind:?}");
        let request = api::DeclareLostRequest { names, ..Default::default() };
        scenario.get_service(scenario.find_leader()?)?.declare_lost(&request).await?;
        sleep_seconds(30).await;
        export_entries(scenario, 4).await??;
        scenario.cluster.add_machine();
        Ok(())
    })
}

/// The differences between the clocks stay the same, but the wrong clocks become the correct ones.
#[test]
fn commits_before_and_after_a_jump_of_all_clocks_get_separate_corrections() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (leader, followers) = start_dispute(scenario, -ERROR_SECONDS).await?;
        let start_us = scenario.cluster.get_unix_time_us();
        scenario.connect_directly(leader)?.commit(build_dated_commit(&[("a", 0)])).await?;
        shift_both_clocks(scenario, leader, ERROR_SECONDS);
        followers[2..].iter().for_each(|index| shift_both_clocks(scenario, *index, 0));
        sleep_seconds(12).await;
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        client.commit(build_dated_commit(&[("b", 0)])).await?;
        scenario.cluster.power_off(leader);
        scenario.cluster.heal();
        sleep_seconds(30).await;
        let times_us =
            search_around(&scenario.connect_directly(scenario.find_leader()?)?, start_us).await?;
        ensure!(times_us.len() == 2, "times_us={times_us:?}");
        Ok(())
    })
}

/// SEARCH-42: an import sends the write time in the header, where it counts toward the size.
#[test]
fn size_limit_of_a_streamed_document_includes_its_write_time() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let part = bytes::Bytes::from(vec![0; tiermem_proto::limits::MAX_OBJECT_BYTES as usize]);
        let mut errors = Vec::new();
        for write_time_us in [0, scenario.cluster.get_unix_time_us()] {
            let header = build_dated_commit(&[("a", write_time_us)]);
            let mut upload = service.begin_commit(DEFAULT_TENANT, &header).await?;
            errors.push(upload.add_put_data(0, part.clone()).await.unwrap_err());
        }
        let has_equal_sizes = errors[0].message == errors[1].message;
        ensure!(
            errors[0].kind() == ErrorKind::LimitExceeded && has_equal_sizes,
            "errors={errors:?}"
        );
        Ok(())
    })
}

#[test]
fn write_time_after_the_year_9999_is_refused_or_clamped_in_an_import() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (model, client) =
            (create_model(1), scenario.connect_directly(scenario.find_leader()?)?);
        let mut request = build_commit(&model);
        request.puts[0].search.as_mut().unwrap().write_time_us = 1_800_000_000_000_000_000;
        let result = client.commit(request.clone()).await;
        ensure!(result.is_err_and(|error| error.kind() == ErrorKind::InvalidArgument));
        request.imported = Some(api::commit_request::Imported::IdleTimeUs(0));
        client.commit(request).await?;
        let actual = check_search(&client, &model, 1).await?.hits[0].write_time_us;
        ensure!(actual == 253_402_300_799_000_000, "write_time_us={actual}");
        Ok(())
    })
}
