//! The deletions of objects, groups and namespaces whose bytes may still be in some file.
//!
//! Each deletion gets the next sequence number and a row with the hash of its key, which holds no
//! name. The row is removed once the archive and every member have confirmed its erasure.
//! Deleted objects are recorded under the key of their group. Those that are collected in the
//! background are recorded again afterwards, because a migration may have copied them meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{GroupKey, KeyRange, NodeId, PackId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;
use xxhash_rust::xxh3::xxh3_64;

use crate::backup::import::get_restore_version;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::query;
use crate::request_results::redact_row;
use crate::rows::{Garbage, GarbageKind, get_row, get_shard_row};
use crate::writer::Writer;

/// As the `start_time_us` of [`ErasureStep::ConfirmArchive`], it starts no wait for later deletions.
pub const UNKNOWN_TIME_US: u64 = u64::MAX;

/// The progress of erasure in a shard. A count of `n` covers the first `n` deletions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureRecord {
    /// All deletions.
    pub deletion_count: u64,
    /// The deletions that an operator wants erased at once.
    pub forced_count: u64,
    /// The deletions that have left the archive.
    pub archive_count: u64,
    /// Wall-clock time since which the later deletions wait to leave the archive.
    pub archive_wait_start_us: Option<u64>,
    /// The progress of the members.
    pub nodes: BTreeMap<NodeId, NodeErasure>,
    /// The deletions whose rows have been discarded.
    pub forgotten_count: u64,
}

/// The progress of one member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeErasure {
    /// From its latest [`ErasureStep::Synchronize`].
    pub token: u64,
    /// The deletions that have left its files.
    pub erased_count: u64,
}

/// The bounds and the progress of one pass that erases deletions from the archive.
///
/// The bounds exclude all later packs and backups, so the remaining work only shrinks, however often
/// the pass is interrupted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivePass {
    /// The pass covers the first `deletion_count` deletions.
    pub deletion_count: u64,
    /// A cluster time at which the shard had no other deletions, or [`UNKNOWN_TIME_US`].
    pub start_time_us: u64,
    /// The counter after the rows of those deletions were collected. No backup with a higher number
    /// and no pack with a higher epoch has their data.
    pub counter: u64,
    /// The range of the shard at `counter`, which bounds the backups of its later children too.
    pub range: KeyRange,
    /// The `resume_term` of the shard at the start of the pass.
    pub resume_term: u64,
    /// Whether the deletions have left all backups, and no upload can still add them to the archive.
    pub has_erased_backups: bool,
    /// The packs that may have deleted payloads, once they are known. A second selection would add the
    /// packs whose payloads have been overwritten or moved since, and wait for another backup.
    pub selected_packs: Option<Vec<PackId>>,
}

/// A change of the [`ErasureRecord`]. Each may be delayed or repeated, and none holds a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ErasureStep {
    /// A replica that shows `token` for `node` has applied every earlier entry.
    Synchronize { node: NodeId, token: u64, is_forced: bool },
    /// Blanks the error messages in these rows of request results, because they quote names.
    RedactResults(Vec<Bytes>),
    /// The first `count` deletions have left the files of `node`.
    ConfirmNode { node: NodeId, count: u64 },
    /// Sets `archive_wait_start_us`, unless it is set or nothing waits.
    StartArchiveWait { time_us: u64 },
    /// The first `count` deletions, which were all at `start_time_us`, have left the archive.
    ConfirmArchive { count: u64, start_time_us: u64 },
    /// Records [`UnrestoredData::Dropped`] as deleted, once for each accepted loss.
    RecordDroppedWrites,
    /// Records [`UnrestoredData::Unreferenced`] as deleted, for the writes of a forgotten copy.
    RecordForeignWrites,
    /// Stores the pass that [`find_resumable_pass`] returns.
    RecordArchivePass(ArchivePass),
}

