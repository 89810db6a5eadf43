//! A stored page is a cache: neither its write nor its loss may block other work.

use std::time::Duration;

use anyhow::Context;
use object_store::ObjectStoreExt;
use tiermem_admission::Resource;
use tiermem_proto::GroupKey;
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_shard::search::{NewPage, PageWrite, scan_documents};
use tiermem_shard::{Command, NewPayload, PayloadRecord, query};
use tiermem_storage::Payload;
use tiermem_storage::pack::format_pack_path;
use tiermem_storage::segment::{Lifetime, SegmentWrite};

use super::*;

fn list_pages(scenario: &Scenario) -> Vec<PayloadRecord> {
    let payloads = scenario.cluster.list_live_payloads().into_iter().map(|(_, payload)| payload);
    payloads.filter(|payload| payload.extension.search_field_size == 0).collect()
}

async fn put_range(scenario: &Scenario, numbers: std::ops::Range<u32>) -> Result<()> {
    let objects = numbers.map(|number| (format!("{number:04}"), number)).collect();
    Ok(scenario.client.commit(build_commit(&objects)).await.map(drop)?)
}

#[test]
fn text_that_exceeds_a_page_does_not_block_the_page_writer() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        put_range(scenario, 0..2).await?;
        let mut request = build_commit(&[("report".into(), 0)].into());
        let words = Vec::from_iter((100_000..211_000).map(|number| number.to_string()));
        request.puts[0].search =
            Some(api::SearchFields { text: words.join(","), ..Default::default() });
        scenario.client.commit(request).await?;
        for numbers in [2..64, 64..128] {
            put_range(scenario, numbers).await?;
            sleep_seconds(5).await;
        }
        ensure!(count_pages(scenario) == 2, "page_count={}", count_pages(scenario));
        let mut model = create_model(128);
        delete_object(scenario, &mut model, "0127").await?;
        wait_for_erasure(scenario).await?;
        check_search(&*scenario.client, &model, 200).await.map(drop)
    })
}

/// Stores one page of format 3 for all documents of the group.
async fn store_outdated_page(scenario: &Scenario, name: &str) -> Result<()> {
    store_page(scenario, name, bytes::Bytes::from_static(&[3])).await
}

async fn store_page(scenario: &Scenario, name: &str, data: bytes::Bytes) -> Result<()> {
    let service = scenario.get_service(scenario.find_leader()?)?;
    let (node, group) = (service.get_node()?, GroupKey::new(DEFAULT_TENANT, NAMESPACE, name));
    let shard = node.replicas.find_led_shard(&group)?;
    let rows = shard.take_snapshot().rows;
    let record = query::get_group(&rows, &group)?.context("the group is absent")?;
    let documents = scan_documents(&rows, &group, record.get_document_slots());
    let slots: Vec<_> = documents.map(|document| Ok(document?.slot)).collect::<Result<_>>()?;
    let size = data.len() as u32;
    let (id, checksum) = (node.store.allocate_payload_id(), compute_checksum(&data));
    let payload = Payload { id, checksum, data };
    let writes = [SegmentWrite { group: group.clone(), lifetime: Lifetime::Long, payload }];
    let locations = node.store.replicate(&shard, &writes, 3, &[]).await?.remove(0);
    let payload =
        NewPayload { id, size, checksum, locations, inline_data: None, uncompressed_size: None };
    let (first_slot, last_slot) = (slots[0], slots[slots.len() - 1]);
    let write = PageWrite {
        group,
        created_version: record.created_version,
        removal_count: 0,
        pages: vec![NewPage { first_slot, last_slot, document_count: slots.len() as u32, payload }],
        time: node.member.get_aging_time(),
    };
    Ok(shard.propose(&Command::StoreSearchPages(write)).await.map(drop)?)
}

