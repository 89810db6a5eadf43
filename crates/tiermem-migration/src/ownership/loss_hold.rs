//! Ends the hold on deletions in the archive that follows an accepted loss or a restore.
//!
//! No row names the backups of the dropped entries, or pins their packs. They may belong to any shard,
//! to a dropped one or to the map, so the whole cluster deletes nothing until their retention has ended.
//! At cluster version 4, each boot has its own hold.

use std::sync::Arc;
use std::time::Duration;

use tiermem_control::{Command, LossHold};
use tiermem_proto::Result;
use tokio::time::{Instant, sleep, timeout};

use super::claims::CHECK_INTERVAL;
use super::{ClaimManager, has_version_5};

pub(super) const HOLD_CAUSE: &str =
    "no pack is deleted for backup.retention after an accepted loss or a restore";
/// An archive that keeps refusing uploads as full for this time ends the hold.
const MAX_FULL_DURATION: Duration = Duration::from_secs(90);
const CAPACITY_PROBE_INTERVAL: Duration = Duration::from_secs(8);

/// What this boot has seen of the hold with `term_sum`.
struct Observation {
    term_sum: u64,
    /// When this boot began to wait for the replacement.
    start_time: Instant,
    /// When it first saw that the retention had begun.
    replacement_time: Option<Instant>,
}

pub(super) async fn run_loss_hold(manager: Arc<ClaimManager>) {
    let end_after_retention = async {
        let mut observation: Option<Observation> = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(term_sum) = manager.member.cluster.find_held_term_sum()
                && (manager.replicas.is_control_leader() || !has_version_5(&manager))
            {
                observation.take_if(|observation| observation.term_sum != term_sum);
                let observation = observation.get_or_insert(Observation {
                    term_sum,
                    start_time: Instant::now(),
                    replacement_time: None,
                });
                if let Err(error) = advance_hold(&manager, observation).await {
                    tracing::debug!(%error, "cannot replace the backups that a loss has dropped");
                }
            }
        }
    };
    let end_for_erasure = async {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(term_sum) = manager.member.cluster.find_held_term_sum()
                && manager.store.erasure.has_recent_call()
            {
                let _ = release_hold(&manager, term_sum).await;
            }
        }
    };
    futures::future::join3(end_after_retention, end_for_erasure, run_capacity_probes(&manager))
        .await;
}

/// Ends the hold if the archive stays full. This node may upload no pack between two refusals, so only
/// probes distinguish one long period of a full archive from several brief ones.
async fn run_capacity_probes(manager: &ClaimManager) {
    let (packs, mut may_have_probe) = (&manager.store.packs, false);
    loop {
        sleep(CAPACITY_PROBE_INTERVAL).await;
        if let Some(term_sum) = manager.member.cluster.find_held_term_sum()
            && let Some(refused_bytes) = packs.get_health().get_min_refused_bytes()
        {
            may_have_probe = true;
            let is_full = packs.upload_capacity_probe(refused_bytes).await;
            if is_full && packs.get_health().get_full_duration() >= MAX_FULL_DURATION {
                let _ = release_hold(manager, term_sum).await;
            }
        }
        may_have_probe = may_have_probe && packs.delete_capacity_probe().await.is_err();
    }
}

/// Has all shards backed up, or releases the hold if the retention has ended since then. At cluster version 4,
/// the retention begins once the lost nodes are replaced.
async fn advance_hold(manager: &ClaimManager, observation: &mut Observation) -> Result<()> {
    let (member, term_sum) = (&manager.member, observation.term_sum);
    let has_stored_hold = has_version_5(manager);
    let (map, config) = (member.get_map(), member.policy.get_config());
    let (hold, retention) = (map.extension.loss_hold, config.compute_backup_retention());
    // A shard may never get a leader again, and the others must still meet `erasure.deadline`.
    let remaining_time =
        (config.erasure.deadline / 8).saturating_sub(observation.start_time.elapsed());
    if !has_stored_hold {
        let is_replaced = member
            .cluster
            .get_lost_nodes()
            .iter()
            .all(|(id, is_accepted)| !is_accepted || map.is_node_replaced(*id));
        if !is_replaced && !remaining_time.is_zero() {
            return Ok(());
        }
    } else if hold.replaced_term_sum < term_sum {
        let replacement = tiermem_backup::replace_all_backups(&manager.replicas);
        timeout(remaining_time, replacement).await.unwrap_or(Ok(()))?;
        let replacement_time_us = member.clock.estimate_bounds()?.latest_us;
        let hold = LossHold { replaced_term_sum: term_sum, replacement_time_us, ..hold };
        return record_progress(manager, hold).await;
    }
    let end_us = hold.replacement_time_us.saturating_add(retention.as_micros() as u64);
    // The monotonic clock also ends a hold that began, or runs, under a wrong cluster time.
    if observation.replacement_time.get_or_insert_with(Instant::now).elapsed() >= retention
        || has_stored_hold
            && member.clock.get_last_bounds().is_ok_and(|now| now.earliest_us >= end_us)
    {
        release_hold(manager, term_sum).await?;
    }
    Ok(())
}

async fn release_hold(manager: &ClaimManager, released_term_sum: u64) -> Result<()> {
    if !has_version_5(manager) {
        manager.member.cluster.release_hold_locally(released_term_sum);
        return Ok(());
    }
    record_progress(manager, LossHold { released_term_sum, ..LossHold::default() }).await
}

async fn record_progress(manager: &ClaimManager, hold: LossHold) -> Result<()> {
    tiermem_replica::submit(&manager.replicas, Command::AdvanceLossHold(hold)).await.map(drop)
}
