//! Calls that compete for the slots, the disk or the archive of one leader.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join, join_all, try_join_all};
use tiermem_admission::{FlowId, Resource, run_with_deadline};
use tiermem_node::NodeService;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, Tier, api};
use tiermem_verify::simulation::ClusterOptions;
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{
    run_payloads_first_script, run_script, run_script_with_options, sleep_seconds, wait_until,
};

const NAMESPACE: &str = "admission";

fn create_value(size: usize) -> Bytes {
    let pattern: Vec<u8> = (0..251).collect();
    Bytes::from(pattern.repeat(size.div_ceil(pattern.len()))).slice(..size)
}

fn build_commit(group: usize, name: &str, data: Bytes) -> api::CommitRequest {
    let puts = vec![api::Put { name: name.into(), data, ..Default::default() }];
    api::CommitRequest {
        namespace: NAMESPACE.into(),
        group: group.to_string(),
        puts,
        ..Default::default()
    }
}

fn build_read(group: usize) -> api::ReadRequest {
    let ranges = vec![api::RangeRead::default()];
    api::ReadRequest {
        namespace: NAMESPACE.into(),
        group: group.to_string(),
        ranges,
        ..Default::default()
    }
}

async fn stat_group(service: &NodeService, group: usize) -> Result<api::StatResponse> {
    let request = api::StatRequest { namespace: NAMESPACE.into(), group: group.to_string() };
    Ok(service.stat(DEFAULT_TENANT, &request).await?)
}

async fn write_cold_group(service: &NodeService, group: usize, data: Bytes) -> Result<()> {
    service.commit(DEFAULT_TENANT, &build_commit(group, "value", data)).await?;
    let (namespace, tier) = (NAMESPACE.into(), Tier::Archive.into());
    let request = api::MoveRequest { namespace, group: group.to_string(), tier };
    service.move_group(DEFAULT_TENANT, &request).await?;
    Ok(())
}

fn count_downloaded_bytes(service: &NodeService) -> u64 {
    service.get_node_status().archive_traffic.unwrap_or_default().downloaded_bytes
}

async fn wait_for_release(service: &NodeService) -> Result<()> {
    let admission = service.get_admission()?;
    let is_unused = |resource| admission.get_status(resource).used_cost == 0;
    wait_until("all permits are released", 70, async || Resource::ALL.into_iter().all(is_unused))
        .await
}

#[test]
fn abandoned_archive_fetch_finishes_into_a_promotion() -> Result<()> {
    run_script(async |scenario| {
        let (service, data) =
            (scenario.get_service(scenario.find_leader()?)?, create_value(100_000));
        write_cold_group(&service, 0, data.clone()).await?;
        let (read, initial_bytes) = (build_read(0), count_downloaded_bytes(&service));
        // Each attempt ends before the archive can answer.
        for _ in 0..3 {
            let attempt = timeout(Duration::from_millis(30), service.read(DEFAULT_TENANT, &read));
            ensure!(attempt.await.is_err(), "the read did not wait for the archive");
        }
        let is_promoted =
            async || stat_group(&service, 0).await.is_ok_and(|stat| stat.cold_bytes == 0);
        wait_until("the group is promoted", 10, is_promoted).await?;
        ensure!(service.read(DEFAULT_TENANT, &read).await?.ranges[0].objects[0].data == data);
        let downloaded_bytes = count_downloaded_bytes(&service) - initial_bytes;
        ensure!(downloaded_bytes == data.len() as u64, "downloaded_bytes={downloaded_bytes}");
        wait_for_release(&service).await
    })
}

#[test]
fn queued_archive_fetch_is_shared_and_ends_with_its_readers() -> Result<()> {
    run_script(async |scenario| {
        let (service, data) =
            (scenario.get_service(scenario.find_leader()?)?, create_value(100_000));
        try_join_all((0..2).map(|group| write_cold_group(&service, group, data.clone()))).await?;
        let (admission, resource) = (service.get_admission()?, Resource::ArchiveReads);
        let saturation = admission.admit_now(resource, FlowId::NODE, 1 << 30)?;
        let (reads, initial_bytes) = ([0, 1].map(build_read), count_downloaded_bytes(&service));
        let shared_reads = try_join_all((0..20).map(|_| service.read(DEFAULT_TENANT, &reads[0])));
        let abandon_read = async {
            let _ = timeout(Duration::from_secs(1), service.read(DEFAULT_TENANT, &reads[1])).await;
            drop(saturation);
        };
        let responses = join(shared_reads, abandon_read).await.0?;
        ensure!(responses.iter().all(|response| response.ranges[0].objects[0].data == data));
        sleep_seconds(5).await;
        let downloaded_bytes = count_downloaded_bytes(&service) - initial_bytes;
        ensure!(downloaded_bytes == data.len() as u64, "downloaded_bytes={downloaded_bytes}");
        let status = admission.get_status(resource);
        ensure!(status.admitted_count == 2, "{status:?}");
        wait_for_release(&service).await
    })
}

