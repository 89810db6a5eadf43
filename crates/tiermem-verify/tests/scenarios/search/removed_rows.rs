//! Stored pages outlive the removal of their documents, but no erasure.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{GroupKey, PayloadId};
use tiermem_shard::query;
use tiermem_shard::search::SearchState;

use super::*;

fn list_page_ids(scenario: &Scenario) -> BTreeSet<PayloadId> {
    let payloads = scenario.cluster.list_live_payloads().into_iter().map(|(_, payload)| payload);
    payloads.filter(|payload| payload.extension.search_field_size == 0).map(|p| p.id).collect()
}

fn get_search_state(scenario: &Scenario, name: &str) -> Result<SearchState> {
    let group = GroupKey::new(DEFAULT_TENANT, NAMESPACE, name);
    let services = scenario.cluster.list_machines().into_iter().filter_map(|m| m.get_service());
    let shard = { services }.find_map(|s| s.get_node().ok()?.replicas.find_led_shard(&group).ok());
    let rows = shard.context("the shard has no leader")?.take_snapshot().rows;
    Ok(query::get_group(&rows, &group)?.context("the group is absent")?.get_search_state().clone())
}

/// Gives each of `indexes` its number plus 10,000.
async fn overwrite_objects(
    store: &dyn Store,
    model: &mut Model,
    indexes: impl IntoIterator<Item = u32>,
) -> Result<()> {
    let puts = Model::from_iter(indexes.into_iter().map(|i| (format!("{i:04}"), i + 10_000)));
    store.commit(build_commit(&puts)).await?;
    model.extend(puts);
    Ok(())
}

async fn check_erased(scenario: &Scenario, numbers: impl IntoIterator<Item = u32>) -> Result<()> {
    for number in numbers {
        let kinds = find_bytes(scenario, format!("secret{number}x").as_bytes()).await?;
        ensure!(kinds.is_empty(), "the index row of {number} remains in {kinds:?}");
    }
    Ok(())
}

#[test]
fn page_outlives_removals_until_a_quarter_of_its_rows_is_removed() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (mut model, client) =
            (create_model(1000), scenario.connect_directly(scenario.find_leader()?)?);
        client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        let page_ids = list_page_ids(scenario);
        check_search(&client, &model, 10).await?;
        // More than the recent removals of the group row, in the stored page and then in the unstored one.
        for _ in 0..2 {
            overwrite_objects(&client, &mut model, (0..1000).step_by(25)).await?;
            check_search(&client, &model, 1000).await?;
            overwrite_objects(&client, &mut model, (0..1000).step_by(50)).await?;
            check_search(&client, &model, 1000).await?;
        }
        delete_object(scenario, &mut model, "0999").await?;
        sleep_seconds(5).await;
        check_search(&client, &model, 1000).await?;
        let state = get_search_state(scenario, GROUP)?;
        ensure!(list_page_ids(scenario) == page_ids && state.removed_row_count == 41, "{state:?}");

        let deletes = Vec::from_iter((1..1000).step_by(4).map(|index| format!("{index:04}")));
        model.retain(|name, _| !deletes.contains(name));
        client.commit(api::CommitRequest { deletes, ..build_commit(&Model::new()) }).await?;
        check_search(&client, &model, 1000).await?;
        sleep_seconds(5).await;
        let state = get_search_state(scenario, GROUP)?;
        ensure!(state.removed_row_count == 0 && state.paged_count == 719, "{state:?}");
        check_search(&client, &model, 1000).await.map(drop)
    })
}

#[test]
fn sparse_neighbors_merge_into_one_page() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (mut model, client) =
            (create_model(5000), scenario.connect_directly(scenario.find_leader()?)?);
        client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        ensure!(count_pages(scenario) == 2, "page_count={}", count_pages(scenario));
        let deletes = Vec::from_iter((0..5000).step_by(3).map(|index| format!("{index:04}")));
        model.retain(|_, number| *number % 3 != 0);
        client.commit(api::CommitRequest { deletes, ..build_commit(&Model::new()) }).await?;
        sleep_seconds(5).await;
        let state = get_search_state(scenario, GROUP)?;
        ensure!(count_pages(scenario) == 1 && state.paged_count == 3333, "{state:?}");
        check_search(&client, &model, 5000).await.map(drop)
    })
}

