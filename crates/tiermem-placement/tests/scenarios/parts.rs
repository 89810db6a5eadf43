//! Aging within a group.

mod random;
mod scheduling;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tiermem_config::{Config, PlacementTarget};
use tiermem_placement::eviction::{EvictionClass, EvictionRank};
use tiermem_placement::parts::{needs_payload_touch, plan_eviction, plan_prefetch};
use tiermem_placement::space::Pressure;
use tiermem_placement::{
    Action, Decision, Job, JobOutcome, Purpose, Reason, Scope, evaluate_group, explain_group,
};
use tiermem_proto::{GroupKey, Tier, api};
use tiermem_shard::query::{self, Slice};
use tiermem_shard::{
    Command, DurableTier, ObjectKind, OverrideAddress, OverrideChange, RequestKey, Target,
    verify_invariants,
};
use tiermem_storage::index::{Direction, Index, IndexRead, Rows};

use crate::shard::TestShard;
use crate::{DAY, HOUR, MINUTE, SECOND, build_group, plan_move};

const MEGABYTE: u32 = 1_000_000;

/// A shard with one group.
struct Fixture {
    shard: TestShard,
    group: GroupKey,
    request_count: u64,
}

impl Fixture {
    fn new(config: &Config) -> Self {
        let mut shard = TestShard::new(config);
        shard.object_kind = ObjectKind::Blob;
        Self { shard, group: build_group("group"), request_count: 0 }
    }

    fn put_objects(&mut self, count: usize, size: u32) -> Vec<String> {
        self.shard.put_objects(&self.group, count, size)
    }

    /// Advances the clock, and runs the placement loop until no group is due.
    fn advance_time(&mut self, duration: Duration) {
        self.shard.now = self.shard.now + duration;
        assert!((0..20).any(|_| self.shard.run_pass()), "the placement loop does not converge");
    }

    /// Touches the group each day, and reads `names`.
    fn run_days(&mut self, day_count: u32, names: &[String]) {
        for _ in 0..day_count {
            self.read_objects(names);
            self.advance_time(DAY);
        }
        verify_invariants(&*self.shard.index.snapshot(), &self.shard.membership).unwrap();
    }

    fn list_slices(&self, names: &[String]) -> Vec<Slice> {
        let objects =
            names.iter().map(|name| api::ObjectRead { name: name.clone(), ..Default::default() });
        let request = api::ReadRequest { objects: objects.collect(), ..Default::default() };
        query::plan_read(&*self.shard.index.snapshot(), &self.group, &request)
            .unwrap()
            .unwrap()
            .slices
    }

    /// Persists what a leader does for a read, and returns whether that includes payload rows.
    fn read_objects(&mut self, names: &[String]) -> bool {
        let slices = self.list_slices(names);
        let Self { shard, group, .. } = self;
        let record = shard.get_group(group);
        let stale = slices
            .iter()
            .filter(|s| needs_payload_touch(&record, &s.payload, shard.now, &shard.policy));
        let slots: Vec<_> = stale.map(|slice| slice.slot).collect();
        shard.touch_payloads(group, &slots)
    }

    fn count_cold(&self, names: &[String]) -> usize {
        self.list_slices(names).iter().filter(|slice| slice.payload.is_cold()).count()
    }

    fn get_tier(&self) -> DurableTier {
        self.shard.get_group(&self.group).placement.tier
    }

    fn build_change(&mut self, object: Option<&String>, target: Option<Target>) -> OverrideChange {
        self.request_count += 1;
        let group = self.group.clone();
        OverrideChange {
            request: RequestKey { issue_time_us: self.request_count, nonce: [1; 16] },
            address: match object {
                Some(name) => OverrideAddress::Object(group, name.clone()),
                None => OverrideAddress::Group(group),
            },
            target: Some(target),
            ttl: None,
            time: self.shard.now,
        }
    }

