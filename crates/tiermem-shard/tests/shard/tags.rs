//! The index of tags, against the objects from which it derives.

use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tiermem_proto::boundary::encode_after_group;
use tiermem_proto::tags::{TAG_PREFIX, TagCursor};

use crate::fixture::*;

const TAGS: [&str; 4] = ["", "a", "a\0", "b"];
/// The first byte of the rows of tags and of their marker counts.
const TAG_TABLES: [u8; 2] = [40, 41];

fn put_tag(tag: &str) -> Operation {
    build_put(&format!("{TAG_PREFIX}{tag}"), Vec::new())
}

fn commit_tags(shard: &mut Shard, group: &str, operations: Vec<Operation>) {
    let mut commit = shard.build_commit(&create_key("n", group), operations);
    commit.has_tags = true;
    shard.write(&commit);
}

/// Follows pages of two names to the end of the shard.
fn list_names(shard: &Shard, tags: Option<api::NameRange>) -> BTreeSet<String> {
    let mut request = api::ListGroupsRequest { namespace: "n".into(), ..Default::default() };
    let (rows, mut names) = (shard.snapshot(), BTreeSet::new());
    let end = query::list_groups(&*rows, "t", "n", "", "", 1000).unwrap().next_cursor;
    let tag_end = TagCursor { shard_cursor: end.clone(), ..TagCursor::default() }.encode();
    loop {
        let page = match &tags {
            Some(tags) => tags::list_tagged_groups(&*rows, "t", &request, tags, 2).unwrap(),
            None => tags::list_unmarked_groups(&*rows, "t", &request, 2).unwrap(),
        };
        names.extend(page.names);
        if page.next_cursor == end || page.next_cursor == tag_end {
            return names;
        }
        request.cursor = page.next_cursor;
    }
}

fn check_listings(shard: &Shard) {
    let groups = query::list_groups(&*shard.snapshot(), "t", "n", "", "", 1000).unwrap().names;
    let has_tag = |group: &str, start: &str, end: &str| {
        let [start, end] = [start, end].map(|tag| format!("{TAG_PREFIX}{tag}"));
        let range = Some(api::NameRange { start, end, ..Default::default() });
        let ranges = vec![api::RangeRead { range, limit: 1, ..Default::default() }];
        let request = api::ReadRequest { ranges, ..Default::default() };
        !shard.read(&create_key("n", group), &request).unwrap().0.ranges[0].objects.is_empty()
    };
    for (start, end) in [("", "z"), ("a", "a\0"), ("a\0", "c"), ("m", "n")] {
        let expected = groups.iter().filter(|group| has_tag(group, start, end)).cloned().collect();
        let tags = api::NameRange { start: start.into(), end: end.into(), ..Default::default() };
        assert_eq!(list_names(shard, Some(tags)), expected, "case: {start:?}..{end:?}");
    }
    let expected = groups.iter().filter(|group| !has_tag(group, "", "\0")).cloned().collect();
    assert_eq!(list_names(shard, None), expected);
}

fn count_tag_rows(shard: &Shard) -> usize {
    shard.list_rows().iter().filter(|(key, _)| TAG_TABLES.contains(&key[0])).count()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::with_cases(24) })]

    #[test]
    fn listings_follow_objects(steps in prop::collection::vec((0..16u8, 0..5u8, 0..4usize), 50)) {
        let mut shard = Shard::new();
        for (action, group, tag_index) in steps {
            let (group, tag) = (group.to_string(), TAGS[tag_index]);
            let (name, key) = (format!("{TAG_PREFIX}{tag}"), create_key("n", &group));
            let (start, end) = Default::default();
            let operations = match action {
                0..=3 => vec![put_tag(tag)],
                4..=5 => vec![put_tag("")],
                // Deleting this many objects exceeds the budgets, and leaves garbage.
                6 => (0..600).map(|index| put_tag(&format!("m{index}"))).collect(),
                7..=8 => vec![Operation::Delete { name }],
                9 => vec![Operation::DeleteRange { prefix: TAG_PREFIX.into(), start, end }],
                10 => vec![Operation::DeleteGroup],
                11 => vec![Operation::DeleteGroup, put_tag(tag)],
                _ => Vec::new(),
            };
            let (key, half) = (encode_after_group(&key), [Half::Lower, Half::Upper][tag_index % 2]);
            match action {
                0..=12 => commit_tags(&mut shard, &group, operations),
                13 => {
                    let deletion = shard.build_namespace_deletion("n");
                    shard.apply(deletion);
                }
                14 if group == "2" && can_split(&*shard.snapshot(), &shard.membership, &key)? => {
                    shard.apply(Command::KeepHalf { half, key });
                }
                _ => drop(shard.apply(Command::CollectGarbage { request_floor_us: 0 })),
            }
            check_listings(&shard);
        }
        let deletion = shard.build_namespace_deletion("n");
        shard.apply(deletion);
        shard.collect_garbage();
        prop_assert_eq!(count_tag_rows(&shard), 0);
    }
}

#[test]
fn commit_of_format_3_creates_no_tag() {
    let mut shard = Shard::new();
    shard.commit(&create_key("n", "g"), vec![put_tag(""), put_tag("a")]);
    assert_eq!(count_tag_rows(&shard), 0);
    assert_eq!(list_names(&shard, None), BTreeSet::from(["g".into()]));
    commit_tags(&mut shard, "g", vec![Operation::DeleteGroup]);
    assert_eq!(count_tag_rows(&shard), 0);
}

/// More objects than a commit collects itself. They sort before the tags.
fn put_fillers() -> impl Iterator<Item = Operation> {
    (0..2000).map(|index| build_put(&format!("\0\0{index}"), Vec::new()))
}

#[test]
fn queued_range_deletion_unmarks_its_group() {
    let mut shard = Shard::new();
    commit_tags(&mut shard, "g", put_fillers().chain([put_tag("")]).collect());
    let (prefix, start, end) = Default::default();
    commit_tags(&mut shard, "g", vec![Operation::DeleteRange { prefix, start, end }]);
    assert_eq!(list_names(&shard, None), ["g".to_owned()].into());
}

#[test]
fn trace_does_not_revive_the_tag_of_a_deleted_group() {
    let mut shard = Shard::new();
    commit_tags(&mut shard, "g", put_fillers().chain([put_tag("a")]).collect());
    let append = build_append(&format!("{TAG_PREFIX}a"), Vec::new());
    commit_tags(&mut shard, "g", vec![Operation::DeleteGroup, append]);
    assert_eq!(list_names(&shard, Some(Default::default())), BTreeSet::new());
}
