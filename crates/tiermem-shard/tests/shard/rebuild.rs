//! The repair of wrong rows.

use bytes::Bytes;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_shard::backup::BackupState;
use tiermem_shard::backup::import::{BackupPackReferences, import_row};
use tiermem_storage::index::{Direction, IndexRead, Transaction};

use crate::backups::{create_archived_group, create_backup, get_state, is_pinned};
use crate::fixture::*;
use crate::unlocated_payloads::{commit_inline, list_inline_data};

const SHARD_TABLE: u8 = 1;
const GARBAGE_TABLE: u8 = 11;

/// Repairs `rows` with the rules of their cluster version.
fn rebuild_rows(
    rows: &mut Transaction<'_>,
    membership: &tiermem_proto::Membership,
    deleted_groups: &[tiermem_proto::GroupKey],
) -> tiermem_storage::Result<()> {
    let rules = RepairRules::select_by_shard_version(rows)?;
    rebuild_derived_rows(rows, membership, deleted_groups, rules)
}

/// Two live groups, and a deleted namespace whose rows await collection.
fn create_shard() -> Shard {
    let mut shard = Shard::new();
    for number in 0..200 {
        let put = build_put("value", vec![create_payload(number, 10)]);
        let commit = shard.build_commit(&create_key("deleted", &number.to_string()), vec![put]);
        shard.apply_unverified(Command::Commit(commit));
    }
    for (sequence, name) in [(1000, "a"), (2000, "b")] {
        let put = build_put("value", vec![create_payload(sequence, 10)]);
        let append = build_append("trace", vec![create_payload(sequence + 1, 20)]);
        shard.commit(&create_key("live", name), vec![put, append]);
    }
    let deletion = shard.build_namespace_deletion("deleted");
    shard.apply(deletion);
    shard
}

/// Asserts that a repair of `transaction` yields the rows of `shard`, but for the numbers of the
/// garbage queue.
pub fn verify_repair(shard: &Shard, mut transaction: Transaction<'_>) {
    rebuild_rows(&mut transaction, &shard.membership, &[]).unwrap();
    assert_eq!(verify_invariants(&transaction, &shard.membership), Ok(shard.audit()));
    assert_eq!(query::get_shard(&transaction), Ok(shard.get_record()));
    let is_compared = |(key, _): &(Bytes, Bytes)| ![SHARD_TABLE, GARBAGE_TABLE].contains(&key[0]);
    let rows = transaction.scan(&[0], &[0xFF], Direction::Forward).map(Result::unwrap);
    let expected = Vec::from_iter(shard.list_rows().into_iter().filter(is_compared));
    assert_eq!(Vec::from_iter(rows.filter(is_compared)), expected);
}

#[test]
fn repair_restores_missing_derived_rows() {
    let (shard, [due_times, files]) = (create_shard(), [6, 7]);
    for table in [due_times, files] {
        let snapshot = shard.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        let rows = shard.list_rows().into_iter().filter(|(key, _)| key[0] == table);
        rows.for_each(|(key, _)| transaction.delete(key));
        assert!(verify_invariants(&transaction, &shard.membership).is_err(), "table: {table}");
        // The bounds of a new file row omit the payloads that it once had, so the rows may differ.
        rebuild_rows(&mut transaction, &shard.membership, &[]).unwrap();
        assert_eq!(verify_invariants(&transaction, &shard.membership), Ok(shard.audit()));
        assert_eq!(list_live_payloads(&transaction), list_live_payloads(&*snapshot));
    }
}