#[test]
fn removal_drops_its_page_until_the_upgrade_is_finalized() -> Result<()> {
    let options = ClusterOptions { initial_version: ClusterVersion::V7, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        let leader = scenario.find_leader()?;
        let (mut model, client) = (create_model(100), scenario.connect_directly(leader)?);
        client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        delete_object(scenario, &mut model, "0007").await?;
        let state = get_search_state(scenario, GROUP)?;
        ensure!(count_pages(scenario) == 0 && state.erasable_removal_count == 0, "{state:?}");
        wait_until("the page is stored again", 310, async || count_pages(scenario) == 1).await?;
        scenario.get_service(leader)?.finalize_upgrade().await?;
        sleep_seconds(5).await;
        delete_object(scenario, &mut model, "0008").await?;
        ensure!(get_search_state(scenario, GROUP)?.removed_row_count == 1);
        wait_for_erasure(scenario).await?;
        check_erased(scenario, [7, 8]).await?;
        check_search(&client, &model, 100).await.map(drop)
    })
}

#[derive(Clone, Copy, Debug)]
enum Deletion {
    Name,
    /// The last value of the object is no document.
    NameAfterPlainValue,
    Expiry,
    /// The range is too large for its commit to remove.
    Range,
}

#[test]
fn erasure_removes_the_rows_of_each_kind_of_deletion_by_its_deadline() -> Result<()> {
    let deletions =
        [Deletion::Name, Deletion::NameAfterPlainValue, Deletion::Expiry, Deletion::Range];
    for (deletion, is_forced) in deletions.into_iter().flat_map(|d| [(d, true), (d, false)]) {
        let mut options = crate::placement::create_options(3600);
        options.config.erasure.deadline = Duration::from_secs(if is_forced { 86_400 } else { 120 });
        run_script_once(options, async |scenario| {
            let client = scenario.connect_directly(scenario.find_leader()?)?;
            let mut model =
                create_model(if matches!(deletion, Deletion::Range) { 3000 } else { 100 });
            client.commit(build_commit(&model)).await?;
            sleep_seconds(30).await;
            scenario.cluster.create_backup().await?;
            ensure!(find_bytes(scenario, b"secret7x").await? == ["archive", "segments"]);
            let (mut put, mut delete) =
                (build_commit(&[("0007".into(), 7000)].into()), build_commit(&Model::new()));
            match deletion {
                Deletion::Name => {}
                Deletion::NameAfterPlainValue => put.puts[0].search = None,
                Deletion::Expiry => put.puts[0].ttl_us = Some(2_000_000),
                Deletion::Range => {
                    let range = api::NameRange { prefix: "0".into(), ..Default::default() };
                    delete.delete_ranges.push(range);
                    model.retain(|name, _| !name.starts_with('0'));
                }
            }
            client.commit(put).await?;
            ensure!(get_search_state(scenario, GROUP)?.removed_row_count == 1);
            model.remove("0007");
            if matches!(deletion, Deletion::Expiry) {
                sleep_seconds(5).await;
            } else {
                client
                    .commit(api::CommitRequest { deletes: vec!["0007".into()], ..delete })
                    .await?;
            }
            if is_forced {
                wait_for_erasure(scenario).await?
            } else {
                sleep_seconds(120).await
            }
            check_erased(scenario, [7, 7000, 999]).await?;
            // The erasure replaces the page, unless the collection of a range has dropped it.
            let state = get_search_state(scenario, GROUP)?;
            let is_paged = state.paged_count == model.len() as u64;
            ensure!(is_paged || matches!(deletion, Deletion::Range), "{state:?}");
            check_search(&client, &model, 100).await.map(drop)
        })
        .with_context(|| format!("deletion={deletion:?}, is_forced={is_forced}"))?;
    }
    Ok(())
}

#[test]
fn erasure_keeps_a_page_whose_documents_were_only_overwritten() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (mut model, breakpoint) =
            (create_model(100), scenario.breakpoints.set("SearchPages.after_copies"));
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        client.commit(build_commit(&model)).await?;
        let hit = breakpoint.wait_for_hit().await?;
        overwrite_objects(&client, &mut model, [0, 50, 99]).await?;
        drop(hit);
        sleep_seconds(5).await;
        let (page_ids, state) = (list_page_ids(scenario), get_search_state(scenario, GROUP)?);
        ensure!((state.paged_count, state.removed_row_count) == (97, 3), "{state:?}");
        wait_for_erasure(scenario).await?;
        ensure!(list_page_ids(scenario) == page_ids, "an overwrite has caused an erasure");
        check_search(&client, &model, 100).await.map(drop)
    })
}

