//! Tables for the decisions about single payloads.

use std::collections::BTreeSet;
use std::time::Duration;

use tiermem_placement::dram::{compute_residency, select_payloads};
use tiermem_placement::holder_space::{HolderSpace, select_warm_holder};
use tiermem_placement::planner::{Goal, Topology, plan_additions, plan_removals};
use tiermem_placement::zones::HolderZones;
use tiermem_proto::{
    AgingTime, BootId, Epoch, FileId, GroupKey, Location, Membership, NodeId, PackId, PayloadId,
    SegmentId, ShardId,
};
use tiermem_shard::{DurableTier, ObjectKind, PayloadRecord, Slot, merge_locations};

/// The holder number that stands for the archive.
const PACK: u32 = 0;
const BOOT: BootId = BootId([1; 16]);

fn build_location(holder: u32, sequence: u32) -> Location {
    let file = match holder {
        PACK => FileId::Pack(PackId {
            shard: ShardId(1),
            epoch: Epoch(1),
            boot: BOOT,
            ordinal: sequence,
        }),
        _ => FileId::Segment(SegmentId {
            node: NodeId(holder),
            boot: BOOT,
            sequence: sequence.into(),
        }),
    };
    Location { file, offset: 0 }
}

fn build_payload(kind: ObjectKind, size: u32, holders: &[u32]) -> PayloadRecord {
    PayloadRecord {
        extension: Default::default(),
        id: PayloadId { boot: BOOT, sequence: 1 },
        size,
        checksum: 0,
        kind,
        write_time: AgingTime(100),
        locations: holders.iter().map(|holder| build_location(*holder, 0)).collect(),
    }
}

fn build_topology(nodes: &[u32]) -> Topology {
    let nodes: BTreeSet<_> = nodes.iter().copied().map(NodeId).collect();
    Topology { eligible: nodes.clone(), retained: nodes, ..Topology::default() }
}

/// Makes the planned changes. Returns the holders of the old and of the new copies that remain.
fn apply_plan(group: &str, holders: &[u32], goal: &Goal<'_>, topology: &Topology) -> [Vec<u32>; 2] {
    let group = GroupKey::new("tenant", "namespace", group);
    let mut payload = build_payload(ObjectKind::State, 100, holders);
    let additions = plan_additions(&group, &payload, goal, topology);
    let targets =
        additions.holders.iter().map(|node| node.0).chain(additions.upload.then_some(PACK));
    let added: Vec<_> = targets.map(|holder| build_location(holder, 1)).collect();
    merge_locations(&mut payload.locations, &added);
    let removed = plan_removals(&group, &payload, goal, topology);
    payload.locations.retain(|copy| !removed.contains(copy));
    [false, true].map(|is_added| {
        let copies = payload.locations.iter().filter(|copy| added.contains(copy) == is_added);
        let holders: BTreeSet<_> = copies.map(|copy| copy.holder().unwrap_or_default().0).collect();
        holders.into_iter().collect()
    })
}