#[test]
fn repair_restores_the_tag_index() {
    let (mut shard, [tags, marker_counts]) = (create_shard(), [40, 41]);
    shard.apply(Command::ActivateVersion(ClusterVersion::V5));
    let names = ["", "color"].map(|tag| format!("{}{tag}", tiermem_proto::tags::TAG_PREFIX));
    let puts = names.iter().map(|name| build_put(name, Vec::new())).collect();
    let mut commit = shard.build_commit(&create_key("live", "a"), puts);
    commit.has_tags = true;
    shard.apply(Command::Commit(commit));
    for table in [tags, marker_counts] {
        let snapshot = shard.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        let (key, _) = shard.list_rows().into_iter().find(|(key, _)| key[0] == table).unwrap();
        transaction.delete(key);
        verify_repair(&shard, transaction);
    }
}

#[test]
fn repair_closes_gaps_in_the_garbage_queue() {
    let shard = create_shard();
    let snapshot = shard.snapshot();
    let mut transaction = Transaction::new(&*snapshot);
    let (key, value) =
        shard.list_rows().into_iter().rfind(|(key, _)| key[0] == GARBAGE_TABLE).unwrap();
    transaction.delete(key);
    transaction.put([GARBAGE_TABLE, 1, 200], value);
    assert!(verify_invariants(&transaction, &shard.membership).is_err());
    verify_repair(&shard, transaction);
}

#[test]
fn repair_of_an_emptied_garbage_queue_keeps_deleted_groups_hidden() {
    let shard = create_shard();
    let snapshot = shard.snapshot();
    let mut transaction = Transaction::new(&*snapshot);
    let rows = shard.list_rows().into_iter().filter(|(key, _)| key[0] == GARBAGE_TABLE);
    rows.for_each(|(key, _)| transaction.delete(key));
    rebuild_rows(&mut transaction, &shard.membership, &[]).unwrap();
    assert_eq!(list_live_payloads(&transaction), list_live_payloads(&*snapshot));
}

#[test]
fn undecodable_row_costs_only_its_group() {
    let (mut shard, [groups, objects, payloads]) = (create_shard(), [2, 3, 5]);
    shard.collect_garbage();
    let snapshot = shard.snapshot();
    for table in [groups, objects, payloads] {
        let mut transaction = Transaction::new(&*snapshot);
        let (key, _) = shard.list_rows().into_iter().find(|(key, _)| key[0] == table).unwrap();
        transaction.put(key, [0xFF]);
        let damaged = list_damaged_groups(&transaction).unwrap();
        assert_eq!(damaged, [create_key("live", "a")], "table: {table}");
        rebuild_rows(&mut transaction, &shard.membership, &damaged).unwrap();
        verify_invariants(&transaction, &shard.membership).unwrap();
        let mut expected = list_live_payloads(&*snapshot).unwrap();
        expected.retain(|(group, ..)| *group != damaged[0]);
        assert_eq!(list_live_payloads(&transaction), Ok(expected));
    }
}

/// Two groups with inline payloads, after a repair at `version` has deleted one of them.
fn create_repaired_shard(version: ClusterVersion) -> Shard {
    let (mut shard, damaged) = (Shard::new(), create_key("n", "damaged"));
    shard.apply(Command::ActivateVersion(version));
    commit_inline(&mut shard, &damaged, &[("value", "secret")]);
    commit_inline(&mut shard, &create_key("n", "intact"), &[("value", "kept")]);
    shard.update_rows(|rows, membership| rebuild_rows(rows, membership, &[damaged]));
    shard
}

#[test]
fn repair_deletes_the_inline_payloads_of_a_deleted_group() {
    let shard = create_repaired_shard(ClusterVersion::V5);
    assert_eq!(list_inline_data(&shard), ["kept"]);
    assert_eq!(shard.audit().live_payload_count, 1);
}