    fn set_target(&mut self, object: Option<&String>, target: Option<Target>) {
        let (change, ttl_time) = (self.build_change(object, target), Default::default());
        self.shard.apply_command(Command::SetOverridesAt {
            change,
            ttl_time,
            guard: Default::default(),
        });
    }

    fn list_parts(&self) -> Vec<(Tier, Reason, u64)> {
        let Self { shard, group, .. } = self;
        let (snapshot, record) = (shard.index.snapshot(), shard.get_group(group));
        let explanation =
            explain_group(&*snapshot, group, &record, shard.now, None, &shard.get_context());
        explanation.unwrap().parts.iter().map(|part| (part.tier, part.reason, part.bytes)).collect()
    }
}

#[test]
fn unread_commits_of_an_active_group_are_demoted_and_a_read_promotes_the_siblings() {
    let mut fixture = Fixture::new(&Config::default());
    let [read, unread, other] = [3, 2, 1].map(|count| fixture.put_objects(count, 1000));
    fixture.run_days(62, &read[1..2]);
    assert_eq!(fixture.count_cold(&unread), 0, "it is within the recall window");
    fixture.put_objects(1, 500);
    fixture.run_days(3, &read[1..2]);
    assert_eq!(fixture.get_tier(), DurableTier::Nvme);
    let expected = [
        (Tier::Nvme, Reason::RecentlyRead, 3000),
        (Tier::Nvme, Reason::RecentlyWritten, 500),
        (Tier::Archive, Reason::Idle, 3000),
    ];
    assert_eq!(fixture.list_parts(), expected);
    fixture.run_days(200, &read[1..2]);
    assert_eq!((fixture.count_cold(&read), fixture.shard.downloaded_bytes), (0, 0));

    fixture.run_days(1, &unread[1..]);
    fixture.run_days(61, &[]);
    assert_eq!([&unread, &other].map(|names| fixture.count_cold(names)), [0, 1]);
    fixture.run_days(3, &[]);
    assert_eq!(fixture.list_parts(), [(Tier::Archive, Reason::Idle, 6500)]);
    assert_eq!((fixture.shard.uploaded_bytes, fixture.shard.downloaded_bytes), (6500, 2000));
}

/// Writes for 120 days while each job takes three, so that a part is due after each job.
fn run_slow_jobs(fixture: &mut Fixture) {
    for _ in 0..40 {
        fixture.put_objects(1, 1000);
        fixture.shard.now = fixture.shard.now + 3 * DAY + MINUTE;
        fixture.shard.run_pass();
    }
}

#[test]
fn jobs_for_parts_do_not_starve_uploads() {
    let mut fixture = Fixture::new(&Config::default());
    run_slow_jobs(&mut fixture);
    let usage = fixture.shard.get_group(&fixture.group).usage;
    assert!(usage.fresh_bytes <= 2000 && usage.cold_bytes >= 17_000, "{usage:?}");
}

#[test]
fn group_stays_due_if_the_clock_steps_back_after_a_job_for_parts() {
    let mut fixture = Fixture::new(&Config::default());
    fixture.put_objects(1, 1000);
    fixture.run_days(50, &[]);
    fixture.put_objects(1, 500);
    fixture.shard.now = fixture.shard.now + 20 * DAY;
    fixture.shard.run_pass();
    fixture.shard.now = fixture.shard.now - DAY;
    fixture.advance_time(Duration::ZERO);
    let usage = fixture.shard.get_group(&fixture.group).usage;
    assert_eq!((usage.fresh_bytes, usage.cold_bytes), (0, 1000));
}

#[test]
fn hourly_reads_are_stored_once_in_two_days() {
    let mut fixture = Fixture::new(&Config::default());
    let (names, mut stored_count) = (fixture.put_objects(1, 1000), 0);
    for _ in 0..20 * 24 {
        fixture.advance_time(HOUR);
        stored_count += usize::from(fixture.read_objects(&names));
    }
    assert_eq!(stored_count, 10);
    fixture.run_days(62, &[]);
    assert_eq!(fixture.count_cold(&names), 0, "the unstored reads count for the whole window");
}