#[test]
fn searches_and_erasures_stay_exact_beside_splits_moves_backups_and_crashes() -> Result<()> {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    for seed in 0..6 {
        let mut options = crate::placement::create_options(3600).with_compression();
        options.seed = seed;
        run_script_once(options, async |scenario| {
            let (store, cluster) = (&*scenario.client, &scenario.cluster);
            let mut random = SmallRng::seed_from_u64(seed);
            // The numbers of all values of each object; the last one is current.
            let mut values = BTreeMap::<(&str, String), Vec<u32>>::new();
            let (mut next_number, mut deleted_numbers, mut removed_row_count) = (0, Vec::new(), 0);
            for step in 0..48 {
                let group = NAMES[step % NAMES.len()];
                let mut draw_names = |count: usize| {
                    BTreeSet::from_iter((0..count).map(|_| random.random_range(0..80).to_string()))
                };
                let (names, mut deletes) =
                    (draw_names(if step < 3 { 200 } else { 4 }), draw_names(step % 4));
                deletes.retain(|name| !names.contains(name));
                let puts = Model::from_iter(names.into_iter().zip(next_number..));
                next_number += puts.len() as u32;
                for (name, number) in &puts {
                    values.entry((group, name.clone())).or_default().push(*number);
                }
                for name in &deletes {
                    deleted_numbers
                        .extend(values.remove(&(group, name.clone())).unwrap_or_default());
                }
                let (group, deletes) = (group.to_owned(), Vec::from_iter(deletes));
                let request =
                    api::CommitRequest { group: group.clone(), deletes, ..build_commit(&puts) };
                store.commit(request).await?;
                removed_row_count += get_search_state(scenario, &group)?.removed_row_count;

                let namespace = NAMESPACE.to_owned();
                let request = api::SearchRequest {
                    namespace: namespace.clone(),
                    group: Some(group.clone()),
                    vector: vec![1.0, 0.0],
                    metric: api::Metric::Dot.into(),
                    limit: 100,
                    no_touch: step % 5 == 0,
                    ..Default::default()
                };
                let hits = store.search(request).await?.hits;
                let actual =
                    Vec::from_iter(hits.iter().flat_map(|hit| hit.score).map(|s| s as u32));
                let current = values.iter().filter(|((name, _), _)| *name == group);
                let mut expected = Vec::from_iter(current.flat_map(|(_, n)| n.last().copied()));
                expected.sort_by(|left, right| right.cmp(left));
                ensure!(
                    actual == expected,
                    "step={step}, actual={actual:?}, expected={expected:?}"
                );

                match random.random_range(0..8) {
                    _ if step == 15 || step == 31 => {
                        let request =
                            api::SplitShardRequest { namespace, group, ..Default::default() };
                        scenario.wait_until_healthy().await?;
                        scenario.get_service(0)?.split_shard(&request).await?;
                    }
                    _ if step % 12 == 11 => {
                        let service = scenario.get_service(0)?;
                        let is_erased = async || {
                            service.erase(step as u64).await.is_ok_and(|r| r.pending.is_empty())
                        };
                        wait_until("it is erased", 300, is_erased).await?;
                        check_erased(scenario, deleted_numbers.drain(..)).await?;
                    }
                    tier_index @ (0 | 1) => {
                        let tier = [Tier::Archive, Tier::Nvme][tier_index].into();
                        store.move_group(api::MoveRequest { namespace, group, tier }).await?;
                    }
                    2 => drop(cluster.create_backup().await?),
                    3 => {
                        let machine = random.random_range(0..5);
                        cluster.power_off(machine);
                        cluster.power_on(machine);
                        cluster.wait_until_rejoined(Duration::from_secs(60)).await?;
                    }
                    _ => sleep_seconds(random.random_range(0..4)).await,
                }
            }
            ensure!(removed_row_count > 0, "no stored page has had a removed row");
            Ok(())
        })
        .with_context(|| format!("seed={seed}"))?;
    }
    Ok(())
}
