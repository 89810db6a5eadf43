//! Ends the hold on pack deletions that follows a start of the whole cluster.
//!
//! During that hold, the cluster may be an identical snapshot whose original is stopped, or have a
//! copy that has not run yet. Neither has a claim that this cluster could notice.

use std::sync::Arc;

use tiermem_member::{Warning, get_ownership};
use tiermem_shard::erasure::{ErasureRecord, get_erasure};
use tiermem_storage::StorageError;
use tiermem_storage::pack::ArchiveOperation;
use tokio::time::{Instant, sleep};

use super::claims::CHECK_INTERVAL;
use super::{ClaimManager, OwnershipCall, call_control_leader};

pub(super) const HOLD_CAUSE: &str =
    "no pack is deleted for erasure.restart_hold after a start of all nodes";
const WARNING_CODE: &str = "erasure_held";

pub(super) async fn run_restart_hold(manager: Arc<ClaimManager>) {
    let (member, mut observation_time) = (&manager.member, None);
    loop {
        sleep(CHECK_INTERVAL).await;
        update_warning(&manager);
        let Some(start_us) = get_ownership(&member.get_map()).restart_hold_start_us else {
            observation_time = None;
            continue;
        };
        let hold = member.policy.get_config().erasure.compute_restart_hold();
        let end_us = start_us.saturating_add(hold.as_micros() as u64);
        // The monotonic clock also ends a hold that began, or runs, under a wrong cluster time.
        let has_expired = observation_time.get_or_insert_with(Instant::now).elapsed() >= hold
            || member.clock.get_last_bounds().is_ok_and(|now| now.earliest_us >= end_us);
        if has_expired && manager.replicas.is_control_leader()
            || is_erasure_forced(&manager)
            || is_archive_full(&manager)
        {
            let _ = call_control_leader(&manager, OwnershipCall::EndRestartHold).await;
        }
    }
}

/// Reports an overdue erasure while this hold or that after an accepted loss delays it.
fn update_warning(manager: &ClaimManager) {
    let member = &manager.member;
    let (hold_cause, remedy) = if get_ownership(&member.get_map()).restart_hold_start_us.is_some() {
        (
            HOLD_CAUSE,
            "wait; or, unless this cluster is a snapshot or has been copied, run `tiermem erase`",
        )
    } else if member.cluster.find_held_term_sum().is_some() {
        (
            super::loss_hold::HOLD_CAUSE,
            "wait; or, unless you need the dropped writes, run `tiermem erase`",
        )
    } else {
        return member.warnings.clear(WARNING_CODE);
    };
    if list_led_erasures(manager).iter().any(|erasure| is_overdue(manager, erasure)) {
        let cause = format!("erasure in the archive is behind its deadline, because {hold_cause}");
        member.warnings.set(Warning::new(WARNING_CODE, cause, remedy));
    }
}

/// Only deletions make space in a full archive, and that must need no operator.
fn is_archive_full(manager: &ClaimManager) -> bool {
    let write_failure = manager.store.packs.get_health().get_failure(ArchiveOperation::Write);
    matches!(write_failure, Some(StorageError::Full(_)))
}

/// Whether `Admin.Erase` needs deletions in the archive, for a led shard or for a forgotten cluster.
fn is_erasure_forced(manager: &ClaimManager) -> bool {
    list_led_erasures(manager).iter().any(|erasure| erasure.forced_count > erasure.archive_count)
        || get_ownership(&manager.member.get_map()).last_foreign_shard > 0
            && manager.store.erasure.has_recent_call()
}

fn list_led_erasures(manager: &ClaimManager) -> Vec<ErasureRecord> {
    let shards = manager.replicas.list_data_shards().into_iter().filter(|shard| shard.is_leading());
    shards.filter_map(|shard| get_erasure(&shard.take_snapshot().rows).ok()).collect()
}

fn is_overdue(manager: &ClaimManager, erasure: &ErasureRecord) -> bool {
    let deadline_us = manager.member.policy.get_config().erasure.deadline.as_micros() as u64;
    let times = erasure.archive_wait_start_us.zip(manager.member.get_confirmed_time_us());
    times.is_some_and(|(start_us, now_us)| now_us.saturating_sub(start_us) > deadline_us)
}
