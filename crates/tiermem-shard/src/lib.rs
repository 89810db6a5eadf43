//! The replicated state machine of a shard: a deterministic function over a private keyspace.
//!
//! The payload table of a group is ordered by the version that wrote each payload, so it is also
//! the version log from which a migration catches up. Objects refer to it by [`Slot`], and only
//! the payload table holds locations. A migration therefore never changes an object.
//!
//! Invariants that [`apply`] enforces:
//! - Versions and epochs come from one counter and are never reused.
//! - No change leaves a payload with fewer than three local copies on distinct nodes, unless it
//!   has an archive copy, or awaits its locations.
//! - A new reference to a segment needs a holder that has not fenced it. The holder must have rejoined
//!   with the segment's boot, or be a former member that replaces its own copy. A new reference to a pack
//!   needs the open attempt that wrote it. A fenced file without references is thus released for ever.
//!
//! The private module `keys` describes the row layout.

pub mod accounting;
pub mod backup;
mod command;
mod commit;
mod compat;
mod compression;
mod copies;
mod counter;
mod deletion_filter;
mod dram_entries;
mod entry;
pub mod erasure;
mod expiry;
mod file_cache;
mod files;
mod future_times;
mod garbage;
mod keys;
mod migration;
mod object_expiry;
mod object_ttls;
mod overrides;
pub mod parts;
mod payload_targets;
pub mod query;
mod range_deletion;
mod range_scan;
mod read;
mod record;
mod request;
mod request_results;
mod requirement;
mod rows;
pub mod search;
mod shard_extension;
mod split;
pub mod tags;
mod tenant_deletion;
pub mod trace_merging;
mod trace_trimming;
pub mod trimmed_payloads;
mod ttl_stamps;
mod unlocated_payloads;
pub mod uploads;
mod verify;
mod version_4_cleanup;
pub mod watched_rows;
pub mod write_times;
mod writer;

pub use command::*;
pub use compression::Savings;
pub use copies::{LOCAL_COPY_COUNT, merge_locations};
pub use deletion_filter::{
    create_outdated_error, is_deletion_of_absent_objects, may_depend_on_later_deletion,
    may_violate_absence,
};
pub use dram_entries::DramEntries;
pub use entry::{check_entry_version, decode_entry, encode_entry};
pub use files::{DroppedCopy, is_pack_released};
pub use range_deletion::RangeDeletion;
pub use record::*;
pub use requirement::*;
pub use shard_extension::ShardExtension;
pub use split::{Half, Lineage, can_split, is_trimming};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{KeyRange, Membership};
use tiermem_storage::{Result, index::Transaction};
pub use trace_trimming::TrimBound;
pub use unlocated_payloads::{
    PayloadLocations, UnlocatedPayload, create_lost_location, find_unlocated_slot, get_inline_data,
    get_unlocated_payload, is_slot_unlocated, scan_unlocated_payloads,
    select_referenceable_segments,
};
pub use verify::rebuild::{RepairRules, list_damaged_groups, rebuild_derived_rows};
pub use verify::{Audit, list_live_payloads, verify_invariants};

use crate::keys::{Key, Table};
use crate::rows::{Collector, FORMAT_VERSION, ShardRow};
use crate::writer::{Writer, put_row};

/// Writes the state of a new shard that owns `range`.
pub fn initialize(transaction: &mut Transaction<'_>, range: KeyRange) {
    let record = ShardRecord { range, ..ShardRecord::default() };
    let mut extension = ShardExtension::default();
    extension.max_ttl_start.get_or_insert_default();
    let row = ShardRow {
        format_version: FORMAT_VERSION,
        record,
        collector: Collector::default(),
        extension: extension.into(),
    };
    put_row(transaction, &Key::new(Table::Shard), &row);
}

/// Applies one committed command. An error means that the index is damaged.
pub fn apply(
    transaction: &mut Transaction<'_>,
    membership: &Membership,
    command: Command,
) -> Result<Outcome> {
    let mut outcomes = apply_batch(transaction, [Ok((membership, command))])?;
    Ok(outcomes.pop().expect("each command has an outcome"))
}

