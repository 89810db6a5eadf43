//! Removes the bytes and names of deleted data from the archive.
//!
//! The leader has the live payloads moved out of each pack that has a dead payload of a group with a
//! deletion, and waits until `packs` has deleted it under the deletion rule.
//!
//! Invariant: a pass keeps its bounds and its selection of packs after an error, a split or a change of the
//! leader. Later writes therefore add no pack and no backup to it, and each attempt has less to do.

mod rewrite;
mod selection;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tiermem_backup::{
    erase_backups, supersede_dropped_backups, wait_for_later_backup, wait_for_row_collection,
};
use tiermem_holder::{load_hashes, measure_age, rewrite_trimmed_payloads};
use tiermem_ownership::describe_erasure_hold;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{Error, Result};
use tiermem_shard::erasure::{
    ArchivePass, ErasureRecord, ErasureStep, UNKNOWN_TIME_US, UnrestoredData, find_resumable_pass,
    get_erasure,
};
use tiermem_shard::uploads::find_oldest_uploading_epoch;
use tiermem_shard::{Command, query};
use tokio::sync::Mutex;
use tokio::time::sleep;

use self::selection::DirectoryContents;
use crate::attempt::AttemptRunner;
use crate::engine::{Engine, RETRY_DELAY};
use crate::packs::orphans::PackRegistry;
use crate::upload::Uploader;

const MAX_POLLED_COUNT: usize = 4096;
/// Bounds the size of the entry that records a pass. A longer selection is repeated after an interruption.
const MAX_RECORDED_PACK_COUNT: usize = 2048;
const BACKUP_ACTIVITY: &str = "waits until the backups with deleted data have expired";
/// The time between two attempts to store the start of a wait.
const TIME_POLL_INTERVAL: Duration = Duration::from_secs(10);
const HOLD_POLL_INTERVAL: Duration = Duration::from_secs(4);

/// What the erasure of packs keeps between its runs.
#[derive(Default)]
pub(crate) struct PackErasureState {
    /// The last pass that this leader has recorded.
    pass: Option<ArchivePass>,
    contents: DirectoryContents,
}

/// Erases the deleted data of one led shard.
pub(crate) struct PackEraser {
    pub engine: Arc<Engine>,
    pub attempt_runner: Arc<AttemptRunner>,
    pub pack_registry: Arc<PackRegistry>,
    uploader: Arc<Uploader>,
    state: tokio::sync::Mutex<PackErasureState>,
    /// Held during a rewrite of trimmed payloads, which every member requests.
    pub payload_rewrite: tokio::sync::Mutex<()>,
}

impl PackEraser {
    pub fn new(
        engine: Arc<Engine>,
        attempt_runner: Arc<AttemptRunner>,
        pack_registry: Arc<PackRegistry>,
        uploader: Arc<Uploader>,
    ) -> Self {
        Self {
            state: Default::default(),
            payload_rewrite: Default::default(),
            engine,
            attempt_runner,
            pack_registry,
            uploader,
        }
    }

    pub(crate) async fn erase_packs(&self) -> Result<TaskReport> {
        let result = self.erase_packs_if_due(&mut *self.state.lock().await).await;
        result.inspect_err(|error| self.report_activity(format!("retries after an error: {error}")))
    }

    fn report_activity(&self, activity: String) {
        self.engine.store.erasure.set_archive_activity(self.engine.shard.id, activity);
    }

    async fn propose_erasure_step(&self, step: ErasureStep) -> Result<()> {
        self.engine.shard.propose(&Command::Erasure(step)).await.map(drop)
    }

