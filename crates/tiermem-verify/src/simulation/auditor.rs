//! Compares the newest applied state of each shard with the disks and the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Result, anyhow, ensure};
use futures::FutureExt;
use object_store::ObjectStoreExt;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{BootId, FileId, GroupKey, Location, PackId, PayloadId, ShardId, codec};
use tiermem_replica::{ShardSnapshot, load_replica_snapshots};
use tiermem_shard::{
    PayloadRecord, Slot, get_inline_data, list_live_payloads, query, verify_invariants,
};
use tiermem_storage::index::{Direction, Index, IndexRead};
use tiermem_storage::pack::format_pack_path;

use super::archive_audit::{list_backup_objects, list_fenced_uploads};
use super::attachment_audit::AttachmentAudit;
use super::marker_audit::MarkerAudit;
use super::zone_audit::ZoneAudit;
use super::{Cluster, Machine};

/// The copies that the guarantees promise, whatever the product believes.
pub(super) const REQUIRED_COPY_COUNT: usize = 3;

#[derive(Clone, Default)]
pub(super) struct Auditor {
    /// The live payloads at the highest applied index of each shard.
    newest: BTreeMap<ShardId, (tiermem_proto::LogPosition, Vec<(GroupKey, PayloadRecord)>)>,
    /// Those of them that are attached.
    attached_ids: BTreeMap<ShardId, BTreeSet<PayloadId>>,
    pub attachments: AttachmentAudit,
    zones: ZoneAudit,
    pub markers: Option<MarkerAudit>,
    /// The term of each applied index that has been seen, by the accepted losses before it.
    terms: BTreeMap<(ShardId, u64, u64), u64>,
    /// The copies whose bytes have been verified since the last deletion or disk fault.
    verified: BTreeSet<Location>,
    /// A fault may have removed or damaged the copies of these boots and files.
    excused_boots: BTreeSet<BootId>,
    excused_files: BTreeSet<FileId>,
    /// The original of a copy may have deleted the packs that these boots wrote.
    excused_pack_boots: BTreeSet<BootId>,
    missing_counts: BTreeMap<ShardId, usize>,
    /// The groups that have been seen on NVMe with parts that were demoted on purpose.
    pub partly_cold_groups: BTreeSet<GroupKey>,
    /// The objects of the backups at the highest applied index of each shard.
    pub backup_objects: BTreeMap<ShardId, Vec<PackId>>,
    /// The uploads that have ever been seen as fenced.
    pub fenced_uploads: BTreeSet<PackId>,
    /// Whether a shard has been seen at a cluster version with holes, and whether a disk has had one.
    allows_holes: bool,
    pub has_seen_hole: bool,
    deletion_count: u64,
    is_invalid: bool,
    /// Faults exceed the guarantees, so a payload may have lost all its copies.
    pub is_loss_accepted: bool,
    /// Deletions do not make the audit read every copy again.
    pub ignores_deletions: bool,
    /// The machine whose disk has the replicas of another copy of the cluster.
    pub foreign_machine: Option<usize>,
}

impl Auditor {
    /// Makes the next audit read every copy again.
    pub fn invalidate(&mut self) {
        self.is_invalid = true;
    }

    /// An accepted loss at cluster version 4 reuses the indexes of the dropped entries without a `RESUME_STEP`.
    pub fn forget_positions(&mut self) {
        self.terms.clear();
        self.newest.values_mut().for_each(|(position, _)| *position = Default::default());
    }

    pub fn excuse_boots(&mut self, boots: &[BootId]) {
        self.excused_boots.extend(boots);
        self.invalidate();
    }

    pub fn excuse_packs_of(&mut self, machines: &[Arc<Machine>]) {
        self.excused_pack_boots.extend(machines.iter().flat_map(|m| m.boot_ids.lock().clone()));
    }

    pub fn excuse_file(&mut self, file: FileId) {
        self.excused_files.insert(file);
        self.invalidate();
    }

    /// Counts the referenced copies that faults have destroyed and repair has not replaced.
    pub fn count_missing_copies(&self) -> usize {
        self.missing_counts.values().sum()
    }