#[test]
fn commit_that_is_not_admitted_by_its_deadline_has_no_effect() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let flow = FlowId::of_tenant(DEFAULT_TENANT);
        let saturation = service.get_admission()?.admit_now(Resource::Calls, flow, 512)?;
        let commit = async |group, timeout_ms| {
            let request = build_commit(group, "value", create_value(10));
            let deadline = Instant::now() + Duration::from_millis(timeout_ms);
            run_with_deadline(Some(deadline), service.commit(DEFAULT_TENANT, &request)).await
        };
        let end_saturation = async {
            sleep(Duration::from_millis(300)).await;
            drop(saturation);
        };
        let ((expired, timely), ()) =
            join(join(commit(0, 200), commit(1, 900)), end_saturation).await;
        let error = expired.err().context("the commit ran after its deadline")?;
        ensure!(
            error.kind() == ErrorKind::Unavailable && error.detail.retry_after_ms > 0,
            "{error:?}"
        );
        ensure!(stat_group(&service, 0).await?.version == 0);
        ensure!(stat_group(&service, 1).await?.version == timely?.version);
        Ok(())
    })
}

#[test]
fn small_calls_pass_streams_that_wait() -> Result<()> {
    run_script(async |scenario| {
        let (service, data) =
            (scenario.get_service(scenario.find_leader()?)?, create_value(5 << 20));
        service.commit(DEFAULT_TENANT, &build_commit(0, "value", data.clone())).await?;
        let saturation =
            service.get_admission()?.admit_now(Resource::Bulk, FlowId::NODE, 1 << 30)?;
        let download = async {
            let parts = service.read_stream(DEFAULT_TENANT, &build_read(0)).await?.1;
            let parts: Vec<_> = parts.context("the read is not streamed")?.try_collect().await?;
            ensure!(parts.concat() == data, "the download has other data");
            Ok(Instant::now())
        };
        let upload = async {
            let mut upload = service
                .begin_commit(DEFAULT_TENANT, &build_commit(1, "value", Bytes::new()))
                .await?;
            upload.add_put_data(0, data.clone()).await?;
            upload.finish().await.map(|_| Instant::now())
        };
        let run_turn = async {
            sleep_seconds(1).await;
            scenario.write_turn(0).await?;
            scenario.read(0).await?;
            drop(saturation);
            anyhow::Ok(Instant::now())
        };
        let (download_time, upload_time, turn_time) = futures::join!(download, upload, run_turn);
        ensure!(turn_time? <= download_time?.min(upload_time?), "a stream did not wait");
        ensure!(
            service.read(DEFAULT_TENANT, &build_read(1)).await?.ranges[0].objects[0].data == data
        );
        wait_for_release(&service).await
    })
}

#[test]
fn stalled_streams_hold_no_step_of_bulk_work() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity.0 = 64 << 20;
    run_script_with_options(options, async |scenario| {
        let (service, data) =
            (scenario.get_service(scenario.find_leader()?)?, create_value(9 << 20));
        service.commit(DEFAULT_TENANT, &build_commit(0, "value", data.clone())).await?;
        let (read, admission) = (build_read(0), service.get_admission()?);
        let downloads = join_all((0..16).map(|_| service.read_stream(DEFAULT_TENANT, &read))).await;
        let export = api::ExportGroupRequest {
            namespace: read.namespace,
            group: read.group,
            format_version: 3,
        };
        let export = service.export_group(DEFAULT_TENANT, &export).await?;
        let mut upload =
            service.begin_commit(DEFAULT_TENANT, &build_commit(1, "value", Bytes::new())).await?;
        upload.add_put_data(0, data.slice(..3 << 20)).await?;
        sleep_seconds(5).await;
        let status = admission.get_status(Resource::Bulk);
        ensure!((status.used_cost, status.queued_cost) == (0, 0), "{status:?}");
        drop((downloads, export, upload));
        wait_for_release(&service).await
    })
}

