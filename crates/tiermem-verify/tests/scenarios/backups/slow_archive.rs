//! Backups to two archive services with seconds of latency.

use tiermem_verify::simulation::{ArchiveFaults, SimulatedArchive};
use tokio::time::{Instant, timeout};

use super::*;
use crate::fixture::{run_script_once, sleep_seconds, wait_until};

/// Adds a second service, and gives both the latency `latency_ms`.
async fn start_slow_services(cluster: &Arc<Cluster>, latency_ms: u64) -> Result<SimulatedArchive> {
    let second_service = SimulatedArchive::new(1);
    *cluster.appended_archive.lock() = Some(Arc::new(second_service.clone()));
    cluster.power_off_all();
    cluster.heal();
    cluster.wait_until_healthy(Duration::from_secs(60)).await?;
    sleep_seconds(20).await;
    set_latencies(cluster, &second_service, latency_ms);
    Ok(second_service)
}

fn set_latencies(cluster: &Cluster, second_service: &SimulatedArchive, latency_ms: u64) {
    for service in [&cluster.archive, second_service] {
        service.set_latency(latency_ms..latency_ms + 100);
    }
}

/// Sends one poll a second, to each node in turn, with the default timeout of a client.
/// Unlike `Cluster::create_backup`, it retries no error.
async fn poll_backup(cluster: &Cluster, cursor: &mut bytes::Bytes) -> Result<()> {
    for machine in cluster.list_machines().into_iter().cycle().take(300) {
        let service = machine.get_service().context("the node does not run")?;
        let poll = timeout(Duration::from_secs(10), service.create_backup(cursor));
        let response = poll.await.context("a poll has timed out")??;
        if response.pending_shard_count == 0 {
            return Ok(());
        }
        *cursor = response.cursor;
        sleep_seconds(1).await;
    }
    anyhow::bail!("the backup is not complete after 300 polls")
}

#[test]
fn no_poll_of_a_backup_times_out_on_slow_services() -> Result<()> {
    for latency_ms in [2000, 3000] {
        run_script_once(create_options(900, 3600), async |scenario| {
            let cluster = &scenario.cluster;
            let second_service = start_slow_services(cluster, latency_ms).await?;
            poll_backup(cluster, &mut Default::default()).await?;
            set_latencies(cluster, &second_service, 100);
            Ok(())
        })
        .with_context(|| format!("latency_ms={latency_ms}"))?;
    }
    Ok(())
}

#[test]
fn first_automatic_backup_completes_on_slow_services() -> Result<()> {
    run_script_once(create_options(180, 3600), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.write_turns().await?;
        let second_service = start_slow_services(cluster, 3000).await?;
        let has_backups = async || {
            let mut statuses = cluster.collect_statuses().into_iter().filter_map(|s| s.backups);
            statuses.all(|status| status.missing_shard_count == 0)
        };
        ensure!(!has_backups().await, "the first backup has preceded the latency");
        wait_until("each shard has a backup", 400, has_backups).await?;
        set_latencies(cluster, &second_service, 100);
        Ok(())
    })
}

/// A successful poll would restart the timeout of the client, which would then never report the outage.
#[test]
fn polls_fail_until_the_map_is_backed_up() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let (cluster, mut cursor) = (&scenario.cluster, bytes::Bytes::new());
        cluster.archive.set_faults(ArchiveFaults { error_rate: 1.0, ..Default::default() });
        let error = poll_backup(cluster, &mut cursor).await.err().context("no poll has failed")?;
        ensure!(error.is::<tiermem_proto::Error>(), "error={error}");
        for _ in 0..20 {
            let result = get_leader_service(cluster, 0)?.create_backup(&cursor).await;
            ensure!(result.is_err(), "result={result:?}");
            sleep_seconds(1).await;
        }
        cluster.archive.set_faults(ArchiveFaults::default());
        let is_complete = async || poll_backup(cluster, &mut cursor.clone()).await.is_ok();
        wait_until("the backup resumes at its cursor", 30, is_complete).await
    })
}

#[test]
fn polls_succeed_during_a_slow_retry_after_an_outage() -> Result<()> {
    run_script_once(create_options(900, 3600), async |scenario| {
        let (cluster, mut cursor) = (&scenario.cluster, bytes::Bytes::new());
        let second_service = start_slow_services(cluster, 100).await?;
        let set_error_rate = |error_rate| {
            for service in [&cluster.archive, &second_service] {
                service.set_faults(ArchiveFaults { error_rate, ..Default::default() });
            }
        };
        set_error_rate(1.0);
        ensure!(poll_backup(cluster, &mut cursor).await.is_err(), "no poll has failed");
        set_error_rate(0.0);
        set_latencies(cluster, &second_service, 3000);
        let (recovery_time, mut success_time) = (Instant::now(), Instant::now());
        loop {
            ensure!(recovery_time.elapsed().as_secs() < 300, "the backup is not complete");
            match scenario.get_service(0)?.create_backup(&cursor).await {
                Ok(response) if response.pending_shard_count == 0 => break,
                Ok(response) => (cursor, success_time) = (response.cursor, Instant::now()),
                // A client retries for its default timeout.
                Err(error) => ensure!(success_time.elapsed().as_secs() < 10, error),
            }
            sleep_seconds(1).await;
        }
        set_latencies(cluster, &second_service, 100);
        Ok(())
    })
}