#[test]
fn page_of_an_earlier_format_is_replaced() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let list_sizes = || Vec::from_iter(list_pages(scenario).iter().map(|page| page.size));
        let (model, client) =
            (create_model(100), scenario.connect_directly(scenario.find_leader()?)?);
        client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        store_outdated_page(scenario, GROUP).await?;
        ensure!(list_sizes() == [1], "sizes={:?}", list_sizes());
        // This evicts the earlier page from DRAM.
        move_group(scenario, Tier::Nvme).await?;
        check_search(&client, &model, 100).await?;
        sleep_seconds(5).await;
        ensure!(matches!(list_sizes()[..], [2..=u32::MAX]), "sizes={:?}", list_sizes());
        check_search(&client, &model, 100).await.map(drop)
    })
}

#[test]
fn archived_page_of_format_3_serves_only_searches_without_text() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let leader = scenario.find_leader()?;
        let (model, client) = (create_model(100), scenario.connect_directly(leader)?);
        client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        let (service, group) =
            (scenario.get_service(leader)?, GroupKey::new(DEFAULT_TENANT, NAMESPACE, GROUP));
        let (page, store) = (list_pages(scenario).remove(0), &service.get_node()?.store);
        let priority = tiermem_storage::scheduler::Priority::Foreground;
        let mut data = store.fetch_payloads(&[(&group, &page)], priority).await.remove(0)?.to_vec();
        // The page gets a term that no text has, as with the earlier tokenizer.
        let offset = data.windows(8).position(|bytes| bytes == b"secret7x").context("no term")?;
        (data[0], data[offset + 7]) = (3, b'y');
        store_page(scenario, GROUP, data.into()).await?;
        move_group(scenario, Tier::Archive).await?;
        for (text, expected_count) in [(None, 10), (Some("secret7x"), 1), (Some("secret7y"), 0)] {
            let (namespace, text) = (NAMESPACE.into(), text.map(String::from));
            let request =
                api::SearchRequest { namespace, text, no_touch: true, ..Default::default() };
            let hits = client.search(request).await?.hits;
            ensure!(hits.len() == expected_count, "hits={hits:?}");
            sleep_seconds(5).await;
            ensure!(count_pages(scenario) == 1, "the page was dropped");
        }
        Ok(())
    })
}

