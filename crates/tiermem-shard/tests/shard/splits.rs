//! The two halves of a split, before and after they are trimmed.

use tiermem_proto::boundary::{encode_after_group, encode_before_namespace};

use crate::fixture::*;

const GROUP_COUNT: usize = 120;

fn name_group(index: usize) -> GroupKey {
    create_key("wide", &format!("g{index:03}"))
}

/// Each group has one payload of 10 bytes. The namespace also has a deleted predecessor, which has
/// not been collected.
fn create_shard() -> Shard {
    let mut shard = Shard::new();
    for is_predecessor in [true, false] {
        for index in 0..GROUP_COUNT {
            let operations = vec![build_put("state", vec![create_payload(index as u64, 10)])];
            let commit = shard.build_commit(&name_group(index), operations);
            shard.apply_unverified(Command::Commit(commit));
        }
        if is_predecessor {
            let deletion = shard.build_namespace_deletion("wide");
            shard.apply(deletion);
        }
    }
    shard
}

#[test]
fn each_half_hides_and_then_trims_the_groups_of_the_other() {
    for (half, owned, next_cursor) in [(Half::Lower, 0..50, "g049"), (Half::Upper, 50..120, "")] {
        let (mut shard, key) = (create_shard(), encode_after_group(&name_group(49)));
        let epoch = shard.begin_migration(&name_group(0));
        assert!(can_split(&*shard.snapshot(), &shard.membership, &key).unwrap());
        shard.apply(Command::KeepHalf { half, key });
        let record = shard.get_record();
        assert_eq!(record.counter, epoch.0);
        assert_eq!(record.open_attempts.contains(&epoch), half == Half::Lower);

        for is_trimmed in [false, true] {
            let (rows, inner_key) =
                (shard.snapshot(), encode_after_group(&name_group(owned.start)));
            assert_eq!(can_split(&*rows, &shard.membership, &inner_key).unwrap(), is_trimmed);
            let groups = query::list_group_records(&*rows, None, usize::MAX).unwrap();
            assert!(groups.into_iter().map(|(group, _)| group).eq(owned.clone().map(name_group)));
            let page = query::list_groups(&*rows, "t", "wide", "", "", 1000).unwrap();
            assert_eq!((page.names.len(), &*page.next_cursor), (owned.len(), next_cursor));
            let due = query::list_due_groups(&*rows, None, AgingTime(200), usize::MAX).unwrap();
            assert_eq!(due.len(), owned.len());

            let foreign = shard.build_commit(&name_group(owned.end % GROUP_COUNT), Vec::new());
            assert_eq!(shard.write(&foreign), WriteOutcome::Refused(Error::not_leader(None)));
            shard.collect_garbage();
        }
        let (record, file) = (shard.get_record(), shard.get_file(locate_on_node(1)).unwrap());
        let count = owned.len() as u64;
        assert_eq!((record.group_count, file.live_bytes), (count, 10 * count));
    }
}

#[test]
fn namespace_of_the_other_half_is_not_listed() {
    let mut shard = create_shard();
    shard.apply(Command::KeepHalf { half: Half::Upper, key: encode_after_group(&name_group(119)) });
    assert!(is_trimming(&*shard.snapshot()).unwrap());
    for _ in 0..2 {
        let page = query::list_namespaces(&*shard.snapshot(), "t", "", "", 10).unwrap();
        assert_eq!(page.names, [""; 0]);
        shard.collect_garbage();
    }
}

#[test]
fn boundary_divides_all_namespaces_with_its_hash() {
    let mut owners = std::collections::HashMap::new();
    let mut namespaces = (0u32..).map(|number| number.to_string());
    let colliding = namespaces.find_map(|namespace| {
        let hash = encode_before_namespace(create_key(&namespace, "g").as_bytes());
        Some([owners.insert(hash, namespace.clone())?, namespace])
    });
    let mut colliding = colliding.unwrap();
    colliding.sort();
    let list_keys = |indexes: std::ops::Range<usize>| -> Vec<GroupKey> {
        let names: Vec<_> = indexes.map(|index| format!("g{index:03}")).collect();
        colliding.iter().flat_map(|n| names.iter().map(|name| create_key(n, name))).collect()
    };
    let mut shard = Shard::new();
    for group in list_keys(0..GROUP_COUNT) {
        let commit = shard.build_commit(&group, vec![build_put("state", Vec::new())]);
        shard.apply_unverified(Command::Commit(commit));
    }
    for (half, last_lower, owned) in [
        (Half::Upper, "g009", 10..120),
        (Half::Lower, "g099", 10..100),
        (Half::Upper, "g019", 20..100),
    ] {
        let key = encode_after_group(&create_key(&colliding[0], last_lower));
        shard.apply(Command::KeepHalf { half, key });
        for _ in 0..2 {
            let rows = shard.snapshot();
            let groups = query::list_group_records(&*rows, None, usize::MAX).unwrap();
            assert!(groups.into_iter().map(|(group, _)| group).eq(list_keys(owned.clone())));
            let page = query::list_groups(&*rows, "t", &colliding[1], "", "", 1000).unwrap();
            let next_cursor = if owned.end == GROUP_COUNT { "" } else { "g099" };
            assert_eq!((page.names.len(), &*page.next_cursor), (owned.len(), next_cursor));
            shard.collect_garbage();
        }
        assert_eq!(shard.get_record().group_count, 2 * owned.len() as u64);
    }
}
