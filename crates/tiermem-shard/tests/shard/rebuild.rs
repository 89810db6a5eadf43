//! The repair of wrong rows.

use bytes::Bytes;
use tiermem_storage::index::{Direction, IndexRead, Transaction};

use crate::fixture::*;

const SHARD_TABLE: u8 = 1;
const GARBAGE_TABLE: u8 = 11;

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
    rebuild_derived_rows(&mut transaction, &shard.membership, &[]).unwrap();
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
        rebuild_derived_rows(&mut transaction, &shard.membership, &[]).unwrap();
        assert_eq!(verify_invariants(&transaction, &shard.membership), Ok(shard.audit()));
        assert_eq!(list_live_payloads(&transaction), list_live_payloads(&*snapshot));
    }
}

#[test]
fn repair_restores_the_tag_index() {
    let (mut shard, [tags, marker_counts]) = (create_shard(), [40, 41]);
    shard.apply(Command::ActivateVersion(tiermem_proto::codec::version::ClusterVersion::V5));
    let names = ["", "color"].map(|tag| format!("{}{tag}", tiermem_proto::tags::TAG_PREFIX));
    let puts = names.iter().map(|name| build_put(name, Vec::new())).collect();
    let mut commit = shard.build_commit(&create_key("live", "a"), puts);
    commit.extension.has_tags = true;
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
    rebuild_derived_rows(&mut transaction, &shard.membership, &[]).unwrap();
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
        rebuild_derived_rows(&mut transaction, &shard.membership, &damaged).unwrap();
        verify_invariants(&transaction, &shard.membership).unwrap();
        let mut expected = list_live_payloads(&*snapshot).unwrap();
        expected.retain(|(group, ..)| *group != damaged[0]);
        assert_eq!(list_live_payloads(&transaction), Ok(expected));
    }
}
