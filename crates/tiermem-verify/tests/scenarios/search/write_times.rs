//! The write times of documents under wrong clocks.

use tiermem_proto::ErrorKind;

use super::*;
use crate::clocks::machine_pauses::shift_both_clocks;

const DAY_SECONDS: i64 = 86_400;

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
        let actual = service.get_node()?.member.clock.fetch_agreed_time_us().await?;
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