#[test]
fn activation_deletes_the_inline_payloads_that_a_repair_at_version_4_has_left() {
    let mut shard = create_repaired_shard(ClusterVersion(4));
    // A replica on a build of version 4 keeps the row, so every replica must.
    assert!(shard.list_rows().iter().any(|(_, value)| value.ends_with(b"secret")));
    let successor = shard.build_commit(&create_key("n", "damaged"), vec![build_put("a", vec![])]);
    shard.apply_unverified(Command::Commit(successor));
    let count_deletions =
        |shard: &Shard| erasure::get_erasure(&*shard.snapshot()).unwrap().deletion_count;
    shard.apply_unverified(Command::ActivateVersion(ClusterVersion::V5));
    let previous_count = count_deletions(&shard);
    shard.apply(Command::ActivateVersion(ClusterVersion::V6));
    assert_eq!(list_inline_data(&shard), ["kept"]);
    assert_eq!(count_deletions(&shard), previous_count + 1);
}

/// No row of version 4 shows whether a discarded history has left writes in the archive.
#[test]
fn conversion_from_version_4_records_the_deletion_of_foreign_and_dropped_writes() {
    for (version, expected_count) in [(ClusterVersion(4), 2), (ClusterVersion::V5, 0)] {
        let mut shard = Shard::new();
        shard.apply(Command::ActivateVersion(version));
        shard.apply(Command::ActivateVersion(ClusterVersion::MIN_SERVED));
        let deletion_count = erasure::get_erasure(&*shard.snapshot()).unwrap().deletion_count;
        assert_eq!(deletion_count, expected_count, "version={version}");
    }
}

#[test]
fn restore_deletes_the_inline_payloads_that_a_repair_at_version_4_has_left() {
    let mut shard = create_repaired_shard(ClusterVersion(4));
    let backup_rows = shard.list_rows();
    shard.update_rows(|rows, _| {
        for (key, value) in backup_rows {
            rows.put(key.clone(), import_row(&key, value)?);
        }
        BackupPackReferences::default().write_rows(rows, &Default::default())
    });
    assert_eq!(list_inline_data(&shard), ["kept"]);
    assert_eq!(shard.audit().live_payload_count, 1);
}

#[test]
fn repair_keeps_the_inline_payload_of_a_damaged_group_that_it_does_not_delete() {
    let (mut shard, group, payloads) = (Shard::new(), create_key("n", "damaged"), 5);
    shard.apply(Command::ActivateVersion(ClusterVersion::V5));
    commit_inline(&mut shard, &group, &[("value", "kept")]);
    let (key, _) = shard.list_rows().into_iter().find(|(key, _)| key[0] == payloads).unwrap();
    shard.update_rows(|rows, membership| {
        rows.delete(key);
        rebuild_rows(rows, membership, &[])
    });
    assert!(shard.list_rows().iter().any(|(_, value)| value.ends_with(b"kept")));
    shard.update_rows(|rows, membership| rebuild_rows(rows, membership, &[group]));
    assert_eq!(shard.audit(), Audit::default());
}

#[test]
fn repair_outdates_the_backup_and_keeps_its_packs_pinned() {
    let (mut shard, group) = (Shard::new(), create_key("n", "damaged"));
    shard.apply(Command::ActivateVersion(ClusterVersion::V5));
    let location = create_archived_group(&mut shard, &group);
    create_backup(&mut shard);
    shard.update_rows(|rows, membership| rebuild_rows(rows, membership, &[group]));
    assert_eq!((get_state(&shard), is_pinned(&shard, location)), (BackupState::Outdated, true));
}

#[test]
fn complete_rules_leave_nothing_of_a_deleted_group_in_a_shard_of_version_4() {
    let (mut shard, group) = (Shard::new(), create_key("n", "damaged"));
    let location = create_archived_group(&mut shard, &group);
    commit_inline(&mut shard, &group, &[("inline", "secret")]);
    create_backup(&mut shard);
    shard.update_rows(|rows, membership| {
        assert_eq!(RepairRules::select_by_shard_version(rows)?, RepairRules::Version4);
        rebuild_derived_rows(rows, membership, &[group], RepairRules::Complete)
    });
    assert!(!shard.list_rows().iter().any(|(_, value)| value.ends_with(b"secret")));
    assert_eq!((get_state(&shard), is_pinned(&shard, location)), (BackupState::Outdated, true));
}
