//! A client that keeps a stream open without using it must not hold segments for ever.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, api};

use crate::fixture::{Scenario, run_script, sleep_seconds, wait_until};

/// Above the sizes from which a read is streamed and an upload is written in batches.
const VALUE_BYTES: usize = 6 << 20;

fn build_commit(group: &str, data: Bytes) -> api::CommitRequest {
    let puts = vec![api::Put { name: "value".into(), data, ..Default::default() }];
    api::CommitRequest {
        namespace: "streams".into(),
        group: group.into(),
        puts,
        ..Default::default()
    }
}

fn build_read(commit: &api::CommitRequest) -> api::ReadRequest {
    api::ReadRequest {
        namespace: commit.namespace.clone(),
        group: commit.group.clone(),
        objects: vec![api::ObjectRead { name: "value".into(), ..Default::default() }],
        ..Default::default()
    }
}

fn create_value() -> Bytes {
    vec![7; VALUE_BYTES].into()
}

async fn wait_for_reclamation(scenario: &Scenario, timeout_seconds: u64) -> Result<()> {
    let is_reclaimed = async || {
        let statuses = scenario.cluster.collect_statuses();
        statuses.iter().all(|status| status.nvme_bytes < VALUE_BYTES as u64 / 6)
    };
    wait_until("the segments are deleted", timeout_seconds, is_reclaimed).await
}

#[test]
fn stalled_read_releases_the_segments_of_a_deleted_group() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let commit = build_commit("read", create_value());
        service.commit(DEFAULT_TENANT, &commit).await?;
        let (_, data) = service.read_stream(DEFAULT_TENANT, &build_read(&commit)).await?;
        let data = data.context("the read is not streamed")?;
        let deletion = api::CommitRequest { puts: Vec::new(), delete_group: true, ..commit };
        service.commit(DEFAULT_TENANT, &deletion).await?;

        wait_for_reclamation(scenario, 90).await?;
        let error = data.try_collect::<Vec<_>>().await.err().context("the stream has no error")?;
        ensure!(error.kind() == ErrorKind::Unavailable, "error: {error}");
        Ok(())
    })
}

#[test]
fn read_completes_if_its_client_buffers_several_parts() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let commit = build_commit("read", create_value());
        service.commit(DEFAULT_TENANT, &commit).await?;
        let (_, data) = service.read_stream(DEFAULT_TENANT, &build_read(&commit)).await?;
        let (mut windows, mut parts) =
            (data.context("the read is not streamed")?.try_chunks(2), Vec::new());
        while let Some(window) = windows.try_next().await? {
            parts.extend(window);
            sleep_seconds(2 * 35).await;
        }
        ensure!(parts.concat() == create_value(), "the read has returned other data");
        Ok(())
    })
}

#[test]
fn read_completes_while_stalled_reads_hold_the_memory_for_streams() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let commit = build_commit("read", create_value());
        service.commit(DEFAULT_TENANT, &commit).await?;
        // Together they exceed the 128 MiB that streams share.
        let mut streams = Vec::new();
        for _ in 0..24 {
            streams.extend(service.read_stream(DEFAULT_TENANT, &build_read(&commit)).await?.1);
            sleep_seconds(1).await;
        }
        let last_stream = streams.pop().context("the read is not streamed")?;
        let parts: Vec<_> = last_stream.try_collect().await?;
        ensure!(parts.concat() == create_value(), "the read has returned other data");
        Ok(())
    })
}

#[test]
fn upload_holds_its_segments_only_while_it_receives_data() -> Result<()> {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let mut upload =
            service.begin_commit(DEFAULT_TENANT, &build_commit("stalled", Bytes::new())).await?;
        upload.add_put_data(0, create_value()).await?;
        sleep_seconds(400).await;
        upload.add_put_data(0, Bytes::from("more")).await?;
        sleep_seconds(400).await;
        ensure!(
            wait_for_reclamation(scenario, 1).await.is_err(),
            "a slow upload lost its segments"
        );

        wait_for_reclamation(scenario, 240).await?;
        let error = upload.finish().await.err().context("the commit has no error")?;
        ensure!(error.kind() == ErrorKind::Unavailable, "error: {error}");
        let stat = api::StatRequest { namespace: "streams".into(), group: "stalled".into() };
        ensure!(service.stat(DEFAULT_TENANT, &stat).await?.version == 0, "the group exists");
        Ok(())
    })
}

pub async fn restart_followers(scenario: &Scenario) -> Result<()> {
    for machine in scenario.list_followers()? {
        scenario.cluster.power_off(machine);
        scenario.cluster.power_on(machine);
        sleep_seconds(3).await;
    }
    Ok(())
}

/// The client sees no progress after the end of its data, so that work must not grow with the upload.
#[test]
#[should_panic(expected = "replaces copies after the end")]
fn upload_replaces_the_copies_of_a_restarted_node_before_its_end() {
    run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let mut upload = service.begin_commit(DEFAULT_TENANT, &build_commit("large", Bytes::new())).await?;
        upload.add_put_data(0, create_value()).await?;
        sleep_seconds(3).await;
        restart_followers(scenario).await?;
        sleep_seconds(30).await;
        let new_copies = scenario.breakpoints.set("Commit.after_new_copies");
        tokio::select! {
            biased;
            result = upload.finish() => Ok(result.map(drop)?),
            Ok(_) = new_copies.wait_for_hit() => anyhow::bail!("the upload replaces copies after the end of its data"),
        }
    })
    .unwrap();
}

#[test]
fn commit_holds_the_copies_that_replace_those_of_a_restarted_node() -> Result<()> {
    crate::fixture::run_script(async |scenario| {
        let service = scenario.get_service(scenario.find_leader()?)?;
        let puts = vec![api::Put {
            name: "state".into(),
            data: vec![0; 300_000].into(),
            ..Default::default()
        }];
        let request = api::CommitRequest {
            namespace: "n".into(),
            group: "g".into(),
            puts,
            ..Default::default()
        };
        let [copies, new_copies, further_copies] =
            ["Commit.after_copies", "Commit.after_new_copies", "Commit.after_new_copies"]
                .map(|name| scenario.breakpoints.set(name));
        let delay_commit = async {
            let hit = copies.wait_for_hit().await?;
            restart_followers(scenario).await?;
            drop(hit);
            let hit = new_copies.wait_for_hit().await?;
            sleep_seconds(120).await;
            drop(hit);
            further_copies.wait_for_hit().await?;
            anyhow::bail!("the holders have released the new copies")
        };
        tokio::select! {
            biased;
            result = service.commit(tiermem_proto::DEFAULT_TENANT, &request) => Ok(result.map(drop)?),
            result = delay_commit => result,
        }
    })
}
