//! A migration of one group.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tiermem_proto::{AgingTime, FileId, GroupKey, Location};
use tiermem_shard::parts::PartUpdate;
use tiermem_shard::{
    DurableTier, FileRecord, GroupRecord, LOCAL_COPY_COUNT, PayloadRecord, Requirement, Slot, query,
};
use tiermem_storage::{Result, index::IndexRead};

use crate::eviction::EvictionRank;
use crate::parts::{PartRules, Rule, Step};
use crate::planner::{Goal, Topology};
use crate::{History, PACK_BYTES, Policy};

/// The rows that a decision reads. If they are inconclusive, the attempt reads the rest.
pub(crate) const SAMPLE_ROW_COUNT: usize = 512;
/// The groups of one attempt.
const BATCH_GROUP_COUNT: usize = 512;
/// The same for segment compaction, which fills no pack and so can keep `BeginMigration` small.
const COMPACTION_BATCH_GROUP_COUNT: usize = 24;
/// The rows from which the scatter of a group is judged.
const SCATTER_ROW_COUNT: usize = 4096;

/// Why a group migrates, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Replaces copies in damaged files and on failed or draining nodes, without the archive.
    Repair,
    /// A client waits for it.
    Move,
    /// Copies payloads from the archive to NVMe.
    Promotion,
    /// Empties sparse segments.
    SegmentCompaction,
    /// Uploads and drops copies early, because the holders are nearly full.
    Eviction,
    /// Uploads and drops copies to save cost.
    Demotion,
    /// Empties sparse packs.
    PackCompaction,
}

impl Purpose {
    /// Whether a job may fence a running job with purpose `other` on the same group.
    pub fn preempts(self, other: Self) -> bool {
        self < other && self <= Self::Promotion
    }

    /// Whether it rebuilds missing local copies from the archive.
    pub(crate) fn restores(self) -> bool {
        matches!(self, Self::Move | Self::Promotion)
    }

    /// Whether it changes only the payloads with a copy in certain files.
    pub fn is_maintenance(self) -> bool {
        matches!(self, Self::Repair | Self::SegmentCompaction | Self::PackCompaction)
    }
}

/// The payloads that a repair or a compaction concerns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scope {
    /// The files to compact. A repair takes them from the [`Topology`] instead.
    pub files: BTreeSet<FileId>,
    /// The bounds of the versions of their payloads.
    pub versions: RangeInclusive<u64>,
}

impl Scope {
    /// The scope of one file.
    pub fn new(file: FileId, record: &FileRecord) -> Self {
        Self { files: [file].into(), versions: record.min_version..=record.max_version }
    }

    /// Adds the files and versions of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.files.extend(&other.files);
        let start = *self.versions.start().min(other.versions.start());
        self.versions = start..=*self.versions.end().max(other.versions.end());
    }
}

/// The cold payloads that get a local copy in a job, apart from those that are due for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Restoration {
    Nothing,
    /// Those that belong on NVMe by their own idle time and target.
    ByIdleTime,
    /// Those that are not pinned to the archive.
    Unpinned,
    All,
}

/// The payloads of a job that moves parts of a group, and gives them new due times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Selection {
    pub slots: BTreeSet<Slot>,
    /// The job moves the cursor only if these two values of the group are unchanged.
    pub cursor: Slot,
    pub move_count: u32,
}

/// The desired state of one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    /// The group.
    pub group: GroupKey,
    /// Its priority and scope.
    pub purpose: Purpose,
    /// The new tier; `None` keeps the current one.
    pub target: Option<DurableTier>,
    /// The bytes to copy, or an upper bound. It sizes batches.
    pub estimated_bytes: u64,
    /// The bytes of the archive copies to read back, or an upper bound. It sizes batches too.
    pub read_back_bytes: u64,
    /// For a rebuild or a demotion, the first archive copy that it reads. Jobs in this order share their GETs.
    pub first_source: Option<Location>,
    /// The part of the version log to process.
    pub(crate) versions: RangeInclusive<u64>,
    pub(crate) upload_until: Option<AgingTime>,
    /// Archive copies of payloads above this version are written again.
    pub(crate) repack_above: Option<u64>,
    pub(crate) compacted: BTreeSet<FileId>,
    /// Warm copies move to the warm holder.
    pub(crate) relocates: bool,
    /// A repair covers only the payloads with a single readable copy.
    pub(crate) is_urgent: bool,
    /// An automatic demotion is cancelled if the `last_access_time` of the group differs.
    pub(crate) access_time: AgingTime,
    /// An automatic demotion is also cancelled if the requirement of the group differs.
    pub(crate) requirement: Requirement,
    /// For an explicit move, its time. Otherwise the hold on which the decision is based.
    pub(crate) hold_time: Option<AgingTime>,
    pub(crate) restoration: Restoration,
    /// Replaces the scan of `versions`.
    pub(crate) selection: Option<Selection>,
    /// The selected payloads are demoted if their rank is at most this one.
    pub(crate) eviction_cutoff: Option<EvictionRank>,
    /// The rules for single payloads on which the decision is based, if it uses them.
    pub(crate) rules_fingerprint: Option<u32>,
    /// Applied with a cutover on NVMe that follows no failed copy.
    pub(crate) part_update: PartUpdate,
    /// That cutover counts as an access to every payload.
    pub(crate) records_load: bool,
    /// It includes a payload that is pinned to the archive.
    pub(crate) has_archive_pin: bool,
    /// Eviction runs it, but it is due without a lack of space too.
    pub(crate) is_expedited: bool,
}

