//! The work of a search follows its bytes and its limit, and not the number of its groups.

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::Resource;

use super::*;

const GROUP_COUNT: u32 = 300;

fn count_admissions(scenario: &Scenario, resource: Resource) -> Result<u64> {
    let service = scenario.get_service(scenario.find_leader()?)?;
    Ok(service.get_admission()?.get_status(resource).admitted_count)
}

fn count_cold_payloads(scenario: &Scenario) -> usize {
    scenario.cluster.list_live_payloads().iter().filter(|(_, payload)| payload.is_cold()).count()
}

/// Group `index` has the numbers `2 * index` and `2 * index + 1`.
async fn write_groups(store: &dyn Store) -> Result<()> {
    let commit = |index: u32| {
        let objects = [("a".into(), 2 * index), ("b".into(), 2 * index + 1)].into();
        store.commit(api::CommitRequest { group: format!("{index:03}"), ..build_commit(&objects) })
    };
    let commits = stream::iter(0..GROUP_COUNT).map(commit).buffered(16);
    Ok(commits.try_collect::<Vec<_>>().await.map(drop)?)
}

fn list_numbers(response: api::SearchResponse) -> Result<Vec<u32>> {
    let objects = response.hits.into_iter().flat_map(|hit| hit.object);
    objects.map(|object| Ok(std::str::from_utf8(&object.data)?.trim().parse()?)).collect()
}

/// SEARCH-38.
#[test]
fn small_groups_share_their_steps_and_their_reads_of_the_archive() -> Result<()> {
    run_script_once(crate::placement::create_options(30), async |scenario| {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        write_groups(&client).await?;
        let is_archived = async || count_cold_payloads(scenario) == 2 * GROUP_COUNT as usize;
        wait_until("all groups are archived", 300, is_archived).await?;
        let count_work = || {
            let [steps, reads] = [Resource::SearchSteps, Resource::ArchiveReads];
            anyhow::Ok([count_admissions(scenario, steps)?, count_admissions(scenario, reads)?])
        };
        let [initial_step_count, initial_read_count] = count_work()?;
        let request = api::SearchRequest {
            namespace: NAMESPACE.into(),
            text: Some("secret7x secret500x".into()),
            no_touch: true,
            ..Default::default()
        };
        let numbers = list_numbers(client.search(request).await?)?;
        let [step_count, read_count] = count_work()?;
        let counts = [step_count - initial_step_count, read_count - initial_read_count];
        ensure!(
            numbers == [7, 500] && counts.iter().all(|count| *count < 20),
            "{numbers:?}, {counts:?}"
        );
        Ok(())
    })
}

#[test]
fn search_in_name_order_touches_only_the_groups_up_to_its_limit() -> Result<()> {
    run_script_once(crate::placement::create_options(30), async |scenario| {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        write_groups(&client).await?;
        let search = async |name_prefix: &str, offset, limit, no_touch| {
            let (namespace, name_prefix) = (NAMESPACE.into(), name_prefix.into());
            let request = api::SearchRequest {
                namespace,
                name_prefix,
                offset,
                limit,
                no_touch,
                ..Default::default()
            };
            list_numbers(client.search(request).await?)
        };
        let is_archived = async || count_cold_payloads(scenario) == 2 * GROUP_COUNT as usize;
        wait_until("all groups are archived", 300, is_archived).await?;
        ensure!(search("b", 95, 10, true).await? == Vec::from_iter((191..211).step_by(2)));
        ensure!(search("a", 295, 10, true).await? == Vec::from_iter((590..600).step_by(2)));
        ensure!(search("c", 0, 10, true).await?.is_empty());
        ensure!(search("", 2, 7, false).await? == Vec::from_iter(2..9));
        sleep_seconds(5).await;
        let promoted_count = 2 * GROUP_COUNT as usize - count_cold_payloads(scenario);
        ensure!(promoted_count == 10, "promoted_count={promoted_count}");
        Ok(())
    })
}

#[test]
fn one_search_promotes_all_documents_of_a_large_group() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = bytesize::ByteSize::mib(512);
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        let (model, client) =
            (create_model(9000), scenario.connect_directly(scenario.find_leader()?)?);
        for objects in Vec::from_iter(model.clone()).chunks(500) {
            let mut request = build_commit(&objects.iter().cloned().collect());
            // Above the size of a pack, a group returns only with the payloads that were requested.
            request
                .puts
                .iter_mut()
                .for_each(|put| put.search.as_mut().unwrap().text += &" ".repeat(2000));
            client.commit(request).await?;
        }
        sleep_seconds(10).await;
        move_group(scenario, Tier::Archive).await?;
        sleep_seconds(2).await;
        check_search(&client, &model, 1).await?;
        wait_until("all documents are promoted", 8, async || count_cold_payloads(scenario) == 0)
            .await
    })
}