#[test]
fn read_of_a_large_cold_group_downloads_at_most_one_pack() {
    for (commit_count, is_moved) in [(1, false), (120, false), (1, true)] {
        let mut fixture = Fixture::new(&Config::default());
        let profile = fixture.put_objects(1, 100_000);
        let names: Vec<_> = (0..commit_count)
            .flat_map(|_| fixture.put_objects(120 / commit_count, MEGABYTE))
            .collect();
        fixture.run_days(if is_moved { 1 } else { 100 }, &profile);
        fixture.shard.object_kind = ObjectKind::State;
        let state = fixture.put_objects(1, 1000);
        if is_moved {
            let jobs = plan_move(&fixture.shard, &fixture.group, DurableTier::Archive);
            fixture.shard.run_attempt(jobs, |_, _| true);
        } else {
            (0..70).for_each(|_| fixture.advance_time(DAY));
        }
        assert_eq!(fixture.get_tier(), DurableTier::Archive);
        fixture.read_objects(&names[60..61]);
        fixture.advance_time(HOUR);
        let downloaded_bytes = fixture.shard.downloaded_bytes;
        let expected_count = if commit_count == 1 { 111 } else { 119 };
        assert!(downloaded_bytes <= 16 << 20, "downloaded_bytes={downloaded_bytes}");
        assert_eq!(
            (fixture.get_tier(), fixture.count_cold(&names)),
            (DurableTier::Nvme, expected_count)
        );
        assert_eq!([&names[60..61], &state].map(|names| fixture.count_cold(names)), [0, 0]);
        assert!(is_moved || fixture.count_cold(&profile) == 0, "the profile is in the working set");

        let Fixture { shard, group, .. } = &mut fixture;
        let touch = plan_prefetch(group, &shard.get_group(group), shard.now, &shard.policy);
        shard.apply_command(Command::TouchPayloads(Vec::from_iter(touch)));
        fixture.run_days(62, &[]);
        assert_eq!(fixture.count_cold(&names), 0, "a prefetch promotes the whole group");
        fixture.run_days(4, &[]);
        assert_eq!(fixture.shard.get_group(&fixture.group).usage.warm_bytes, 0);
    }
}

#[test]
fn target_of_an_object_moves_only_that_object() {
    let mut fixture = Fixture::new(&Config::default());
    let names = fixture.put_objects(3, MEGABYTE);
    let list_cold =
        |fixture: &Fixture| [0, 1, 2].map(|index| fixture.count_cold(&names[index..=index]));
    fixture.set_target(Some(&names[0]), Some(Target::PinArchive));
    fixture.set_target(Some(&names[1]), Some(Target::PinNvme));
    fixture.advance_time(SECOND);
    assert_eq!(list_cold(&fixture), [1, 0, 0]);
    fixture.run_days(1, &names);
    assert_eq!(list_cold(&fixture), [1, 0, 0], "a read does not promote a pinned object");
    fixture.advance_time(100 * DAY);
    let parts = [
        (Tier::Nvme, Reason::Pinned),
        (Tier::Archive, Reason::Pinned),
        (Tier::Archive, Reason::Idle),
    ];
    assert_eq!(fixture.list_parts(), parts.map(|(tier, reason)| (tier, reason, MEGABYTE.into())));

    fixture.set_target(Some(&names[1]), None);
    fixture.advance_time(SECOND);
    assert_eq!((fixture.get_tier(), list_cold(&fixture)), (DurableTier::Archive, [1, 1, 1]));
    fixture.set_target(Some(&names[2]), Some(Target::Latency(Duration::from_millis(20))));
    fixture.advance_time(SECOND);
    assert_eq!(list_cold(&fixture), [1, 1, 0]);
    for (target, expected) in
        [(Some(Target::Latency(Duration::from_millis(30))), [1, 0, 0]), (None, [1, 1, 0])]
    {
        fixture.set_target(None, target);
        fixture.advance_time(SECOND);
        assert_eq!(list_cold(&fixture), expected, "the target of the group is {target:?}");
    }
}

