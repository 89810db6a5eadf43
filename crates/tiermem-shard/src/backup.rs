//! The committed record of the backups of a shard, and of the packs that they pin.
//!
//! A backup takes its number from the shard counter, and then copies one later state of the shard.
//!
//! Invariants:
//! - The record names every object of a backup before its first PUT is sent.
//! - A pack that loses its last reference gets the counter as its `max_version`. Only a backup with
//!   a number up to that value can refer to the pack, so an unpinned pack is never pinned again.
//! - The parent of a split keeps all backups, also for the keys of its child.

pub mod export;
pub mod import;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::{self, Extension};
use tiermem_proto::{BackupObjectKind, Epoch, KeyRange, PackId};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::keys::{Key, KeyReader, RowRange, Table};
use crate::rows::{Garbage, get_row, get_shard_row};
use crate::writer::Writer;
use crate::{Command, FileRecord, Outcome};

/// The number of the [`Backup`] that stands for all backups of the cluster before a restore.
pub const RESTORED_BACKUP_NUMBER: u64 = 0;

/// How the state of a shard relates to the start of its latest backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupState {
    /// Neither the shard nor an ancestor has begun a backup.
    #[default]
    Never,
    /// No command has changed data since the latest backup began.
    #[serde(rename = "c")]
    Current,
    /// The shard needs another backup.
    #[serde(rename = "o")]
    Outdated,
}

/// A complete backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// The counter at its start.
    pub number: u64,
    /// The counter in the copied state.
    pub counter: u64,
    /// The range of the shard in the copied state.
    pub range: KeyRange,
    /// The cluster time of the copied state.
    pub time_us: u64,
    /// The lowest number among the row objects that it uses.
    pub first_row_number: u64,
    /// The lowest number among the payload packs that it uses.
    pub first_pack_number: u64,
}

impl Backup {
    /// Whether the backup retains the objects of `run`, unless those belong to an abandoned backup.
    pub fn uses_run(&self, run: &ObjectRun) -> bool {
        let first_number = match run.first.get_backup_kind() {
            Some(BackupObjectKind::Payloads) => self.first_pack_number,
            _ => self.first_row_number,
        };
        (first_number..=self.number).contains(&run.first.epoch.0)
    }
}

/// Lower bounds for the numbers of a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threshold {
    /// For the backup itself.
    pub number: u64,
    /// For every object that it uses.
    pub object_number: u64,
}

impl Threshold {
    /// Whether `backup` is within both bounds.
    pub fn admits(self, backup: &Backup) -> bool {
        backup.number >= self.number && self.admits_objects(backup)
    }

    /// Whether the objects of `backup` are within their bound.
    pub fn admits_objects(self, backup: &Backup) -> bool {
        backup.first_row_number.min(backup.first_pack_number) >= self.object_number
    }

    fn merge(self, other: Self) -> Self {
        let object_number = self.object_number.max(other.object_number);
        Self { number: self.number.max(other.number), object_number }
    }
}

/// The work that erasure, a relative of the shard or an operator needs ahead of the schedule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// The leader starts a backup unless this admits the newest one.
    pub newest: Threshold,
    /// A replaced backup expires before the end of its retention unless this admits it.
    pub retained: Threshold,
}

impl Demand {
    /// The weakest demand that includes both.
    pub fn merge(self, other: Self) -> Self {
        let retained = self.retained.merge(other.retained);
        Self { newest: self.newest.merge(other.newest), retained }
    }
}

/// The objects of one kind that one backup has begun to upload. Their ordinals are consecutive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRun {
    /// The first object. Its epoch is the number of the backup.
    pub first: PackId,
    /// The ordinal of the last object.
    pub last_ordinal: u32,
    /// The total size.
    pub bytes: u64,
}

impl ObjectRun {
    /// Lists the objects of the run.
    pub fn list_objects(self) -> impl Iterator<Item = PackId> {
        (self.first.ordinal..=self.last_ordinal)
            .map(move |ordinal| PackId { ordinal, ..self.first })
    }

    fn matches(&self, object: PackId) -> bool {
        PackId { ordinal: self.first.ordinal, ..object } == self.first
            && object.get_backup_kind() == self.first.get_backup_kind()
    }
}

/// The backups of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BackupRecord {
    /// The retained backups, oldest first.
    pub backups: Vec<Backup>,
    /// The time of the newest backup with the keys of this shard. It may belong to an ancestor.
    pub latest_time_us: Option<u64>,
    /// The number of the backup that may still complete.
    pub running_number: Option<u64>,
    /// The backups that cannot complete and still have objects. A restore may use their manifests.
    pub abandoned_numbers: BTreeSet<u64>,
    /// All objects that may exist.
    pub runs: Vec<ObjectRun>,
    /// The objects whose PUT may still take effect.
    pub open_uploads: BTreeSet<PackId>,
    /// The objects that are replaced with a tombstone instead of being deleted.
    pub fenced_uploads: BTreeSet<PackId>,
    /// All demands so far.
    pub demand: Demand,
    /// Present if the archive may have backups that this record does not name. They are deleted
    /// once a backup with at least this number has replaced them.
    pub sweep_number: Option<u64>,
    /// The latest backup that began while the shard had rows of the other half of a split.
    pub last_shared_number: u64,
}

