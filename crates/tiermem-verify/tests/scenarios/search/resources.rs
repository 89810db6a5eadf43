//! The memory and the steps that searches and the parsing of attributes take.

use std::time::Duration;

use futures::future::join_all;
use tiermem_admission::{FlowId, QueueStatus, Resource};
use tiermem_proto::ErrorKind;
use tiermem_proto::limits::MAX_READ_PLAN_BYTES;

use super::*;

fn get_status(scenario: &Scenario, resource: Resource) -> Result<QueueStatus> {
    Ok(scenario.get_service(scenario.find_leader()?)?.get_admission()?.get_status(resource))
}

fn build_namespace_search() -> api::SearchRequest {
    let (namespace, vector) = (NAMESPACE.into(), vec![1.0, 0.0]);
    api::SearchRequest { namespace, vector, limit: 100, metadata_only: true, ..Default::default() }
}

#[test]
fn search_reserves_the_payloads_of_its_candidates_and_hits() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        for index in 0..8 {
            let mut request = build_commit(&create_model(1));
            (request.group, request.puts[0].data) = (index.to_string(), vec![0; 1_000_000].into());
            client.commit(request).await?;
        }
        client.search(build_namespace_search()).await?;
        // The pages are in DRAM now, so only the two fetches of the fields need buffers.
        let initial_count = get_status(scenario, Resource::SearchMemory)?.admitted_count;
        ensure!(client.search(build_namespace_search()).await?.hits.len() == 8);
        let count = get_status(scenario, Resource::SearchMemory)?.admitted_count - initial_count;
        ensure!(count == 2, "reservation_count={count}");
        Ok(())
    })
}

#[test]
fn expensive_filter_and_large_attributes_run_in_many_steps() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let count_steps = || get_status(scenario, Resource::SearchSteps).map(|s| s.admitted_count);
        let mut request = build_commit(&create_model(60));
        for (put, start) in request.puts.iter_mut().zip(0..) {
            let attributes = serde_json::json!({"readers": Vec::from_iter(start..start + 1500)});
            put.search.as_mut().unwrap().attributes_json = attributes.to_string();
        }
        client.commit(request).await?;
        let commit_step_count = count_steps()?;
        client.search(build_namespace_search()).await?;
        let conditions = (1550..2000).map(|id| serde_json::json!({"readers": {"$contains": id}}));
        let filter_json = serde_json::json!({"$or": Vec::from_iter(conditions)}).to_string();
        let initial_count = count_steps()?;
        let request = api::SearchRequest { filter_json, ..build_namespace_search() };
        let hits = client.search(request).await?.hits.into_iter();
        let names = Vec::from_iter(hits.map(|hit| hit.object.unwrap().name));
        ensure!(names.iter().eq(create_model(60).keys().skip(51).rev()), "names={names:?}");
        let search_step_count = count_steps()? - initial_count;
        ensure!(
            commit_step_count >= 2 && search_step_count >= 6,
            "commit_step_count={commit_step_count}, search_step_count={search_step_count}"
        );
        Ok(())
    })
}

#[test]
fn searches_that_wait_for_the_archive_hold_no_memory_of_local_ones() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let mut request = build_commit(&create_model(3));
        request.puts.iter_mut().for_each(|put| put.data = vec![0; 1_000_000].into());
        client.commit(request).await?;
        move_group(scenario, Tier::Archive).await?;
        scenario.cluster.archive.set_latency(1500..1501);
        let request = api::SearchRequest { no_touch: true, ..build_namespace_search() };
        let searches = join_all((0..4).map(|_| client.search(request.clone())));
        let check_memory = async {
            sleep_seconds(1).await;
            for resource in [Resource::CallMemory, Resource::SearchMemory] {
                let used_bytes = get_status(scenario, resource)?.used_cost;
                ensure!(used_bytes == 0, "{resource:?} has used_bytes={used_bytes}");
            }
            Ok(())
        };
        let (responses, result) = tokio::join!(searches, check_memory);
        scenario.cluster.archive.set_latency(10..20);
        ensure!(responses.into_iter().all(|r| r.is_ok_and(|response| response.hits.len() == 3)));
        result
    })
}

