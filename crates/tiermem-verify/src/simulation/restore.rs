//! Restores a simulated cluster from its archive, and compares the result with the history.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tiermem_proto::{ErrorKind, FileId, api};
use tiermem_shard::backup::export::get_absent_pack;
use tokio::time::{sleep, timeout};

use super::{Cluster, ClusterOptions, CopyKind, SimulatedArchive, SimulatedClient};
use crate::history::{Call, Commit, CommitOutcome, Event, RESTORED_VERSION};
use crate::workload::Workload;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(180);

impl Cluster {
    /// Starts `node_count` empty nodes on `archive`, at new addresses in the network of this cluster.
    pub fn create_empty_nodes(
        self: &Arc<Self>,
        node_count: usize,
        archive: SimulatedArchive,
    ) -> Arc<Self> {
        let config = self.options.config.clone();
        let options =
            ClusterOptions { node_count, config, ..ClusterOptions::new(self.draw_seed()) };
        let mut target =
            Arc::into_inner(Self::new(options)).expect("the cluster is not shared yet");
        (target.archive, target.start_time) = (archive, self.start_time.clone());
        target.source = Some((Arc::downgrade(self), CopyKind::Readdressed));
        let target = Arc::new(target);
        for _ in 0..node_count {
            // `get_cluster_id` takes the ID of a cluster from the first boots of its machines.
            target.add_machine().boot_ids.lock().insert(0, self.get_cluster_id());
        }
        target
    }

    /// Lets the audit pass for the restored payloads of which the source had no readable copy.
    pub fn excuse_absent_packs(&self) {
        self.auditor.lock().excuse_file(FileId::Pack(get_absent_pack()));
    }

    /// As `tiermem backup`, through any running node, and with retries of all errors but an incomplete backup.
    pub async fn create_backup(&self) -> Result<()> {
        let (mut cursor, mut last_error) = (Default::default(), None);
        let poll = async {
            for machine in self.list_machines().into_iter().cycle() {
                sleep(POLL_INTERVAL).await;
                let (Some(boot), Some(service)) = (machine.get_boot(), machine.get_service())
                else {
                    continue;
                };
                let request: bytes::Bytes = Clone::clone(&cursor);
                let call = boot.tasks.bind(async move { service.create_backup(&request).await });
                match timeout(OPERATOR_TIMEOUT / 10, call).await.ok().flatten() {
                    Some(Ok(response)) if response.pending_shard_count == 0 => return Ok(()),
                    Some(Ok(response)) => cursor = response.cursor,
                    Some(Err(error)) if error.message.contains("is incomplete") => {
                        return Err(error);
                    }
                    Some(Err(error)) => last_error = Some(error),
                    None => {}
                }
            }
            unreachable!("the cluster has no machine")
        };
        let result = timeout(OPERATOR_TIMEOUT, poll).await;
        Ok(result
            .with_context(|| format!("the backup is not complete: last_error={last_error:?}"))??)
    }

    /// Sends one call of a restore to the first running node.
    pub async fn poll_restore(
        &self,
        request: &api::RestoreRequest,
    ) -> tiermem_proto::Result<api::RestoreResponse> {
        self.poll_restore_from(0, request).await
    }

    /// Sends one call of a restore to the first running node whose index is at least `first_index`.
    pub async fn poll_restore_from(
        &self,
        first_index: usize,
        request: &api::RestoreRequest,
    ) -> tiermem_proto::Result<api::RestoreResponse> {
        let machines = self.list_machines();
        let addresses = Vec::from_iter((0..machines.len()).map(|index| self.format_address(index)));
        let running = machines[first_index..]
            .iter()
            .find_map(|machine| machine.get_boot().zip(machine.get_service()));
        let result = match running {
            Some((boot, service)) => boot.tasks.bind(service.restore(&addresses, request)).await,
            None => None,
        };
        result.unwrap_or_else(|| Err(tiermem_proto::Error::unavailable("no node runs")))
    }

    /// Repeats `tiermem restore` until it succeeds or is refused, and waits for a healthy cluster.
    pub async fn restore(&self, mut request: api::RestoreRequest) -> Result<()> {
        let mut last_error = None;
        let poll = async {
            loop {
                sleep(POLL_INTERVAL).await;
                match self.poll_restore(&request).await {
                    Ok(response) if response.is_complete => return Ok(()),
                    Ok(response) => request.restore_id = response.restore_id,
                    Err(error) if error.kind() == ErrorKind::InvalidArgument => return Err(error),
                    Err(error) => last_error = Some(error),
                }
            }
        };
        let result = timeout(OPERATOR_TIMEOUT, poll).await;
        result
            .with_context(|| format!("the restore is not complete: last_error={last_error:?}"))??;
        self.wait_until_healthy(OPERATOR_TIMEOUT).await
    }
}

/// What the archive has at the moment at which all machines of a cluster are lost.
pub struct Disaster {
    /// A copy of the archive.
    pub archive: SimulatedArchive,
    /// Every call that ended before this logical time is in a backup.
    pub backup_time: i64,
    /// The logical time of the loss.
    pub time: i64,
}

