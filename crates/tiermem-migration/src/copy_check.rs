//! Checks that the archive still has the packs of a cluster that runs on copied directories.
//!
//! The original may have deleted some before this copy had a claim. The scrub would find them later,
//! so a copy is not healthy until its shards have compared their packs with a listing. An identical
//! snapshot looks like a restart, so each start of the whole cluster causes that check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_member::{Warning, get_ownership};
use tiermem_ownership::{
    CHECK_INTERVAL, MarkMissingPacks, SWEEP_TIMEOUT, TAKEOVER_DELAY, TICK_INTERVAL, confirm_claim,
};
use tiermem_proto::{NodeId, ShardId};
use tokio::time::{Instant, sleep};

use crate::Migrator;

const LOSS_PROBLEM_CODE: &str = "copy_incomplete";
/// An original of format 3 ignores claims, and can delete a pack at any time.
const MAX_UNCLAIMED_INTERVAL: Duration = Duration::from_secs(300);

impl Migrator {
    /// Starts the checks of the packs of a copy.
    pub fn start_copy_checks(self: &Arc<Self>) {
        self.member.tasks.spawn(run_copy_checks(self.clone()));
    }
}

/// Returns once each shard of this node is checked, or has a leader and another member that asks for it.
async fn run_first_check(migrator: &Migrator) {
    let (member, mut checked_shards) = (&migrator.member, BTreeSet::new());
    loop {
        let is_copy = get_ownership(&member.get_map()).is_copy;
        if is_copy && confirm_claim(&migrator.ownership).await.is_err() {
            sleep(CHECK_INTERVAL).await;
            continue;
        }
        let mut shards = migrator.replicas.list_data_shards();
        // The leader may change during the check, so the first running member asks for it.
        let is_running =
            |id: &&NodeId| **id == member.id || member.get_peer_health(**id).is_responsive;
        shards.retain(|shard| {
            let caller = shard.get_membership().members.keys().find(is_running).copied();
            !checked_shards.contains(&shard.id)
                && (caller == Some(member.id) || shard.get_leader().is_none())
        });
        if shards.is_empty() {
            return;
        }
        let checks =
            shards.iter().filter(|shard| shard.get_leader().is_some()).map(|shard| async {
                let call = MarkMissingPacks(shard.id);
                migrator
                    .replicas
                    .call_leader_within(shard.id, call, SWEEP_TIMEOUT)
                    .await
                    .map(|()| shard.id)
            });
        checked_shards.extend(join_all(Vec::from_iter(checks)).await.into_iter().flatten());
        let has_failure = migrator.store.packs.get_health().has_failure();
        // Only a known copy stays unhealthy while its archive fails.
        match has_failure && !is_copy {
            true => migrator.ownership.clear_pack_check_problem(),
            false => migrator.ownership.request_pack_check(),
        }
        sleep(if has_failure { CHECK_INTERVAL } else { TICK_INTERVAL }).await;
    }
}

/// Names the likely cause and the remedy while a shard that this node leads in a copy lacks data.
fn update_loss_problem(migrator: &Arc<Migrator>, is_copy: bool) {
    let lacks_data = is_copy
        && migrator.replicas.list_data_shards().iter().any(|shard| {
            let leadership = migrator.get_leadership(shard);
            leadership.is_ok_and(|leadership| !leadership.describe_damaged_packs().is_empty())
        });
    if !lacks_data {
        return migrator.member.warnings.clear(LOSS_PROBLEM_CODE);
    }
    let cause = "this cluster is a copy and lacks data; its original may have deleted packs before the \
                 copy first ran";
    let remedy = "stop the copy, and run `tiermem restore` on empty nodes, with --clone for a drill; run \
                  `tiermem archive hold` before you copy directories again";
    migrator.member.warnings.set(Warning::new(LOSS_PROBLEM_CODE, cause, remedy).mark_unhealthy());
}

async fn run_copy_checks(migrator: Arc<Migrator>) {
    let (member, start_time) = (&migrator.member, Instant::now());
    let mut next_check_times = BTreeMap::<ShardId, Instant>::new();
    loop {
        member.activity.sleep_until_tick(TICK_INTERVAL).await;
        if migrator.ownership.needs_pack_check() {
            run_first_check(&migrator).await;
            migrator.ownership.finish_pack_check();
        }
        let map = member.get_map();
        let ownership = get_ownership(&map);
        update_loss_problem(&migrator, ownership.is_copy && !map.is_clone());
        if !ownership.is_copy {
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
        for shard in migrator.replicas.list_data_shards() {
            let check_time =
                next_check_times.entry(shard.id).or_insert(Instant::now() + TAKEOVER_DELAY);
            if *check_time <= Instant::now()
                && let Ok(leadership) = migrator.get_leadership(&shard)
            {
                match leadership.compare_packs_with_listing().await {
                    Ok(()) => *check_time = Instant::now() + interval,
                    Err(_) => sleep(CHECK_INTERVAL).await,
                }
            }
        }
    }
}
