//! Digests of requests, fences of deleted tenants, and the bytes that count against a quota.

use tiermem_proto::digest::ContentDigest;
use tiermem_shard::erasure::{ErasureStep, list_unredacted_results};

use crate::fixture::*;

fn add_guard(commit: Commit, digest: u64, map_version: u64) -> Commit {
    Commit { digest: Some(ContentDigest(digest)), map_version, ..commit }
}

/// Applies one step of the deletion of the tenant `t`, and counts the namespaces that it deleted.
fn delete_tenant(shard: &mut Shard, map_version: u64) -> usize {
    match shard.apply(Command::DeleteTenant { tenant: "t".into(), map_version }) {
        Outcome::DeletedNamespaces(namespaces) => namespaces.len(),
        other => panic!("DeleteTenant yielded {other:?}"),
    }
}

#[test]
fn retry_finds_a_result_of_format_3() {
    let mut shard = Shard::new();
    let commit = shard.build_commit(&create_key("n", "g"), vec![build_put("a", vec![])]);
    let WriteOutcome::Applied { receipt, .. } = shard.write(&commit) else { panic!("not applied") };
    assert_eq!(shard.write(&add_guard(commit, 1, 1)), WriteOutcome::Duplicate(receipt));
}

#[test]
fn digest_outlives_the_redaction_of_short_and_long_results() {
    for name_bytes in [1, 500] {
        let mut shard = Shard::new();
        let mut commit = shard.build_commit(&create_key("n", "g"), vec![]);
        commit.conditions.push(Condition::ObjectVersion("x".repeat(name_bytes), 1));
        shard.write(&add_guard(commit.clone(), 1, 1));
        let keys = list_unredacted_results(&*shard.snapshot(), &mut None, 10).unwrap();
        assert_eq!(keys.len(), 1);
        shard.apply(Command::Erasure(ErasureStep::RedactResults(keys)));
        for (digest, expected) in [(2, ErrorKind::InvalidArgument), (1, ErrorKind::Conflict)] {
            let error = expect_refusal(shard.write(&add_guard(commit.clone(), digest, 1)));
            assert_eq!((error.kind(), error.detail.recorded), (expected, true));
        }
    }
}

#[test]
fn deletion_continues_after_a_split_and_spares_the_next_tenant() {
    for half in [Half::Lower, Half::Upper] {
        let mut shard = Shard::new();
        let groups: Vec<_> = (0..600).map(|index| create_key(&index.to_string(), "g")).collect();
        let others = (0..20).map(|index| GroupKey::new("tt", &index.to_string(), "g"));
        for group in groups.iter().cloned().chain(others.clone()) {
            let commit = shard.build_commit(&group, vec![build_put("a", vec![])]);
            shard.apply_unverified(Command::Commit(add_guard(commit, 1, 9)));
        }
        assert_eq!(delete_tenant(&mut shard, 10), 256);
        shard.apply(Command::KeepHalf { half, key: vec![0x80, 0, 0, 0].into() });
        while delete_tenant(&mut shard, 10) > 0 {}

        let range = shard.get_record().range;
        let is_owned = |group: &GroupKey| range.contains(group.as_bytes());
        let group = groups.into_iter().rfind(is_owned).unwrap();
        let others: Vec<_> = others.filter(is_owned).collect();
        for (group, map_version, expected) in
            [(&group, 9, false), (&others[0], 9, true), (&group, 12, true)]
        {
            let commit = add_guard(shard.build_commit(group, vec![]), 1, map_version);
            assert_eq!(matches!(shard.write(&commit), WriteOutcome::Applied { .. }), expected);
        }
        assert_eq!([10, 5].map(|version| delete_tenant(&mut shard, version)), [0, 0]);
        shard.collect_garbage();
        assert_eq!(shard.get_group(&group).unwrap().object_count, 0);
        assert_eq!(shard.get_record().group_count, others.len() as u64 + 1);
    }
}

#[test]
fn group_of_format_3_is_counted_while_it_changes() {
    let mut shard = Shard::new();
    let (old, new) = (create_key("n", "old"), create_key("n", "new"));
    let commit_to_both = |shard: &mut Shard, operations: Vec<Operation>| {
        shard.commit(&old, operations.clone());
        let commit = shard.build_commit(&new, operations);
        shard.write(&add_guard(commit, 1, 1));
    };
    let puts = (0..2500).map(|index| build_put(&format!("{index:04}"), vec![]));
    commit_to_both(&mut shard, puts.collect());
    for round in 0..3 {
        assert!(!shard.get_group(&old).unwrap().is_metadata_counted());
        // These objects are on both sides of the cursor.
        let operations = ["000", "200"].into_iter().flat_map(|prefix| {
            let (name, record_sizes) = (format!("{prefix}t"), vec![0, 0]);
            [
                Operation::Delete { name: format!("{prefix}{round}") },
                build_put(&format!("{prefix}9"), vec![]),
                Operation::Append { name, record_sizes, payloads: vec![], initial_offset: None },
            ]
        });
        commit_to_both(&mut shard, operations.collect());
        shard.apply(Command::CountMetadata(vec![new.clone(), old.clone()]));
    }
    for group in [&old, &new] {
        let record = shard.get_group(group).unwrap();
        assert!(record.is_metadata_counted());
        assert_eq!(record.sum_charged_bytes(group), (64 + 5) + 2496 * (64 + 9) + 12 * 16);
    }
    let [prefix, start, end] = Default::default();
    commit_to_both(&mut shard, vec![Operation::DeleteRange { prefix, start, end }]);
    shard.collect_garbage();
    for group in [&old, &new] {
        assert_eq!(shard.get_group(group).unwrap().sum_charged_bytes(group), 64 + 5);
    }
}