#[test]
fn retried_stream_gets_its_result_from_a_full_tier() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let issue_time_us = service.get_routing()?.cluster_time_us;
        let send_stream = async |nonce_low| {
            let request_id = Some(api::RequestId { issue_time_us, nonce_high: 0, nonce_low });
            let header =
                api::CommitRequest { request_id, ..build_commit(0, "value", Bytes::new()) };
            let mut upload = service.begin_commit(DEFAULT_TENANT, &header).await?;
            for _ in 0..2 {
                upload.add_put_data(0, create_value(1 << 20)).await?;
            }
            upload.finish().await
        };
        // Without a buffer, the write of the first part fails before the second part arrives.
        let _buffers =
            service.get_admission()?.admit_now(Resource::StreamBuffers, FlowId::NODE, 1 << 30)?;
        let expected = send_stream(1).await?;
        scenario
            .cluster
            .list_machines()
            .iter()
            .for_each(|machine| machine.get_storage().set_full(true));
        ensure!(send_stream(1).await? == expected);
        let error = send_stream(2).await.err().context("the full tier took a new commit")?;
        ensure!(error.kind() == ErrorKind::TierFull, "{error:?}");
        Ok(())
    })
}

#[test]
fn commit_that_waits_for_space_holds_no_slot() -> Result<()> {
    run_payloads_first_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        scenario
            .cluster
            .list_machines()
            .iter()
            .for_each(|machine| machine.get_storage().set_full(true));
        let commit = build_commit(0, "value", create_value(200_000));
        let mut commit = std::pin::pin!(service.commit(DEFAULT_TENANT, &commit));
        ensure!(
            timeout(Duration::from_millis(200), &mut commit).await.is_err(),
            "the commit did not wait"
        );
        ensure!(service.get_admission()?.get_status(Resource::Calls).used_cost == 0);
        Ok(())
    })
}

#[test]
fn large_commits_and_reads_survive_a_crash_between_their_steps() -> Result<()> {
    for is_leader in [true, false] {
        run_script(async |scenario| {
            scenario.commit(0, scenario.build_puts(&[(0, 1_200_000)])).await?;
            scenario.move_group(0, Tier::Archive).await?;
            scenario.commit(0, scenario.build_puts(&[(1, 1_200_000)])).await?;
            let leader = scenario.find_leader()?;
            let victim = if is_leader { leader } else { scenario.list_followers()?[0] };
            let breakpoint = scenario.breakpoints.set("Holder.after_write");
            scenario.spawn_commit(0, scenario.build_puts(&[(1, 2_200_000), (2, 500)]));
            let hit = breakpoint.wait_for_hit().await?;
            scenario.spawn_client(|workload, client| async move {
                workload.read(&client, 0, None, true).await.expect("the read is retried");
            });
            sleep(Duration::from_millis(20)).await;
            scenario.cluster.power_off(victim);
            drop(hit);
            scenario.join_tasks().await
        })
        .with_context(|| format!("is_leader={is_leader}"))?;
    }
    Ok(())
}

#[test]
fn large_read_stops_at_its_deadline_without_a_cancellation() -> Result<()> {
    run_payloads_first_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        service.commit(DEFAULT_TENANT, &build_commit(0, "value", Bytes::new())).await?;
        let ranges = vec![api::RangeRead::default(); 10_000];
        let request = api::ReadRequest { ranges, ..build_read(0) };
        // The first bulk step of the plan waits for this permit until after the deadline.
        let flow = FlowId::of_tenant("other");
        let permit = service.get_admission()?.force_admit(Resource::Bulk, flow, 1 << 30);
        let release_permit = async {
            sleep(Duration::from_millis(200)).await;
            drop(permit);
        };
        let deadline = Instant::now() + Duration::from_millis(100);
        let read = run_with_deadline(Some(deadline), service.read(DEFAULT_TENANT, &request));
        let error = join(read, release_permit).await.0.err().context("the read has completed")?;
        ensure!(error.kind() == ErrorKind::Unavailable && error.message.contains("deadline"));
        Ok(())
    })
}