#[test]
fn object_that_format_3_has_pinned_keeps_its_whole_group_on_nvme() {
    let mut fixture = Fixture::new(&Config::default());
    let names = fixture.put_objects(2, 1000);
    let change = fixture.build_change(Some(&names[0]), Some(Target::PinNvme));
    fixture.shard.apply_command(Command::SetOverrides(change));
    fixture.run_days(70, &[]);
    assert_eq!(fixture.count_cold(&names), 0);
    fixture.set_target(Some(&names[0]), Some(Target::PinNvme));
    fixture.advance_time(SECOND);
    assert_eq!([&names[..1], &names[1..]].map(|names| fixture.count_cold(names)), [0, 1]);
}

#[test]
fn parts_follow_a_change_of_the_policy() {
    let mut config = Config::default();
    let mut fixture = Fixture::new(&config);
    let blobs = fixture.put_objects(1, 1000);
    fixture.shard.object_kind = ObjectKind::State;
    let states = fixture.put_objects(1, 1000);
    fixture.run_days(70, &[]);
    let cases = [
        (100, None, [0, 0]),
        (100, Some(PlacementTarget::Archive), [1, 0]),
        (30, Some(PlacementTarget::Nvme), [0, 1]),
    ];
    for (window_days, blob_target, expected) in cases {
        (config.policy.recall_window, config.policy.targets.blob) =
            (window_days * DAY, blob_target);
        fixture.shard.policy.set_config(&config);
        fixture.put_objects(1, 10);
        // A payload with a due time may be within its residency, so it gets another day.
        fixture.run_days(2, &[]);
        let actual = [&blobs, &states].map(|names| fixture.count_cold(names));
        assert_eq!(actual, expected, "window_days={window_days}, blob_target={blob_target:?}");
    }
}

#[test]
fn part_crosses_at_most_twice_a_day() {
    let mut config = Config::default();
    config.policy.recall_window = 5 * MINUTE;
    // The group is touched in every minute, or only in the first hour of every three.
    for (period_minutes, active_minutes) in [(7, 180), (90, 180), (1500, 180), (20, 60)] {
        let mut fixture = Fixture::new(&config);
        let (names, mut was_cold, mut move_minutes) =
            (fixture.put_objects(1, 1000), false, Vec::new());
        for minute in 1..=4 * 1440 {
            if minute % 180 < active_minutes {
                fixture.read_objects(if minute % period_minutes == 0 { &names } else { &[] });
            }
            fixture.advance_time(MINUTE);
            let is_cold = fixture.count_cold(&names) == 1;
            move_minutes
                .extend((std::mem::replace(&mut was_cold, is_cold) != is_cold).then_some(minute));
        }
        let is_damped = move_minutes.windows(3).all(|moves| moves[2] - moves[0] >= 1440);
        assert!(is_damped && move_minutes.len() >= 4, "period={period_minutes}: {move_minutes:?}");
        assert_eq!(fixture.shard.uploaded_bytes, 1000);
    }
}

#[test]
fn part_needs_a_second_read_under_pressure_and_stays_cold_without_space() {
    for (pressure, expected) in
        [(Pressure::Moderate, [0, 0]), (Pressure::Elevated, [1, 0]), (Pressure::High, [1, 1])]
    {
        let mut fixture = Fixture::new(&Config::default());
        let names = fixture.put_objects(1, 1000);
        fixture.run_days(70, &[]);
        fixture.shard.pressure = pressure;
        let actual = [(); 2].map(|()| {
            fixture.run_days(1, &names);
            fixture.count_cold(&names)
        });
        assert_eq!(actual, expected, "pressure={pressure:?}");
    }
}