fn has_warm_copies(record: &GroupRecord) -> bool {
    record.placement.tier == DurableTier::Nvme && record.usage.warm_bytes != 0
}

impl Job {
    /// A job over the whole group that keeps its tier and uploads nothing.
    pub(crate) fn new(group: &GroupKey, record: &GroupRecord, purpose: Purpose) -> Self {
        Self {
            group: group.clone(),
            purpose,
            target: None,
            estimated_bytes: 0,
            read_back_bytes: 0,
            first_source: None,
            versions: record.created_version..=u64::MAX,
            upload_until: None,
            repack_above: None,
            compacted: BTreeSet::new(),
            relocates: false,
            is_urgent: false,
            access_time: record.placement.last_access_time,
            requirement: record.placement.requirement,
            hold_time: record.placement.hold_time,
            restoration: Restoration::Nothing,
            selection: None,
            rules_fingerprint: None,
            eviction_cutoff: None,
            part_update: PartUpdate::default(),
            records_load: false,
            has_archive_pin: record.placement.requirement.is_pinned_to_archive(),
            is_expedited: false,
        }
    }

    /// Gives every payload a local copy.
    pub(crate) fn plan_promotion(group: &GroupKey, record: &GroupRecord, purpose: Purpose) -> Self {
        let (target, estimated_bytes) = (Some(DurableTier::Nvme), record.usage.cold_bytes);
        let served_request_count = record.extension.parts.restoration_request_count;
        Self {
            target,
            estimated_bytes,
            restoration: Restoration::All,
            part_update: PartUpdate { served_request_count, ..PartUpdate::default() },
            records_load: purpose == Purpose::Move,
            ..Self::new(group, record, purpose)
        }
    }

    /// Uploads the payloads written until `until`, and leaves them one local copy.
    pub(crate) fn plan_upload(
        group: &GroupKey,
        record: &GroupRecord,
        purpose: Purpose,
        until: AgingTime,
    ) -> Result<Self> {
        let converged_version = History::decode(&record.placement.history)?.converged_version;
        Ok(Self {
            estimated_bytes: record.usage.fresh_bytes,
            versions: converged_version.max(record.created_version)..=u64::MAX,
            upload_until: Some(until),
            ..Self::new(group, record, purpose)
        })
    }

    /// Leaves only archive copies. A scattered group is repacked, unless space is short.
    pub(crate) fn plan_demotion(
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        purpose: Purpose,
    ) -> Result<Self> {
        let usage = record.usage;
        let repacked_version = History::decode(&record.placement.history)?.repacked_version;
        let archived_bytes = usage.warm_bytes + usage.cold_bytes;
        let may_repack = purpose != Purpose::Eviction && record.placement.tier == DurableTier::Nvme;
        let start = Slot { version: record.created_version.max(repacked_version + 1), ordinal: 0 };
        let rows = match (archived_bytes, may_repack) {
            (0, _) => Vec::new(),
            (_, true) => query::list_payloads(index, group, start, SCATTER_ROW_COUNT)?,
            (_, false) => query::list_payloads(index, group, start, 1)?,
        };
        let repack = may_repack && is_scattered(&rows);
        let mut copies = rows.iter().flat_map(|(_, row)| &row.locations);
        Ok(Self {
            target: Some(DurableTier::Archive),
            estimated_bytes: usage.fresh_bytes + if repack { archived_bytes } else { 0 },
            read_back_bytes: if repack { 0 } else { usage.warm_bytes },
            first_source: copies.find(|copy| copy.pack().is_some()).copied(),
            upload_until: Some(AgingTime::NEVER),
            repack_above: repack.then_some(repacked_version),
            ..Self::new(group, record, purpose)
        })
    }

