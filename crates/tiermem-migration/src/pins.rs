//! Admission of pins. A pin to a full tier is refused before it is proposed.

use std::collections::BTreeMap;

use tiermem_placement::dram::{
    compute_group_limit, compute_reservation_limit, estimate_dram_bytes, estimate_payload_bytes,
    list_target_payloads,
};
use tiermem_placement::space::Pressure;
use tiermem_placement::{Job, PACK_BYTES};
use tiermem_proto::{Error, ErrorKind, GroupKey, Result};
use tiermem_shard::{GroupRecord, NVME_LATENCY, OverrideAddress, Target, parts, query};

use crate::dram_targets::TargetManager;
use crate::engine::PAGE_LENGTH;
use crate::leadership::Leadership;
use crate::pending_pins::PendingPinId;

/// A pin to the archive uploads up to this much first, which shows whether the archive is full.
const PROBE_BYTES: u64 = 2 * PACK_BYTES;

impl Leadership {
    /// Runs `propose`, which sets `target` at `address`, unless that is a pin to a full tier. The
    /// caller holds the [`crate::PendingPinGuard`] of `pin_id`.
    pub async fn admit_target(
        &self,
        pin_id: PendingPinId,
        address: &OverrideAddress,
        target: Option<Target>,
        propose: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut reservation = None;
        let check = async {
            let loaded = match target {
                Some(Target::PinDram) => {
                    Some(self.components.target_manager.dram_targets.lock().await)
                }
                _ => None,
            };
            reservation = loaded.zip(Some(
                self.components.target_manager.check_space(pin_id, address, target, 0).await?.0,
            ));
            Ok(())
        };
        self.tasks.bind(check).await.unwrap_or_else(|| Err(Error::not_leader(None)))?;
        propose.await?;
        // The next pin must see these reservations.
        if let Some((mut loaded, groups)) = reservation {
            self.tasks
                .bind(self.components.target_manager.reconcile_dram_groups(&mut loaded, groups))
                .await;
        }
        Ok(())
    }

    /// Fails if `target` at `address` is a pin to a full tier, given that other shards of this node
    /// need `planned_bytes` of DRAM for it. Returns the DRAM that this shard needs.
    pub async fn check_target(
        &self,
        pin_id: PendingPinId,
        address: &OverrideAddress,
        target: Target,
        planned_bytes: u64,
    ) -> Result<u64> {
        let check = self.tasks.bind(self.components.target_manager.check_space(
            pin_id,
            address,
            Some(target),
            planned_bytes,
        ));
        Ok(check.await.unwrap_or_else(|| Err(Error::not_leader(None)))?.1)
    }
}

fn create_full_error(tier_name: &str, detail: std::fmt::Arguments<'_>) -> Error {
    Error::new(ErrorKind::TierFull, format!("cannot pin: the {tier_name} tier is full: {detail}"))
}

impl TargetManager {
    /// Visits the groups to which a target at `address` applies.
    async fn visit_affected_groups(
        &self,
        address: &OverrideAddress,
        mut visit: impl FnMut(GroupKey, GroupRecord),
    ) -> Result<()> {
        let is_namespace = matches!(address, OverrideAddress::Namespace { .. });
        let prefix = address.encode_prefix();
        let visit_affected = |group, record: GroupRecord| {
            if !is_namespace || record.overrides.own.target.is_none() {
                visit(group, record);
            }
        };
        self.engine.visit_groups(&prefix, visit_affected).await
    }

    /// Reserves DRAM for the groups that a pin at `address` covers, so that the next pin sees them.
    pub(crate) async fn reserve_pinned_groups(&self, address: &OverrideAddress) -> Result<()> {
        let mut groups = Vec::new();
        self.visit_affected_groups(address, |group, _| groups.push(group)).await?;
        self.reconcile_dram_groups(&mut *self.dram_targets.lock().await, groups).await;
        Ok(())
    }

    /// The size of the object that `address` names, if it names one.
    fn get_object_size(&self, address: &OverrideAddress) -> Result<Option<u64>> {
        let OverrideAddress::Object(group, name) = address else { return Ok(None) };
        self.engine.member.check_index(parts::get_object_size(
            &self.engine.shard.take_snapshot().rows,
            group,
            name,
        ))
    }

    /// The DRAM that a group needs for the object at `address` and for its other pinned objects.
    fn estimate_object_pin(&self, address: &OverrideAddress) -> Result<Option<u64>> {
        let OverrideAddress::Object(group, _) = address else { return Ok(None) };
        let rows = self.engine.shard.take_snapshot().rows;
        let Some(record) = self.engine.get_group(&rows, group)? else { return Ok(None) };
        let pinned = self.engine.member.check_index(list_target_payloads(&rows, group, &record))?;
        let target = self
            .engine
            .member
            .check_index(query::get_overrides(&rows, address))?
            .and_then(|o| o.target);
        let added_bytes = match target.is_some_and(|target| target.get_latency() < NVME_LATENCY) {
            true => 0,
            false => self.get_object_size(address)?.unwrap_or(0),
        };
        Ok(Some(estimate_payload_bytes(&pinned) + added_bytes))
    }

