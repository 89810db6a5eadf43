//! The placement loop and migration attempts against the real shard state machine.

mod parts;
mod shard;

use std::collections::BTreeSet;
use std::time::Duration;

use shard::TestShard;
use tiermem_config::Config;
use tiermem_placement::eviction::{EvictionSurvey, Utilization, plan_early_upload};
use tiermem_placement::space::{Pressure, count_local_bytes};
use tiermem_placement::{Action, Attempt, Job, JobOutcome, Purpose, Scope, explain_group};
use tiermem_proto::{GroupKey, NodeId};
use tiermem_shard::{Command, DurableTier, ObjectKind, Outcome, RelocateError, query};
use tiermem_storage::index::Index;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);

fn build_group(name: &str) -> GroupKey {
    GroupKey::new("tenant", "namespace", name)
}

/// A shard with one group of `object_count` objects of 1,000 bytes.
fn build_shard(object_count: usize) -> (TestShard, GroupKey) {
    let (mut shard, group) = (TestShard::new(&Config::default()), build_group("group"));
    shard.put_objects(&group, object_count, 1000);
    (shard, group)
}

/// The tier, and the fresh, warm and cold bytes.
fn get_state(shard: &TestShard, group: &GroupKey) -> (DurableTier, [u64; 3]) {
    let record = shard.get_group(group);
    let usage = record.usage;
    (record.placement.tier, [usage.fresh_bytes, usage.warm_bytes, usage.cold_bytes])
}

fn plan_move(shard: &TestShard, group: &GroupKey, tier: DurableTier) -> Vec<Job> {
    let (snapshot, record) = (shard.index.snapshot(), shard.get_group(group));
    vec![Job::plan_move(&*snapshot, group, &record, tier, shard.now).unwrap()]
}

fn run_eviction(shard: &mut TestShard, utilization: f64) {
    shard.pressure = Pressure::classify(utilization);
    let snapshot = shard.index.snapshot();
    let groups = query::list_group_records(&*snapshot, None, 1000).unwrap();
    let (usage, context) = (query::get_shard(&*snapshot).unwrap().usage, shard.get_context());
    let uploaded_share =
        (usage.fresh_bytes + usage.warm_bytes) as f64 / count_local_bytes(usage, 1).max(1) as f64;
    let utilization = Utilization {
        physical: utilization,
        live: utilization,
        uploaded: utilization * uploaded_share,
        has_backfill: false,
    };
    let mut jobs = Vec::new();
    if utilization.needs_upload() {
        jobs.extend(groups.iter().flat_map(|(group, record)| {
            plan_early_upload(&*snapshot, group, record, &context).unwrap()
        }));
    } else if let Some(class) = utilization.select_eviction_class(MINUTE) {
        let mut survey = EvictionSurvey::new(class, true, &context);
        for (group, record) in &groups {
            survey.add_group(&*snapshot, group, record, &context).unwrap();
        }
        let Some(mut plan) = survey.finish(utilization.uploaded) else { return };
        jobs.extend(groups.iter().flat_map(|(group, record)| {
            plan.plan_job(&*snapshot, group, record, &context).unwrap()
        }));
    }
    shard.run_attempt(jobs, |_, _| true);
}

#[test]
fn group_ages_through_states_and_returns_on_touch() {
    let (mut shard, group) = build_shard(2);
    let steps = [
        (5 * HOUR, DurableTier::Nvme, [2000, 0, 0]),
        (HOUR, DurableTier::Nvme, [0, 2000, 0]),
        (61 * DAY, DurableTier::Nvme, [0, 2000, 0]),
        (DAY, DurableTier::Archive, [0, 0, 2000]),
    ];
    for (duration, tier, usage) in steps {
        shard.advance_time(duration);
        assert_eq!(get_state(&shard, &group), (tier, usage), "after a further {duration:?}");
    }
    shard.touch_group(&group);
    shard.advance_time(SECOND);
    assert_eq!(get_state(&shard, &group), (DurableTier::Nvme, [0, 2000, 0]));
    shard.advance_time(63 * DAY);
    assert_eq!(get_state(&shard, &group), (DurableTier::Archive, [0, 0, 2000]));
    assert_eq!(shard.uploaded_bytes, 2000);
}