/// A change of the [`BackupRecord`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum BackupStep {
    /// Abandons the running backup, starts one, and yields its number as [`Outcome::Began`].
    Begin,
    /// Records an object and yields [`Outcome::Began`], if its backup is running.
    BeginUpload { object: PackId, size: u64 },
    /// Every PUT of the object has been answered.
    EndUpload(PackId),
    /// The archive has an object or a tombstone under each of these names.
    FenceUploads(Vec<PackId>),
    /// Retains the backup and yields [`Outcome::Began`], if it is running.
    Complete { backup: Backup, needs_sweep: bool },
    /// Ends the backup with this number, if it is running.
    Abandon(u64),
    /// Stops retaining the backups with these numbers.
    Expire(Vec<u64>),
    /// The runs with these first objects have been deleted.
    ForgetRuns(Vec<PackId>),
    /// Raises the demand.
    Request(Demand),
    /// Another history of the cluster may have deleted or added backups.
    Invalidate,
    /// A sweep has found these payload packs with these sizes. Each gets a row unless it has one.
    RegisterPacks(Vec<(PackId, u64)>),
    /// The sweep for this `sweep_number` is complete.
    FinishSweep(u64),
}

/// Reads the backups of the shard.
pub fn get_backups(index: &dyn IndexRead) -> Result<BackupRecord> {
    Ok(get_row::<Extension<_>>(index, &Key::new(Table::Backups))?.unwrap_or_default().0)
}

/// Whether the shard has rows of groups that it lost in a split.
pub fn has_foreign_rows(index: &dyn IndexRead) -> Result<bool> {
    let row = get_shard_row(index)?;
    Ok(row.collector.trimmed_range.is_some() || has_foreign_garbage(index, &row.record.range)?)
}

/// The rows of a large group are still in the garbage queue when the trimming ends.
fn has_foreign_garbage(index: &dyn IndexRead, range: &KeyRange) -> Result<bool> {
    let tables = [Table::Objects, Table::Chunks, Table::Payloads, Table::SearchPages]
        .map(RowRange::of_table);
    for row in RowRange::of_table(Table::Garbage).scan(index) {
        let start = codec::decode::<Garbage>(&row?.1)?.rows.start.to_vec().into();
        let mut reader = KeyReader::new(&start);
        if tables.iter().any(|table| table.contains(&start))
            && !range.contains(reader.read_group()?.as_bytes())
        {
            return Ok(true);
        }
    }
    Ok(false)
}

impl BackupRecord {
    /// Whether the demand asks for another backup.
    pub fn is_backup_demanded(&self) -> bool {
        !self.demand.newest.admits(self.backups.last().unwrap_or(&Backup::default()))
    }

    /// Whether a backup may refer to `pack`, whose row `file` has no live bytes.
    pub fn pins_pack(&self, pack: PackId, file: &FileRecord) -> bool {
        let retained = self.backups.iter().filter(|backup| pack.epoch.0 <= backup.counter);
        let incomplete = self.abandoned_numbers.iter().chain(&self.running_number);
        let mut numbers = retained.map(|backup| &backup.number).chain(incomplete);
        numbers.any(|number| *number <= file.max_version)
    }

    /// Lists the numbers of the backups that can pin a pack.
    pub fn list_numbers(&self) -> Vec<u64> {
        let incomplete = self.abandoned_numbers.iter().copied().chain(self.running_number);
        self.backups.iter().map(|backup| backup.number).chain(incomplete).collect()
    }

    /// Whether a run includes `object`.
    pub fn has_object(&self, object: PackId) -> bool {
        self.runs.iter().any(|run| run.matches(object) && object.ordinal <= run.last_ordinal)
    }

    /// Lists the runs that no retained or running backup uses, and that no later one will use.
    pub fn list_unused_runs(&self) -> Vec<ObjectRun> {
        let is_unused = |run: &&ObjectRun| {
            let is_used = self.backups.iter().any(|backup| backup.uses_run(run));
            self.abandoned_numbers.contains(&run.first.epoch.0)
                || self.running_number.is_none() && !is_used
        };
        self.runs.iter().filter(is_unused).copied().collect()
    }

    fn record_upload(&mut self, object: PackId, size: u64) {
        self.open_uploads.insert(object);
        match self.runs.iter_mut().rfind(|run| run.matches(object)) {
            Some(run) if object.ordinal <= run.last_ordinal => {}
            Some(run) => {
                (run.last_ordinal, run.bytes) = (object.ordinal, run.bytes.saturating_add(size));
            }
            None => self.runs.push(ObjectRun {
                first: object,
                last_ordinal: object.ordinal,
                bytes: size,
            }),
        }
    }