    /// Returns the groups to load into DRAM, and the bytes that they add there.
    async fn check_space(
        &self,
        pin_id: PendingPinId,
        address: &OverrideAddress,
        target: Option<Target>,
        planned_bytes: u64,
    ) -> Result<(Vec<GroupKey>, u64)> {
        let mut loads = Default::default();
        match target {
            Some(Target::PinDram) => {
                loads = self.check_dram_space(pin_id, address, planned_bytes).await?;
                self.check_nvme_space(address, false).await?;
            }
            Some(Target::PinNvme) => self.check_nvme_space(address, true).await?,
            Some(Target::PinArchive) => self.check_archive_space(address).await?,
            Some(Target::Latency(_)) | None => {}
        }
        Ok(loads)
    }

    async fn check_dram_space(
        &self,
        pin_id: PendingPinId,
        address: &OverrideAddress,
        planned_bytes: u64,
    ) -> Result<(Vec<GroupKey>, u64)> {
        let (dram, capacity_bytes) =
            (&self.engine.store.dram, self.engine.member.config.dram.capacity.as_u64());
        let max_bytes = compute_reservation_limit(capacity_bytes, true);
        let object_bytes = self.estimate_object_pin(address)?;
        let (mut groups, mut required_bytes, mut largest_bytes) = (BTreeMap::new(), 0, 0);
        let add_group = |group, record: GroupRecord| {
            let bytes = estimate_dram_bytes(&record).min(object_bytes.unwrap_or(u64::MAX));
            largest_bytes = bytes.max(largest_bytes);
            required_bytes += bytes.saturating_sub(dram.get_reservation(&group));
            if required_bytes <= max_bytes {
                groups.insert(group, bytes);
            }
        };
        self.visit_affected_groups(address, add_group).await?;
        let limit_bytes = compute_group_limit(capacity_bytes);
        if largest_bytes > limit_bytes {
            let detail = format_args!(
                "a group has required_bytes={largest_bytes}, but one group may pin \
                 limit_bytes={limit_bytes}, a fifth of dram.capacity"
            );
            return Err(create_full_error("DRAM", detail));
        }
        let mut pending_pins = self.engine.migrator.pending_pins.lock();
        let pending_bytes = planned_bytes + pending_pins.sum_other_bytes(dram, address, &groups);
        let free_bytes = max_bytes.saturating_sub(pending_bytes + dram.reserved_bytes());
        if required_bytes > free_bytes {
            let detail = format_args!(
                "required_bytes={required_bytes}, but pins, which may use half of dram.capacity, \
                 have free_bytes={free_bytes}"
            );
            return Err(create_full_error("DRAM", detail));
        }
        pending_pins.add_groups(pin_id, address, groups.clone());
        Ok((groups.into_keys().collect(), required_bytes))
    }

    /// Unless NVMe `is_pinned_tier`, it needs space only for payloads without a local copy.
    async fn check_nvme_space(
        &self,
        address: &OverrideAddress,
        is_pinned_tier: bool,
    ) -> Result<()> {
        let mut required_bytes = 0;
        self.visit_affected_groups(address, |_, record| required_bytes += record.usage.cold_bytes)
            .await?;
        let required_bytes = required_bytes.min(self.get_object_size(address)?.unwrap_or(u64::MAX));
        let view = self.engine.take_view()?;
        let holders = view.topology.eligible.iter();
        let free_bytes: u64 =
            holders.map(|id| self.engine.member.get_peer_health(*id).available_bytes).sum();
        let is_full = view.get_pressure() >= Pressure::High || required_bytes > free_bytes;
        if is_full && (is_pinned_tier || required_bytes > 0) {
            let utilization = view.utilization;
            let detail = format_args!(
                "utilization={utilization:.2}, required_bytes={required_bytes}, free_bytes={free_bytes}"
            );
            return Err(create_full_error("NVMe", detail));
        }
        Ok(())
    }

    /// An archive reports its capacity only by refusing an upload.
    async fn check_archive_space(&self, address: &OverrideAddress) -> Result<()> {
        let (mut jobs, mut remaining_bytes) = (Vec::new(), PROBE_BYTES);
        let add_job = |group, record: GroupRecord| {
            let bytes = record.usage.fresh_bytes;
            if (1..=remaining_bytes).contains(&bytes) && jobs.len() < PAGE_LENGTH {
                remaining_bytes -= bytes;
                jobs.push(Job::plan_explicit_upload(&group, &record));
            }
        };
        self.visit_affected_groups(address, add_job).await?;
        let jobs = self.engine.member.check_index(jobs.into_iter().collect())?;
        match self.attempt_runner.run_jobs(jobs, 2).await.error {
            Some(error) if error.kind() == ErrorKind::TierFull => Err(error),
            _ => Ok(()),
        }
    }
}
