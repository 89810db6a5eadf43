//! The TTLs of single objects. `random_commands` compares their effect on reads with the model.

use tiermem_proto::boundary::encode_after_group;
use tiermem_proto::codec::version::{ClusterVersion, Feature};

use crate::fixture::*;

const TTL_US: u64 = 1000;
const INDEX_TABLES: [u8; 2] = [16, 17];

fn create_shard() -> (Shard, GroupKey) {
    let mut shard = Shard::new();
    shard.apply(Command::ActivateVersion(Feature::OBJECT_TTLS.get_first_version()));
    (shard, create_key("n", "g"))
}

fn build_ttl_put(name: &str, payloads: Vec<NewPayload>) -> Operation {
    let mut put = build_put(name, payloads);
    let Operation::Put { ttl_us, .. } = &mut put else { unreachable!() };
    *ttl_us = Some(TTL_US);
    put
}

fn build_ttl_puts(count: u64) -> Vec<Operation> {
    (0..count).map(|n| build_ttl_put(&format!("secret-{n}"), vec![create_payload(n, 1)])).collect()
}

fn stamp_all(shard: &mut Shard, time: u64) {
    while query::get_shard_extension(&*shard.snapshot()).unwrap().stamp_cursor.is_some() {
        shard.apply(Command::StampTtls { counter: u64::MAX, time: TtlTime(time) });
    }
}

fn get_first_expiry_time(shard: &Shard) -> Option<TtlTime> {
    query::get_shard_extension(&*shard.snapshot()).unwrap().get_first_object_expiry_time()
}

/// Returns the largest number of rows that one entry has written.
fn expire_all(shard: &mut Shard, time: u64) -> usize {
    let mut max_write_count = 0;
    while get_first_expiry_time(shard).is_some_and(|first_time| first_time.0 < time) {
        shard.apply(Command::ExpireObjects { time: TtlTime(time), due_time: AgingTime(0) });
        max_write_count = max_write_count.max(shard.write_count);
    }
    max_write_count
}

/// The name and the expiry time of each object.
fn list_objects(shard: &Shard, group: &GroupKey) -> Vec<(String, u64)> {
    let ranges = vec![api::RangeRead { limit: 10_000, ..Default::default() }];
    let mut response =
        shard.read(group, &api::ReadRequest { ranges, ..Default::default() }).unwrap().0;
    response.ranges.remove(0).objects.into_iter().map(|o| (o.name, o.expiry_time_us)).collect()
}

#[test]
fn expiry_is_no_touch_and_removes_all_rows_in_bounded_entries() {
    for (group_count, object_count) in [(1, 1500), (300, 1)] {
        let (mut shard, _) = create_shard();
        let groups = Vec::from_iter((0..group_count).map(|n| create_key("n", &n.to_string())));
        for group in &groups {
            let commit = shard.build_commit(group, build_ttl_puts(object_count));
            shard.apply_unverified(Command::Commit(commit));
        }
        assert_eq!(expire_all(&mut shard, u64::MAX), 0, "an unstamped object has expired");
        stamp_all(&mut shard, 5000);
        assert_eq!(expire_all(&mut shard, 5000 + TTL_US), 0);
        let before = shard.get_group(&groups[0]).unwrap();
        assert!((1..1000).contains(&expire_all(&mut shard, 5001 + TTL_US)));
        let after = shard.get_group(&groups[0]).unwrap();
        assert!(after.version > before.version && after.placement == before.placement);
        assert_eq!(after.get_commit_version(), before.version);
        assert_eq!((after.object_count, shard.get_record().usage), Default::default());
        assert_eq!(get_first_expiry_time(&shard), None);
        assert!(erasure::get_erasure(&*shard.snapshot()).unwrap().deletion_count >= group_count);
        let version = shard.commit(&groups[0], Vec::new()).version;
        assert_eq!(shard.get_group(&groups[0]).unwrap().get_commit_version(), version);
        shard.verify_batched_replay();
    }
}

#[test]
fn hidden_objects_do_not_expire_in_their_successor_and_leave_no_name() {
    for deletion in ["range", "group", "namespace", "split"] {
        for (is_stamped, expires_first) in [(false, false), (true, false), (true, true)] {
            let (mut shard, group) = create_shard();
            shard.commit(&group, build_ttl_puts(1200));
            if is_stamped {
                stamp_all(&mut shard, 0);
            }
            let [prefix, start, end] = Default::default();
            let command = match deletion {
                "namespace" => shard.build_namespace_deletion("n"),
                "split" => Command::KeepHalf { half: Half::Upper, key: encode_after_group(&group) },
                "group" => {
                    Command::Commit(shard.build_commit(&group, vec![Operation::DeleteGroup]))
                }
                _ => {
                    let range = Operation::DeleteRange { prefix, start, end };
                    Command::Commit(shard.build_commit(&group, vec![range]))
                }
            };
            shard.apply(command);
            if deletion != "split" {
                shard.commit(&group, vec![build_put("kept", Vec::new())]);
            }
            let get_version = |shard: &Shard| shard.get_group(&group).map(|record| record.version);
            let version = get_version(&shard);
            if expires_first {
                expire_all(&mut shard, u64::MAX);
                assert_eq!(get_version(&shard), version, "{deletion}");
            }
            shard.collect_garbage();
            let has_name = |bytes: &[u8]| bytes.windows(6).any(|part| part == b"secret");
            for (key, value) in shard.list_rows() {
                assert!(!has_name(&key) && !has_name(&value), "{deletion}: {key:?}");
                assert!(!INDEX_TABLES.contains(&key[0]), "{deletion}: {key:?}");
            }
        }
    }
}

