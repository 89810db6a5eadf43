//! Runs the tasks of all led shards of a node from one queue. `tiermem_placement::reconciler` decides
//! when each starts.

mod observer;
mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

pub(crate) use observer::run_observer;
use parking_lot::Mutex;
use tiermem_placement::reconciler::{Event, Task, TaskQueue, TaskStart};
use tiermem_storage::Tasks;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::components::Components;
use crate::engine::Engine;

/// Identifies one term of one led shard.
type EngineId = u64;

/// The task queue of a node.
pub(crate) struct Reconciler {
    origin: Instant,
    queue: Mutex<TaskQueue<EngineId>>,
    /// The components of each engine, with the group in which its tasks are spawned.
    engines: Mutex<BTreeMap<EngineId, (Arc<Components>, Tasks)>>,
    engine_count: AtomicU64,
    /// Wakes the dispatcher when a task becomes due sooner than it expects.
    earlier_task: Notify,
    run_count: AtomicU64,
}

impl Default for Reconciler {
    fn default() -> Self {
        let (queue, engines, engine_count, earlier_task, run_count) = Default::default();
        Self { origin: Instant::now(), queue, engines, engine_count, earlier_task, run_count }
    }
}

impl Reconciler {
    /// Creates the trigger of a new engine. It has no effect before [`Self::add_engine`].
    pub fn create_trigger(self: &Arc<Self>) -> Arc<TaskTrigger> {
        Arc::new(TaskTrigger {
            reconciler: self.clone(),
            engine_id: self.engine_count.fetch_add(1, Ordering::Relaxed),
            is_apply_recorded: AtomicBool::new(false),
            apply_time: Mutex::new(Instant::now()),
        })
    }

    /// Schedules the tasks of `components`, which are spawned in `tasks`.
    pub fn add_engine(&self, components: &Arc<Components>, tasks: Tasks) {
        let id = components.engine.trigger.engine_id;
        self.engines.lock().insert(id, (components.clone(), tasks));
        let delays = components.list_first_runs();
        self.update_queue(|queue, now| {
            queue.add_shard(id, delays.map(|(task, delay)| (task, now.saturating_add(delay))));
        });
    }

    /// Forgets `engine`, whose tasks the caller has stopped.
    pub fn remove_engine(&self, engine: &Engine) {
        let id = engine.trigger.engine_id;
        self.update_queue(|queue, _| queue.remove_shard(id));
        self.engines.lock().remove(&id);
    }

    /// The tasks that have been started since the node started.
    pub fn get_run_count(&self) -> u64 {
        self.run_count.load(Ordering::Relaxed)
    }

    fn update_queue(&self, update: impl FnOnce(&mut TaskQueue<EngineId>, Duration)) {
        let mut queue = self.queue.lock();
        let previous_due_time = queue.find_next_due_time().unwrap_or(Duration::MAX);
        update(&mut queue, self.origin.elapsed());
        if queue.find_next_due_time().is_some_and(|due_time| due_time < previous_due_time) {
            self.earlier_task.notify_one();
        }
    }

    /// Starts each task when it is due.
    pub async fn run_dispatcher(self: Arc<Self>) {
        loop {
            let start = self.queue.lock().start_next_task(self.origin.elapsed());
            if let Some(start) = start {
                self.spawn_task(start);
                tokio::task::coop::consume_budget().await;
                continue;
            }
            let due_time = self.queue.lock().find_next_due_time().unwrap_or(Duration::MAX);
            let delay = due_time.saturating_sub(self.origin.elapsed());
            let _ = timeout(delay, self.earlier_task.notified()).await;
        }
    }

    fn spawn_task(self: &Arc<Self>, start: TaskStart<EngineId>) {
        let TaskStart { shard: id, task, blocked_fingerprint } = start;
        let Some((components, tasks)) = self.engines.lock().get(&id).cloned() else { return };
        self.run_count.fetch_add(1, Ordering::Relaxed);
        let reconciler = self.clone();
        let run = async move {
            // The task sees every entry that was applied before this point.
            components.engine.trigger.is_apply_recorded.swap(false, Ordering::AcqRel);
            let stage_times = &components.engine.migrator.stage_times;
            let report =
                stage_times.record_call(components.run_task(task, blocked_fingerprint)).await;
            reconciler.update_queue(|queue, now| queue.finish_task(id, task, report, now));
        };
        match task.is_background() {
            true => tasks.spawn_background(run),
            false => tasks.spawn(run),
        }
    }
}

/// Reports the events of one engine to the queue. No method blocks.
pub(crate) struct TaskTrigger {
    reconciler: Arc<Reconciler>,
    engine_id: EngineId,
    /// No task has started since the last `Event::Apply`, so a further one would change nothing.
    is_apply_recorded: AtomicBool,
    apply_time: Mutex<Instant>,
}

impl TaskTrigger {
    /// Runs `task` as soon as its limits allow.
    pub fn request_task(&self, task: Task) {
        self.reconciler.update_queue(|queue, now| queue.request_task(self.engine_id, task, now));
    }

    /// The shard has applied entries. On a busy shard, this is mostly one atomic operation.
    pub fn record_apply(&self) {
        if !self.is_apply_recorded.swap(true, Ordering::AcqRel) {
            *self.apply_time.lock() = Instant::now();
            self.reconciler.update_queue(|queue, now| {
                queue.record_shard_event(self.engine_id, Event::Apply, now);
            });
        }
    }

    /// The time since the last `Event::Apply`.
    pub fn measure_idle_time(&self) -> Duration {
        self.apply_time.lock().elapsed()
    }
}
