//! Explicit moves. They fence automatic migrations, and are exempt from damping.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_placement::Job;
use tiermem_placement::dram::{FULL_LOAD_ROW_COUNT, select_all_payloads};
use tiermem_proto::{AgingTime, Error, ErrorKind, GroupKey, Result, Tier};
use tiermem_shard::{Command, DurableTier, GroupRecord, Target};

use crate::description::create_absent_group_error;
use crate::dram_targets::{LoadedVersions, TargetManager};
use crate::touches::SuspendedTouches;

const MAX_FAILURE_COUNT: u32 = 5;
/// The pause while a repair or another move has the group. It grows with each failure.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The call of a client that waits for a migration.
struct PendingMove {
    group: GroupKey,
    tier: DurableTier,
    request_time: AgingTime,
    is_complete: AtomicBool,
}

/// The running calls of one shard. A group has one migration at a time, so a migration completes
/// all calls for its group and tier that precede its plan. Otherwise each would repeat it.
#[derive(Default)]
pub(crate) struct PendingMoves(Mutex<Vec<Weak<PendingMove>>>);

impl PendingMoves {
    /// The call is pending until the result is dropped.
    fn register_call(&self, call: PendingMove) -> Arc<PendingMove> {
        let (call, mut calls) = (Arc::new(call), self.0.lock());
        calls.retain(|call| call.strong_count() > 0);
        calls.push(Arc::downgrade(&call));
        call
    }

    /// Lists the pending calls with the group and the tier of `call`, including itself.
    fn list_equal_calls(&self, call: &PendingMove) -> Vec<Arc<PendingMove>> {
        let calls = self.0.lock();
        let pending = calls.iter().filter_map(Weak::upgrade);
        pending.filter(|other| other.tier == call.tier && other.group == call.group).collect()
    }
}

/// Refuses a move to a slower tier than an object of the group is pinned to.
fn check_pins(group: &GroupKey, record: &GroupRecord, tier: Tier) -> Result<()> {
    let requirement = record.placement.requirement;
    let pinned_tier = match tier {
        Tier::Nvme | Tier::Archive if requirement.get_target() == Some(Target::PinDram) => "DRAM",
        Tier::Archive if requirement.has_local_pin => "NVMe",
        _ => return Ok(()),
    };
    let message = format!("cannot move {group:?} to tier {tier:?}: it is pinned to {pinned_tier}");
    Err(Error::new(ErrorKind::Conflict, message))
}

