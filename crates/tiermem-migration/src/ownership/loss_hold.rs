//! Ends the hold on deletions in the archive that follows an accepted loss.
//!
//! No row names the backups of the dropped entries, or pins their packs. They may belong to any shard,
//! to a dropped one or to the map, so the whole cluster deletes nothing until their retention has ended.

use std::sync::Arc;

use tiermem_control::{Command, LossHold};
use tiermem_proto::Result;
use tokio::time::{Instant, sleep};

use super::ClaimManager;
use super::claims::CHECK_INTERVAL;
use super::restart_hold::{is_archive_full, is_erasure_forced};

pub(super) const HOLD_CAUSE: &str =
    "no pack is deleted for backup.retention after an accepted loss";

pub(super) async fn run_loss_hold(manager: Arc<ClaimManager>) {
    let wait_for_hold = async || loop {
        sleep(CHECK_INTERVAL).await;
        if let Some(term_sum) = manager.member.cluster.find_held_term_sum() {
            return term_sum;
        }
    };
    let end_after_retention = async {
        let mut observation = None;
        loop {
            let term_sum = wait_for_hold().await;
            if manager.replicas.is_control_leader()
                && let Err(error) = advance_hold(&manager, term_sum, &mut observation).await
            {
                tracing::debug!(%error, "cannot replace the backups that a loss has dropped");
            }
        }
    };
    let end_early = async {
        loop {
            let term_sum = wait_for_hold().await;
            // The rows of a survivor can show a forced erasure that the dropped entries have completed.
            if is_erasure_forced(&manager) && manager.store.erasure.has_recent_call()
                || is_archive_full(&manager)
            {
                let _ = release_hold(&manager, term_sum).await;
            }
        }
    };
    futures::future::join(end_after_retention, end_early).await;
}

/// Has all shards backed up, or releases the hold if the retention has ended since then. `observation`
/// has the `term_sum` whose replacement this boot saw last, and when it first did.
async fn advance_hold(
    manager: &ClaimManager,
    term_sum: u64,
    observation: &mut Option<(u64, Instant)>,
) -> Result<()> {
    let member = &manager.member;
    let hold = member.get_map().extension.loss_hold;
    if hold.replaced_term_sum < term_sum {
        tiermem_backup::replace_all_backups(&manager.replicas).await?;
        let replacement_time_us = member.get_unix_time_us();
        let hold = LossHold { replaced_term_sum: term_sum, replacement_time_us, ..hold };
        return record_progress(manager, hold).await;
    }
    let retention = member.policy.get_config().compute_backup_retention();
    let end_us = hold.replacement_time_us.saturating_add(retention.as_micros() as u64);
    observation.take_if(|(observed_sum, _)| *observed_sum != term_sum);
    // The monotonic clock also ends a hold that began, or runs, under a wrong cluster time.
    if observation.get_or_insert((term_sum, Instant::now())).1.elapsed() >= retention
        || member.clock.get_confirmed_time_us().is_some_and(|now_us| now_us >= end_us)
    {
        release_hold(manager, term_sum).await?;
    }
    Ok(())
}

async fn release_hold(manager: &ClaimManager, released_term_sum: u64) -> Result<()> {
    record_progress(manager, LossHold { released_term_sum, ..LossHold::default() }).await
}

async fn record_progress(manager: &ClaimManager, hold: LossHold) -> Result<()> {
    tiermem_replica::submit(&manager.replicas, Command::AdvanceLossHold(hold)).await.map(drop)
}