#[test]
fn search_that_times_out_promotes_its_group() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let (model, client) =
            (create_model(20), scenario.connect_directly(scenario.find_leader()?)?);
        client.commit(build_commit(&model)).await?;
        move_group(scenario, Tier::Archive).await?;
        sleep_seconds(2).await;
        scenario.cluster.archive.set_latency(600..700);
        let search = check_search(&client, &model, 1);
        ensure!(tokio::time::timeout(Duration::from_millis(500), search).await.is_err());
        let is_promoted =
            async || !scenario.cluster.list_live_payloads().iter().any(|(_, p)| p.is_cold());
        wait_until("the group is promoted", 20, is_promoted).await
    })
}

#[test]
fn slow_search_returns_a_document_that_is_overwritten_meanwhile() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        client.commit(build_commit(&create_model(1))).await?;
        move_group(scenario, Tier::Archive).await?;
        scenario.cluster.archive.set_latency(1000..1100);
        let commit = api::CommitRequest { group: "today".into(), ..build_commit(&create_model(1)) };
        client.commit(commit.clone()).await?;
        let overwrite_document = async {
            while client.commit(commit.clone()).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        let request = api::SearchRequest { no_touch: true, ..build_namespace_search() };
        let response = tokio::select! {
            biased;
            response = client.search(request) => response?,
            () = overwrite_document => anyhow::bail!("a commit has failed"),
        };
        ensure!(response.hits.len() == 2);
        Ok(())
    })
}

#[test]
fn search_of_similar_embeddings_needs_little_memory() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        // The bounds of all scores overlap, and the names of the documents take 2 MB.
        let create_object = |index: u32| (format!("{index:0400}"), 16_000_000 + index % 100);
        let model = Model::from_iter((0..5000).map(create_object));
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        client.commit(build_commit(&model)).await?;
        let hard_limit = get_status(scenario, Resource::CallMemory)?.capacity + MAX_READ_PLAN_BYTES;
        let admission = service.get_admission()?;
        let _saturation =
            admission.admit_now(Resource::CallMemory, FlowId::NODE, hard_limit - (2 << 20))?;
        // The first search builds the pages, and the second one finds them in DRAM.
        for _ in 0..2 {
            check_search(&client, &model, 10).await?;
        }
        Ok(())
    })
}

/// Archives 15 MB of documents that all need the second pass, and searches them after `prepare`.
/// Returns the number of admissions of `resource` during that search.
async fn count_admissions_of_second_pass<Guard>(
    scenario: &Scenario,
    resource: Resource,
    prepare: impl AsyncFnOnce() -> Result<Guard>,
) -> Result<u64> {
    let client = scenario.connect_directly(scenario.find_leader()?)?;
    // The bounds of all scores overlap, and the names exceed the memory limit of the candidates.
    for first_index in (0..500).step_by(50) {
        let create_object = |index: u32| (format!("{index:01000}"), 16_000_000 + index % 100);
        let mut request =
            build_commit(&(first_index..first_index + 50).map(create_object).collect());
        request.puts.iter_mut().for_each(|put| put.data = vec![0; 30_000].into());
        client.commit(request).await?;
    }
    sleep_seconds(5).await;
    move_group(scenario, Tier::Archive).await?;
    let _guard = prepare().await?;
    let count_admissions = || get_status(scenario, resource).map(|status| status.admitted_count);
    let (initial_count, metric) = (count_admissions()?, api::Metric::Dot.into());
    let request =
        api::SearchRequest { limit: 1, metric, no_touch: true, ..build_namespace_search() };
    let hits = client.search(request).await?.hits;
    let names = Vec::from_iter(hits.into_iter().map(|hit| hit.object.unwrap().name));
    ensure!(names == [format!("{:01000}", 99)], "names={names:?}");
    Ok(count_admissions()? - initial_count)
}

/// SEARCH-41.
#[test]
fn second_pass_fetches_archived_candidates_in_large_batches() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let read_count =
            count_admissions_of_second_pass(scenario, Resource::ArchiveReads, async || Ok(()))
                .await?;
        // Batches of 1 MiB would take 15 serial reads.
        ensure!(read_count < 12, "read_count={read_count}");
        Ok(())
    })
}