impl TargetManager {
    pub(crate) async fn move_group(&self, group: &GroupKey, tier: Tier) -> Result<()> {
        if tier == Tier::Archive && !self.engine.take_view()?.policy.is_archive_durable() {
            let message = format!(
                "cannot move {group:?} to the archive: archive.durable is false, so the loss of \
                 one machine would lose the group"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        }
        self.engine.refresh_targets(group).await?;
        self.engine.wait_for_payload_targets(group).await?;
        // No touch from before the request may be persisted after it and end the hold.
        let suspended_touches = SuspendedTouches::new(&self.engine, group);
        drop(self.engine.touches.flush_lock.lock().await);
        let request_time = self.engine.member.get_aging_time();
        let durable_tier =
            if tier == Tier::Archive { DurableTier::Archive } else { DurableTier::Nvme };
        let call = self.pending_moves.register_call(PendingMove {
            group: group.clone(),
            tier: durable_tier,
            request_time,
            is_complete: false.into(),
        });
        let mut failure_count = 0;
        while !call.is_complete.load(Ordering::Acquire) {
            let served_calls = self.pending_moves.list_equal_calls(&call);
            let request_time =
                served_calls.iter().map(|call| call.request_time).fold(request_time, Ord::max);
            let job = {
                let rows = self.engine.shard.take_snapshot().rows;
                let record = self
                    .engine
                    .get_group(&rows, group)?
                    .ok_or_else(|| create_absent_group_error(group))?;
                check_pins(group, &record, tier)?;
                if tier == Tier::Dram {
                    self.check_dram_capacity(group, &record)?;
                }
                self.engine.member.check_index(Job::plan_move(
                    &rows,
                    group,
                    &record,
                    durable_tier,
                    request_time,
                ))?
            };
            let remainder = self.attempt_runner.run_batch(vec![job]).await;
            if remainder.is_empty() {
                for served_call in served_calls {
                    served_call.is_complete.store(true, Ordering::Release);
                }
                break;
            }
            failure_count += remainder.failed_count as u32;
            match remainder.error {
                Some(error)
                    if matches!(error.kind(), ErrorKind::TierFull | ErrorKind::NotLeader) =>
                {
                    return Err(error);
                }
                // A move is idempotent, so the client may retry even after an unknown outcome.
                error if failure_count >= MAX_FAILURE_COUNT => {
                    let cause =
                        error.map_or("the attempt was refused".into(), |error| error.message);
                    let message = format!("cannot move {group:?} to tier {tier:?}: {cause}");
                    return Err(Error::unavailable(message));
                }
                _ => tokio::time::sleep(POLL_INTERVAL * (1 << failure_count)).await,
            }
        }
        suspended_touches.discard();
        if tier == Tier::Dram {
            return self.hold_in_dram(group).await;
        }
        let _loaded = self.dram_targets.lock().await;
        let record = self.engine.get_group(&self.engine.shard.take_snapshot().rows, group)?;
        if record.is_some_and(|record| record.placement.has_dram_hold) {
            self.set_dram_hold(group, false).await?;
        }
        self.engine.store.dram.evict_group(group);
        Ok(())
    }

    fn check_dram_capacity(&self, group: &GroupKey, record: &GroupRecord) -> Result<()> {
        if record.estimate_stored_bytes() < self.engine.member.config.dram.capacity.as_u64() {
            return Ok(());
        }
        Err(self.create_dram_full_error(group, record.estimate_stored_bytes()))
    }

    fn create_dram_full_error(&self, group: &GroupKey, required_bytes: u64) -> Error {
        let message = format!(
            "the DRAM tier is full: group {group:?} has required_bytes={required_bytes}, \
             capacity_bytes={}",
            self.engine.member.config.dram.capacity.as_u64()
        );
        Error::new(ErrorKind::TierFull, message)
    }

    /// The group then stays in DRAM until a touch or an eviction for capacity.
    async fn hold_in_dram(&self, group: &GroupKey) -> Result<()> {
        let required_bytes = self.load_held_group(group).await?;
        let mut loaded = self.dram_targets.lock().await;
        if !self.retain_held_group(&mut loaded, group) {
            return Err(self.create_dram_full_error(group, required_bytes));
        }
        self.set_dram_hold(group, true).await?;
        // After a split, the entry has not reached the new owner.
        if self.engine.shard.owns(group.as_bytes()) { Ok(()) } else { Err(Error::not_leader(None)) }
    }

    /// Loads the newest payloads of `group`, and returns their size.
    pub(crate) async fn load_held_group(&self, group: &GroupKey) -> Result<u64> {
        let rows = self.promoter.list_newest_payloads(group, FULL_LOAD_ROW_COUNT)?;
        let selected = select_all_payloads(rows, self.engine.member.config.dram.capacity.as_u64());
        let required_bytes = selected.iter().map(|(_, payload)| u64::from(payload.size)).sum();
        let missing = self.promoter.list_missing_payloads(group, selected);
        self.promoter.load_into_dram(group, missing, self.engine.member.get_aging_time()).await?;
        Ok(required_bytes)
    }

    /// Exempts `group` from idle eviction until `dram_targets` finds that its hold has ended.
    /// Returns whether it fits.
    pub(crate) fn retain_held_group(&self, loaded: &mut LoadedVersions, group: &GroupKey) -> bool {
        let dram = &self.engine.store.dram;
        loaded.entry(group.clone()).or_default();
        dram.mark_resident(group, self.engine.member.get_aging_time());
        dram.retain_until(group, AgingTime::NEVER);
        dram.is_resident(group)
    }

    pub(crate) async fn set_dram_hold(&self, group: &GroupKey, is_held: bool) -> Result<()> {
        self.engine
            .shard
            .propose(&Command::SetDramHold { group: group.clone(), is_held })
            .await
            .map(drop)
    }
}