/// SEARCH-48.
#[test]
fn page_with_rounded_integers_serves_no_large_filter_and_is_replaced_at_version_8() -> Result<()> {
    let options = ClusterOptions { initial_version: ClusterVersion::V7, ..ClusterOptions::new(0) };
    run_script_once(options, async |scenario| {
        let leader = scenario.find_leader()?;
        let (client, service) = (scenario.connect_directly(leader)?, scenario.get_service(leader)?);
        let format_owner = |index| format!(r#"{{"owner":{}}}"#, (1_u128 << 100) + index);
        let mut request = build_commit(&create_model(100));
        for (put, index) in request.puts.iter_mut().zip(0..) {
            put.search.get_or_insert_default().attributes_json = format_owner(index);
        }
        client.commit(request).await?;
        let group = GroupKey::new(DEFAULT_TENANT, NAMESPACE, GROUP);
        let count_hits = async |filter_json| {
            let (namespace, no_touch) = (NAMESPACE.into(), true);
            let request =
                api::SearchRequest { namespace, filter_json, no_touch, ..Default::default() };
            anyhow::Ok(client.search(request).await?.hits.len())
        };
        let read_format = async || {
            sleep_seconds(5).await;
            let [page] = &list_pages(scenario)[..] else {
                anyhow::bail!("the page count is not 1")
            };
            let priority = tiermem_storage::scheduler::Priority::Foreground;
            let store = &service.get_node()?.store;
            Ok(store.fetch_payloads(&[(&group, page)], priority).await.remove(0)?[0])
        };
        ensure!(read_format().await? == 4);
        ensure!(count_hits(format_owner(7)).await? == 1 && read_format().await? == 4);
        service.finalize_upgrade().await?;
        sleep_seconds(5).await;
        ensure!(
            count_hits(r#"{"owner":{"$gt":1}}"#.into()).await? == 10 && read_format().await? == 4
        );
        for _ in 0..2 {
            ensure!(count_hits(format_owner(7)).await? == 1 && read_format().await? == 5);
        }
        Ok(())
    })
}

/// SEARCH-29.
#[test]
fn text_search_replaces_an_archived_page_of_format_3_without_a_promotion() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let leader = scenario.find_leader()?;
        let (mut model, client) = (create_model(100), scenario.connect_directly(leader)?);
        client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        let (service, group) =
            (scenario.get_service(leader)?, GroupKey::new(DEFAULT_TENANT, NAMESPACE, GROUP));
        let (page, node) = (list_pages(scenario).remove(0), service.get_node()?);
        let priority = tiermem_storage::scheduler::Priority::Foreground;
        let expected = node.store.fetch_payloads(&[(&group, &page)], priority).await.remove(0)?;
        store_page(scenario, GROUP, [&[3], &expected[1..]].concat().into()).await?;
        move_group(scenario, Tier::Archive).await?;
        let rows = || anyhow::Ok(node.replicas.find_led_shard(&group)?.take_snapshot().rows);
        let old_record = query::get_group(&rows()?, &group)?.context("the group is absent")?;
        for _ in 0..2 {
            let (namespace, text) = (NAMESPACE.into(), Some("secret7x".into()));
            let request =
                api::SearchRequest { namespace, text, no_touch: true, ..Default::default() };
            ensure!(client.search(request).await?.hits.len() == 1);
            sleep_seconds(60).await;
        }
        let [page] = &list_pages(scenario)[..] else { anyhow::bail!("the page count is not 1") };
        let actual = node.store.fetch_payloads(&[(&group, page)], priority).await.remove(0)?;
        ensure!(actual == expected && page.is_cold(), "format={}, page={page:?}", actual[0]);
        let record = query::get_group(&rows()?, &group)?.context("the group is absent")?;
        let [old, new] =
            [old_record, record].map(|r| (r.placement.tier, r.placement.last_access_time));
        ensure!(old == new, "old={old:?}, new={new:?}");
        delete_object(scenario, &mut model, "0007").await?;
        wait_for_erasure(scenario).await?;
        check_search(&client, &model, 100).await.map(drop)
    })
}

#[test]
fn outdated_pages_of_small_groups_are_rebuilt_in_one_window() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let leader = scenario.find_leader()?;
        let (client, service) = (scenario.connect_directly(leader)?, scenario.get_service(leader)?);
        let names = Vec::from_iter((0..12).map(|index| index.to_string()));
        for name in &names {
            let mut request = build_commit(&create_model(20));
            request.group = name.clone();
            client.commit(request).await?;
        }
        let count_reservations = async || {
            let get_status =
                || service.get_admission().map(|a| a.get_status(Resource::SearchMemory));
            let initial_count = get_status()?.admitted_count;
            let (namespace, no_touch) = (NAMESPACE.into(), true);
            client.search(api::SearchRequest { namespace, no_touch, ..Default::default() }).await?;
            anyhow::Ok(get_status()?.admitted_count - initial_count)
        };
        sleep_seconds(5).await;
        let expected_count = count_reservations().await?;
        for name in &names {
            store_outdated_page(scenario, name).await?;
        }
        // The stored pages take one more window.
        let count = count_reservations().await?;
        ensure!(count <= expected_count + 1, "count={count}, expected_count={expected_count}");
        Ok(())
    })
}