#[test]
fn busy_group_uploads_old_payloads_and_is_repacked_once() {
    let (mut shard, group) = build_shard(1);
    for _ in 1..200 {
        shard.advance_time(10 * MINUTE);
        shard.put_objects(&group, 1, 1000);
        assert!(shard.get_group(&group).usage.fresh_bytes <= 37_000);
    }
    assert!(shard.get_group(&group).usage.fresh_bytes >= 31_000);
    for _ in 0..3 {
        shard.advance_time(DAY);
        shard.advance_time(62 * DAY);
        let payloads = shard.list_payloads(&group);
        let files: BTreeSet<_> =
            payloads.iter().flat_map(|p| &p.locations).map(|c| c.file).collect();
        assert_eq!((files.len(), shard.uploaded_bytes), (1, 400_000));
        shard.touch_group(&group);
    }
}

#[test]
fn explanation_predicts_upload_time_for_any_payload_count() {
    // The sample of a decision has 512 rows.
    for object_count in [2, 511, 512, 3000] {
        let (mut shard, group) = build_shard(object_count);
        shard.advance_time(HOUR);
        shard.put_objects(&group, 1, 1000);
        let (snapshot, record) = (shard.index.snapshot(), shard.get_group(&group));
        let context = shard.get_context();
        let explanation = explain_group(&*snapshot, &group, &record, shard.now, None, &context);
        let delay = explanation.unwrap().upload_time.unwrap().duration_since(shard.now);
        assert!(delay > 4 * HOUR, "{object_count} objects: the upload is due in {delay:?}");
        shard.advance_time(delay - SECOND);
        assert_eq!(shard.uploaded_bytes, 0, "{object_count} objects");
        shard.advance_time(10 * MINUTE);
        assert_eq!(shard.uploaded_bytes, object_count as u64 * 1000);
    }
}

#[test]
fn move_finishes_under_continuous_writer() {
    // Two catch-up rounds copy two blobs each, and no states.
    let cases = [
        (3, ObjectKind::Blob, 4),
        (3000, ObjectKind::Blob, 4),
        (3, ObjectKind::State, 0),
        (3000, ObjectKind::State, 0),
    ];
    for (object_count, kind, caught_up_count) in cases {
        let (mut shard, group) = build_shard(object_count);
        shard.object_kind = kind;
        let (jobs, mut step_count) = (plan_move(&shard, &group, DurableTier::Archive), 0);
        let outcomes = shard.run_attempt(jobs, |shard, action| {
            step_count += 1;
            if *action != Action::Finish {
                shard.now = shard.now + SECOND;
                shard.put_objects(&group, 2, 1000);
            }
            step_count < 20
        });
        assert_eq!(outcomes, [JobOutcome::Completed]);
        let (tier, [_, warm_bytes, cold_bytes]) = get_state(&shard, &group);
        assert_eq!((tier, warm_bytes), (DurableTier::Archive, 0));
        assert_eq!(cold_bytes, (object_count as u64 + caught_up_count) * 1000, "kind={kind}");
        shard.advance_time(SECOND);
        assert_eq!(get_state(&shard, &group).0, DurableTier::Nvme, "the writes are touches");
    }
}

#[test]
fn move_holds_until_next_touch_even_if_clock_is_stopped() {
    let (mut shard, group) = build_shard(1);
    for _ in 0..2 {
        shard.run_attempt(plan_move(&shard, &group, DurableTier::Archive), |_, _| true);
        shard.advance_time(Duration::ZERO);
        assert_eq!(get_state(&shard, &group), (DurableTier::Archive, [0, 0, 1000]));
        shard.touch_group(&group);
        shard.advance_time(Duration::ZERO);
        assert_eq!(get_state(&shard, &group), (DurableTier::Nvme, [0, 1000, 0]));
    }
    shard.run_attempt(plan_move(&shard, &group, DurableTier::Nvme), |_, _| true);
    shard.advance_time(100 * DAY);
    assert_eq!(get_state(&shard, &group).0, DurableTier::Nvme);
    shard.touch_group(&group);
    shard.advance_time(63 * DAY);
    assert_eq!(get_state(&shard, &group).0, DurableTier::Archive);
}

