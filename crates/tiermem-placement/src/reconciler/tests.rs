use std::time::Duration;

use tiermem_proto::NodeId;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn create_queue(shard_count: u32, tasks: &[Task]) -> TaskQueue<u32> {
    let mut queue = TaskQueue::default();
    for shard in 0..shard_count {
        queue.add_shard(shard, tasks.iter().map(|task| (*task, Duration::ZERO)));
    }
    queue
}

/// Runs `task` of one shard for `duration_s`, with an `Event::Apply` every 100 ms if `is_busy`.
/// Returns the start time in milliseconds and the blocked fingerprint of each run.
fn list_runs(
    task: Task,
    duration_s: u64,
    is_busy: bool,
    create_report: impl Fn(Duration) -> TaskReport,
) -> Vec<(u64, Option<u64>)> {
    let (mut queue, mut runs) = (create_queue(1, &[task]), Vec::new());
    for time_ms in (0..duration_s * 1000).step_by(100) {
        let now = Duration::from_millis(time_ms);
        if is_busy {
            queue.record_shard_event(0, Event::Apply, now);
        }
        if let Some(start) = queue.start_next_task(now) {
            runs.push((time_ms, start.blocked_fingerprint));
            queue.finish_task(0, task, create_report(now), now);
        }
    }
    runs
}

fn list_retry_times_ms(runs: &[(u64, Option<u64>)]) -> Vec<u64> {
    runs.iter().filter(|(_, blocked)| blocked.is_none()).map(|(time_ms, _)| *time_ms).collect()
}

#[test]
fn report_determines_the_next_run() {
    use Task::{PackScrub, Repair};
    let (done, blocked) = (TaskReport::DONE, TaskReport::blocked(7));
    let blocked_times = [0, 1, 3, 7, 15, 31, 63, 127, 255, 511, 811].map(|time_s| time_s * 1000);
    let cases = [
        ("idle shard", Repair, 700, false, done, &[0, 300_000, 600_000][..]),
        ("events coalesce", Repair, 1, true, done, &[0, 200, 400, 600, 800]),
        ("deadline", Repair, 10, false, done.run_after(4 * SECOND), &[0, 4000, 8000]),
        ("no subscription", PackScrub, 700, true, done, &[0]),
        ("period", PackScrub, 900, true, done.run_after(400 * SECOND), &[0, 400_000, 800_000]),
        ("failure", Repair, 30, true, TaskReport::FAILED, &[0, 1000, 3000, 7000, 15_000, 23_000]),
        ("blocked, idle shard", Repair, 1000, false, blocked, &blocked_times),
        ("blocked, busy shard", Repair, 1000, true, blocked, &blocked_times),
    ];
    for (case_name, task, duration_s, is_busy, report, expected_times_ms) in cases {
        let runs = list_runs(task, duration_s, is_busy, |_| report);
        assert_eq!(list_retry_times_ms(&runs), expected_times_ms, "case: {case_name}");
    }
}

#[test]
fn blocked_task_sees_events_and_a_new_fingerprint_resets_its_backoff() {
    let runs =
        list_runs(Task::Repair, 24, true, |now| TaskReport::blocked(u64::from(now >= 20 * SECOND)));
    assert!(runs.contains(&(20_000, Some(0))) && runs.contains(&(20_200, Some(1))));
    assert_eq!(list_retry_times_ms(&runs), [0, 1000, 3000, 7000, 15_000, 21_000, 23_000]);
}

#[test]
fn trigger_during_a_run_causes_one_further_run() {
    let mut queue = create_queue(1, &[Task::Touches]);
    assert!(queue.start_next_task(Duration::ZERO).is_some());
    queue.request_task(0, Task::Touches, Duration::ZERO);
    queue.request_task(0, Task::Touches, Duration::ZERO);
    assert_eq!(queue.start_next_task(SECOND), None);
    queue.finish_task(0, Task::Touches, TaskReport::DONE, SECOND);
    assert!(queue.start_next_task(SECOND).is_some());
    queue.finish_task(0, Task::Touches, TaskReport::DONE, SECOND);
    assert_eq!(queue.find_next_due_time(), None);
}

#[test]
fn extra_trigger_lasts_until_the_next_report() {
    let mut queue = create_queue(1, &[Task::DramTargets]);
    let subscription = TaskReport::DONE.run_on(Event::Dram);
    // (has an event, expects a run, report)
    let steps = [
        (false, true, subscription),
        (false, true, subscription),
        (false, false, subscription),
        (true, true, TaskReport::DONE),
        (true, false, TaskReport::DONE),
    ];
    for (step, (has_event, expects_run, report)) in (0..).zip(steps) {
        if has_event {
            queue.record_node_event(Event::Dram, step * SECOND);
        }
        assert_eq!(queue.start_next_task(step * SECOND).is_some(), expects_run, "step {step}");
        if expects_run {
            queue.finish_task(0, Task::DramTargets, report, step * SECOND);
        }
    }
}

#[test]
fn tasks_start_by_priority_and_a_removed_shard_frees_its_slot() {
    let mut queue = create_queue(6, &[Task::PackScrub, Task::Repair]);
    let start_all = |queue: &mut TaskQueue<u32>| {
        let starts = std::iter::from_fn(|| queue.start_next_task(SECOND));
        Vec::from_iter(starts.map(|start| (start.task, start.shard)))
    };
    let repairs = (0..6).map(|shard| (Task::Repair, shard));
    let expected = Vec::from_iter(repairs.chain((0..4).map(|shard| (Task::PackScrub, shard))));
    assert_eq!(start_all(&mut queue), expected);
    assert_eq!(queue.find_next_due_time(), None);

    queue.remove_shard(0);
    queue.remove_shard(4);
    queue.finish_task(0, Task::Repair, TaskReport::FAILED, SECOND);
    queue.request_task(4, Task::Touches, SECOND);
    assert_eq!(start_all(&mut queue), [(Task::PackScrub, 5)]);
    assert_eq!(queue.find_next_due_time(), None);
}

#[test]
fn observation_reports_changes_once_they_exceed_their_threshold() {
    type Change = fn(&mut NodeObservation);
    fn get_holder(observation: &mut NodeObservation) -> &mut HolderObservation {
        observation.holders.entry(NodeId(1)).or_default()
    }
    let steps: [(&str, Change, Option<Event>); 10] = [
        ("new holder", |o| get_holder(o).available_bytes = 10_000, Some(Event::Holders)),
        ("small write", |o| get_holder(o).available_bytes -= 30, None),
        ("second small write", |o| get_holder(o).available_bytes -= 30, Some(Event::Holders)),
        ("local write", |o| o.used_bytes += 100, Some(Event::Holders)),
        ("contact", |o| get_holder(o).is_responsive = true, Some(Event::Holders)),
        ("clock jitter", |o| o.clock_offset_us += 150_000, None),
        ("clock drift", |o| o.clock_offset_us += 150_000, Some(Event::Cluster)),
        ("new map", |o| o.cluster_fingerprint += 1, Some(Event::Cluster)),
        ("outage", |o| o.is_archive_failing = true, Some(Event::Archive)),
        ("eviction", |o| o.dram_fingerprint += 1, Some(Event::Dram)),
    ];
    let (mut known, mut current) = (NodeObservation::default(), NodeObservation::default());
    for (step_name, change, expected) in steps {
        change(&mut current);
        assert_eq!(known.adopt_changes(current.clone()), expected.as_slice(), "step: {step_name}");
    }
}