    async fn erase_packs_if_due(&self, state: &mut PackErasureState) -> Result<TaskReport> {
        let (migrator, rows) = (&self.engine.migrator, self.engine.shard.take_snapshot().rows);
        let extension = self.engine.member.check_index(query::get_shard_extension(&rows))?;
        if extension.recorded_loss_term < extension.resume_term {
            self.propose_erasure_step(ErasureStep::RecordDroppedWrites).await?;
            return Ok(TaskReport::DONE.run_after(Duration::ZERO));
        }
        let ErasureRecord {
            deletion_count,
            forced_count,
            archive_count,
            archive_wait_start_us,
            ..
        } = migrator.member.check_index(get_erasure(&rows))?;
        if archive_count == deletion_count {
            return Ok(TaskReport::DONE);
        }
        let confirmed_time_us = match archive_wait_start_us {
            Some(_) => self.engine.member.get_confirmed_time_us(),
            None => self.engine.member.fetch_undisputed_time_us().await,
        };
        let observed_wait =
            self.engine.store.erasure.measure_archive_wait(self.engine.shard.id, archive_count);
        let wait = match (archive_wait_start_us, confirmed_time_us) {
            (Some(start_us), Some(_)) => measure_age(&migrator.store, start_us),
            (None, Some(now_us)) => {
                let time_us = now_us.saturating_sub(observed_wait.as_micros() as u64);
                let step = ErasureStep::StartArchiveWait { time_us };
                return self.propose_erasure_step(step).await.map(|()| TaskReport::DONE);
            }
            // A provisional or disputed time is not stored, because it may be far from the correct one.
            (start_us, None) => {
                let now_us = self.engine.member.clock.estimate_bounds()?.earliest_us;
                let wait_us = start_us.map_or(0, |start_us| now_us.saturating_sub(start_us));
                observed_wait.max(Duration::from_micros(wait_us))
            }
        };
        let interval = migrator.member.policy.get_config().erasure.compute_pass_interval();
        let delay = interval.saturating_sub(wait);
        if !delay.is_zero() && forced_count <= archive_count {
            let max_delay = archive_wait_start_us.map_or(TIME_POLL_INTERVAL, |_| delay);
            return Ok(TaskReport::DONE.run_after(delay.min(max_delay)));
        }
        // The sweep of foreign packs does not end while any shard lacks a leader.
        let sweep_timeout = (interval + interval / 2).checked_sub(wait);
        if let Some(reason) = describe_erasure_hold(&self.engine.migrator.ownership)
            && (sweep_timeout.is_some() || self.engine.member.is_archive_shared())
        {
            self.report_activity(format!("waits, because {reason}"));
            // At cluster version 4, no event marks the end of the hold after an accepted loss.
            let poll_delay =
                self.engine.member.cluster.find_held_term_sum().map(|_| HOLD_POLL_INTERVAL);
            return Ok(TaskReport::DONE.run_after(poll_delay.or(sweep_timeout)));
        }
        let last_pass =
            state.pass.clone().or(self.engine.member.check_index(find_resumable_pass(&rows))?);
        drop(rows);
        let pass = match last_pass.filter(|pass| pass.deletion_count > archive_count) {
            Some(pass) => state.pass.insert(pass).clone(),
            None => self.begin_pass(state).await?,
        };
        let mut start_time_us = pass.start_time_us;
        tokio::select! {
            biased;
            result = self.run_pass(&pass, state) => result?,
            Err(error) = self.track_next_deletion(&pass, &mut start_time_us) => return Err(error),
        }
        let age = archive_wait_start_us.map(|time_us| measure_age(&self.engine.store, time_us));
        tracing::debug!(shard = %self.engine.shard.id, ?age, "a pass has erased its deletions");
        self.report_activity("records the end of a pass".to_owned());
        let step = ErasureStep::ConfirmArchive { count: pass.deletion_count, start_time_us };
        self.propose_erasure_step(step).await.map(|()| TaskReport::DONE)
    }