#[test]
fn deferred_ttls_start_after_the_next_other_commit() {
    let (mut shard, group) = create_shard();
    for operations in [build_ttl_puts(2), vec![build_put("other", Vec::new())]] {
        let commit = Commit { defers_ttls: true, ..shard.build_commit(&group, operations) };
        shard.write(&commit);
        shard.collect_garbage();
        stamp_all(&mut shard, 0);
        assert_eq!(get_first_expiry_time(&shard), None);
    }
    shard.commit(&group, vec![Operation::Delete { name: "other".into() }]);
    shard.collect_garbage();
    stamp_all(&mut shard, 7000);
    assert_eq!(
        list_objects(&shard, &group),
        [("secret-0".into(), 8000), ("secret-1".into(), 8000)]
    );
    shard.verify_batched_replay();
}

#[test]
fn clamp_restarts_only_the_ttls_that_start_in_the_future() {
    let (mut shard, group) = create_shard();
    for (name, time) in [("correct", 100), ("future", 1 << 50)] {
        shard.commit(&group, vec![build_ttl_put(name, Vec::new())]);
        stamp_all(&mut shard, time);
    }
    let max_ttl_start = query::get_shard_extension(&*shard.snapshot()).unwrap().max_ttl_start;
    assert_eq!(max_ttl_start, Some(TtlTime(1 << 50)));
    shard.apply(Command::ClampTimes { aging_time: AgingTime(200), ttl_time: TtlTime(200) });
    stamp_all(&mut shard, 300);
    assert_eq!(list_objects(&shard, &group), [("correct".into(), 1100), ("future".into(), 1300)]);
}

#[test]
fn expiry_refuses_a_delayed_commit_that_requires_absence() {
    let (mut shard, group) = create_shard();
    let observed_version = Some(shard.commit(&group, vec![build_put("other", Vec::new())]).version);
    let delayed = Commit {
        conditions: vec![Condition::ObjectVersion("a".into(), 0)],
        observed_version,
        ..shard.build_commit(&group, vec![build_put("a", Vec::new())])
    };
    shard.commit(&group, vec![build_ttl_put("a", Vec::new())]);
    stamp_all(&mut shard, 0);
    expire_all(&mut shard, u64::MAX);
    assert_ne!(expect_refusal(shard.write(&delayed)).detail.shard_version, 0);
}

#[test]
fn expired_tag_and_document_leave_their_indexes() {
    let (mut shard, group) = create_shard();
    let mut put = build_ttl_put("document", vec![create_payload(1, 10)]);
    let Operation::Put { document, .. } = &mut put else { unreachable!() };
    let shape = search::DocumentShape { size: 4, dimension_count: 1, ..Default::default() };
    *document = Some(search::NewDocument { shape, allows_mixed_dimensions: false });
    let operations = vec![put, build_ttl_put(".tiermem-tag/x", Vec::new())];
    let commit = Commit { has_tags: true, ..shard.build_commit(&group, operations) };
    shard.write(&commit);
    let record = shard.get_group(&group).unwrap();
    let slot = Slot { version: record.version, ordinal: 0 };
    let page = search::NewPage {
        first_slot: slot,
        last_slot: slot,
        document_count: 1,
        payload: create_payload(2, 10),
    };
    shard.apply(Command::StoreSearchPages(search::PageWrite {
        group: group.clone(),
        created_version: record.created_version,
        removal_count: 0,
        pages: vec![page],
        time: AgingTime(0),
    }));
    stamp_all(&mut shard, 0);
    assert_eq!(shard.get_group(&group).unwrap().get_search_state().paged_count, 1);
    expire_all(&mut shard, u64::MAX);
    assert_eq!(shard.get_group(&group).unwrap().get_search_state().document_count, 0);
    assert_eq!(shard.list_payloads(&group), []);
    assert!(!shard.list_rows().iter().any(|(key, _)| key[0] == 40), "the tag has a row");
}

#[test]
fn repair_rebuilds_both_indexes() {
    let (mut shard, group) = create_shard();
    shard.commit(&group, build_ttl_puts(2));
    stamp_all(&mut shard, 0);
    shard.commit(&group, vec![build_ttl_put("unstamped", Vec::new())]);
    let rows = shard.list_rows();
    shard.update_rows(|transaction, _| {
        let entries = rows.iter().filter(|(key, _)| INDEX_TABLES.contains(&key[0]));
        entries.for_each(|(key, _)| transaction.delete(key));
        Ok(())
    });
    assert!(verify_invariants(&*shard.snapshot(), &shard.membership).is_err());
    shard.update_rows(|transaction, membership| {
        rebuild_derived_rows(transaction, membership, &[], RepairRules::Complete)
    });
    assert_eq!(shard.list_rows(), rows);
}

#[test]
fn shard_at_version_7_refuses_ttls() {
    let mut shard = Shard::new();
    shard.apply(Command::ActivateVersion(ClusterVersion::V7));
    let removal = Operation::SetTtl { name: "a".into(), ttl_us: None };
    for operation in [build_ttl_put("a", Vec::new()), removal] {
        let (commit, rows) =
            (shard.build_commit(&create_key("n", "g"), vec![operation]), shard.list_rows());
        assert!(check_entry_version(&Command::Commit(commit.clone()), ClusterVersion::V7).is_err());
        expect_refusal(shard.write(&commit));
        assert_eq!(shard.list_rows(), rows);
    }
}