#[test]
fn demotion_of_a_part_keeps_the_local_copy_after_a_read_or_a_failed_upload() {
    // A read may precede the planning of the cutover, or be applied between that and its entry.
    for read_step in [Some("copy"), Some("cutover"), None] {
        let is_read = read_step.is_some();
        let expected_outcome = if is_read { JobOutcome::Completed } else { JobOutcome::Incomplete };
        let mut fixture = Fixture::new(&Config::default());
        let names = fixture.put_objects(2, 1000);
        fixture.shard.now = fixture.shard.now + 70 * DAY;
        fixture.read_objects(&[]);
        let (slot, group) = (fixture.list_slices(&names)[0].slot, fixture.group.clone());
        let jobs = fixture.shard.evaluate_due_groups();
        let outcomes = fixture.shard.run_attempt(jobs, |shard, action| {
            shard.is_archive_down = !is_read;
            if let (Some("copy"), Action::Copy(_)) | (Some("cutover"), Action::Relocate(_)) =
                (read_step, action)
            {
                shard.touch_payloads(&group, &[slot]);
            }
            true
        });
        assert_eq!((outcomes, fixture.count_cold(&names)), (vec![expected_outcome], 0));
        fixture.shard.is_archive_down = false;
        fixture.run_days(if is_read { 66 } else { 1 }, &[]);
        assert_eq!(fixture.count_cold(&names), 2, "is_read={is_read}");
    }
}

#[test]
fn repair_restores_the_warm_parts_and_leaves_the_cold_ones() {
    let mut fixture = Fixture::new(&Config::default());
    let [read, unread] = [1000, 2000].map(|size| fixture.put_objects(1, size));
    fixture.run_days(70, &read);
    let lost =
        fixture.list_slices(&read)[0].payload.locations.iter().find_map(|copy| copy.holder());
    let Fixture { shard, group, .. } = &mut fixture;
    shard.topology.eligible.retain(|node| Some(*node) != lost);
    shard.topology.retained = shard.topology.eligible.clone();
    let scope = Scope { files: Default::default(), versions: 0..=u64::MAX };
    let (snapshot, record) = (shard.index.snapshot(), shard.get_group(group));
    let job =
        Job::plan_maintenance(&*snapshot, group, &record, Purpose::Repair, scope, &shard.topology);
    shard.run_attempt(Vec::from_iter(job.unwrap()), |_, _| true);
    assert!(shard.get_group(group).lacks_local_copies());
    fixture.advance_time(SECOND);
    assert_eq!([&read, &unread].map(|names| fixture.count_cold(names)), [0, 1]);
    assert!(!fixture.shard.get_group(&fixture.group).lacks_local_copies());
}

#[test]
fn eviction_takes_the_unused_and_unpinned_parts_before_the_cutoff() {
    let mut fixture = Fixture::new(&Config::default());
    let [unused, read, pinned] = [(); 3].map(|()| fixture.put_objects(1, 1000));
    fixture.set_target(Some(&pinned[0]), Some(Target::PinNvme));
    fixture.run_days(20, &read);
    let recent = fixture.put_objects(1, 1000);
    let Fixture { shard, group, .. } = &mut fixture;
    let (snapshot, record) = (shard.index.snapshot(), shard.get_group(group));
    let cutoff = EvictionRank { class: EvictionClass::Regular, access_time: shard.now - 10 * DAY };
    let job =
        plan_eviction(&*snapshot, group, &record, cutoff, &shard.get_context()).unwrap().unwrap();
    shard.run_attempt(vec![job], |_, _| true);
    fixture.run_days(5, &[]);
    assert_eq!(
        [&unused, &read, &pinned, &recent].map(|names| fixture.count_cold(names)),
        [1, 0, 0, 0]
    );
    fixture.run_days(65, &unused);
    assert_eq!(
        [&unused, &read, &pinned, &recent].map(|names| fixture.count_cold(names)),
        [0, 1, 0, 1]
    );
}