    /// An explicit move, which holds `tier` until the next touch.
    pub fn plan_move(
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        tier: DurableTier,
        request_time: AgingTime,
    ) -> Result<Self> {
        let job = match tier {
            DurableTier::Nvme => Self::plan_promotion(group, record, Purpose::Move),
            DurableTier::Archive => Self::plan_demotion(index, group, record, Purpose::Move)?,
        };
        Ok(Self { hold_time: Some(request_time), ..job })
    }

    /// Uploads all fresh payloads for a waiting client, and keeps the tier.
    pub fn plan_explicit_upload(group: &GroupKey, record: &GroupRecord) -> Result<Self> {
        Self::plan_upload(group, record, Purpose::Move, AgingTime::NEVER)
    }

    /// Moves the copies of a group out of the files of a scope or, for a repair, out of the files
    /// that need repair. `None` if the group has no such copy.
    pub fn plan_maintenance(
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        purpose: Purpose,
        Scope { files: compacted, versions }: Scope,
        topology: &Topology,
    ) -> Result<Option<Self>> {
        let versions = record.created_version.max(*versions.start())..=*versions.end();
        if *versions.start() > record.version.min(*versions.end()) {
            return Ok(None);
        }
        let job = Self { versions, compacted, ..Self::new(group, record, purpose) };
        job.estimate_bytes(index, |job, payload| job.covers(payload, topology))
    }

    /// Gives a second readable copy to the payloads of a group that have only one. `None` if the group
    /// has no such payload.
    pub fn plan_urgent_repair(
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        topology: &Topology,
    ) -> Result<Option<Self>> {
        if record.usage.fresh_bytes == 0 {
            return Ok(None);
        }
        let job = Self { is_urgent: true, ..Self::new(group, record, Purpose::Repair) };
        job.estimate_bytes(index, |job, payload| job.covers(payload, topology))
    }

    /// Gives a new local copy to the warm payloads whose holder is unresponsive. The old copy is
    /// dropped only once the new one exists. `None` if the group has no such payload.
    pub fn plan_rebuild(
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        topology: &Topology,
    ) -> Result<Option<Self>> {
        if !has_warm_copies(record) {
            return Ok(None);
        }
        let job = Self::new(group, record, Purpose::Promotion);
        let first_source = Cell::new(None);
        let job = job.estimate_bytes(index, |_, payload| {
            let needs_rebuild = topology.needs_rebuild(payload);
            let source = payload.locations.iter().find(|copy| copy.pack().is_some());
            first_source.set(first_source.get().or(source.copied().filter(|_| needs_rebuild)));
            needs_rebuild
        })?;
        Ok(job.map(|job| Self { first_source: first_source.get(), ..job }))
    }

    /// Moves the warm copies of a group to the warm holder, at the priority of a compaction. `None`
    /// if they are there.
    pub fn plan_relocation(
        index: &dyn IndexRead,
        group: &GroupKey,
        record: &GroupRecord,
        topology: &Topology,
    ) -> Result<Option<Self>> {
        if !has_warm_copies(record) {
            return Ok(None);
        }
        let job = Self { relocates: true, ..Self::new(group, record, Purpose::SegmentCompaction) };
        job.estimate_bytes(index, |job, payload| job.covers(payload, topology))
    }

    /// Sets `estimated_bytes` from a sample of the rows; `None` if no payload `is_affected`.
    fn estimate_bytes(
        mut self,
        index: &dyn IndexRead,
        is_affected: impl Fn(&Self, &PayloadRecord) -> bool,
    ) -> Result<Option<Self>> {
        let start = Slot { version: *self.versions.start(), ordinal: 0 };
        let end_version = *self.versions.end();
        let rows =
            query::list_payloads_through(index, &self.group, start, end_version, SAMPLE_ROW_COUNT)?;
        let affected = rows.iter().filter(|(_, payload)| is_affected(&self, payload));
        self.estimated_bytes = affected.map(|(_, payload)| u64::from(payload.size)).sum();
        Ok((self.estimated_bytes > 0 || rows.len() == SAMPLE_ROW_COUNT).then_some(self))
    }

