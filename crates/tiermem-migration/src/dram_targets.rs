//! Keeps the groups in DRAM whose target needs it at every idle time, or that a move holds there.
//!
//! DRAM residency is local to the leader, but the shard indexes these groups, so a new leader loads
//! them without a touch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tiermem_placement::dram::{
    FULL_LOAD_ROW_COUNT, compute_group_limit, compute_reservation_limit, estimate_dram_bytes,
    estimate_payload_bytes, list_target_payloads, needs_only_objects, select_all_payloads,
};
use tiermem_placement::reconciler::{Event, TaskReport};
use tiermem_proto::{AgingTime, GroupKey, Result};
use tiermem_shard::{NVME_LATENCY, Target, query};

use crate::attempt::AttemptRunner;
use crate::engine::{Engine, PAGE_LENGTH};
use crate::moves::PendingMoves;
use crate::promotion::Promoter;

/// Bounds the CPU share of a pass over many groups.
const PAGE_DELAY: Duration = Duration::from_millis(20);

/// The groups with a reservation or a hold, each with the version and the count of target changes
/// up to which it has been loaded, or with zeros.
pub(crate) type LoadedVersions = BTreeMap<GroupKey, (u64, u64)>;

/// Serves the pins, explicit moves and DRAM targets of one led shard.
pub(crate) struct TargetManager {
    pub engine: Arc<Engine>,
    pub attempt_runner: Arc<AttemptRunner>,
    pub promoter: Arc<Promoter>,
    /// Locked while reservations of DRAM are checked or changed.
    pub dram_targets: tokio::sync::Mutex<LoadedVersions>,
    pub pending_moves: PendingMoves,
}

impl TargetManager {
    pub fn new(
        engine: Arc<Engine>,
        attempt_runner: Arc<AttemptRunner>,
        promoter: Arc<Promoter>,
    ) -> Self {
        Self {
            dram_targets: Default::default(),
            pending_moves: Default::default(),
            engine,
            attempt_runner,
            promoter,
        }
    }

    pub(crate) async fn reconcile_dram_targets(&self) -> Result<TaskReport> {
        let mut unlisted: BTreeSet<_> = self.dram_targets.lock().await.keys().cloned().collect();
        let (mut cursor, mut report) = (None, TaskReport::DONE);
        loop {
            let rows = self.engine.shard.take_snapshot().rows;
            let page = query::list_dram_groups(&rows, cursor.as_ref(), PAGE_LENGTH);
            drop(rows);
            let mut groups = self.engine.member.check_index(page)?;
            cursor = groups.get(PAGE_LENGTH - 1).cloned();
            for group in &groups {
                unlisted.remove(group);
                // An eviction removes a group, and frees the space for which another may wait.
                report = report.run_on(Event::Dram);
            }
            if cursor.is_none() {
                groups.extend(std::mem::take(&mut unlisted));
            }
            if !self.reconcile_dram_groups(&mut *self.dram_targets.lock().await, groups).await {
                report = TaskReport::FAILED;
            }
            if cursor.is_none() {
                return Ok(report);
            }
            tokio::time::sleep(PAGE_DELAY).await;
        }
    }

    /// Reserves and loads, or releases, each group. Returns whether all loads have succeeded.
    pub(crate) async fn reconcile_dram_groups(
        &self,
        loaded: &mut LoadedVersions,
        groups: Vec<GroupKey>,
    ) -> bool {
        let mut has_succeeded = true;
        for group in groups {
            if let Err(error) = self.reconcile_dram_group(loaded, &group).await {
                tracing::debug!(?group, %error, "a load for a DRAM target failed");
                has_succeeded = false;
            }
        }
        has_succeeded
    }

    /// Loads a held group once for each leader. An eviction for capacity ends the hold in DRAM.
    async fn reconcile_dram_hold(
        &self,
        loaded: &mut LoadedVersions,
        group: &GroupKey,
    ) -> Result<()> {
        if !loaded.contains_key(group) {
            self.load_held_group(group).await?;
            self.retain_held_group(loaded, group);
        }
        match self.engine.store.dram.is_resident(group) {
            true => Ok(()),
            false => self.set_dram_hold(group, false).await,
        }
    }