/// As [`apply`] for each command with its membership, with the same results and rows. Consecutive
/// commits share the reads and writes of the shard row and of file rows. After an error,
/// `transaction` must be discarded.
pub fn apply_batch<'a>(
    transaction: &mut Transaction<'_>,
    commands: impl IntoIterator<Item = Result<(&'a Membership, Command)>>,
) -> Result<Vec<Outcome>> {
    apply_and_list_drops(transaction, commands, &mut Vec::new())
}

/// As [`apply_batch`], and appends to `dropped_copies`.
pub fn apply_and_list_drops<'a>(
    transaction: &mut Transaction<'_>,
    commands: impl IntoIterator<Item = Result<(&'a Membership, Command)>>,
    dropped_copies: &mut Vec<DroppedCopy>,
) -> Result<Vec<Outcome>> {
    let mut commands = commands.into_iter().peekable();
    let mut outcomes = Vec::with_capacity(commands.size_hint().0);
    while let Some((membership, command)) = commands.next().transpose()? {
        let mut writer = Writer::open(transaction.lend_changes(), membership)?;
        let is_commit = matches!(command, Command::Commit(_));
        outcomes.push(execute_command(&mut writer, command)?);
        writer.finish_command()?;
        let can_share = |next: &Result<(&Membership, Command)>| {
            is_commit
                && matches!(next, Ok((other, Command::Commit(_))) if std::ptr::eq(*other, membership))
        };
        while let Some(Ok((_, command))) = commands.next_if(can_share) {
            outcomes.push(execute_command(&mut writer, command)?);
            writer.finish_command()?;
        }
        dropped_copies.append(&mut writer.dropped_copies);
        transaction.restore_changes(writer.finish());
    }
    Ok(outcomes)
}