#[test]
fn damaged_archived_page_blocks_no_move_erasure_or_backup() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let mut model = create_model(100);
        scenario.client.commit(build_commit(&model)).await?;
        sleep_seconds(5).await;
        move_group(scenario, Tier::Archive).await?;
        scenario.cluster.accept_payload_loss();
        scenario.cluster.flip_pack_bit(list_pages(scenario)[0].locations[0])?;
        tokio::time::timeout(Duration::from_secs(60), move_group(scenario, Tier::Nvme)).await??;
        ensure!(count_pages(scenario) == 0);
        scenario.wait_until_healthy().await?;
        scenario.cluster.create_backup().await?;
        delete_object(scenario, &mut model, "0007").await?;
        wait_for_erasure(scenario).await?;
        let kinds = find_bytes(scenario, b"secret7x").await?;
        ensure!(kinds.is_empty(), "the dropped page remains in {kinds:?}");
        check_search(&*scenario.client, &model, 100).await.map(drop)
    })
}

#[test]
fn restore_needs_no_pack_that_has_only_pages() -> Result<()> {
    run_script_once(crate::placement::create_options(3600), async |scenario| {
        let model = create_model(20);
        scenario.client.commit(build_commit(&model)).await?;
        sleep_seconds(30).await;
        let document_packs = scenario.list_referenced_packs();
        // The search of a simulated client makes the leader store a page for few documents.
        check_search(&*scenario.client, &model, 1).await?;
        let find_pack =
            || list_pages(scenario).first()?.locations.iter().find_map(|copy| copy.pack());
        wait_until("the page is uploaded", 60, async || find_pack().is_some()).await?;
        ensure!(document_packs.len() == 1 && scenario.list_referenced_packs().len() == 2);
        scenario.cluster.create_backup().await?;
        let pack = find_pack().context("the page has no pack")?;
        let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
        let path = format_pack_path(scenario.cluster.get_cluster_id(), pack);
        clone.archive.objects().delete(&path).await?;
        let request =
            api::RestoreRequest { is_clone: true, archive_service_count: 1, ..Default::default() };
        clone.restore(request).await?;
        check_search(&SimulatedClient::new(clone.clone()), &model, 20).await?;
        clone.wait_until_healthy(Duration::from_secs(60)).await?;
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn search_of_local_documents_does_not_wait_for_their_archived_page() -> Result<()> {
    run_script_once(crate::placement::create_options(30), async |scenario| {
        let (model, service) = (create_model(64), scenario.get_service(scenario.find_leader()?)?);
        let mut commit = build_commit(&model);
        commit.puts.push(api::Put {
            name: "log".into(),
            data: vec![7; 1_000_000].into(),
            ..Default::default()
        });
        scenario.client.commit(commit).await?;
        for name in model.keys() {
            let request = api::SetOverridesRequest {
                namespace: NAMESPACE.into(),
                group: Some(GROUP.into()),
                object: Some(name.clone()),
                target: Some(tiermem_shard::Target::PinNvme.into()),
                ..Default::default()
            };
            service.set_overrides(DEFAULT_TENANT, &request).await?;
        }
        let is_archived =
            async || list_pages(scenario).iter().filter(|page| page.is_cold()).count() == 2;
        wait_until("the page and the log are only in the archive", 120, is_archived).await?;
        scenario.cluster.archive.set_latency(3000..3001);
        let search = check_search(&*scenario.client, &model, 10);
        let result = tokio::time::timeout(Duration::from_secs(2), search).await;
        scenario.cluster.archive.set_latency(10..20);
        result?.map(drop)
    })
}

#[test]
fn page_writes_wait_for_a_running_migration() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        put_range(scenario, 0..10).await?;
        let breakpoint = scenario.breakpoints.set("Move.after_begin");
        let write_documents = async {
            let hit = breakpoint.wait_for_hit().await?;
            put_range(scenario, 10..100).await?;
            sleep_seconds(4).await;
            ensure!(count_pages(scenario) == 0, "a page write has fenced the migration");
            drop(hit);
            Ok(())
        };
        tokio::try_join!(move_group(scenario, Tier::Nvme), write_documents)?;
        wait_until("the page is stored", 10, async || count_pages(scenario) == 1).await
    })
}