    /// Drops what the record says about objects and abandoned backups that have no run.
    fn remove_stale_entries(&mut self) {
        let Self { runs, open_uploads, fenced_uploads, abandoned_numbers, .. } = self;
        for uploads in [open_uploads, fenced_uploads] {
            uploads.retain(|object| runs.iter().any(|run| run.matches(*object)));
        }
        abandoned_numbers.retain(|number| runs.iter().any(|run| run.first.epoch.0 == *number));
    }
}

impl Writer<'_> {
    /// Marks the backup as outdated, unless a restored shard can do without the effect of `command`.
    pub fn track_backup_state(&mut self, command: &Command) {
        let is_maintenance = matches!(
            command,
            Command::Backup(_)
                | Command::Erasure(_)
                | Command::Upload(_)
                | Command::CloseAttempts(_)
                | Command::ForgetPacks(_)
                | Command::ReleaseSegments { .. }
                | Command::FinishSegmentCheck { .. }
                | Command::SetExcludedHolders(_)
                | Command::SetPolicyFingerprint(_)
                | Command::EnablePromptScheduling
                | Command::Schedule(_)
                | Command::CollectGarbage { .. }
        );
        if !is_maintenance {
            self.outdate_backup();
        }
    }

    pub fn outdate_backup(&mut self) {
        if self.extension.backup_state == BackupState::Current {
            self.extension.backup_state = BackupState::Outdated;
        }
    }

    fn put_backups(&mut self, record: BackupRecord) {
        self.put(&Key::new(Table::Backups), &Extension(record));
    }

    /// Makes this the child of a split, which starts without backups of its own.
    pub fn leave_backups_to_parent(&mut self) -> Result<()> {
        if self.extension.backup_state != BackupState::Never {
            let latest_time_us = get_backups(&self.rows)?.latest_time_us;
            self.put_backups(BackupRecord { latest_time_us, ..BackupRecord::default() });
        }
        Ok(())
    }

    fn abandon_backup(&mut self, record: &mut BackupRecord) {
        record.abandoned_numbers.extend(record.running_number.take());
        self.outdate_backup();
    }

    pub fn apply_backup_step(&mut self, step: BackupStep) -> Result<Outcome> {
        let (mut record, mut outcome) = (get_backups(&self.rows)?, Outcome::Done);
        let running_number = record.running_number;
        match step {
            BackupStep::Begin => {
                self.abandon_backup(&mut record);
                let number = self.advance_counter();
                if self.collector.trimmed_range.is_some()
                    || self.shard.lineage.is_some()
                        && has_foreign_garbage(&self.rows, &self.shard.range)?
                {
                    record.last_shared_number = number;
                }
                (record.running_number, outcome) = (Some(number), Outcome::Began(Epoch(number)));
                self.extension.backup_state = BackupState::Current;
            }
            BackupStep::BeginUpload { object, size } if running_number == Some(object.epoch.0) => {
                record.record_upload(object, size);
                outcome = Outcome::Began(object.epoch);
            }
            BackupStep::Complete { backup, needs_sweep }
                if running_number == Some(backup.number) =>
            {
                outcome = Outcome::Began(Epoch(backup.number));
                (record.running_number, record.latest_time_us) = (None, Some(backup.time_us));
                record.sweep_number = record.sweep_number.max(needs_sweep.then_some(backup.number));
                record.backups.push(backup);
            }
            BackupStep::Abandon(number) if running_number == Some(number) => {
                self.abandon_backup(&mut record);
            }
            BackupStep::BeginUpload { .. }
            | BackupStep::Complete { .. }
            | BackupStep::Abandon(_) => {}
            BackupStep::EndUpload(object) => drop(record.open_uploads.remove(&object)),
            BackupStep::FenceUploads(objects) => {
                let fenced =
                    objects.into_iter().filter(|object| record.open_uploads.remove(object));
                record.fenced_uploads.extend(fenced);
            }
            BackupStep::Expire(numbers) => {
                let previous_count = record.backups.len();
                record.backups.retain(|backup| !numbers.contains(&backup.number));
                // A running backup may be based on the objects of the newest one.
                if previous_count > 0 && record.backups.is_empty() {
                    record.latest_time_us = None;
                    self.abandon_backup(&mut record);
                }
            }
            BackupStep::ForgetRuns(firsts) => {
                record.runs.retain(|run| !firsts.contains(&run.first))
            }
            BackupStep::Request(demand) => record.demand = record.demand.merge(demand),
            BackupStep::Invalidate => {
                let number = if record.backups.is_empty() { 0 } else { self.shard.counter + 1 };
                record.sweep_number = record.sweep_number.max(Some(number));
                record.demand.newest.number = record.demand.newest.number.max(number);
            }
            BackupStep::RegisterPacks(packs) => {
                packs.into_iter().try_for_each(|(pack, size)| self.register_pack(pack, size))?;
            }
            BackupStep::FinishSweep(number) => {
                record.sweep_number.take_if(|sweep_number| *sweep_number == number);
            }
        }
        record.remove_stale_entries();
        self.put_backups(record);
        Ok(outcome)
    }
}
