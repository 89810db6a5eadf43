//! `backup` and `restore`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use tiermem_client::ErrorKind;
use tiermem_client::api::{BackupStatus, IncompleteBackupPolicy, RestoreRequest};
use tiermem_launcher::MIN_NODE_COUNT;

use crate::connection::Connection;
use crate::output::{print_diagnostic, print_line};
use crate::timestamp::parse_unix_time_us;

/// The first call of a restore reads a manifest of each shard.
const MIN_RESTORE_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The arguments of `backup`.
#[derive(Args)]
pub struct BackupArguments {
    /// Fail if the backup is not complete after this time, such as 10m [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_wait: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

/// The arguments of `restore`.
#[derive(Args)]
pub struct RestoreArguments {
    /// Create a clone for a drill, which never deletes or replaces an object of its source
    #[arg(long)]
    clone: bool,
    /// Use the newest backups before this time, such as 2027-01-08T06:30:00Z; without an offset, it is UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time_us)]
    at: Option<u64>,
    /// Cluster to restore [default: the only one with backups in the archive]
    #[arg(long, value_name = "ID")]
    cluster_id: Option<String>,
    /// Start shards without a backup empty, and continue if packs are missing
    #[arg(long)]
    accept_data_loss: bool,
    /// What to do if the newest backup of a shard lacks payloads [default: fail if it has an earlier one]
    #[arg(long, value_name = "ACTION", requires = "accept_data_loss")]
    incomplete_backups: Option<IncompleteBackupAction>,
    /// Number of archive services of the source, or 1 for a bucket; only a backup of format 4 needs it
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    archive_service_count: Option<u32>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, ValueEnum)]
enum IncompleteBackupAction {
    /// Restore it; the reads of the missing payloads fail
    Keep,
    /// Restore the last complete backup of that shard, if it has one
    Skip,
}

fn parse_time_us(text: &str) -> Result<u64> {
    let time_us = parse_unix_time_us(text)?;
    ensure!(
        SystemTime::UNIX_EPOCH + Duration::from_micros(time_us)
            <= SystemTime::now() + MAX_CLOCK_SKEW,
        "the time is in the future; check its UTC offset"
    );
    Ok(time_us.max(1))
}

/// Prints each message that differs from the previous one.
fn create_progress_printer() -> impl FnMut(String) {
    let mut previous = String::new();
    move |message| {
        if message != previous {
            print_diagnostic(&message);
            previous = message;
        }
    }
}

impl BackupArguments {
    /// Starts a backup of all shards, and waits for it.
    pub async fn run(self) -> Result<()> {
        let (client, mut print_progress) =
            (self.connection.create_client()?, create_progress_printer());
        let backup =
            client.create_backup(|count| print_progress(format!("waiting for {count} shards")));
        tokio::time::timeout(self.max_wait.unwrap_or(Duration::MAX), backup).await.context(
            "the backup is not complete after --max-wait, and continues; see `tiermem status`",
        )??;
        print_line("backed up")
    }
}

impl RestoreArguments {
    /// Restores the cluster, waits until all its shards serve, and prints its ID.
    pub async fn run(self) -> Result<()> {
        let endpoints = self.connection.list_endpoints();
        ensure!(
            endpoints.len() >= MIN_NODE_COUNT,
            "--endpoints lists {} nodes, but must list all nodes of the new cluster, at least {MIN_NODE_COUNT}",
            endpoints.len()
        );
        let client = self.connection.create_client()?;
        // A wrong endpoint or token fails within the ordinary timeout.
        client.get_node_status().await?;
        let client = client.with_timeout(self.connection.timeout.max(MIN_RESTORE_TIMEOUT));
        let request = RestoreRequest {
            endpoints,
            cluster_id: self.cluster_id.unwrap_or_default(),
            is_clone: self.clone,
            max_time_us: self.at.unwrap_or(0),
            accept_data_loss: self.accept_data_loss,
            restore_id: 0,
            archive_service_count: self.archive_service_count.unwrap_or(0),
            incomplete_backups: match self.incomplete_backups {
                None => IncompleteBackupPolicy::Unspecified,
                Some(IncompleteBackupAction::Keep) => IncompleteBackupPolicy::Keep,
                Some(IncompleteBackupAction::Skip) => IncompleteBackupPolicy::Skip,
            }
            .into(),
        };
        let (mut print_progress, mut has_loaded_replicas) = (create_progress_printer(), false);
        let restore = client.restore(request, |progress| {
            let (loaded_count, count) = (progress.loaded_replica_count, progress.replica_count);
            let warnings = [
                (&progress.empty_shard_ids, "have no backup, and start empty"),
                (
                    &progress.planned_rollback_shard_ids,
                    "skip their newest backups, and return to earlier ones if those are complete",
                ),
                (&progress.rolled_back_shard_ids, "start from earlier backups, which are complete"),
                (
                    &progress.incomplete_shard_ids,
                    "lack payloads; recover the unreadable objects within backup.retention",
                ),
            ];
            for (ids, warning) in warnings.into_iter().filter(|(ids, _)| !ids.is_empty()) {
                print_diagnostic(format_args!("warning: the shards {ids:?} {warning}"));
            }
            has_loaded_replicas |= progress.pending_backup_count == 0;
            print_progress(match progress.pending_backup_count {
                0 => format!("{loaded_count} of {count} replicas are loaded"),
                shard_count => format!(
                    "waiting until every shard has a leader and a backup; {shard_count} remain"
                ),
            });
        });
        let response = match restore.await {
            Err(error) if error.kind() != ErrorKind::InvalidArgument => {
                Err(error).context("the restore is interrupted; repeat the command to resume it")?
            }
            result => result?,
        };
        while client.get_status().await?.health == "unavailable" {
            print_progress("waiting until every shard has a leader".into());
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        if !has_loaded_replicas {
            print_diagnostic(
                "warning: an earlier command has restored these nodes, and they keep their data",
            );
        }
        if !self.clone
            && client
                .get_status()
                .await?
                .backups
                .is_some_and(|status| !status.enabled || status.missing_shard_count > 0)
        {
            print_diagnostic(
                "warning: the restored cluster has no backup of its own; see `tiermem status`",
            );
        }
        let time: SystemTime = UNIX_EPOCH + Duration::from_micros(response.backup_time_us);
        let time = humantime::format_rfc3339_seconds(time);
        print_diagnostic(format_args!("restored; the newest backup of a shard was from {time}"));
        print_line(response.cluster_id)
    }
}

/// The line of `status` for the backups.
pub fn format_backup_status(status: BackupStatus) -> String {
    let format_age = |age_us| humantime::format_duration(Duration::from_secs(age_us / 1_000_000));
    let (age, max_age) = (format_age(status.age_us), format_age(status.max_age_us));
    match status.missing_shard_count {
        _ if !status.enabled => "off".into(),
        0 if status.age_us == 0 => "current".into(),
        0 => format!("{age} old (limit {max_age})"),
        count => format!("none yet for {count} shards after {age} (limit {max_age})"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_time_us_applies_offsets_and_refuses_the_future() {
        let cases = [
            ("1970-01-01T03:00:00Z", Some(10_800_000_000)),
            ("1970-01-01 03:00:00", Some(10_800_000_000)),
            ("1970-01-01T03:00:00.5+02:00", Some(3_600_500_000)),
            ("1970-01-01T03:00:00-01:00", Some(14_400_000_000)),
            ("1970-01-01T03:00:00.5+2", None),
            ("9999-01-01T00:00:00Z", None),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_time_us(text).ok(), expected, "text: {text}");
        }
    }
}