fn execute_command(writer: &mut Writer<'_>, command: Command) -> Result<Outcome> {
    writer.track_backup_state(&command);
    match command {
        Command::Commit(commit) => return writer.commit(commit).map(Outcome::Write),
        Command::DeleteNamespace { request, tenant, namespace, guard } => {
            return writer
                .delete_namespace(request, *guard, &tenant, &namespace)
                .map(Outcome::Write);
        }
        Command::BeginMigration(groups) => {
            return writer.begin_migration(&groups).map(Outcome::Began);
        }
        Command::Relocate(relocate) => return writer.relocate(&relocate).map(Outcome::Relocated),
        Command::ReleaseSegments { node, fence, candidates } => {
            return writer.release_segments(node, &fence, candidates);
        }
        Command::Touch(touches) => {
            for Touch { group, time, due_time } in touches {
                writer.update_group(&group, |record| record.placement.touch(time, due_time))?;
            }
        }
        Command::TouchPayloads(touches) => {
            touches.into_iter().try_for_each(|touch| writer.touch_payloads(touch))?;
        }
        Command::Schedule(schedules) => {
            schedules.iter().try_for_each(|schedule| writer.schedule_group(schedule))?;
            writer.advance_due_cursor()?;
        }
        Command::RecordDramEntries { groups, time } => {
            for group in groups {
                writer.update_group(&group, |r| r.placement.dram_entries.record_entry(time))?;
            }
        }
        Command::SetDramHold { group, is_held } => {
            writer.update_group(&group, |record| record.placement.has_dram_hold = is_held)?;
        }
        Command::CloseAttempts(epochs) => {
            for epoch in epochs {
                writer.shard.open_attempts.remove(&epoch);
            }
        }
        Command::ForgetPacks(packs) => {
            packs.into_iter().try_for_each(|pack| writer.forget_pack(pack))?;
        }
        Command::MarkDamaged(files) => {
            files.into_iter().try_for_each(|file| writer.mark_damaged(file))?;
        }
        Command::FinishSegmentCheck { node, boot, damaged } => {
            writer.finish_segment_check(node, boot, damaged)?;
        }
        Command::SetOverrides(change) => {
            return writer.set_overrides(change, None, WriteGuard::default()).map(Outcome::Write);
        }
        Command::SetOverridesAt { change, ttl_time, guard } => {
            return writer.set_overrides(change, Some(ttl_time), *guard).map(Outcome::Write);
        }
        Command::DeleteTenant { tenant, map_version } => {
            return writer.delete_tenant(&tenant, map_version).map(Outcome::DeletedNamespaces);
        }
        Command::FenceTenant { tenant, map_version } => {
            writer.fence_tenant(&tenant, map_version)?
        }
        Command::ExtendRestoredTtl(extension) => writer.extend_restored_ttl(&extension)?,
        Command::CountMetadata(groups) => writer.count_metadata(&groups)?,
        Command::RaiseTtlStart { group, time } => {
            return writer.raise_ttl_start(&group, time).map(Outcome::Write);
        }
        Command::StampTtls { counter, time } => writer.stamp_ttls(counter, time)?,
        Command::RecordTimeBound(time) => writer.record_ttl_start(time),
        Command::ClampTimes { aging_time, ttl_time } => writer.clamp_times(aging_time, ttl_time)?,
        Command::SetKindTargets { targets, time } => writer.set_kind_targets(targets, time)?,
        Command::Expire { groups, time } => writer.expire_groups(&groups, time)?,
        Command::ExpireObjects { time, due_time } => {
            return writer.expire_objects(time, due_time).map(Outcome::ExpiredObjects);
        }
        Command::SetExcludedHolders(nodes) => writer.shard.excluded_holders = nodes,
        Command::SetPolicyFingerprint(fingerprint) => writer.shard.policy_fingerprint = fingerprint,
        Command::Erasure(step) => writer.apply_erasure_step(step)?,
        Command::Upload(step) => return writer.apply_upload_step(step),
        Command::ActivateVersion(version) => {
            tiermem_proto::codec::version::check_readable(version)
                .map_err(tiermem_storage::StorageError::Fatal)?;
            writer.clean_up_version_4(version)?;
            if is_planted(Bug::VersionResetAtUpgrade) && writer.extension.cluster_version < version
            {
                writer.shard.counter = 0;
            }
            writer.extension.cluster_version = writer.extension.cluster_version.max(version);
        }
        Command::LocatePayloads(payloads) => writer.locate_payloads(payloads, false)?,
        Command::LocateUnreadablePayloads(payloads) => writer.locate_payloads(payloads, true)?,
        Command::ReplaceTrimmedPayloads { replacements, time, uncompressed_sizes } => {
            for (index, mut replacement) in replacements.into_iter().enumerate() {
                replacement.suffix.uncompressed_size = uncompressed_sizes.get(&index).copied();
                writer.replace_trimmed_payload(replacement, time)?;
            }
        }
        Command::MergeTracePayloads(batch) => {
            return writer.merge_trace_payloads(&batch).map(Outcome::Merged);
        }
        Command::StoreSearchPages(write) => writer.store_search_pages(write, None)?,
        Command::ReplaceSearchPages { write, row_slots } => {
            writer.store_search_pages(write, Some(row_slots))?
        }
        Command::DropSearchPages { group, slots } => writer.drop_search_pages(&group, &slots)?,
        Command::CorrectWriteTimes { corrections, completed_version } => {
            writer.correct_write_times(corrections, completed_version)?
        }
        Command::Backup(step) => return writer.apply_backup_step(step),
        Command::Split { .. } => {}
        Command::Resume { term } => writer.skip_lost_versions(term),
        Command::EnablePromptScheduling => writer.extension.has_prompt_scheduling = true,
        Command::KeepHalf { half, key } => writer.keep_half(half, key)?,
        Command::CollectGarbage { request_floor_us } => writer.collect_garbage(request_floor_us)?,
    }
    Ok(Outcome::Done)
}