    /// Advances `time_us` until the shard has a deletion that `pass` does not cover. The deadline of such
    /// deletions counts from that time.
    async fn track_next_deletion(&self, pass: &ArchivePass, time_us: &mut u64) -> Result<()> {
        loop {
            let now_us = self.engine.member.fetch_undisputed_time_us().await;
            let record = self
                .engine
                .member
                .check_index(get_erasure(&self.engine.shard.take_snapshot().rows))?;
            if record.deletion_count > pass.deletion_count {
                return Ok(());
            }
            *time_us = now_us.unwrap_or(*time_us);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Determines and records the bounds of a pass for all deletions so far.
    async fn begin_pass(&self, state: &mut PackErasureState) -> Result<ArchivePass> {
        let start_time_us =
            self.engine.member.fetch_undisputed_time_us().await.unwrap_or(UNKNOWN_TIME_US);
        self.report_activity("has the payloads with trimmed records rewritten".to_owned());
        let rows = vec![self.engine.shard.take_snapshot().rows];
        // The passes of the nodes report and retry a failure, and each rewrite records a new deletion.
        if let Err(error) = rewrite_trimmed_payloads(&self.engine.store, rows, Duration::MAX).await
        {
            tracing::debug!(shard = %self.engine.shard.id, %error, "a pass leaves trimmed records in packs");
        }
        let ErasureRecord { deletion_count, .. } =
            self.engine.member.check_index(get_erasure(&self.engine.shard.take_snapshot().rows))?;
        self.report_activity("waits until the rows of deleted data are removed".to_owned());
        wait_for_row_collection(&self.engine.replicas, &self.engine.shard).await?;
        let extension = query::get_shard_extension(&self.engine.shard.take_snapshot().rows);
        let record = self.engine.get_shard_record()?;
        let pass = ArchivePass {
            deletion_count,
            start_time_us,
            counter: record.counter,
            range: record.range,
            resume_term: self.engine.member.check_index(extension)?.resume_term,
            has_erased_backups: false,
            selected_packs: None,
        };
        self.record_pass(pass.clone(), &mut state.pass).await.map(|()| pass)
    }

    async fn record_pass(
        &self,
        pass: ArchivePass,
        last_pass: &mut Option<ArchivePass>,
    ) -> Result<()> {
        self.propose_erasure_step(ErasureStep::RecordArchivePass(pass.clone())).await?;
        *last_pass = Some(pass);
        Ok(())
    }

    /// Records the progress of the running pass, whose concurrent steps share `last_pass`.
    async fn update_pass(
        &self,
        last_pass: &Mutex<&mut Option<ArchivePass>>,
        update: impl FnOnce(&mut ArchivePass),
    ) -> Result<()> {
        let mut last_pass = last_pass.lock().await;
        let mut pass = last_pass.clone().expect("last_pass is set before run_pass");
        update(&mut pass);
        self.record_pass(pass, &mut last_pass).await
    }

    /// Returns once no attempt up to `last_epoch`, and no attempt of an ancestor from before the split,
    /// can add a pack to the archive.
    async fn wait_for_uploads(&self, last_epoch: u64) -> Result<()> {
        let migrator = &self.engine.migrator;
        let find_oldest_epoch = || {
            migrator
                .member
                .check_index(find_oldest_uploading_epoch(&self.engine.shard.take_snapshot().rows))
        };
        self.engine.stored_packs.discard_stalled_packs(tiermem_proto::Epoch(last_epoch + 1));
        let mut ancestor_counters = BTreeMap::new();
        while find_oldest_epoch()?.is_some_and(|epoch| epoch.0 <= last_epoch)
            || migrator
                .has_ancestor_attempt(&self.engine.get_shard_record()?, &mut ancestor_counters)
                .await?
        {
            self.report_activity("waits for running migrations".to_owned());
            sleep(RETRY_DELAY).await;
            // The collection of packs does this too, but does not report its errors.
            self.uploader.fence_abandoned_uploads().await?;
        }
        Ok(())
    }

    async fn run_pass(&self, pass: &ArchivePass, state: &mut PackErasureState) -> Result<()> {
        let rows = self.engine.shard.take_snapshot().rows;
        let archive_count = self.engine.member.check_index(get_erasure(&rows))?.archive_count;
        let hashes =
            load_hashes(&self.engine.store, &rows, archive_count..pass.deletion_count).await?;
        drop(rows);
        let has_deletion = |data: UnrestoredData| hashes.contains(&data.compute_hash());
        let PackErasureState { pass: last_pass, contents } = state;
        let last_pass = Mutex::new(last_pass);
        let mut visited_packs = pass.selected_packs.clone().map(BTreeSet::from_iter);
        let remove_packs = async {
            let packs = match &pass.selected_packs {
                Some(packs) => packs.clone(),
                None => {
                    let packs = self
                        .find_affected_packs(pass, &hashes, contents, &mut visited_packs)
                        .await?;
                    if packs.len() <= MAX_RECORDED_PACK_COUNT {
                        self.update_pass(&last_pass, |pass| {
                            pass.selected_packs = Some(packs.clone())
                        })
                        .await?;
                    }
                    packs
                }
            };
            self.rewrite_packs(&self.select_inventory(pass)?.0, packs).await
        };
        if pass.has_erased_backups {
            remove_packs.await?;
        } else {
            self.wait_for_uploads(pass.counter).await?;
            self.report_activity(BACKUP_ACTIVITY.to_owned());
            if has_deletion(UnrestoredData::Dropped) {
                self.register_dropped_objects().await?;
            }
            let remove_backups = async {
                erase_backups(&self.engine.replicas, &self.engine.shard, pass).await?;
                self.update_pass(&last_pass, |pass| pass.has_erased_backups = true).await
            };
            // The packs are rewritten during the retention of the old backups. The new backup comes first,
            // because no pack can be deleted if the new packs leave no space for it.
            let remove_packs = async {
                wait_for_later_backup(&self.engine.replicas, &self.engine.shard, pass.counter)
                    .await?;
                remove_packs.await?;
                self.report_activity(BACKUP_ACTIVITY.to_owned());
                Ok(())
            };
            futures::try_join!(remove_backups, remove_packs)?;
        }
        let mut packs =
            self.find_affected_packs(pass, &hashes, contents, &mut visited_packs).await?;
        let ((root_range, query), range) =
            (self.select_inventory(pass)?, self.engine.get_shard_record()?.range);
        if has_deletion(UnrestoredData::Dropped) || has_deletion(UnrestoredData::InAncestorPacks) {
            packs.extend(self.find_unrestored_packs(&root_range, query, Some(&range)).await?);
        } else if has_deletion(UnrestoredData::Unreferenced) {
            packs.extend(self.find_unrestored_packs(&root_range, query, None).await?);
        }
        self.rewrite_packs(&root_range, packs).await
    }

    /// Makes the backups and the packs of the entries that an accepted loss has dropped part of the pass.
    async fn register_dropped_objects(&self) -> Result<()> {
        // The child of a dropped split may refer to those packs, but is not yet a relative.
        let (map, id) = (self.engine.member.get_map(), self.engine.shard.id);
        if map.split_requests.contains_key(&id)
            || map.shards.get(&id).is_none_or(|shard| shard.range != self.engine.shard.get_range())
        {
            return Err(Error::unavailable("a split has not finished"));
        }
        supersede_dropped_backups(&self.engine.replicas, &self.engine.shard).await?;
        let packs = self.engine.store.packs.list_packs_with_hidden(id).await?;
        self.pack_registry.register_orphans(&packs).await
    }
}