/// Whether `read` found no group that can have a short TTL in the backup. That TTL may have ended in
/// the restored cluster, while traffic extended it in the source, whose history is `events`.
fn may_follow_expiry(read: &Event, events: &[Event], workload: &Workload) -> bool {
    let is_deleted_after = |time: i64| {
        events.iter().any(|event| {
            let is_deletion = matches!(&event.call, Call::Commit(commit, CommitOutcome::Applied { .. }) if commit.deletes_group);
            is_deletion && event.group == read.group && time < event.start && event.end < read.start
        })
    };
    // The history has the call that set the TTL as a deletion with an unknown outcome.
    let expiry =
        Call::Commit(Commit { deletes_group: true, ..Commit::default() }, CommitOutcome::Unknown);
    matches!(&read.call, Call::Read { snapshot, .. } if snapshot.version == 0)
        && events.iter().any(|event| {
            event.group == read.group && event.start < read.end && event.call == expiry
        })
        && workload
            .short_ttls
            .lock()
            .iter()
            .any(|(group, time)| *group == read.group && !is_deleted_after(*time))
}

/// Marks the version in `read` if it is above all in `events`, because an object has expired after the restore.
fn replace_expiry_version(read: &mut Event, events: &[Event]) {
    let versions = events.iter().map(|event| match &event.call {
        Call::Read { snapshot, .. } => snapshot.version,
        Call::Commit(_, CommitOutcome::Applied { version, .. }) => *version,
        Call::Commit(..) => 0,
    });
    if let Call::Read { snapshot, .. } = &mut read.call
        && Some(snapshot.version) > versions.max()
    {
        snapshot.version = RESTORED_VERSION;
    }
}

impl Disaster {
    /// Captures the archive of `cluster` now. The cluster may continue.
    pub fn capture(cluster: &Cluster, workload: &Workload, backup_time: i64) -> Self {
        let archive = cluster.archive.fork(cluster.draw_seed());
        Self { archive, backup_time, time: workload.recorder.advance_time() }
    }

    /// Captures the archive at a random time within `max_delay`. A backup must exist.
    pub async fn capture_later(
        cluster: Arc<Cluster>,
        workload: Arc<Workload>,
        max_delay: Duration,
    ) -> Self {
        let (delay, mut backup_time) =
            (cluster.random.lock().random_range(Duration::ZERO..max_delay), -1);
        let request_backups = async {
            loop {
                sleep(max_delay / 5).await;
                let start_time = workload.recorder.advance_time();
                if cluster.create_backup().await.is_ok() {
                    backup_time = start_time;
                }
            }
        };
        let _ = timeout(delay, request_backups).await;
        Self::capture(&cluster, &workload, backup_time)
    }

    /// Reads each group of `workload` in the restored cluster `target`. Returns the answers as reads of
    /// the source between the backup and the loss, so that the check of its history covers them.
    pub async fn read_restored_groups(
        &self,
        target: &Arc<Cluster>,
        workload: &Workload,
    ) -> Result<Vec<Event>> {
        let reader = Workload::new(workload.options.clone());
        reader.read_all_groups(&SimulatedClient::new(target.clone())).await?;
        let events = reader.recorder.take_events().into_iter();
        Ok(events.map(|event| Event { start: self.backup_time, end: self.time, ..event }).collect())
    }

    /// Restores `source` on `node_count` nodes, and adds their state to `events`, its whole history. It
    /// checks that the restored cluster accepts commits, and reuses no version.
    pub async fn restore_and_record(
        &self,
        source: &Arc<Cluster>,
        node_count: usize,
        workload: &Workload,
        events: &mut Vec<Event>,
    ) -> Result<()> {
        source.power_off_all();
        let target = source.create_empty_nodes(node_count, self.archive.clone());
        target.restore(api::RestoreRequest::default()).await?;
        let mut reads = self.read_restored_groups(&target, workload).await?;
        reads.retain(|read| !may_follow_expiry(read, events, workload));
        if workload.has_object_ttls() {
            reads.iter_mut().for_each(|read| replace_expiry_version(read, events));
        }
        events.extend(reads);
        let versions = events.iter().filter_map(|event| match event.call {
            Call::Commit(_, CommitOutcome::Applied { version, .. }) => Some(version),
            _ => None,
        });
        let (max_version, client) = (versions.max(), SimulatedClient::new(target.clone()));
        let writer = Workload::new(workload.options.clone());
        for group in 0..writer.options.group_count {
            let commit = Commit { records: vec![writer.allocate_write(8)], ..Commit::default() };
            let outcome = writer.commit(&client, group, commit).await;
            ensure!(
                matches!(outcome, CommitOutcome::Applied { version, .. } if Some(version) > max_version),
                "a commit after the restore had the outcome {outcome:?}; max_version={max_version:?}"
            );
        }
        target.audit_replicas()?;
        target.power_off_all();
        target.audit_copy()
    }
}