#[test]
fn planner_reaches_expected_copies() {
    let no_files = BTreeSet::new();
    let keep = Goal {
        tier: DurableTier::Nvme,
        upload_until: None,
        repack: false,
        restore: false,
        relocate: false,
        is_archive_durable: true,
        compacted: &no_files,
    };
    let upload = Goal { upload_until: Some(AgingTime(100)), ..keep };
    let too_young = Goal { upload_until: Some(AgingTime(99)), ..keep };
    let cold = Goal { tier: DurableTier::Archive, ..upload };
    let cold_without_archive = Goal { upload_until: None, ..cold };
    let (repack, restore) = (Goal { repack: true, ..cold }, Goal { restore: true, ..keep });
    let (segment, pack) =
        ([build_location(2, 0).file].into(), [build_location(PACK, 0).file].into());
    let compact_segment = Goal { compacted: &segment, ..keep };
    let compact_pack = Goal { compacted: &pack, ..keep };

    let all = build_topology(&[1, 2, 3, 4, 5]);
    let (two_lost, three_lost) = (build_topology(&[2, 3, 4]), build_topology(&[2, 3]));
    let draining =
        Topology { running: std::sync::Arc::new([NodeId(1)].into()), ..build_topology(&[4]) };
    let restarting = Topology { eligible: [NodeId(3)].into(), ..all.clone() };
    let mostly_full = Topology { full: [1, 2, 4, 5].map(NodeId).into(), ..all.clone() };
    let mostly_avoided = Topology { avoided: mostly_full.full.clone(), ..all.clone() };
    let slow = Topology { unresponsive: [NodeId(2)].into(), ..mostly_avoided.clone() };
    let damaged_segment = Topology { damaged: segment.clone(), ..build_topology(&[1, 2, 3]) };
    let damaged_pack = Topology { damaged: pack.clone(), ..two_lost.clone() };

    let fresh: &[u32] = &[1, 2, 3];
    let exhausted = Topology { exhausted: [NodeId(4)].into(), ..two_lost.clone() };
    let outage = Topology {
        eligible: [3, 4].map(NodeId).into(),
        unreachable: [1, 2].map(NodeId).into(),
        exhausted: [NodeId(4)].into(),
        ..all.clone()
    };
    let [old_holders, new_holders] = apply_plan("group", fresh, &keep, &outage);
    assert!(
        old_holders.len() == 2 && old_holders.contains(&3) && new_holders == [4],
        "a single copy ignores the space limit"
    );
    let outage_during_drain = Topology {
        eligible: [4, 5].map(NodeId).into(),
        unreachable: [1, 2].map(NodeId).into(),
        running: std::sync::Arc::new([NodeId(3)].into()),
        ..build_topology(&[1, 2, 4, 5])
    };
    let [old_holders, new_holders] = apply_plan("group", fresh, &keep, &outage_during_drain);
    assert!(
        old_holders.len() == 1 && new_holders == [4, 5],
        "a single copy on a draining node: old={old_holders:?}, new={new_holders:?}"
    );
    let cases: [(_, &[u32], _, _, [&[u32]; 2]); 24] = [
        ("two readable copies wait for the third", &[2, 3, 4], keep, &outage, [&[2, 3, 4], &[]]),
        ("third copy waits for space", fresh, keep, &exhausted, [fresh, &[]]),
        ("compaction leaves a lost copy", fresh, compact_segment, &two_lost, [&[1, 3], &[2]]),
        ("converged", fresh, keep, &all, [fresh, &[]]),
        ("too young to upload", fresh, too_young, &all, [fresh, &[]]),
        ("warm copy avoids restarting nodes", fresh, upload, &restarting, [&[3], &[PACK]]),
        ("warm copy avoids full nodes", fresh, upload, &mostly_full, [&[3], &[PACK]]),
        ("warm copy avoids overfilled nodes", fresh, upload, &mostly_avoided, [&[3], &[PACK]]),
        ("warm copy leaves a slow node", &[2, PACK], restore, &slow, [&[PACK], &[3]]),
        ("fresh to cold", fresh, cold, &all, [&[], &[PACK]]),
        ("warm to cold only drops", &[2, PACK], cold, &all, [&[PACK], &[]]),
        ("no upload, no drop", fresh, cold_without_archive, &all, [fresh, &[]]),
        ("repack", &[2, PACK], repack, &all, [&[], &[PACK]]),
        ("promotion keeps the pack", &[PACK], restore, &mostly_full, [&[PACK], &[3]]),
        ("restarting node keeps its copy", fresh, keep, &restarting, [fresh, &[]]),
        ("lost node", fresh, keep, &two_lost, [&[2, 3], &[4]]),
        ("lost node without replacement", fresh, keep, &three_lost, [fresh, &[]]),
        ("repair does not read the archive", &[1, PACK], keep, &two_lost, [&[PACK], &[]]),
        ("drain copies a warm payload", &[1, PACK], keep, &draining, [&[PACK], &[4]]),
        ("damaged segment", fresh, keep, &damaged_segment, [&[1, 3], &[2]]),
        ("damaged pack", &[2, PACK], keep, &damaged_pack, [&[2], &[3, 4]]),
        (
            "damaged pack allows no drop",
            &[2, 3, 4, PACK],
            cold_without_archive,
            &damaged_pack,
            [&[2, 3, 4], &[]],
        ),
        (
            "segment compaction stays on the node",
            fresh,
            compact_segment,
            &mostly_full,
            [&[1, 3], &[2]],
        ),
        ("pack compaction", &[2, PACK], compact_pack, &all, [&[2], &[PACK]]),
    ];
    for (case_name, holders, goal, topology, expected) in cases {
        assert_eq!(apply_plan("group", holders, &goal, topology), expected, "case: {case_name}");
    }
}

