//! Checks that the archive still has the packs of a cluster that runs on copied directories.
//!
//! The original may have deleted some before this copy had a claim. The scrub would find them later,
//! so a new copy is not healthy until its shards have compared their packs with a listing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tiermem_member::{Warning, get_ownership};
use tiermem_proto::ShardId;
use tokio::time::{Instant, sleep};

use super::claims::{CHECK_INTERVAL, TAKEOVER_DELAY};
use super::{TICK_INTERVAL, confirm_claim};
use crate::Migrator;

const PROBLEM_CODE: &str = "copy_unverified";
/// An original of format 3 ignores claims, and can delete a pack at any time.
const MAX_UNCLAIMED_INTERVAL: Duration = Duration::from_secs(300);

/// The problem of a node that has just recognized its cluster as a copy.
pub(super) fn create_problem() -> Warning {
    let cause = "this cluster runs on copied directories, and has not checked yet that the archive \
                 still has its packs";
    Warning::new(PROBLEM_CODE, cause, "wait; if it lasts, restore access to the archive")
        .mark_unhealthy()
}

impl Migrator {
    /// Starts the checks of the packs of a copy.
    pub fn start_copy_checks(self: &Arc<Self>) {
        self.member.tasks.spawn(run_copy_checks(self.clone()));
    }
}

async fn run_copy_checks(migrator: Arc<Migrator>) {
    let (member, start_time) = (&migrator.member, Instant::now());
    let mut next_check_times = BTreeMap::<ShardId, Instant>::new();
    let mut is_verified = false;
    loop {
        member.activity.sleep_until_tick(TICK_INTERVAL).await;
        if is_verified {
            member.warnings.clear(PROBLEM_CODE);
        }
        let (map, history) = (member.get_map(), &member.cluster.history);
        let ownership = get_ownership(&map);
        if !(ownership.is_copy || history.is_new_copy(&map) && !is_verified) {
            continue;
        }
        if confirm_claim(&migrator.ownership).await.is_err() {
            sleep(CHECK_INTERVAL).await;
            continue;
        }
        // The intervals double. The second listing finds the deletions that the original had begun.
        let max_interval = match ownership.foreign_claims.is_empty() {
            true => MAX_UNCLAIMED_INTERVAL,
            false => Duration::MAX,
        };
        let interval = start_time.elapsed().clamp(TAKEOVER_DELAY, max_interval);
        let mut is_complete = true;
        for shard in migrator.replicas.list_data_shards() {
            let leader = shard.get_leader();
            if next_check_times.get(&shard.id).is_none_or(|time| *time <= Instant::now())
                && let Ok(leadership) = migrator.get_leadership(&shard)
            {
                match leadership.compare_packs_with_listing().await {
                    Ok(()) => drop(next_check_times.insert(shard.id, Instant::now() + interval)),
                    Err(_) => sleep(CHECK_INTERVAL).await,
                }
            }
            is_complete &= next_check_times.contains_key(&shard.id)
                || leader.is_some_and(|leader| leader != member.id);
        }
        is_verified |= is_complete;
    }
}