/// SEARCH-44.
#[test]
fn second_pass_runs_without_memory_for_large_batches() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let saturate_memory = async || {
            let capacity = get_status(scenario, Resource::ArchiveSearchMemory)?.capacity;
            let service = scenario.get_service(scenario.find_leader()?)?;
            let admission = service.get_admission()?;
            let bytes = capacity + MAX_READ_PLAN_BYTES - (8 << 20);
            let costs =
                [(Resource::ArchiveSearchMemory, bytes), (Resource::StreamBuffers, 1 << 30)];
            Ok(costs.map(|(resource, cost)| admission.force_admit(resource, FlowId::NODE, cost)))
        };
        let buffer_count =
            count_admissions_of_second_pass(scenario, Resource::StreamBuffers, saturate_memory)
                .await?;
        ensure!(buffer_count == 0, "buffer_count={buffer_count}");
        Ok(())
    })
}

/// SEARCH-46.
#[test]
fn second_pass_fetches_archived_candidates_in_large_batches_without_a_buffer() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let saturate_buffers = async || {
            let service = scenario.get_service(scenario.find_leader()?)?;
            Ok(service.get_admission()?.force_admit(Resource::StreamBuffers, FlowId::NODE, 1 << 30))
        };
        let read_count =
            count_admissions_of_second_pass(scenario, Resource::ArchiveReads, saturate_buffers)
                .await?;
        ensure!(read_count < 12, "read_count={read_count}");
        Ok(())
    })
}

/// SEARCH-45. Without its holder, warm data is read from the archive.
#[test]
fn second_pass_fetches_warm_candidates_in_large_batches() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = bytesize::ByteSize::mib(128);
    run_script_once(options, async |scenario| {
        let promote_group = async || move_group(scenario, Tier::Nvme).await;
        let buffer_count =
            count_admissions_of_second_pass(scenario, Resource::StreamBuffers, promote_group)
                .await?;
        ensure!(buffer_count > 0, "buffer_count={buffer_count}");
        Ok(())
    })
}

#[test]
fn large_filter_is_compiled_in_a_step() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let count_steps = || get_status(scenario, Resource::SearchSteps).map(|s| s.admitted_count);
        // The search ends with its compilation, because the last operator is invalid.
        let filter = serde_json::json!({"id": {"$in": Vec::from_iter(0..5000), "$unknown": 1}});
        let request =
            api::SearchRequest { filter_json: filter.to_string(), ..build_namespace_search() };
        let initial_count = count_steps()?;
        let error_kind = service.search(DEFAULT_TENANT, &request).await.err().map(|e| e.kind());
        let step_count = count_steps()? - initial_count;
        ensure!(
            error_kind == Some(ErrorKind::InvalidArgument) && step_count == 1,
            "error_kind={error_kind:?}, step_count={step_count}"
        );
        Ok(())
    })
}

#[test]
fn search_reserves_rankings_only_for_existing_documents() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        service.commit(DEFAULT_TENANT, &build_commit(&create_model(2048))).await?;
        let saturation =
            service.get_admission()?.admit_now(Resource::SearchSteps, FlowId::NODE, 1 << 30)?;
        let request = api::SearchRequest { limit: 100_000, ..build_namespace_search() };
        let measure_reservation = async {
            sleep_seconds(1).await;
            let status = get_status(scenario, Resource::CallMemory);
            drop(saturation);
            status.map(|status| status.used_cost)
        };
        let (response, used_bytes) =
            tokio::join!(service.search(DEFAULT_TENANT, &request), measure_reservation);
        let used_bytes = used_bytes?;
        ensure!((3 << 20..4 << 20).contains(&used_bytes), "used_bytes={used_bytes}");
        ensure!(response?.hits.len() == 2048);
        Ok(())
    })
}

#[test]
fn large_commit_passes_the_searches_and_streams_of_its_tenant() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let (admission, flow) = (service.get_admission()?, FlowId::of_tenant(DEFAULT_TENANT));
        let share_bytes = admission.get_status(Resource::CallMemory).capacity / 2;
        let _saturation = [flow, flow.to_stream_flow()]
            .map(|flow| admission.force_admit(Resource::CallMemory, flow, share_bytes));
        let mut request = build_commit(&create_model(1));
        request.puts[0].data = vec![1; 400_000].into();
        service.commit(DEFAULT_TENANT, &request).await?;
        Ok(())
    })
}