#[test]
fn repair_among_full_nodes_selects_a_holder_with_space() {
    let goal = Goal {
        tier: DurableTier::Nvme,
        upload_until: None,
        repack: false,
        restore: false,
        relocate: false,
        is_archive_durable: false,
        compacted: &BTreeSet::new(),
    };
    let build_nodes = |nodes: &[u32]| BTreeSet::from_iter(nodes.iter().copied().map(NodeId));
    let all = build_topology(&[1, 2, 3, 4, 5]);
    let full = Topology { full: all.eligible.clone(), ..all.clone() };
    let damaged = Topology { damaged: [build_location(1, 0).file].into(), ..full.clone() };
    let exhausted = Topology { exhausted: build_nodes(&[1, 4]), ..damaged.clone() };
    let reserve_only = Topology {
        exhausted: all.eligible.clone(),
        reserve_only: build_nodes(&[1, 5]),
        ..damaged.clone()
    };
    let refusing = Topology {
        reserve_only: all.eligible.clone(),
        refusing: build_nodes(&[1, 4]),
        ..reserve_only.clone()
    };
    let draining = Topology {
        exhausted: all.eligible.clone(),
        running: build_nodes(&[6]).into(),
        successors: [(NodeId(6), NodeId(5))].into(),
        ..full
    };
    // (name, holders, topology, expected new holders)
    let cases: [(_, _, _, &[u32]); 5] = [
        ("holder of the damaged copy", [1, 2, 3], damaged, &[1]),
        ("only one node is below 90%", [1, 2, 3], exhausted, &[5]),
        ("only one node has space for commits", [1, 2, 3], reserve_only.clone(), &[4]),
        ("two nodes have used their reserve", [1, 2, 3], refusing, &[5]),
        ("move waits", [1, 2, 6], draining, &[]),
    ];
    for group in ["a", "b", "c", "d", "e", "f"] {
        for (case_name, holders, topology, expected) in &cases {
            let [_, added] = apply_plan(group, holders, &goal, topology);
            assert_eq!(added, *expected, "case: {case_name}");
        }
    }
}

#[test]
fn warm_copies_spread_evenly_over_the_nodes() {
    let no_files = BTreeSet::new();
    let upload = Goal {
        tier: DurableTier::Nvme,
        upload_until: Some(AgingTime(100)),
        repack: false,
        restore: false,
        relocate: false,
        is_archive_durable: true,
        compacted: &no_files,
    };
    let all = build_topology(&[1, 2, 3, 4, 5]);
    let mut copy_counts = [0; 5];
    for index in 0..5000 {
        let holders = [0, 1, 2].map(|offset| (index + offset) % 5 + 1);
        let [kept, _] = apply_plan(&index.to_string(), &holders, &upload, &all);
        copy_counts[kept[0] as usize - 1] += 1;
    }
    assert!(copy_counts.iter().all(|count| (900..1100).contains(count)), "{copy_counts:?}");
}

