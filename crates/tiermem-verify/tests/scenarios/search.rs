//! Searches beside the writes, migrations, backups and erasure of their index pages.

mod many_groups;
mod removed_rows;
mod resources;
mod stored_pages;
mod write_times;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::{DEFAULT_TENANT, Tier, api};
use tiermem_verify::simulation::{ClusterOptions, SimulatedClient};
use tiermem_verify::workload::Store;

use crate::erasure::{find_bytes, poll_erasure, wait_for_erasure};
use crate::fixture::{
    Scenario, run_script, run_script_once, run_script_with_options, sleep_seconds, wait_until,
};

const NAMESPACE: &str = "search";
const GROUP: &str = "facts";

/// The number that determines the fields of each object, by name.
type Model = BTreeMap<String, u32>;

/// The padding makes the payload compressible.
fn format_value(number: u32) -> String {
    format!("{number:100}")
}

/// Only a page has the lowercase word `secret{number}x`.
fn build_commit(objects: &Model) -> api::CommitRequest {
    let puts = objects.iter().map(|(name, number)| api::Put {
        name: name.clone(),
        data: format_value(*number).into(),
        search: Some(api::SearchFields {
            embeddings: vec![api::Embedding { values: vec![*number as f32, 1.0] }],
            text: format!("SECRET{number}X"),
            ..Default::default()
        }),
        ..Default::default()
    });
    let (namespace, group) = (NAMESPACE.into(), GROUP.into());
    api::CommitRequest { namespace, group, puts: puts.collect(), ..Default::default() }
}

fn create_model(object_count: u32) -> Model {
    (0..object_count).map(|number| (format!("{number:04}"), number)).collect()
}

/// Searches for the `limit` highest numbers.
async fn check_search(store: &dyn Store, model: &Model, limit: u32) -> Result<api::SearchResponse> {
    let request = api::SearchRequest {
        namespace: NAMESPACE.into(),
        group: Some(GROUP.into()),
        vector: vec![1.0, 0.0],
        metric: api::Metric::Dot.into(),
        limit,
        ..Default::default()
    };
    let response = store.search(request).await?;
    let mut expected = Vec::from_iter(model);
    expected.sort_by_key(|(_, number)| std::cmp::Reverse(**number));
    let expected = expected
        .iter()
        .take(limit as usize)
        .map(|(name, n)| (*name, format_value(**n).into_bytes()));
    let actual =
        response.hits.iter().flat_map(|hit| &hit.object).map(|o| (&o.name, o.data.to_vec()));
    let [actual, expected] = [Vec::from_iter(actual), Vec::from_iter(expected)];
    ensure!(actual == expected, "actual={actual:?}, expected={expected:?}");
    Ok(response)
}

fn count_pages(scenario: &Scenario) -> usize {
    let payloads = scenario.cluster.list_live_payloads();
    payloads.iter().filter(|(_, payload)| payload.extension.search_field_size == 0).count()
}

async fn move_group(scenario: &Scenario, tier: Tier) -> Result<()> {
    let (namespace, group, tier) = (NAMESPACE.into(), GROUP.into(), tier.into());
    Ok(scenario.client.move_group(api::MoveRequest { namespace, group, tier }).await?)
}

async fn delete_object(scenario: &Scenario, model: &mut Model, name: &str) -> Result<()> {
    model.remove(name);
    let request = api::CommitRequest { deletes: vec![name.into()], ..build_commit(&Model::new()) };
    Ok(scenario.client.commit(request).await.map(drop)?)
}