    /// Evicts a group that this shard no longer has, unless the child of a split has loaded it on
    /// this node. The child would take the eviction for a lack of capacity, and end the hold.
    async fn release_absent_group(&self, group: &GroupKey) {
        let child = {
            let leaderships = self.engine.migrator.leaderships.read();
            let later =
                leaderships.range((Bound::Excluded(self.engine.shard.id), Bound::Unbounded));
            let mut managers = later.map(|(_, leadership)| &leadership.components.target_manager);
            match managers.find(|manager| manager.engine.shard.owns(group.as_bytes())) {
                Some(child) => child.clone(),
                // No engine starts and loads the group while `leaderships` is locked.
                None => return self.engine.store.dram.evict_group(group),
            }
        };
        let loaded = child.dram_targets.lock().await;
        if !loaded.contains_key(group) {
            self.engine.store.dram.evict_group(group);
        }
    }

    async fn reconcile_dram_group(
        &self,
        loaded: &mut LoadedVersions,
        group: &GroupKey,
    ) -> Result<()> {
        let (dram, now) = (&self.engine.store.dram, self.engine.member.get_aging_time());
        let Some(record) = self.engine.get_group(&self.engine.shard.take_snapshot().rows, group)?
        else {
            loaded.remove(group);
            self.release_absent_group(group).await;
            return Ok(());
        };
        let placement = &record.placement;
        let is_pin = placement.requirement.get_target() == Some(Target::PinDram);
        if !placement.requirement.needs_dram() || (placement.hold_time.is_some() && !is_pin) {
            dram.unpin_group(group, placement.last_access_time);
            if placement.is_held_in_dram() {
                return self.reconcile_dram_hold(loaded, group).await;
            }
            loaded.remove(group);
            dram.retain_until(group, AgingTime::default());
            return Ok(());
        }
        let is_intact = dram.get_reservation(group) > 0 && dram.is_resident(group);
        let loaded_version = loaded.get(group).copied().filter(|_| is_intact).unwrap_or_default();
        let policy = self.engine.policy.lock().clone();
        let loads_objects = needs_only_objects(&record, &policy);
        let change_count =
            if loads_objects { record.extension.parts.target_change_count } else { 0 };
        let version = (record.version, change_count);
        if loaded_version == version {
            return Ok(());
        }
        let capacity_bytes = self.engine.member.config.dram.capacity.as_u64();
        let rows = self.engine.shard.take_snapshot().rows;
        let (mut payloads, bytes) = if loads_objects {
            let payloads =
                self.engine.member.check_index(list_target_payloads(&rows, group, &record))?;
            let bytes = estimate_payload_bytes(&payloads);
            (payloads, bytes)
        } else {
            let known_version = if loaded_version.1 == 0 { loaded_version.0 } else { 0 };
            let min_version = record.created_version.max(known_version + 1);
            let newest =
                query::list_newest_payloads(&rows, group, min_version, FULL_LOAD_ROW_COUNT);
            (self.engine.member.check_index(newest)?, estimate_dram_bytes(&record))
        };
        drop(rows);
        let bytes = bytes.min(compute_group_limit(capacity_bytes)).max(1);
        let limit_bytes = compute_reservation_limit(capacity_bytes, is_pin);
        // A group that has grown beyond the limit keeps its earlier reservation.
        if !dram.pin_group(group, bytes, limit_bytes, now) && !is_intact {
            return Ok(());
        }
        loaded.insert(group.clone(), loaded_version);
        payloads.retain(|(_, payload)| {
            payload.extension.target.is_none_or(|own| own.get_latency() < NVME_LATENCY)
        });
        // A promotion ends by removing large blobs from DRAM, so the load must follow it.
        if record.lacks_local_copies()
            || payloads.iter().any(|(_, payload)| payload.is_cold())
            || self.engine.migrator.space.promoting_bytes.load(Relaxed) > 0
                && self.engine.claims.lock().contains(group)
        {
            return Ok(());
        }
        let selected = select_all_payloads(payloads, capacity_bytes);
        self.promoter
            .load_into_dram(group, self.promoter.list_missing_payloads(group, selected), now)
            .await?;
        dram.mark_resident(group, now);
        loaded.insert(group.clone(), version);
        tokio::task::yield_now().await;
        Ok(())
    }
}
