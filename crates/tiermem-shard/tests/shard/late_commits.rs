//! Delayed attempts of commits: cancelled calls, and conditions on absence after a deletion.

use std::time::Duration;

use tiermem_proto::codec::version::ClusterVersion;

use crate::fixture::*;

fn create_shard() -> Shard {
    let mut shard = Shard::new();
    shard.apply(Command::ActivateVersion(ClusterVersion::V7));
    shard
}

fn build_put(name: &str) -> Operation {
    let (kind, metadata) = (ObjectKind::State, Default::default());
    let payloads = Vec::new();
    Operation::Put {
        name: name.into(),
        kind,
        metadata,
        if_absent: false,
        payloads,
        document: None,
        ttl_us: None,
    }
}

fn cancel_call(shard: &mut Shard, call: &Commit) {
    let cancellation = Commit {
        conditions: vec![Condition::GroupVersion(u64::MAX)],
        cancelled_calls: vec![call.request.derive_call_key(call.call_id)],
        ..shard.build_commit(&call.group, Vec::new())
    };
    assert!(matches!(shard.write(&cancellation), WriteOutcome::Refused(e) if e.detail.recorded));
}

#[test]
fn cancelled_call_is_refused_and_its_request_id_stays_usable() {
    let (mut shard, group) = (create_shard(), create_key("n", "g"));
    let first = Commit { call_id: 1, ..shard.build_commit(&group, vec![build_put("a")]) };
    cancel_call(&mut shard, &first);
    cancel_call(&mut shard, &first);
    assert!(matches!(shard.write(&first), WriteOutcome::Refused(e) if !e.detail.recorded));
    assert_eq!(shard.get_group(&group), None);

    let retry = Commit { call_id: 2, ..first.clone() };
    let WriteOutcome::Applied { receipt, .. } = shard.write(&retry) else { panic!("not applied") };
    cancel_call(&mut shard, &retry);
    for call in [&first, &retry] {
        assert_eq!(shard.write(call), WriteOutcome::Duplicate(receipt.clone()));
    }
}

#[test]
fn condition_on_absence_is_refused_after_a_later_deletion() {
    let group = create_key("n", "g");
    let delete = |name: String| Operation::Delete { name };
    let delete_all = Operation::DeleteRange { prefix: "".into(), start: "".into(), end: "".into() };
    let many_deletions =
        (0..100).map(|index| delete(index.to_string())).chain([delete("a".into())]);
    let cases = [
        ("object", Some(vec![delete("a".into())])),
        ("many objects", Some(many_deletions.collect())),
        ("range", Some(vec![delete_all])),
        ("group", Some(vec![Operation::DeleteGroup])),
        ("namespace", None),
        ("expiry", None),
    ];
    for (case_name, operations) in cases {
        let mut shard = create_shard();
        let observed_version = Some(shard.commit(&group, vec![build_put("other")]).version);
        let late = Commit {
            conditions: vec![Condition::ObjectVersion("a".into(), 0)],
            observed_version,
            ..shard.build_commit(&group, vec![build_put("a")])
        };
        let version = shard.commit(&group, vec![build_put("a")]).version;
        if let Some(operations) = operations {
            shard.commit(&group, operations);
        } else if case_name == "namespace" {
            let deletion = shard.build_namespace_deletion("n");
            shard.apply(deletion);
        } else {
            let (request, address) =
                (shard.create_request(), OverrideAddress::Group(group.clone()));
            let (ttl, time) = (Some(Some(Duration::from_micros(1))), AgingTime(100));
            shard.apply(Command::SetOverrides(OverrideChange {
                request,
                address,
                target: None,
                ttl,
                time,
            }));
            shard.apply(Command::StampTtls { counter: u64::MAX, time: TtlTime(100) });
            shard.apply(Command::Expire {
                groups: vec![(group.clone(), version)],
                time: TtlTime(900),
            });
        }
        let WriteOutcome::Refused(error) = shard.write(&late) else { panic!("case: {case_name}") };
        assert!(!error.detail.recorded, "case: {case_name}: {error}");
        let retry = Commit { observed_version: Some(error.detail.shard_version), ..late };
        assert!(matches!(shard.write(&retry), WriteOutcome::Applied { .. }), "case: {case_name}");
        shard.verify_batched_replay();
    }
}

