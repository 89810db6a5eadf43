//! Ends the hold on deletions in the archive that follows an accepted loss or a restore.
//!
//! No row names the backups of the dropped entries, or pins their packs. They may belong to any shard,
//! to a dropped one or to the map, so the whole cluster deletes nothing until their retention has ended.
//! At cluster version 4, each boot has its own hold.

use tiermem_control::{Command, LossHold};
use tiermem_proto::Result;
use tiermem_proto::codec::version::Feature;
use tokio::time::{Instant, sleep, timeout};

use crate::claims::CHECK_INTERVAL;
use crate::holds::HoldTimer;
use crate::{ClaimManager, supports_feature};

pub(crate) const HOLD_CAUSE: &str =
    "no pack is deleted for backup.retention after an accepted loss or a restore";
pub(crate) const HOLD_REMEDY: &str =
    "wait; or, unless you need the dropped writes, run `tiermem erase`";

/// What this boot has seen of the hold with `term_sum`.
struct Observation {
    term_sum: u64,
    /// When this boot began to wait for the replacement.
    start_time: Instant,
    /// Measures the retention.
    timer: HoldTimer,
}

pub(crate) async fn run_loss_hold(manager: &ClaimManager) {
    let end_after_retention = async {
        let mut observation: Option<Observation> = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(term_sum) = manager.member.cluster.find_held_term_sum()
                && (manager.replicas.is_control_leader()
                    || !supports_feature(manager, Feature::LOSS_HOLDS))
            {
                observation.take_if(|observation| observation.term_sum != term_sum);
                let observation = observation.get_or_insert(Observation {
                    term_sum,
                    start_time: Instant::now(),
                    timer: HoldTimer::default(),
                });
                if let Err(error) = advance_hold(manager, observation).await {
                    tracing::debug!(%error, "cannot replace the backups that a loss has dropped");
                }
            }
        }
    };
    let end_for_erasure = async {
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Some(term_sum) = manager.member.cluster.find_held_term_sum()
                && manager.store.erasure.has_call_during_hold(&manager.member)
            {
                let _ = release_hold(manager, term_sum).await;
            }
        }
    };
    futures::future::join(end_after_retention, end_for_erasure).await;
}

/// Has all shards backed up, or releases the hold if the retention has ended since then. At cluster version 4,
/// the retention begins once the lost nodes are replaced.
async fn advance_hold(manager: &ClaimManager, observation: &mut Observation) -> Result<()> {
    let (member, term_sum) = (&manager.member, observation.term_sum);
    let (map, config) = (member.get_map(), member.policy.get_config());
    let (hold, retention) = (map.extension.loss_hold, config.compute_backup_retention());
    // A shard may never get a leader again, and the others must still meet `erasure.deadline`.
    let remaining_time =
        (config.erasure.deadline / 8).saturating_sub(observation.start_time.elapsed());
    let sample_start_us =
        async || member.clock.sample_bounds().await.map(|bounds| bounds.latest_us);
    let start_us = if !supports_feature(manager, Feature::LOSS_HOLDS) {
        let is_replaced = member
            .cluster
            .get_lost_nodes()
            .iter()
            .all(|(id, is_accepted)| !is_accepted || map.is_node_replaced(*id));
        if !is_replaced && !remaining_time.is_zero() {
            return Ok(());
        }
        // The map cannot store the start, so the timer counts from its first call.
        u64::MAX
    } else if hold.replaced_term_sum < term_sum {
        let replacement = tiermem_backup::replace_all_backups(&manager.replicas);
        timeout(remaining_time, replacement).await.unwrap_or(Ok(()))?;
        let replacement_time_us = sample_start_us().await?;
        let hold = LossHold { replaced_term_sum: term_sum, replacement_time_us, ..hold };
        return record_progress(manager, hold).await;
    } else if map.extension.restore_origin.is_some() && hold.is_from_restore_plan() {
        let hold = LossHold::for_restored_cluster(sample_start_us().await?);
        return record_progress(manager, hold).await;
    } else {
        hold.replacement_time_us
    };
    if observation.timer.has_elapsed(member, start_us, retention).await {
        release_hold(manager, term_sum).await?;
    }
    Ok(())
}

async fn release_hold(manager: &ClaimManager, released_term_sum: u64) -> Result<()> {
    if !supports_feature(manager, Feature::LOSS_HOLDS) {
        manager.member.cluster.release_hold_locally(released_term_sum);
        return Ok(());
    }
    record_progress(manager, LossHold { released_term_sum, ..LossHold::default() }).await
}

async fn record_progress(manager: &ClaimManager, hold: LossHold) -> Result<()> {
    tiermem_replica::submit(&manager.replicas, Command::AdvanceLossHold(hold)).await.map(drop)
}
