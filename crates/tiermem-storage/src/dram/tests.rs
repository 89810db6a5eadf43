use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::BootId;

use super::*;

const CAPACITY_BYTES: u64 = 1 << 20;

fn create_key(number: u64) -> GroupKey {
    GroupKey::new("tenant", &format!("user-{number}"), "group")
}

fn create_id(sequence: u64) -> PayloadId {
    PayloadId { boot: BootId([1; 16]), sequence }
}

fn insert_copy(tier: &DramTier, group_number: u64, sequence: u64, size: usize, time: u64) {
    let payloads = vec![(create_id(sequence), vec![sequence as u8; size].into())];
    tier.insert(&create_key(group_number), payloads, AgingTime(time));
}

fn has_copy(tier: &DramTier, group_number: u64, sequence: u64, touch_time: Option<u64>) -> bool {
    let ids = [create_id(sequence)];
    let data = tier.get(&create_key(group_number), &ids, touch_time.map(AgingTime)).remove(0);
    data.inspect(|data| assert_eq!(data[0], sequence as u8)).is_some()
}

#[test]
fn least_recently_touched_groups_are_evicted() {
    let tier = DramTier::new(CAPACITY_BYTES);
    (0..15).for_each(|number| insert_copy(&tier, number, 0, 64 << 10, 0));
    assert!(has_copy(&tier, 0, 0, Some(0)) && has_copy(&tier, 1, 0, None));
    (15..18).for_each(|number| insert_copy(&tier, number, 0, 64 << 10, 0));
    let evicted: Vec<_> = (0..18).filter(|number| !has_copy(&tier, *number, 0, None)).collect();
    assert_eq!((evicted, tier.evicted_bytes()), (vec![1, 2, 3], 3 * (64 << 10)));
}

#[test]
fn large_group_loses_only_its_own_oldest_copies() {
    let tier = DramTier::new(CAPACITY_BYTES);
    insert_copy(&tier, 0, 0, 100, 0);
    for sequence in 0..500 {
        insert_copy(&tier, 1, sequence, 10_000, 1);
        assert!(has_copy(&tier, 1, 0, Some(1)));
    }
    insert_copy(&tier, 1, 500, CAPACITY_BYTES as usize, 1);
    let actual = [1, 499, 500].map(|sequence| has_copy(&tier, 1, sequence, None));
    assert_eq!(actual, [false, true, false]);
    assert!(has_copy(&tier, 0, 0, None));
    assert!(tier.used_bytes() < CAPACITY_BYTES / 3);
}

#[test]
fn old_records_of_a_growing_group_do_not_evict_groups_in_use() {
    let tier = DramTier::new(CAPACITY_BYTES);
    let (mut missed_count, group_count) = (0, 20);
    (0..group_count).for_each(|number| insert_copy(&tier, number, 0, 16 << 10, 0));
    for turn in 1..4000_u64 {
        // Four busy groups append and read their newest record. The others are read rarely.
        let (busy, time) = (turn % 4, turn * 1_000_000);
        assert!(has_copy(&tier, busy, 0, Some(time)), "turn={turn}");
        assert!(turn <= 4 || has_copy(&tier, busy, turn - 4, Some(time)), "turn={turn}");
        insert_copy(&tier, busy, turn, 2 << 10, time);
        if turn % 10 == 0 {
            missed_count += u64::from(!has_copy(&tier, 4 + turn / 10 % 16, 0, Some(time)));
        }
    }
    assert_eq!((missed_count, tier.evicted_bytes()), (0, 0));
}

#[test]
fn caller_buffer_is_not_retained() {
    let tier = DramTier::new(CAPACITY_BYTES);
    let buffer = Bytes::from([create_key(0).as_bytes(), &[7; 1000]].concat());
    let (key, data) = GroupKey::split_from(&buffer).unwrap();
    tier.insert(&key, vec![(create_id(7), data)], AgingTime(0));
    tier.mark_resident(&key, AgingTime(0));
    drop(key);
    assert!(buffer.is_unique() && has_copy(&tier, 0, 7, None));
}