#[test]
fn deletions_of_other_objects_and_groups_refuse_nothing() {
    let (mut shard, group) = (create_shard(), create_key("n", "g"));
    shard.commit(&group, vec![build_put("other")]);
    shard.commit(&group, vec![Operation::Delete { name: "other".into() }]);
    shard.commit(&create_key("n", "other"), vec![Operation::DeleteGroup]);
    let commit = Commit {
        conditions: vec![Condition::ObjectVersion("a".into(), 0)],
        observed_version: Some(0),
        ..shard.build_commit(&group, vec![build_put("a")])
    };
    assert!(matches!(shard.write(&commit), WriteOutcome::Applied { .. }));
}

#[test]
fn deletion_before_version_7_writes_no_filter() {
    let mut shard = Shard::new();
    shard.apply(Command::ActivateVersion(ClusterVersion::V6));
    shard.commit(&create_key("n", "g"), vec![Operation::DeleteGroup]);
    assert_eq!(shard.get_record().counter, 0);
    assert!(shard.list_rows().iter().all(|(key, _)| key[0] != 31));
}

#[test]
fn range_deletion_refuses_only_names_with_its_prefix() {
    let cases = [
        (["window/", "", ""], "window/1", true),
        (["window/", "", ""], "doc/1", false),
        (["", "window/", "window/5"], "window/1", true),
        (["", "window/", "window/5"], "doc/1", false),
        (["", "window/", ""], "z", true),
        (["", "", "window/"], "a", true),
        (["w", "window/", "window/5"], "window/", true),
        (["", "aé", "aü"], "aö", true),
        (["a", "", ""], "a", true),
    ];
    for (bounds, name, is_refused) in cases {
        let (mut shard, group) = (create_shard(), create_key("n", "g"));
        let observed_version = Some(shard.commit(&group, vec![build_put("other")]).version);
        let [prefix, start, end] = bounds.map(Into::into);
        shard.commit(&group, vec![Operation::DeleteRange { prefix, start, end }]);
        let commit = Commit {
            conditions: vec![Condition::ObjectVersion(name.into(), 0)],
            observed_version,
            ..shard.build_commit(&group, vec![build_put(name)])
        };
        let outcome = shard.write(&commit);
        assert_eq!(matches!(outcome, WriteOutcome::Refused(_)), is_refused, "{bounds:?}, {name}");
    }
}

#[test]
fn existing_object_is_a_recorded_conflict_despite_a_later_deletion() {
    let (mut shard, group) = (create_shard(), create_key("n", "g"));
    for operation in [build_put("a"), Operation::Delete { name: "a".into() }, build_put("a")] {
        shard.commit(&group, vec![operation]);
    }
    let commit = Commit {
        conditions: vec![Condition::ObjectVersion("a".into(), 0)],
        observed_version: Some(0),
        ..shard.build_commit(&group, vec![build_put("a")])
    };
    assert!(matches!(shard.write(&commit), WriteOutcome::Refused(e) if e.detail.recorded));
}

#[test]
fn deletion_of_an_absent_object_keeps_the_times_and_refuses_a_late_put() {
    let (mut shard, group) = (create_shard(), create_key("n", "g"));
    let observed_version = Some(shard.commit(&group, vec![build_put("other")]).version);
    let conditions = vec![Condition::ObjectVersion("a".into(), 0)];
    let before = shard.get_group(&group).unwrap();
    let deletion = Commit {
        conditions: conditions.clone(),
        time: before.placement.last_access_time + Duration::from_secs(60),
        ttl_start_time: before.ttl_start_time + Duration::from_secs(60),
        ..shard.build_commit(&group, vec![Operation::Delete { name: "a".into() }])
    };
    assert!(matches!(shard.write(&deletion), WriteOutcome::Applied { .. }));
    let after = shard.get_group(&group).unwrap();
    assert_eq!((after.placement, after.ttl_start_time), (before.placement, before.ttl_start_time));
    let late =
        Commit { conditions, observed_version, ..shard.build_commit(&group, vec![build_put("a")]) };
    assert!(matches!(shard.write(&late), WriteOutcome::Refused(e) if e.detail.shard_version > 0));
}
