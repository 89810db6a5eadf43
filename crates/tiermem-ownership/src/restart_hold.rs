//! Ends the hold on pack deletions that follows a start of the whole cluster.
//!
//! During that hold, the cluster may be an identical snapshot whose original is stopped, or have a
//! copy that has not run yet. Neither has a claim that this cluster could notice.

use tiermem_member::get_ownership;
use tokio::time::sleep;

use crate::claims::CHECK_INTERVAL;
use crate::holds::HoldTimer;
use crate::{ClaimManager, OwnershipCall, call_control_leader};

pub(crate) const HOLD_CAUSE: &str =
    "no pack is deleted for erasure.restart_hold after a start of all nodes";
pub(crate) const HOLD_REMEDY: &str =
    "wait; or, unless this cluster is a snapshot or has been copied, run `tiermem erase`";

pub(crate) async fn run_restart_hold(manager: &ClaimManager) {
    let (member, mut timer) = (&manager.member, HoldTimer::default());
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(start_us) = get_ownership(&member.get_map()).restart_hold_start_us else {
            continue;
        };
        let duration = member.policy.get_config().erasure.compute_restart_hold();
        if manager.store.erasure.has_call_during_hold(member)
            || manager.replicas.is_control_leader()
                && timer.has_elapsed(member, start_us, duration).await
        {
            let _ = call_control_leader(manager, OwnershipCall::EndRestartHold).await;
        }
    }
}