#[test]
fn idle_and_range_evictions_drop_exactly_their_groups() {
    let tier = DramTier::new(CAPACITY_BYTES);
    (0..100).for_each(|number| insert_copy(&tier, number, 0, 10, number));
    let range = &KeyRange::split_evenly(3)[1];
    tier.evict_idle(AgingTime(30));
    tier.evict_range(range);
    for number in 0..100 {
        let expected = number >= 30 && !range.contains(create_key(number).as_bytes());
        assert_eq!(has_copy(&tier, number, 0, None), expected, "group {number}");
        tier.remove_payloads(&create_key(number), &[create_id(0)]);
    }
    assert_eq!(tier.used_bytes(), 0);
}

#[test]
fn retained_group_survives_idle_eviction_until_its_time() {
    let tier = DramTier::new(CAPACITY_BYTES);
    insert_copy(&tier, 0, 0, 10, 0);
    tier.retain_until(&create_key(0), AgingTime(100));
    for (cutoff, expected) in [(50, true), (100, true), (101, false)] {
        tier.evict_idle(AgingTime(cutoff));
        assert_eq!(has_copy(&tier, 0, 0, None), expected, "cutoff={cutoff}");
    }
}

#[test]
fn move_count_outlives_eviction() {
    let (tier, key) = (DramTier::new(CAPACITY_BYTES), create_key(0));
    insert_copy(&tier, 0, 0, 10, 0);
    assert_eq!((tier.is_resident(&key), tier.count_total_moves(&key)), (false, 0));
    (0..2).for_each(|time| tier.mark_resident(&key, AgingTime(time)));
    tier.remove_payloads(&key, &[create_id(0)]);
    assert_eq!((tier.is_resident(&key), tier.count_total_moves(&key)), (true, 1));
    tier.evict_group(&key);
    assert_eq!((tier.is_resident(&key), tier.count_total_moves(&key)), (false, 2));
    tier.mark_resident(&key, AgingTime(0) + Duration::from_secs(90_000));
    assert_eq!(tier.count_total_moves(&key), 3);
}

#[test]
fn budget_holds_after_concurrent_calls() {
    for capacity_bytes in [0, 2000, CAPACITY_BYTES] {
        let tier = &DramTier::new(capacity_bytes);
        let run_calls = move |seed| {
            let mut random = SmallRng::seed_from_u64(seed);
            for time in 0..5000 {
                let (number, sequence) = (random.random_range(0..60), random.random_range(0..40));
                match random.random_range(0..10) {
                    0 => tier.mark_resident(&create_key(number), AgingTime(time)),
                    1 => tier.remove_payloads(&create_key(number), &[create_id(sequence)]),
                    2 => drop(has_copy(tier, number, sequence, Some(time))),
                    _ => insert_copy(tier, number, sequence, random.random_range(1..50_000), time),
                }
            }
        };
        std::thread::scope(|scope| {
            (0..4).for_each(|seed| drop(scope.spawn(move || run_calls(seed))))
        });
        assert!(tier.used_bytes() + tier.history_bytes.load(Relaxed) <= capacity_bytes);
        tier.evict_idle(AgingTime::NEVER);
        assert_eq!(tier.used_bytes(), 0);
    }
}

#[test]
fn scan_evicts_reused_groups_only_without_probation() {
    const SECOND: u64 = 1_000_000;
    for (has_probation, expected_count) in [(true, 10), (false, 0)] {
        let tier = DramTier::new(CAPACITY_BYTES).with_probation(has_probation);
        (0..10).for_each(|number| insert_copy(&tier, number, 0, 64 << 10, 0));
        assert!((0..10).all(|number| has_copy(&tier, number, 0, Some(SECOND))));
        for number in 10..200 {
            insert_copy(&tier, number, 0, 64 << 10, number * SECOND);
            assert!(has_copy(&tier, number, 0, Some(number * SECOND + 1)));
        }
        let kept_count = (0..10).filter(|number| has_copy(&tier, *number, 0, None)).count();
        assert_eq!(kept_count, expected_count, "has_probation={has_probation}");
    }
}

#[test]
fn scan_does_not_reset_move_counts() {
    let tier = DramTier::new(CAPACITY_BYTES);
    for number in [0, 0, 0].into_iter().chain(1..2000) {
        tier.mark_resident(&create_key(number), AgingTime(number));
        tier.evict_group(&create_key(number));
    }
    assert_eq!([0, 1, 1999].map(|number| tier.count_total_moves(&create_key(number))), [6, 0, 2]);
}