#[test]
fn large_group_converges_after_abandonment_at_every_step() {
    for (idle_time, expected) in [
        (DAY, (DurableTier::Nvme, [0, 2_500_000, 0])),
        (63 * DAY, (DurableTier::Archive, [0, 0, 2_500_000])),
    ] {
        for abandoned_step in 0..9 {
            let (mut shard, group) = build_shard(2500);
            shard.now = shard.now + idle_time;
            let (jobs, mut steps, mut is_cut_over) = (shard.evaluate_due_groups(), 0.., false);
            shard.run_attempt(jobs, |_, action| {
                if let Action::Relocate(entry) = action {
                    let relocation = &entry.groups[0];
                    is_cut_over |= relocation.cutover.is_some();
                    assert!(relocation.changes.len() <= 1024);
                    assert!(is_cut_over || relocation.changes.iter().all(|c| c.removed.is_empty()));
                }
                steps.next() != Some(abandoned_step)
            });
            shard.advance_time(SECOND);
            assert_eq!(get_state(&shard, &group), expected, "abandoned_step={abandoned_step}");
            assert!(shard.list_payloads(&group).iter().all(|payload| payload.locations.len() <= 2));
        }
    }
}

#[test]
fn overlapping_steps_end_in_any_order_before_the_cutover() {
    for (has_failure, expected) in [(false, JobOutcome::Completed), (true, JobOutcome::Incomplete)]
    {
        let (mut shard, group) = (TestShard::new(&Config::default()), build_group("group"));
        shard.put_objects(&group, 1000, 1_000_000);
        shard.now = shard.now + 63 * DAY;
        let jobs = shard.evaluate_due_groups();
        let Outcome::Began(epoch) =
            shard.apply_command(Command::BeginMigration(vec![group.clone()]))
        else {
            panic!("expected an epoch");
        };
        let (mut attempt, mut running, mut max_running_count) =
            (Attempt::new(epoch, jobs), Vec::new(), 0);
        loop {
            match attempt.plan_step(&*shard.index.snapshot(), &shard.get_context()).unwrap() {
                Action::Copy(tasks) => {
                    running.push(tasks);
                    max_running_count = max_running_count.max(running.len());
                    attempt.try_overlap_copies();
                }
                // The first step ends last.
                Action::Wait => {
                    shard.is_archive_down = has_failure && running.len() == 1;
                    attempt.record_copies(shard.copy_payloads(epoch, running.pop().unwrap()));
                }
                Action::Relocate(entry) => {
                    let is_staged = entry.groups[0].cutover.is_none()
                        && entry.groups[0].changes.iter().all(|change| change.removed.is_empty());
                    assert!(is_staged || running.is_empty());
                    let Outcome::Relocated(results) = shard.apply_command(Command::Relocate(entry))
                    else {
                        panic!("expected the results of the entry");
                    };
                    attempt.record_relocation(results);
                }
                Action::Yield => {}
                Action::Finish => break,
            }
        }
        assert_eq!((max_running_count, running.len()), (10, 0));
        assert_eq!(attempt.list_outcomes(), [(group.clone(), expected)]);
        let (tier, [_, _, cold_bytes]) = get_state(&shard, &group);
        let expected_state = if has_failure {
            (DurableTier::Nvme, 0)
        } else {
            (DurableTier::Archive, 1_000_000_000)
        };
        assert_eq!((tier, cold_bytes), expected_state);
    }
}

#[test]
fn demotion_keeps_local_copy_after_touch_failure_or_fence() {
    type Interference = fn(&mut TestShard, &GroupKey);
    let begin: Interference =
        |s, g| drop(s.apply_command(Command::BeginMigration(vec![g.clone()])));
    let cases: [(_, Interference, _, _); 3] = [
        ("touch", TestShard::touch_group, JobOutcome::Completed, [0, 1000, 0]),
        ("upload fails", |s, _| s.is_archive_down = true, JobOutcome::Incomplete, [1000, 0, 0]),
        ("later attempt", begin, JobOutcome::Abandoned(RelocateError::Fenced), [1000, 0, 0]),
    ];
    for (case_name, interfere, expected_outcome, expected_usage) in cases {
        let (mut shard, group) = build_shard(1);
        shard.now = shard.now + 63 * DAY;
        let jobs = shard.evaluate_due_groups();
        let outcomes = shard.run_attempt(jobs, |shard, action| {
            if matches!(action, Action::Copy(_)) {
                interfere(shard, &group);
            }
            true
        });
        assert_eq!(outcomes, [expected_outcome], "case: {case_name}");
        assert_eq!(
            get_state(&shard, &group),
            (DurableTier::Nvme, expected_usage),
            "case: {case_name}"
        );
    }
}