#[test]
fn warm_holder_gets_the_last_copy_unless_it_is_full_or_ineligible() {
    let goal = Goal {
        tier: DurableTier::Nvme,
        upload_until: Some(AgingTime(100)),
        repack: false,
        restore: true,
        relocate: false,
        is_archive_durable: true,
        compacted: &BTreeSet::new(),
    };
    let preferred = Topology { warm_holder: Some(NodeId(2)), ..build_topology(&[1, 2, 3, 4, 5]) };
    let full = Topology { full: [NodeId(2)].into(), ..preferred.clone() };
    let restarting = Topology { eligible: [1, 3].map(NodeId).into(), ..preferred.clone() };
    for group in (0..20).map(|index| index.to_string()) {
        for holders in [&[1, 2, 3][..], &[PACK]] {
            for (topology, expected) in [(&preferred, true), (&full, false), (&restarting, false)] {
                let copies = apply_plan(&group, holders, &goal, topology).concat();
                assert_eq!(copies.contains(&2), expected, "holders={holders:?}, {topology:?}");
            }
        }
        let [_, added] = apply_plan(&group, &[1, PACK], &goal, &preferred);
        assert!(added.is_empty(), "a change of the leader has copied a warm payload");
        let relocate = Goal { relocate: true, ..goal };
        assert_eq!(apply_plan(&group, &[1, PACK], &relocate, &preferred), [[PACK], [2]]);
        assert!(apply_plan(&group, &[1, PACK], &relocate, &full)[1].is_empty());
    }
}

#[test]
fn leader_with_much_less_space_than_its_peers_is_not_the_warm_holder() {
    for (leader_bytes, expected) in [(100, true), (77, true), (76, false), (0, false)] {
        let create_space =
            |available_bytes| HolderSpace { used_bytes: 200 - available_bytes, available_bytes };
        let spaces =
            (1..).map(NodeId).zip([leader_bytes, 100, 100, 100, 100].map(create_space)).collect();
        let holder = select_warm_holder(NodeId(1), &spaces);
        assert_eq!(holder, expected.then_some(NodeId(1)), "leader_bytes={leader_bytes}");
        assert_eq!(select_warm_holder(NodeId(6), &spaces), None);
    }
}

#[test]
fn dram_selection_omits_large_blobs_and_old_records() {
    let newest_first = [
        (ObjectKind::Blob, 128 << 10, false),
        (ObjectKind::Trace, 10 << 10, true),
        (ObjectKind::State, 8 << 10, true),
        (ObjectKind::Trace, 10 << 10, true),
        (ObjectKind::Trace, 100, false),
        (ObjectKind::State, 1 << 20, false),
        (ObjectKind::Blob, 1 << 10, true),
    ];
    let rows = newest_first.iter().zip(0..).map(|((kind, size, _), ordinal)| {
        (Slot { version: 1, ordinal }, build_payload(*kind, *size, &[PACK]))
    });
    let selected = select_payloads(rows.collect(), 16 << 20);
    for ((kind, size, expected), ordinal) in newest_first.into_iter().zip(0..) {
        let is_selected = selected.iter().any(|(slot, _)| slot.ordinal == ordinal);
        assert_eq!(is_selected, expected, "kind={kind:?}, size={size}");
    }
}

#[test]
fn dram_residency_doubles_until_budget_is_spent() {
    let minute = Duration::from_secs(60);
    let cases =
        [(0, Some(1)), (1, Some(2)), (2, Some(4)), (10, Some(1024)), (11, None), (500, None)];
    for (entry_count, expected) in cases {
        assert_eq!(
            compute_residency(entry_count, minute, Default::default()),
            expected.map(|count| minute * count)
        );
    }
}

#[test]
fn archive_that_is_not_durable_replaces_no_local_copy() {
    let (no_files, segment) = (BTreeSet::new(), BTreeSet::from([build_location(1, 0).file]));
    let demote = Goal {
        tier: DurableTier::Archive,
        upload_until: Some(AgingTime::NEVER),
        repack: false,
        restore: false,
        relocate: false,
        is_archive_durable: false,
        compacted: &no_files,
    };
    let (restore, compact) =
        (Goal { restore: true, ..demote }, Goal { compacted: &segment, ..demote });
    let cases = [
        ("fresh", vec![1, 2, 3], demote, [vec![1, 2, 3], vec![]]),
        ("partly restored", vec![PACK, 1, 2], demote, [vec![PACK, 1, 2], vec![]]),
        ("warm, restored", vec![PACK, 1], restore, [vec![1], vec![2, 3]]),
        ("cold, restored", vec![PACK], restore, [vec![], vec![1, 2, 3]]),
        ("warm, compacted", vec![PACK, 1], compact, [vec![PACK], vec![1]]),
    ];
    for (case_name, holders, goal, expected) in cases {
        let actual = apply_plan("group", &holders, &goal, &build_topology(&[1, 2, 3]));
        assert_eq!(actual, expected, "case: {case_name}");
    }
}

