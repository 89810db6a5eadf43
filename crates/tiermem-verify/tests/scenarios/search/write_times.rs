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

/// SEARCH-10: no node can measure the age of its reading any more.
#[test]
#[should_panic(expected = "times_us=[]")]
fn write_time_is_corrected_after_all_nodes_of_the_dispute_have_restarted() {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        sleep_seconds(ERROR_SECONDS as u64).await;
        let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
        followers[..2].iter().for_each(|index| scenario.cluster.power_off(*index));
        followers[2..].iter().for_each(|index| shift_both_clocks(scenario, *index, -ERROR_SECONDS));
        sleep_seconds(12).await;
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
    .unwrap();
}

#[test]
fn two_voters_of_a_core_commit_documents() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let followers = scenario.list_followers()?;
        followers[..2].iter().for_each(|index| scenario.cluster.power_off(*index));
        sleep_seconds(30).await;
        let (leader, model) = (scenario.find_leader()?, create_model(1));
        let third = followers[2..].iter().find(|index| **index != leader).unwrap();
        scenario.cluster.power_off(*third);
        sleep_seconds(3).await;
        let service = scenario.get_service(leader)?;
        let actual =
            service.get_node()?.member.clock.fetch_write_time().await?.require_plurality()?;
        ensure!(actual.abs_diff(scenario.cluster.get_unix_time_us()) < 1_000_000);
        scenario.cluster.heal();
        scenario.client.commit(build_commit(&model)).await?;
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