#[test]
fn repair_replaces_lost_copies_and_loop_restores_warm_copy() {
    let (mut shard, group) = build_shard(1);
    shard.advance_time(DAY);
    let lost: NodeId =
        shard.list_payloads(&group)[0].locations.iter().find_map(|c| c.holder()).unwrap();
    shard.put_objects(&group, 2, 1000);
    shard.topology.eligible.remove(&lost);
    shard.topology.retained.remove(&lost);
    let plan_repair = |shard: &TestShard| {
        let (snapshot, record) = (shard.index.snapshot(), shard.get_group(&group));
        let scope = Scope { files: BTreeSet::new(), versions: 0..=u64::MAX };
        Job::plan_maintenance(&*snapshot, &group, &record, Purpose::Repair, scope, &shard.topology)
    };
    let jobs = vec![plan_repair(&shard).unwrap().unwrap()];
    assert_eq!(shard.run_attempt(jobs, |_, _| true), [JobOutcome::Completed]);
    assert_eq!(get_state(&shard, &group).1, [2000, 0, 1000]);
    assert_eq!(plan_repair(&shard), Ok(None));
    shard.advance_time(SECOND);
    assert_eq!(get_state(&shard, &group).1, [2000, 1000, 0]);
}

#[test]
fn eviction_takes_coldest_first_and_aging_does_not_undo_it() {
    let mut shard = TestShard::new(&Config::default());
    let groups: Vec<_> = (0..10).map(|index| build_group(&(9 - index).to_string())).collect();
    for group in &groups {
        shard.put_objects(group, 1, 1000);
        shard.advance_time(MINUTE);
    }
    let list_states =
        |shard: &TestShard| groups.iter().map(|g| get_state(shard, g).1).collect::<Vec<_>>();
    run_eviction(&mut shard, 0.85);
    assert_eq!(list_states(&shard), [[0, 1000, 0]; 10]);
    shard.advance_time(DAY);
    run_eviction(&mut shard, 0.85);
    shard.pressure = Pressure::Moderate;
    shard.advance_time(5 * DAY);
    assert_eq!(list_states(&shard), [&[[0, 0, 1000]; 2][..], &[[0, 1000, 0]; 8]].concat());
    shard.touch_group(&groups[0]);
    shard.advance_time(SECOND);
    assert_eq!(list_states(&shard)[..2], [[0, 1000, 0], [0, 0, 1000]]);
    shard.pressure = Pressure::Low;
    shard.advance_time(2 * HOUR);
    assert_eq!(list_states(&shard), [[0, 1000, 0]; 10]);
}

#[test]
fn eviction_evicts_only_its_share_of_groups_with_one_idle_time() {
    let mut shard = TestShard::new(&Config::default());
    let groups: Vec<_> = (0..10).map(|index| build_group(&index.to_string())).collect();
    for group in &groups {
        shard.put_objects(group, 1, 1000);
    }
    shard.advance_time(DAY);
    run_eviction(&mut shard, 0.85);
    assert_eq!(groups.iter().map(|group| get_state(&shard, group).1[2]).sum::<u64>(), 2000);
}

#[test]
fn eviction_evicts_a_group_with_one_touch_before_older_ones() {
    let mut shard = TestShard::new(&Config::default());
    let [scanned, reused, month_old] = ["scanned", "reused", "month-old"].map(build_group);
    shard.put_objects(&scanned, 1, 1000);
    shard.put_objects(&reused, 1, 1000);
    shard.advance_time(63 * DAY);
    shard.put_objects(&month_old, 1, 1000);
    shard.advance_time(30 * DAY);
    for touched in [&scanned, &reused, &reused] {
        shard.touch_group(touched);
        shard.advance_time(HOUR);
    }
    for _ in 0..2 {
        run_eviction(&mut shard, 0.79);
        shard.touch_group(&scanned);
        shard.advance_time(HOUR);
        let tiers = [&scanned, &reused, &month_old].map(|group| get_state(&shard, group).0);
        assert_eq!(tiers, [DurableTier::Archive, DurableTier::Nvme, DurableTier::Nvme]);
    }
}

