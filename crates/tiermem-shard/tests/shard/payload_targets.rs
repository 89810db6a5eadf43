//! The copies of the target of an object in its payload rows.

use tiermem_proto::digest::ContentDigest;

use crate::fixture::*;

fn build_change(shard: &mut Shard, name: &str, target: Option<Target>) -> OverrideChange {
    let address = OverrideAddress::Object(create_key("n", "g"), name.into());
    let (request, time) = (shard.create_request(), AgingTime(100));
    OverrideChange { request, address, target: Some(target), ttl: None, time }
}

fn set_target(shard: &mut Shard, name: &str, target: Option<Target>) {
    let change = build_change(shard, name, target);
    shard.apply(Command::SetOverridesAt {
        ttl_time: TtlTime(change.time.0),
        change,
        guard: Default::default(),
    });
}

fn count_payloads(shard: &Shard, target: Option<Target>) -> usize {
    let payloads = shard.list_payloads(&create_key("n", "g"));
    payloads.iter().filter(|(_, payload)| payload.extension.target == target).count()
}

#[test]
fn target_reaches_every_payload_of_a_long_trace_in_bounded_steps() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let append_records = |shard: &mut Shard, start: u64, count: u64| {
        let payloads = (start..start + count).map(|offset| create_payload(offset, 1)).collect();
        let mut commit = shard.build_commit(&group, vec![build_append("trace", payloads)]);
        commit.digest = Some(ContentDigest(0));
        shard.apply_unverified(Command::Commit(commit));
    };
    (0..100).for_each(|index| append_records(&mut shard, 20 * index, 20));
    shard.commit(&group, vec![build_put("state", vec![create_payload(9000, 1)])]);
    for target in [Target::PinArchive, Target::PinNvme] {
        set_target(&mut shard, "trace", Some(target));
        assert!(shard.write_count < 700, "write_count={}", shard.write_count);
    }
    append_records(&mut shard, 2000, 3);
    shard.collect_garbage();
    assert_eq!(
        [Some(Target::PinNvme), None].map(|target| count_payloads(&shard, target)),
        [2003, 1]
    );
    shard.commit(&group, vec![Operation::DeleteGroup]);
    shard.collect_garbage();
    assert_eq!(shard.audit(), Audit::default());
}

#[test]
fn targets_of_format_3_are_copied_with_the_next_change() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let puts = [("a", 1), ("b", 2)].map(|(name, id)| build_put(name, vec![create_payload(id, 1)]));
    shard.commit(&group, puts.to_vec());
    let change = build_change(&mut shard, "a", Some(Target::PinNvme));
    shard.apply(Command::SetOverrides(change));
    shard.commit(&group, vec![build_put("a", vec![create_payload(3, 1)])]);
    assert_eq!(count_payloads(&shard, None), 2, "a command of format 3 keeps its effect");
    assert!(!shard.get_group(&group).unwrap().has_payload_targets());
    set_target(&mut shard, "b", None);
    assert_eq!(count_payloads(&shard, Some(Target::PinNvme)), 1);
    assert!(shard.get_group(&group).unwrap().has_payload_targets());
}