    /// Whether the job is expected to write to the archive.
    pub fn needs_upload(&self) -> bool {
        let may_upload = self.upload_until.is_some() || self.purpose == Purpose::PackCompaction;
        may_upload && self.estimated_bytes > 0
    }

    /// Whether the job may change the locations of `payload`.
    pub(crate) fn covers(&self, payload: &PayloadRecord, topology: &Topology) -> bool {
        if self.is_urgent {
            // A staged copy ends the danger before the cutover has dropped the copy that it replaces.
            let local_copies = payload.locations.iter().filter(|copy| copy.holder().is_some());
            return topology.is_endangered(payload) || local_copies.count() > LOCAL_COPY_COUNT;
        }
        let is_affected = |file| match self.purpose {
            Purpose::Repair => topology.needs_repair(file),
            _ => self.compacted.contains(&file),
        };
        !self.purpose.is_maintenance()
            || payload.locations.iter().any(|c| is_affected(c.file))
            || self.relocates && topology.needs_relocation(payload)
    }

    /// The change of tier of `payload` itself, while the group is on `tier`.
    pub(crate) fn plan_step(
        &self,
        tier: DurableTier,
        payload: &PayloadRecord,
        rules: &PartRules<'_>,
    ) -> Step {
        let is_restored = || match self.restoration {
            Restoration::Nothing => false,
            Restoration::ByIdleTime => rules.belongs_on_nvme(payload),
            Restoration::Unpinned => rules.get_rule(payload) != Rule::Archive,
            Restoration::All => true,
        };
        if payload.is_cold() && is_restored() {
            return Step::Promote;
        }
        let step = if self.purpose == Purpose::Promotion { Step::Promote } else { Step::Demote };
        let moves_parts = self.selection.is_some() && tier == DurableTier::Nvme;
        let is_evicted =
            || self.eviction_cutoff.is_some_and(|rank| rules.allows_eviction(payload, rank));
        if moves_parts && (rules.plan_step(payload) == step || is_evicted()) {
            step
        } else {
            Step::Keep
        }
    }

    /// The desired state of `payload`, which takes `step` while the group is on `tier`.
    pub(crate) fn get_goal(
        &self,
        tier: DurableTier,
        (slot, payload): (Slot, &PayloadRecord),
        step: Step,
        policy: &Policy,
    ) -> Goal<'_> {
        let is_demoted = step == Step::Demote;
        Goal {
            tier: if is_demoted { DurableTier::Archive } else { tier },
            upload_until: self.upload_until.filter(|_| is_demoted || self.selection.is_none()),
            repack: self.repack_above.is_some_and(|version| slot.version > version),
            restore: self.purpose.restores() && (step == Step::Promote || !payload.is_cold()),
            relocate: self.relocates,
            is_archive_durable: policy.is_archive_durable(),
            compacted: &self.compacted,
        }
    }
}

/// Splits `jobs`, in order, into the batches of attempts. A batch copies at most one pack of bytes, and
/// reads back as many, unless it has a single job. So a group that fits into a pack is never split.
pub fn split_into_batches(jobs: Vec<Job>) -> Vec<Vec<Job>> {
    let (mut batches, mut batch_bytes, mut read_back_bytes) = (Vec::<Vec<Job>>::new(), 0, 0);
    for job in jobs {
        batch_bytes += job.estimated_bytes;
        read_back_bytes += job.read_back_bytes;
        let max_group_count = match job.purpose {
            Purpose::SegmentCompaction => COMPACTION_BATCH_GROUP_COUNT,
            _ => BATCH_GROUP_COUNT,
        };
        match batches.last_mut() {
            Some(batch)
                if batch_bytes.max(read_back_bytes) <= PACK_BYTES
                    && batch.len() < max_group_count =>
            {
                batch.push(job);
            }
            _ => {
                (batch_bytes, read_back_bytes) = (job.estimated_bytes, job.read_back_bytes);
                batches.push(vec![job]);
            }
        }
    }
    batches
}

/// Whether the payloads in `rows` would be in twice as many packs as their size needs, or more. A small
/// group is thus in one pack, and one read and its promotion take two GETs.
fn is_scattered(rows: &[(Slot, PayloadRecord)]) -> bool {
    // `None` stands for the pack that the demotion writes.
    let packs: BTreeSet<_> =
        rows.iter().map(|(_, row)| row.locations.iter().find_map(|copy| copy.pack())).collect();
    let bytes: u64 = rows.iter().map(|(_, row)| u64::from(row.size)).sum();
    packs.len() as u64 >= 2 * bytes.div_ceil(PACK_BYTES).max(1)
}