#[test]
fn deferred_promotion_by_one_touch_starts_a_probation() {
    let mut shard = TestShard::new(&Config::default());
    let groups = ["scanned", "reused-before", "reused-after"].map(build_group);
    for group in &groups {
        shard.put_objects(group, 1, 1000);
    }
    shard.advance_time(63 * DAY);
    shard.advance_time(30 * DAY);
    let list_tiers = |shard: &TestShard| groups.each_ref().map(|group| get_state(shard, group).0);
    shard.pressure = Pressure::Critical;
    for index in [0, 1, 1, 2] {
        shard.touch_group(&groups[index]);
        shard.advance_time(HOUR);
    }
    assert_eq!(list_tiers(&shard), [DurableTier::Archive; 3]);
    shard.pressure = Pressure::Moderate;
    shard.advance_time(2 * HOUR);
    assert_eq!(list_tiers(&shard), [DurableTier::Nvme; 3]);
    shard.touch_group(&groups[2]);
    for _ in 0..3 {
        run_eviction(&mut shard, 0.79);
    }
    assert_eq!(list_tiers(&shard), [DurableTier::Archive, DurableTier::Nvme, DurableTier::Nvme]);
}

#[test]
fn periodic_group_crosses_at_most_twice_a_day() {
    let mut config = Config::default();
    config.policy.recall_window = 5 * MINUTE;
    // Under pressure, touches that are more than `recall_window` apart promote nothing.
    let cases = [
        (6, false, 4..=10),
        (4, true, 4..=10),
        (6, true, 1..=1),
        (90, false, 4..=10),
        (1500, false, 4..=10),
    ];
    for (period_minutes, has_pressure, expected_moves) in cases {
        let (mut shard, group) = (TestShard::new(&config), build_group("group"));
        shard.put_objects(&group, 1, 1000);
        let mut move_counts = Vec::new();
        for minute in 1..=5 * 1440 {
            if minute % period_minutes == 0 {
                shard.touch_group(&group);
            }
            shard.advance_time(MINUTE);
            if has_pressure {
                run_eviction(&mut shard, 0.9);
            }
            move_counts.push(shard.get_group(&group).placement.move_count);
        }
        let max_daily_moves = move_counts.windows(1440).map(|day| day[1439] - day[0]).max();
        assert_eq!(max_daily_moves.map(|count| count <= 2), Some(true), "period={period_minutes}");
        let move_count = move_counts[move_counts.len() - 1];
        assert!(expected_moves.contains(&move_count), "period={period_minutes}: {move_count}");
        assert_eq!(shard.uploaded_bytes, 1000);
    }
}

#[test]
fn converged_payloads_follow_a_change_of_the_warm_copy_count() {
    for object_count in [2, 1500] {
        let (mut shard, group) = build_shard(object_count);
        for extra_count in [0, 1, 0] {
            shard.topology.extra_warm_copy_count = extra_count;
            shard.put_objects(&group, 1, 1000);
            shard.advance_time(DAY);
            let counts = shard.list_payloads(&group).into_iter().map(|row| row.locations.len());
            assert_eq!(BTreeSet::from_iter(counts), [2 + usize::from(extra_count)].into());
        }
        assert_eq!(
            (shard.uploaded_bytes, shard.downloaded_bytes),
            (1000 * (object_count as u64 + 3), 0)
        );
    }
}

/// The scheduler charges each change as one uploaded object, so a second one halves the rate.
#[test]
fn upload_of_many_tiny_objects_changes_each_payload_once() {
    let mut shard = TestShard::new(&Config::default());
    for index in 0..200 {
        shard.put_objects(&build_group(&index.to_string()), 100, 32);
    }
    shard.now = shard.now + DAY;
    let mut change_count = 0;
    for batch in tiermem_placement::split_into_batches(shard.evaluate_due_groups()) {
        shard.run_attempt(batch, |_, action| {
            if let Action::Relocate(entry) = action {
                change_count += entry.groups.iter().map(|group| group.changes.len()).sum::<usize>();
            }
            true
        });
    }
    assert!(
        change_count <= 20_000,
        "payloads have been changed twice: change_count={change_count}"
    );
}