#[test]
fn eviction_continues_while_a_restoration_waits_for_space() {
    let mut fixture = Fixture::new(&Config::default());
    fixture.put_objects(1, 1000);
    fixture.run_days(70, &[]);
    fixture.put_objects(1, 1000);
    fixture.run_days(20, &[]);
    fixture.shard.pressure = Pressure::High;
    fixture.set_target(None, Some(Target::Latency(Duration::from_millis(40))));
    fixture.run_days(1, &[]);
    fixture.set_target(None, None);
    fixture.run_days(1, &[]);
    let Fixture { shard, group, .. } = &fixture;
    let (snapshot, record) = (shard.index.snapshot(), shard.get_group(group));
    assert!(record.lacks_local_copies());
    let cutoff = EvictionRank { class: EvictionClass::Regular, access_time: shard.now - 10 * DAY };
    let job = plan_eviction(&*snapshot, group, &record, cutoff, &shard.get_context());
    assert!(job.unwrap().is_some());
}

/// A snapshot that counts the rows that are read from it.
struct CountingIndex {
    snapshot: Arc<dyn IndexRead>,
    row_count: AtomicUsize,
}

impl IndexRead for CountingIndex {
    fn get(&self, key: &[u8]) -> tiermem_storage::Result<Option<Bytes>> {
        self.row_count.fetch_add(1, Ordering::Relaxed);
        self.snapshot.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        Box::new(self.snapshot.scan(start, end, direction).inspect(|_| {
            self.row_count.fetch_add(1, Ordering::Relaxed);
        }))
    }
}

#[test]
fn evaluation_and_its_job_do_not_depend_on_the_size_of_the_group() {
    let row_counts = [20, 2500].map(|object_count| {
        let mut fixture = Fixture::new(&Config::default());
        let [cold, retained] = [(); 2].map(|()| fixture.put_objects(object_count, 10));
        fixture.run_days(10, &[]);
        let due = fixture.put_objects(2, 10);
        fixture.run_days(20, &[]);
        fixture.put_objects(object_count, 10);
        fixture.run_days(1, &retained);
        fixture.run_days(40, &[]);
        assert_eq!(
            [&cold, &retained, &due].map(|names| fixture.count_cold(names)),
            [object_count, 0, 0]
        );
        let Fixture { shard, group, .. } = &mut fixture;
        shard.now = shard.now + 5 * DAY;
        let index =
            CountingIndex { snapshot: shard.index.snapshot(), row_count: AtomicUsize::new(0) };
        let decision = evaluate_group(&index, group, &shard.get_group(group), &shard.get_context());
        let Ok(Decision::Migrate(job)) = decision else { panic!("expected a job: {decision:?}") };
        let mut verified_count = 0;
        shard.run_attempt(vec![job], |_, action| {
            if let Action::Copy(tasks) = action {
                verified_count += tasks.iter().filter(|task| task.verifies_pack).count();
            }
            true
        });
        assert_eq!((verified_count, fixture.count_cold(&due)), (2, 2));
        index.row_count.into_inner()
    });
    assert!(row_counts[0] == row_counts[1] && row_counts[0] <= 12, "row_counts={row_counts:?}");
}

#[test]
fn eviction_evicts_a_part_with_one_read_first_and_keeps_its_move_budget() {
    let mut fixture = Fixture::new(&Config::default());
    let [scanned, reused, active] = [(); 3].map(|()| fixture.put_objects(1, 1000));
    fixture.run_days(50, &active);
    let month_old = fixture.put_objects(1, 1000);
    fixture.run_days(30, &active);
    for names in [&scanned, &reused, &reused] {
        fixture.read_objects(names);
        fixture.shard.advance_time(HOUR);
    }
    let count_cold =
        |fixture: &Fixture| [&scanned, &reused, &month_old].map(|names| fixture.count_cold(names));
    assert_eq!(count_cold(&fixture), [0, 0, 0]);
    (0..2).for_each(|_| crate::run_eviction(&mut fixture.shard, 0.79));
    fixture.shard.pressure = Pressure::Low;
    for expected in [[1, 0, 0], [0, 0, 0]] {
        fixture.read_objects(&scanned);
        fixture.shard.advance_time(DAY);
        assert_eq!(count_cold(&fixture), expected);
    }
}
