//! The rules that the two holds on deletions in the archive share; see `restart_hold` and `loss_hold`.
//!
//! Invariant: only its duration or an operator ends a hold. The duration counts from the latest possible
//! cluster time at its start to the earliest possible one at its end, so two wrong clocks cannot shorten
//! it. A full archive ends no hold, although only deletions can make space in it.

use std::sync::Arc;
use std::time::Duration;

use tiermem_member::{Member, Warning, get_ownership};
use tiermem_shard::erasure::{ErasureRecord, get_erasure};
use tiermem_storage::StorageError;
use tiermem_storage::pack::ArchiveOperation;
use tokio::time::sleep;

use crate::claims::CHECK_INTERVAL;
use crate::{ClaimManager, loss_hold, restart_hold};

/// Ends the holds in time or for `Admin.Erase`, and reports what they delay.
pub(crate) async fn run_holds(manager: Arc<ClaimManager>) {
    let run_warning_updates = async {
        loop {
            sleep(CHECK_INTERVAL).await;
            update_warnings(&manager);
        }
    };
    let (restart_hold, loss_hold) =
        (restart_hold::run_restart_hold(&manager), loss_hold::run_loss_hold(&manager));
    futures::future::join3(restart_hold, loss_hold, run_warning_updates).await;
}

/// Measures the duration of a hold in the cluster time.
#[derive(Default)]
pub(crate) struct HoldTimer {
    /// The start of the measured hold according to the map.
    stored_start_us: u64,
    /// That start, or the lowest upper bound of a time at which this boot has seen the hold. A start that
    /// wrong clocks have put into the future would otherwise hold erasure until then.
    start_us: u64,
}

impl HoldTimer {
    /// Whether a quorum of clocks confirms that the hold with `stored_start_us` has lasted for `duration`.
    pub async fn has_elapsed(
        &mut self,
        member: &Member,
        stored_start_us: u64,
        duration: Duration,
    ) -> bool {
        if self.stored_start_us != stored_start_us {
            *self = Self { stored_start_us, start_us: stored_start_us };
        }
        // The estimate needs no message, so an idle cluster samples its clocks only when they matter.
        let clock = &member.clock;
        let Ok(estimate) = clock.estimate_bounds() else { return false };
        if estimate.latest_us < self.start_us
            && let Ok(bounds) = clock.sample_bounds().await
        {
            self.start_us = self.start_us.min(bounds.latest_us);
        }
        let end_us = self.start_us.saturating_add(duration.as_micros() as u64);
        duration.is_zero()
            || estimate.earliest_us >= end_us
                && clock.fetch_recent_bounds().await.is_ok_and(|now| now.earliest_us >= end_us)
    }
}

/// The cause of the current hold, and the remedy for what it delays.
fn describe_hold(member: &Member) -> Option<(&'static str, &'static str)> {
    if get_ownership(&member.get_map()).restart_hold_start_us.is_some() {
        return Some((restart_hold::HOLD_CAUSE, restart_hold::HOLD_REMEDY));
    }
    member.cluster.find_held_term_sum().map(|_| (loss_hold::HOLD_CAUSE, loss_hold::HOLD_REMEDY))
}

fn update_warnings(manager: &ClaimManager) {
    let (warnings, hold) = (&manager.member.warnings, describe_hold(&manager.member));
    let update_warning = |code, symptom: &str, applies: fn(&ClaimManager) -> bool| match hold {
        Some((cause, remedy)) if applies(manager) => {
            warnings.set(Warning::new(code, format!("{symptom}, because {cause}"), remedy));
        }
        _ => warnings.clear(code),
    };
    let symptom = "erasure in the archive is behind its deadline";
    update_warning("erasure_held", symptom, has_overdue_erasure);
    let symptom = "the archive is full, and the cluster frees no space in it";
    update_warning("archive_space_held", symptom, has_refused_upload);
}

fn has_refused_upload(manager: &ClaimManager) -> bool {
    let write_failure = manager.store.packs.get_health().get_failure(ArchiveOperation::Write);
    matches!(write_failure, Some(StorageError::Full(_)))
}

fn has_overdue_erasure(manager: &ClaimManager) -> bool {
    let Some(now_us) = manager.member.get_confirmed_time_us() else { return false };
    let deadline_us = manager.member.policy.get_config().erasure.deadline.as_micros() as u64;
    let is_overdue = |erasure: ErasureRecord| {
        let start_us = erasure.archive_wait_start_us;
        start_us.is_some_and(|start_us| now_us.saturating_sub(start_us) > deadline_us)
    };
    manager.replicas.list_data_shards().iter().any(|shard| {
        shard.is_leading() && get_erasure(&shard.take_snapshot().rows).is_ok_and(is_overdue)
    })
}