/// Data that the source of a restored shard wrote after its backup, or that an accepted loss has
/// dropped. It counts as deleted.
#[derive(Clone, Copy, Debug)]
pub enum UnrestoredData {
    /// It is in backups, and in packs to which no restored shard refers.
    Unreferenced = 0,
    /// It may also be in the live packs of a relative that was restored from a later backup.
    InAncestorPacks = 1,
    /// As `InAncestorPacks`, after an accepted loss. No row names the backups and packs of those entries.
    Dropped = 2,
}

impl UnrestoredData {
    /// A scope that is shorter than the key of any group or namespace.
    pub(crate) fn encode_scope(self) -> [u8; 1] {
        [self as u8]
    }

    /// The hash under which its deletion is recorded.
    pub fn compute_hash(self) -> u64 {
        xxh3_64(&self.encode_scope())
    }
}

/// The hashes under which the deletion of `group` and that of its namespace are recorded.
pub fn hash_group_scopes(group: &GroupKey) -> [u64; 2] {
    [xxh3_64(group.as_bytes()), xxh3_64(&keys::encode_namespace(group.as_bytes()))]
}

fn select_deletions(sequences: Range<u64>) -> RowRange {
    let encode = |sequence| Key::new(Table::Deletions).with_integer(sequence);
    RowRange { start: encode(sequences.start), end: encode(sequences.end) }
}

/// Reads the progress of erasure.
pub fn get_erasure(index: &dyn IndexRead) -> Result<ErasureRecord> {
    Ok(get_row(index, &Key::new(Table::Erasure))?.unwrap_or_default())
}

/// The key byte 0 is reserved, because a row with that key may have another layout.
fn encode_archive_pass() -> Key {
    Key::new(Table::Erasure).with_bytes(&[1])
}

/// Reads the last recorded pass, which may be complete. A pass from before a restore or an accepted loss
/// is ignored, because its bounds exclude the objects that the discarded history has written.
pub fn find_resumable_pass(index: &dyn IndexRead) -> Result<Option<ArchivePass>> {
    let Some(pass) = get_row::<ArchivePass>(index, &encode_archive_pass())? else {
        return Ok(None);
    };
    let is_same_history = pass.resume_term == query::get_shard_extension(index)?.resume_term
        && get_restore_version(index)? <= Some(pass.counter);
    Ok(is_same_history.then_some(pass))
}

/// Reads the hashes of the deletions with `sequences`, which start at 0.
pub fn list_deletions(index: &dyn IndexRead, sequences: Range<u64>) -> Result<BTreeSet<u64>> {
    select_deletions(sequences).scan(index).map(|row| Ok(codec::decode(&row?.1)?)).collect()
}

/// Whether the name of a group starts with `prefix`, among those whose keys start with the hash and the
/// tenant `scope`.
pub fn has_group_with_prefix(index: &dyn IndexRead, scope: &[u8], prefix: &str) -> Result<bool> {
    let select_groups =
        |start: &[u8]| Key::new(Table::Groups).with_bytes(start).into_prefix_range();
    let mut range = select_groups(scope);
    // Several namespaces can have the same hash.
    while let Some((key, _)) = { range.scan(index).next().transpose()? } {
        let [tenant, namespace, _] = KeyReader::new(&key).read_group()?.decode_names();
        let select_prefix =
            |prefix| select_groups(&GroupKey::encode_prefix(&tenant, &namespace, prefix));
        if select_prefix(prefix).scan(index).next().transpose()?.is_some() {
            return Ok(true);
        }
        range.start = select_prefix("").end;
    }
    Ok(false)
}

/// The sequence numbers of the entries in the garbage queue.
pub fn get_garbage_queue(index: &dyn IndexRead) -> Result<Range<u64>> {
    let collector = get_shard_row(index)?.collector;
    Ok(collector.queue_head..collector.queue_tail)
}

/// Reads up to `limit` rows of request results above `cursor`, and returns the keys of those that
/// need [`ErasureStep::RedactResults`]. `cursor` advances, and is `None` after the last row.
pub fn list_unredacted_results(
    index: &dyn IndexRead,
    cursor: &mut Option<Bytes>,
    limit: usize,
) -> Result<Vec<Bytes>> {
    let range = RowRange::of_table(Table::Requests).starting_after(cursor.as_ref().map(Key::from));
    let rows: Vec<_> = range.scan(index).take(limit).collect::<Result<_>>()?;
    *cursor = rows.get(limit - 1).map(|(key, _)| key.clone());
    let mut keys = Vec::new();
    for (key, value) in rows {
        if redact_row(&key, &value)? != value {
            keys.push(key);
        }
    }
    Ok(keys)
}