#[test]
fn two_warm_copies_are_in_distinct_zones() {
    let goal = Goal {
        tier: DurableTier::Nvme,
        upload_until: Some(AgingTime::NEVER),
        repack: false,
        restore: true,
        relocate: false,
        is_archive_durable: true,
        compacted: &BTreeSet::new(),
    };
    let build_zones = |zones: [&str; 5]| Topology {
        extra_warm_copy_count: 1,
        warm_holder: Some(NodeId(1)),
        zones: (1..).map(NodeId).zip(zones.map(str::to_owned)).collect(),
        ..build_topology(&[1, 2, 3, 4, 5])
    };
    let (topology, relocate) =
        (build_zones(["a", "a", "a", "a", "b"]), Goal { relocate: true, ..goal });
    let cases: [(_, &[u32], _, [&[u32]; 2]); 6] = [
        ("upload", &[1, 2, 5], goal, [&[1, 5], &[PACK]]),
        ("upload from one zone", &[1, 2, 3], goal, [&[1], &[PACK, 5]]),
        ("promotion", &[PACK], goal, [&[PACK], &[1, 5]]),
        ("raised count", &[PACK, 2], goal, [&[PACK, 2], &[5]]),
        ("lost holder", &[PACK, 1, 9], Goal { restore: false, ..goal }, [&[PACK, 1], &[5]]),
        ("relocation", &[PACK, 2, 5], relocate, [&[PACK, 5], &[1]]),
    ];
    for group in ["a", "b", "c", "d", "e", "f"] {
        for (case_name, holders, goal, expected) in cases {
            assert_eq!(apply_plan(group, holders, &goal, &topology), expected, "case: {case_name}");
        }
        let [kept, added] = apply_plan(group, &[1, 2, 3], &goal, &build_zones(["a"; 5]));
        assert_eq!((kept.len(), added), (2, vec![PACK]), "the cluster has one zone");
    }
}

#[test]
fn repair_keeps_a_copy_in_a_second_zone() {
    let goal = Goal {
        tier: DurableTier::Nvme,
        upload_until: None,
        repack: false,
        restore: false,
        relocate: false,
        is_archive_durable: true,
        compacted: &BTreeSet::new(),
    };
    let membership =
        Membership { voters: [1, 2, 4, 5, 6].map(NodeId).into(), ..Default::default() };
    let zones = HolderZones::from_iter((1..).map(NodeId).zip("aaabbca".chars().map(String::from)));
    let create_topology = |eligible: &[u32]| Topology {
        zones: zones.clone().limit_zones(&membership, |_| false),
        running: std::sync::Arc::new((1..=7).map(NodeId).collect()),
        full: [NodeId(6)].into(),
        ..build_topology(eligible)
    };
    // The holders, the eligible nodes, and the expected old and new holders.
    let cases: [(_, _, &[u32], [&[u32]; 2]); 3] = [
        ("the other zone is nearly full", [1, 2, 4], &[1, 2, 3, 6], [&[1, 2], &[6]]),
        ("no other zone is eligible", [1, 2, 4], &[1, 2, 3], [&[1, 2, 4], &[]]),
        ("one of two leaving copies stays", [1, 4, 7], &[1, 3], [&[1, 4], &[3]]),
    ];
    for group in ["a", "b", "c", "d", "e", "f"] {
        for (case_name, holders, eligible, expected) in cases {
            let actual = apply_plan(group, &holders, &goal, &create_topology(eligible));
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}

#[test]
fn copies_on_a_draining_node_are_not_lost() {
    let (running, damaged) =
        (std::sync::Arc::new([4, 6].map(NodeId).into()), [build_location(6, 0).file].into());
    let topology = Topology { running, damaged, ..build_topology(&[1, 2, 3]) };
    for (holder, expected) in [(3, false), (4, false), (5, true), (6, true)] {
        let payload = build_payload(ObjectKind::State, 100, &[1, 2, holder]);
        assert_eq!(topology.has_lost_copy(&payload), expected, "holder={holder}");
    }
}