    /// Takes in the replicas that have applied entries, and returns the shards that advanced.
    fn observe_replicas(
        &mut self,
        cluster: &Cluster,
        machines: &[Arc<Machine>],
    ) -> Result<BTreeSet<ShardId>> {
        let mut advanced = BTreeSet::new();
        for machine in machines.iter().filter(|m| Some(m.index) != self.foreign_machine) {
            let index = machine.get_storage().index;
            if !index.has_changed.swap(false, Ordering::Relaxed) {
                continue;
            }
            for (shard, ShardSnapshot { rows, applied }) in
                load_replica_snapshots(index.snapshot())?
            {
                let loss_count = applied.term / tiermem_control::RESUME_STEP;
                let term =
                    *self.terms.entry((shard, loss_count, applied.index)).or_insert(applied.term);
                ensure!(
                    term == applied.term,
                    "shard {shard} applied index {} in the terms {term} and {}",
                    applied.index,
                    applied.term
                );
                let newest_position = self.newest.get(&shard).map(|(position, _)| *position);
                if shard != ShardId::CONTROL && Some(applied.get_position()) > newest_position {
                    let payloads = list_live_payloads(&rows)?;
                    self.attached_ids.insert(shard, list_attached_payloads(&rows, &payloads)?);
                    let payloads = payloads.into_iter();
                    let payloads = payloads.map(|(group, _, payload)| (group, payload)).collect();
                    self.newest.insert(shard, (applied.get_position(), payloads));
                    advanced.insert(shard);
                    let version = query::get_shard_extension(&rows)?.cluster_version;
                    self.allows_holes |= version.supports(Feature::SEGMENT_HOLES);
                    self.zones.observe_membership(cluster, &applied.membership);
                    self.backup_objects.insert(shard, list_backup_objects(&rows)?);
                    self.fenced_uploads.extend(list_fenced_uploads(&rows, shard)?);
                    let mut groups = query::list_group_records(&rows, None, usize::MAX)?;
                    groups.retain(|(_, row)| row.usage.cold_bytes > 0 && !row.lacks_local_copies());
                    self.partly_cold_groups.extend(groups.into_iter().map(|(group, _)| group));
                }
            }
        }
        Ok(advanced)
    }

    fn is_excused(&self, location: Location) -> bool {
        let is_lost = location.holder().map(tiermem_shard::create_lost_location) == Some(location);
        is_lost && self.is_loss_accepted
            || self.excused_files.contains(&location.file)
            || location.pack().is_some_and(|pack| {
                self.excused_pack_boots.iter().any(|boot| pack.is_written_by(*boot))
            })
            || location.segment().is_some_and(|segment| self.excused_boots.contains(&segment.boot))
    }

    fn audit_attachments(
        &mut self,
        cluster: &Cluster,
        machines: &[Arc<Machine>],
        shard: ShardId,
    ) -> Result<()> {
        let ids =
            self.attached_ids.get(&shard).filter(|ids| !ids.is_empty() && !self.is_loss_accepted);
        let Some(ids) = ids else { return Ok(()) };
        if !ids.iter().all(|id| self.attachments.has_all_copies(*id)) {
            machines.iter().for_each(|machine| self.attachments.observe_machine(machine));
        }
        let mut verified = Vec::new();
        for (_, payload) in self.newest[&shard].1.iter().filter(|(_, p)| ids.contains(&p.id)) {
            self.attachments.check_copies(payload, |location| {
                if self.verified.contains(&location) || self.is_excused(location) {
                    return true;
                }
                is_intact(cluster, machines, payload, location)
                    .then(|| verified.push(location))
                    .is_some()
            })?;
        }
        self.verified.extend(verified);
        Ok(())
    }