impl Writer<'_> {
    /// Records the deletion of `group` or of objects in it, unless it only leaves this shard.
    pub fn record_group_deletion(&mut self, group: &GroupKey) -> Result<()> {
        if !self.shard.range.contains(group.as_bytes()) {
            return Ok(());
        }
        self.record_deletion(group.as_bytes())
    }

    /// Records the deletion of the group with the key `scope`, or the namespace with that row key.
    pub fn record_deletion(&mut self, scope: &[u8]) -> Result<()> {
        let mut record = get_erasure(&self.rows)?;
        self.put(&Key::new(Table::Deletions).with_integer(record.deletion_count), &xxh3_64(scope));
        record.deletion_count += 1;
        self.put(&Key::new(Table::Erasure), &record);
        Ok(())
    }

    pub fn apply_erasure_step(&mut self, step: ErasureStep) -> Result<()> {
        let mut record = get_erasure(&self.rows)?;
        let deletion_count = record.deletion_count;
        match step {
            ErasureStep::Synchronize { node, token, is_forced } => {
                // A cursor keeps the key of its entry after the deletion of that group.
                self.advance_due_cursor()?;
                self.advance_expiry_cursor()?;
                record.nodes.entry(node).or_default().token = token;
                if is_forced {
                    record.forced_count = deletion_count;
                }
            }
            ErasureStep::RedactResults(keys) => return self.redact_results(keys),
            ErasureStep::RecordArchivePass(pass) => self.put(&encode_archive_pass(), &pass),
            ErasureStep::RecordDroppedWrites => {
                let term = self.extension.resume_term;
                if std::mem::replace(&mut self.extension.recorded_loss_term, term) < term {
                    return self.record_deletion(&UnrestoredData::Dropped.encode_scope());
                }
            }
            ErasureStep::ConfirmNode { node, count } => {
                let progress = record.nodes.entry(node).or_default();
                progress.erased_count = progress.erased_count.max(count.min(deletion_count));
            }
            ErasureStep::RecordForeignWrites => {
                // The pass then lists the packs again, after the attempts that share their epochs.
                self.delete(&crate::uploads::encode_inventory_flag());
                return self.record_deletion(&UnrestoredData::Unreferenced.encode_scope());
            }
            ErasureStep::StartArchiveWait { time_us } => {
                record.archive_wait_start_us.get_or_insert(time_us);
            }
            ErasureStep::ConfirmArchive { count, start_time_us } => {
                if count > record.archive_count {
                    record.archive_count = count.min(deletion_count);
                    record.archive_wait_start_us =
                        Some(start_time_us).filter(|time| *time != UNKNOWN_TIME_US);
                }
            }
        }
        record.archive_wait_start_us.take_if(|_| record.archive_count == deletion_count);
        let members = &self.membership.members;
        record.nodes.retain(|node, _| members.contains_key(node));
        let get_count = |node| record.nodes.get(node).map_or(0, |progress| progress.erased_count);
        let erased_count = members.keys().map(get_count).fold(record.archive_count, u64::min);
        if erased_count > record.forgotten_count {
            let rows = select_deletions(record.forgotten_count..erased_count);
            self.discard(Garbage { kind: GarbageKind::GroupRows, rows })?;
            record.forgotten_count = erased_count;
        }
        self.put(&Key::new(Table::Erasure), &record);
        Ok(())
    }

    fn redact_results(&mut self, keys: Vec<Bytes>) -> Result<()> {
        for key in keys.into_iter().filter(|key| key.starts_with(&Key::new(Table::Requests))) {
            if let Some(value) = self.rows.get(&key)? {
                let redacted = redact_row(&key, &value)?;
                self.rows.put(&key[..], &redacted);
            }
        }
        Ok(())
    }
}
