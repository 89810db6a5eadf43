//! The priority queue of the tasks of one node.
//!
//! Invariants:
//! - A task of one shard never runs twice at once.
//! - No trigger is lost: a task that is triggered while it runs starts again afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::task::{Event, Obstacle, Task, TaskReport};

/// A task that subscribes to events also runs at this interval. That bounds the error of a deadline
/// that was converted from another clock. It is also the longest backoff of blocked work.
pub const RESYNC_INTERVAL: Duration = Duration::from_secs(300);
const MIN_BACKOFF: Duration = Duration::from_secs(1);
/// The longest backoff after [`TaskReport::FAILED`].
pub const MAX_FAILURE_BACKOFF: Duration = Duration::from_secs(8);

/// Tells the driver to run `task`, and then to call [`TaskQueue::finish_task`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskStart<Shard> {
    /// The shard of the task.
    pub shard: Shard,
    /// The task.
    pub task: Task,
    /// The fingerprint of blocked work whose backoff has not ended. If the task computes the same
    /// one, it must report it again without a retry.
    pub blocked_fingerprint: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Backoff {
    obstacle: Obstacle,
    delay: Duration,
    end_time: Duration,
}

impl Backoff {
    /// The backoff that follows `previous` after a run from `start_time` to `now` has met `obstacle`.
    fn advance(
        previous: Option<Self>,
        obstacle: Obstacle,
        start_time: Duration,
        now: Duration,
    ) -> Self {
        if let Obstacle::Pause(delay) = obstacle {
            return Self { obstacle, delay, end_time: now + delay };
        }
        let delay = match previous.filter(|previous| previous.obstacle == obstacle) {
            Some(previous) if start_time < previous.end_time => return previous,
            Some(previous) if obstacle == Obstacle::Failure => {
                (2 * previous.delay).min(MAX_FAILURE_BACKOFF)
            }
            Some(previous) => (2 * previous.delay).min(RESYNC_INTERVAL),
            None => MIN_BACKOFF,
        };
        Self { obstacle, delay, end_time: now + delay }
    }
}

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Idle,
    Scheduled {
        due_time: Duration,
    },
    Running {
        start_time: Duration,
        is_triggered: bool,
    },
}

#[derive(Debug, Default)]
struct TaskState {
    phase: Phase,
    /// The end of the coalescing period or of the backoff after a failure.
    earliest_start_time: Duration,
    backoff: Option<Backoff>,
    extra_trigger: Option<Event>,
}

/// Schedules the tasks of all shards that a node leads. Its times count from any fixed origin.
#[derive(Debug, Default)]
pub struct TaskQueue<Shard> {
    shards: BTreeMap<Shard, BTreeMap<Task, TaskState>>,
    /// For each task, the shards on which it is scheduled, by due time.
    scheduled: BTreeMap<Task, BTreeSet<(Duration, Shard)>>,
    running_counts: BTreeMap<Task, usize>,
}

impl<Shard: Copy + Ord> TaskQueue<Shard> {
    /// Adds `shard` with the time of the first run of each task. Other tasks wait for a request.
    pub fn add_shard(&mut self, shard: Shard, tasks: impl IntoIterator<Item = (Task, Duration)>) {
        self.shards.entry(shard).or_default();
        tasks.into_iter().for_each(|(task, time)| self.request_task(shard, task, time));
    }

    /// Forgets `shard`, whose running tasks the driver has cancelled. Later calls for it are ignored.
    pub fn remove_shard(&mut self, shard: Shard) {
        for (task, state) in self.shards.remove(&shard).unwrap_or_default() {
            match state.phase {
                Phase::Idle => {}
                Phase::Scheduled { due_time } => {
                    self.scheduled.entry(task).or_default().remove(&(due_time, shard));
                }
                Phase::Running { .. } => *self.running_counts.entry(task).or_default() -= 1,
            }
        }
    }

    /// Runs `task` at `time`, unless it is due earlier or must wait longer.
    pub fn request_task(&mut self, shard: Shard, task: Task, time: Duration) {
        let Some(tasks) = self.shards.get_mut(&shard) else { return };
        let (state, scheduled) =
            (tasks.entry(task).or_default(), self.scheduled.entry(task).or_default());
        let time = time.max(state.earliest_start_time);
        match &mut state.phase {
            Phase::Running { is_triggered, .. } => return *is_triggered = true,
            Phase::Scheduled { due_time } if *due_time <= time => return,
            Phase::Scheduled { due_time } => drop(scheduled.remove(&(*due_time, shard))),
            Phase::Idle => {}
        }
        state.phase = Phase::Scheduled { due_time: time };
        scheduled.insert((time, shard));
    }