    fn audit(&mut self, cluster: &Cluster) -> Result<()> {
        let machines = cluster.list_machines();
        let mut shards = self.observe_replicas(cluster, &machines)?;
        if let Some(markers) = self.markers.as_mut().filter(|_| !self.is_loss_accepted) {
            markers.observe_maps(&machines);
            let payloads = shards.iter().flat_map(|shard| &self.newest[shard].1);
            for pack in payloads.flat_map(|(_, p)| &p.locations).filter_map(Location::pack) {
                markers.check_pack(cluster, pack)?;
            }
        }
        let disks = Vec::from_iter(machines.iter().map(|machine| machine.get_storage().disk));
        self.has_seen_hole |= disks.iter().any(|disk| disk.count_punches() > 0);
        ensure!(self.allows_holes || !self.has_seen_hole, "a hole precedes cluster version 8");
        let disk_deletions = disks.iter().map(|disk| disk.count_removals() + disk.count_punches());
        let deletion_count = cluster.archive.count_deletions() + disk_deletions.sum::<u64>();
        let has_deletions = deletion_count != self.deletion_count && !self.ignores_deletions;
        if std::mem::take(&mut self.is_invalid) || has_deletions {
            self.deletion_count = deletion_count;
            self.verified.clear();
            shards.extend(self.newest.keys());
        }
        for shard in shards {
            self.audit_attachments(cluster, &machines, shard)?;
            let mut missing_count = 0;
            for (group, payload) in self.newest[&shard].1.iter().filter(|(_, p)| !p.is_unlocated())
            {
                let describe = || format!("{payload:?} of {group:?}");
                let mut intact_count = 0;
                for location in &payload.locations {
                    if self.verified.contains(location)
                        || is_intact(cluster, &machines, payload, *location)
                    {
                        self.verified.insert(*location);
                        intact_count += 1;
                        continue;
                    }
                    let is_excused = self.is_excused(*location);
                    ensure!(is_excused, "the copy {location:?} is not durable: {}", describe());
                    missing_count += 1;
                }
                ensure!(
                    intact_count > 0 || self.is_loss_accepted,
                    "no copy is left: {}",
                    describe()
                );
                let holders: BTreeSet<_> = payload.locations.iter().map(Location::holder).collect();
                let has_copies = holders.contains(&None) || holders.len() >= REQUIRED_COPY_COUNT;
                ensure!(has_copies, "too few copies: {}", describe());
                self.zones.check_copies(cluster, payload)?;
            }
            self.missing_counts.insert(shard, missing_count);
        }
        Ok(())
    }
}

/// Also checks the bytes of the inline payloads.
fn list_attached_payloads(
    rows: &dyn IndexRead,
    payloads: &[(GroupKey, Slot, PayloadRecord)],
) -> Result<BTreeSet<PayloadId>> {
    let mut ids = BTreeSet::new();
    for (group, slot, payload) in payloads.iter().filter(|(.., payload)| payload.is_unlocated()) {
        match get_inline_data(rows, *slot)? {
            Some(data) => ensure!(
                codec::compute_checksum(&data) == payload.checksum,
                "no copy is left: {payload:?} of {group:?}"
            ),
            None => drop(ids.insert(payload.id)),
        }
    }
    Ok(ids)
}

fn is_intact(
    cluster: &Cluster,
    machines: &[Arc<Machine>],
    payload: &PayloadRecord,
    location: Location,
) -> bool {
    let data = match location.file {
        FileId::Segment(segment) => (machines.iter())
            .find(|machine| machine.boot_ids.lock().contains(&segment.boot))
            .and_then(|machine| machine.get_storage().disk.read_durable(location, payload.size)),
        FileId::Pack(pack) => {
            let path = format_pack_path(cluster.get_cluster_id(), pack);
            let range = location.offset..location.offset + u64::from(payload.size);
            cluster
                .archive
                .find_objects(&path)
                .get_range(&path, range)
                .now_or_never()
                .and_then(Result::ok)
        }
    };
    data.is_some_and(|data| codec::compute_checksum(&data) == payload.checksum)
}

impl Cluster {
    /// Checks that each live payload has its copies, if anything relevant has changed.
    pub fn audit_step(&self) {
        let result = self.auditor.lock().audit(self);
        if let Err(error) = result {
            self.fail(format!("audit: {error}"));
        }
    }

    /// The live payloads at the newest applied index of all shards.
    pub fn list_live_payloads(&self) -> Vec<(GroupKey, PayloadRecord)> {
        self.audit_step();
        self.auditor.lock().newest.values().flat_map(|(_, payloads)| payloads.clone()).collect()
    }

    /// Checks the derived state of each replica, and that replicas at one index have equal rows.
    pub fn audit_replicas(&self) -> Result<()> {
        let mut states = BTreeMap::new();
        for machine in self.list_machines() {
            for (shard, snapshot) in load_replica_snapshots(machine.get_storage().index.snapshot())?
            {
                if shard != ShardId::CONTROL {
                    verify_invariants(&snapshot.rows, &snapshot.applied.membership)
                        .map_err(|error| anyhow!("shard {shard} on {}: {error}", machine.name()))?;
                }
                let rows = snapshot.rows.scan(&[], &[0xFF], Direction::Forward);
                let state = (snapshot.applied.clone(), rows.collect::<Result<Vec<_>, _>>()?);
                let index = snapshot.applied.index;
                let first = states.entry((shard, index)).or_insert_with(|| state.clone());
                ensure!(*first == state, "the replicas of shard {shard} differ at index {index}");
            }
        }
        Ok(())
    }
}