#[test]
fn searches_follow_random_changes_with_and_without_stored_pages() -> Result<()> {
    for (seed, dram_kib) in [(0, 1 << 16), (1, 1 << 16), (2, 64), (3, 64)] {
        let mut options = ClusterOptions::new(seed).with_compression();
        options.config.dram.capacity = bytesize::ByteSize::kib(dram_kib);
        run_script_once(options, async |scenario| {
            let direct = scenario.connect_directly(scenario.find_leader()?)?;
            // The searches of a simulated client make the leader store pages after each change.
            let store: &dyn Store = if seed % 2 == 0 { &direct } else { &*scenario.client };
            let (mut random, mut model) = (SmallRng::seed_from_u64(seed), create_model(1500));
            store.commit(build_commit(&model)).await?;
            for step in 0..60 {
                let count = [1, 1, 3, 40][random.random_range(0..4)];
                let mut draw_objects = || -> Model {
                    let mut draw = |end: u32| random.random_range(0..end);
                    (0..count).map(|_| (format!("{:04}", draw(2000)), draw(3000))).collect()
                };
                let (puts, mut deletes) = (draw_objects(), draw_objects());
                deletes.retain(|name, _| step % 2 == 0 && !puts.contains_key(name));
                // This range is too large for its commit to remove.
                let range = (step == 30)
                    .then(|| api::NameRange { prefix: "0".into(), ..Default::default() });
                model.retain(|name, _| {
                    !(deletes.contains_key(name) || step == 30 && name.starts_with('0'))
                });
                let (deletes, delete_ranges) =
                    (deletes.into_keys().collect(), Vec::from_iter(range));
                let request = api::CommitRequest { deletes, delete_ranges, ..build_commit(&puts) };
                let version = store.commit(request).await?.version;
                model.extend(puts);
                check_search(store, &model, if step % 10 == 0 { 10_000 } else { 20 }).await?;
                sleep_seconds(random.random_range(0..2)).await;
                ensure!(check_search(store, &model, 5).await?.version == version);
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn pages_follow_their_group_to_the_archive_and_into_a_backup() -> Result<()> {
    run_script(async |scenario| {
        let model = create_model(100);
        let version = scenario.client.commit(build_commit(&model)).await?.version;
        sleep_seconds(5).await;
        ensure!(count_pages(scenario) == 1);
        move_group(scenario, Tier::Archive).await?;
        ensure!(scenario.cluster.list_live_payloads().iter().all(|(_, payload)| payload.is_cold()));
        scenario.cluster.create_backup().await?;
        let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
        let request =
            api::RestoreRequest { is_clone: true, archive_service_count: 1, ..Default::default() };
        clone.restore(request).await?;
        check_search(&SimulatedClient::new(clone.clone()), &model, 10).await?;
        clone.audit_replicas()?;
        clone.power_off_all();

        ensure!(check_search(&*scenario.client, &model, 1).await?.version == version);
        sleep_seconds(10).await;
        ensure!(
            !scenario.cluster.list_live_payloads().iter().any(|(_, payload)| payload.is_cold())
        );
        Ok(())
    })
}

#[test]
fn erasure_removes_the_pages_of_a_deleted_object_and_of_its_earlier_value() -> Result<()> {
    run_script_with_options(
        crate::placement::create_options(3600).with_compression(),
        async |scenario| {
            let mut model = create_model(100);
            scenario.client.commit(build_commit(&model)).await?;
            sleep_seconds(30).await;
            let kinds = find_bytes(scenario, b"secret7x").await?;
            ensure!(kinds == ["archive", "segments"], "kinds: {kinds:?}");
            check_search(&*scenario.client, &model, 1).await?;
            scenario.client.commit(build_commit(&[("0007".into(), 700)].into())).await?;
            sleep_seconds(30).await;
            ensure!(!find_bytes(scenario, b"secret700x").await?.is_empty());

            delete_object(scenario, &mut model, "0007").await?;
            wait_for_erasure(scenario).await?;
            for word in ["secret7x", "secret700x", "SECRET7X", "SECRET700X"] {
                let kinds = find_bytes(scenario, word.as_bytes()).await?;
                ensure!(kinds.is_empty(), "{word} remains in {kinds:?}");
            }
            ensure!(!find_bytes(scenario, b"secret8x").await?.is_empty(), "no page was rebuilt");
            check_search(&*scenario.client, &model, 100).await.map(drop)
        },
    )
}

#[test]
fn page_of_an_object_that_is_deleted_during_its_write_is_refused_and_erased() -> Result<()> {
    run_script(async |scenario| {
        let (mut model, breakpoint) =
            (create_model(100), scenario.breakpoints.set("SearchPages.after_copies"));
        scenario.client.commit(build_commit(&model)).await?;
        let hit = breakpoint.wait_for_hit().await?;
        delete_object(scenario, &mut model, "0099").await?;
        poll_erasure(scenario).await;
        sleep_seconds(30).await;
        ensure!(!poll_erasure(scenario).await.is_empty(), "the erasure has not waited");
        drop(hit);
        // The writer builds the page again after 2 s.
        sleep_seconds(1).await;
        ensure!(count_pages(scenario) == 0, "the shard has accepted the page");
        wait_for_erasure(scenario).await?;
        let kinds = find_bytes(scenario, b"secret99x").await?;
        ensure!(kinds.is_empty(), "the page remains in {kinds:?}");
        wait_until("the page is built again", 10, async || count_pages(scenario) == 1).await?;
        ensure!(find_bytes(scenario, b"secret99x").await?.is_empty(), "the new page has the row");
        check_search(&*scenario.client, &model, 100).await.map(drop)
    })
}

#[test]
fn search_keeps_the_objects_that_it_does_not_return_out_of_the_archive() -> Result<()> {
    run_script_with_options(
        crate::placement::create_options(30).with_compression(),
        async |scenario| {
            let model = create_model(70);
            for object in model.clone() {
                scenario.client.commit(build_commit(&[object].into())).await?;
            }
            for _ in 0..30 {
                check_search(&*scenario.client, &model, 1).await?;
                sleep_seconds(4).await;
                let payloads = scenario.cluster.list_live_payloads();
                ensure!(!payloads.iter().any(|(_, payload)| payload.is_cold()));
            }
            Ok(())
        },
    )
}

#[test]
fn only_visible_embeddings_restrict_the_dimension_count() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        scenario.client.commit(build_commit(&create_model(1500))).await?;
        for (prefix, is_accepted) in [("0", false), ("", true)] {
            let mut request = build_commit(&create_model(1));
            request.puts[0].search.as_mut().unwrap().embeddings[0].values.push(1.0);
            request
                .delete_ranges
                .push(api::NameRange { prefix: prefix.into(), ..Default::default() });
            let result = scenario.client.commit(request).await;
            ensure!(result.is_ok() == is_accepted, "prefix={prefix:?}: {result:?}");
        }
        let (namespace, vector) = (NAMESPACE.into(), vec![1.0; 3]);
        let request = api::SearchRequest { namespace, vector, ..Default::default() };
        ensure!(scenario.client.search(request).await?.hits.len() == 1);
        Ok(())
    })
}

#[test]
fn many_embeddings_that_a_commit_deletes_do_not_restrict_its_dimension_count() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        scenario.cluster.skip_deletion_audits();
        for start in (10_000..28_000).step_by(1000) {
            let objects = (start..start + 1000).map(|number| (number.to_string(), number));
            scenario.client.commit(build_commit(&objects.collect())).await?;
        }
        let mut request = build_commit(&[("11000".into(), 0), ("99999".into(), 0)].into());
        for put in &mut request.puts {
            put.search.as_mut().unwrap().embeddings[0].values.push(1.0);
        }
        request.delete_ranges.push(api::NameRange::default());
        Ok(scenario.client.commit(request).await.map(drop)?)
    })
}

#[test]
fn new_leader_searches_payloads_without_locations() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (model, _locators) = (create_model(20), scenario.suspend_locators());
        scenario.client.commit(build_commit(&model)).await?;
        for _ in 0..2 {
            scenario.cluster.power_off(scenario.find_leader()?);
            check_search(&*scenario.client, &model, 5).await?;
        }
        ensure!(scenario.count_unlocated_payloads() == 20, "the payloads have locations");
        Ok(())
    })
}