    /// Requests the tasks of `shard` that subscribe to `event`.
    pub fn record_shard_event(&mut self, shard: Shard, event: Event, now: Duration) {
        let subscribers = self.shards.get(&shard).into_iter().flatten().filter(|(task, state)| {
            task.list_triggers().contains(&event) || state.extra_trigger == Some(event)
        });
        for task in Vec::from_iter(subscribers.map(|(task, _)| *task)) {
            self.request_task(shard, task, now);
        }
    }

    /// As [`Self::record_shard_event`], for every shard.
    pub fn record_node_event(&mut self, event: Event, now: Duration) {
        for shard in Vec::from_iter(self.shards.keys().copied()) {
            self.record_shard_event(shard, event, now);
        }
    }

    /// The earliest scheduled run of each task that is below its concurrency limit, by priority.
    fn list_candidates(&self) -> impl Iterator<Item = (Task, Duration, Shard)> {
        self.scheduled.iter().filter_map(|(task, scheduled)| {
            let (due_time, shard) = *scheduled.first()?;
            let running_count = self.running_counts.get(task).copied().unwrap_or(0);
            (running_count < task.get_concurrency_limit()).then_some((*task, due_time, shard))
        })
    }

    /// The time from which [`Self::start_next_task`] returns a task, unless the queue changes.
    pub fn find_next_due_time(&self) -> Option<Duration> {
        self.list_candidates().map(|(_, due_time, _)| due_time).min()
    }

    /// Starts the due task with the highest priority, on the shard that has waited longest.
    pub fn start_next_task(&mut self, now: Duration) -> Option<TaskStart<Shard>> {
        let (task, _, shard) = self.list_candidates().find(|(_, due_time, _)| *due_time <= now)?;
        self.scheduled.entry(task).or_default().pop_first();
        *self.running_counts.entry(task).or_default() += 1;
        let state = self.shards.entry(shard).or_default().entry(task).or_default();
        state.phase = Phase::Running { start_time: now, is_triggered: false };
        let blocked_fingerprint = match state.backoff {
            Some(Backoff { obstacle: Obstacle::Blocked { fingerprint }, end_time, .. }) => {
                (now < end_time).then_some(fingerprint)
            }
            _ => None,
        };
        Some(TaskStart { shard, task, blocked_fingerprint })
    }

    /// Ends a run that [`Self::start_next_task`] has started, and schedules the next.
    pub fn finish_task(&mut self, shard: Shard, task: Task, report: TaskReport, now: Duration) {
        let Some(tasks) = self.shards.get_mut(&shard) else { return };
        let state = tasks.entry(task).or_default();
        let Phase::Running { start_time, is_triggered } = std::mem::take(&mut state.phase) else {
            panic!("{task:?} has finished, but it was not running");
        };
        *self.running_counts.entry(task).or_default() -= 1;
        // A new subscription has missed the events during the run, so the task checks once more.
        let has_subscribed = report.extra_trigger.is_some_and(|e| state.extra_trigger != Some(e));
        state.extra_trigger = report.extra_trigger;
        state.backoff = report
            .obstacle
            .map(|obstacle| Backoff::advance(state.backoff, obstacle, start_time, now));
        state.earliest_start_time = match state.backoff {
            Some(Backoff {
                obstacle: Obstacle::Failure | Obstacle::Pause(_), end_time, ..
            }) => end_time,
            _ => find_period_end(now, task.get_coalescing_period()),
        };
        let due_times = [
            (is_triggered || has_subscribed).then_some(now),
            state.backoff.map(|backoff| backoff.end_time),
            report.delay.map(|delay| now.saturating_add(delay)),
            (!task.list_triggers().is_empty()).then(|| now + RESYNC_INTERVAL),
        ];
        if let Some(due_time) = due_times.into_iter().flatten().min() {
            self.request_task(shard, task, due_time);
        }
    }
}

/// The first multiple of `period` after `time`. The tasks of all busy shards thus wake the node
/// together.
fn find_period_end(time: Duration, period: Duration) -> Duration {
    let phase_ns = time.as_nanos().checked_rem(period.as_nanos()).unwrap_or(0);
    time + period - Duration::from_nanos(phase_ns as u64)
}
