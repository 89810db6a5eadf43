//! Runs the foreground tasks of a process on one thread, or on a pool while that thread is too busy.
//!
//! A request passes through several tasks. On a pool, most of these steps wake another thread, which
//! costs a quarter of the CPU time at usual loads. See `journal/design/worker-threads.md`.
//!
//! A task moves between two polls. Its timers wake it from either runtime, and its sockets follow it.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::RwLock;
use tiermem_admission::TaskGroup;
use tokio::runtime::{Builder, Handle, Runtime};

/// Beyond this utilization, requests would queue on one thread. Below it, the thread keeps up
/// with larger batches. See `journal/design/turn-cpu-time.md`.
const BUSY_LIMIT: TimeLimit = TimeLimit { percent: 65, burst: Duration::from_millis(20) };
/// Replaces `BUSY_LIMIT` on the pool. Tasks that return to an overloaded thread thus have only the
/// difference of the two bursts until they leave it again.
const RETURN_LIMIT: TimeLimit = TimeLimit { burst: Duration::from_millis(15), ..BUSY_LIMIT };
/// The tasks stay on the pool above this utilization. The same requests take a third longer there.
const POOL_LIMIT: TimeLimit = TimeLimit { percent: 85, burst: Duration::from_millis(50) };
/// A poll of this length delays every request that arrives meanwhile. On a busy machine, the kernel
/// alone suspends a poll for 4 ms, which a pool would make more frequent.
const STALL_DURATION: Duration = Duration::from_millis(10);
/// Beyond this share of the time, such polls would set the p99 of requests.
const STALL_LIMIT: TimeLimit = TimeLimit { percent: 2, burst: Duration::from_millis(40) };
/// The tasks stay on the pool for this long after a limit was last exceeded.
const POOL_DURATION: Duration = Duration::from_secs(2);

/// A share of the wall-clock time, which may be exceeded by `burst`.
struct TimeLimit {
    percent: u64,
    burst: Duration,
}

impl TimeLimit {
    /// Adds a poll to a leaky bucket that is empty at `empty_time_ns`, and returns whether it is full.
    fn record_poll(&self, empty_time_ns: &AtomicU64, start_ns: u64, end_ns: u64) -> bool {
        let cost_ns = (end_ns - start_ns) * 100 / self.percent;
        let limit_ns = end_ns + self.burst.as_nanos() as u64 * 100 / self.percent;
        let add_poll = |time_ns: u64| (time_ns.max(start_ns) + cost_ns).min(limit_ns);
        add_poll(empty_time_ns.update(Ordering::Relaxed, Ordering::Relaxed, add_poll)) == limit_ns
    }
}

/// Decides where tasks run. Times are nanoseconds since the creation of the pool.
#[derive(Debug, Default)]
struct Load {
    busy_bucket: AtomicU64,
    pool_bucket: AtomicU64,
    stall_bucket: AtomicU64,
    pool_end_time_ns: AtomicU64,
}

impl Load {
    fn record_poll(&self, start_ns: u64, end_ns: u64) {
        let is_stalled = end_ns - start_ns >= STALL_DURATION.as_nanos() as u64
            && STALL_LIMIT.record_poll(&self.stall_bucket, start_ns, end_ns);
        let is_busy = if self.needs_pool(start_ns) {
            RETURN_LIMIT.record_poll(&self.busy_bucket, start_ns, end_ns);
            POOL_LIMIT.record_poll(&self.pool_bucket, start_ns, end_ns)
        } else {
            BUSY_LIMIT.record_poll(&self.busy_bucket, start_ns, end_ns)
        };
        if is_busy || is_stalled {
            let end_time_ns = end_ns + POOL_DURATION.as_nanos() as u64;
            self.pool_end_time_ns.store(end_time_ns, Ordering::Relaxed);
        }
    }

    fn needs_pool(&self, time_ns: u64) -> bool {
        time_ns < self.pool_end_time_ns.load(Ordering::Relaxed)
    }
}

#[derive(Debug)]
struct Pool {
    primary: Handle,
    handle: Handle,
    /// Each poll on the pool holds it for reading.
    is_stopped: RwLock<bool>,
    creation_time: Instant,
    load: Load,
}

impl Pool {
    fn get_time_ns(&self) -> u64 {
        self.creation_time.elapsed().as_nanos() as u64
    }

    /// Runs `future` on the runtime that the load selects, and again whenever that has changed.
    fn spawn(self: Arc<Self>, future: BoxFuture<'static, ()>) {
        let is_on_pool = self.load.needs_pool(self.get_time_ns());
        let (pool, mut slot) = (self.clone(), Some(future));
        let task = std::future::poll_fn(move |context| {
            let mut future = slot.take().expect("a task is not polled after its completion");
            let start_ns = pool.get_time_ns();
            if pool.load.needs_pool(start_ns) != is_on_pool {
                pool.clone().spawn(future);
                return Poll::Ready(());
            }
            let is_stopped = is_on_pool.then(|| pool.is_stopped.read());
            if is_stopped.as_deref() == Some(&true) {
                return Poll::Ready(());
            }
            let result = future.as_mut().poll(context);
            slot = result.is_pending().then_some(future);
            pool.load.record_poll(start_ns, pool.get_time_ns());
            result
        });
        if is_on_pool { &self.handle } else { &self.primary }.spawn(task);
    }
}

/// Stops the pool when the primary runtime drops its tasks. After that, its timers panic if polled.
struct PoolGuard {
    pool: Arc<Pool>,
    runtime: Option<Runtime>,
}

impl Drop for PoolGuard {
    fn drop(&mut self) {
        *self.pool.is_stopped.write() = true;
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// The threads for foreground tasks. Clones share them.
#[derive(Clone, Debug)]
pub struct Workers {
    primary: Handle,
    pool: Option<Arc<Pool>>,
}

impl Workers {
    /// Bounds the concurrent file operations of a runtime. Each thread holds about 4 MB of allocator pages and
    /// buffers, and under steady load none is idle long enough to exit. See
    /// `journal/design/scale.md`.
    pub const MAX_BLOCKING_THREAD_COUNT: usize = 32;

    /// Takes the current runtime, which should have one thread, as the primary one. With a
    /// `thread_count` above 1, it starts a pool of that size.
    pub fn start(thread_count: NonZero<usize>) -> std::io::Result<Self> {
        let primary = Handle::current();
        if thread_count.get() == 1 {
            return Ok(Self { primary, pool: None });
        }
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count.get())
            .max_blocking_threads(Self::MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .thread_name("worker")
            .build()?;
        let pool = Arc::new(Pool {
            primary: primary.clone(),
            handle: runtime.handle().clone(),
            is_stopped: RwLock::new(false),
            creation_time: Instant::now(),
            load: Load::default(),
        });
        let guard = PoolGuard { pool: pool.clone(), runtime: Some(runtime) };
        primary.spawn(async move {
            let _guard = guard;
            std::future::pending::<()>().await;
        });
        Ok(Self { primary, pool: Some(pool) })
    }

    /// The number of threads that run tasks under load.
    pub fn get_thread_count(&self) -> NonZero<usize> {
        let count = self.pool.as_ref().map(|pool| pool.handle.metrics().num_workers());
        count.and_then(NonZero::new).unwrap_or(NonZero::<usize>::MIN)
    }

    /// Whether the load exceeds one thread, so that the tasks run on the pool.
    pub fn is_pool_active(&self) -> bool {
        self.pool.as_ref().is_some_and(|pool| pool.load.needs_pool(pool.get_time_ns()))
    }

    /// Runs `future` to completion.
    pub fn spawn(&self, future: impl Future<Output: Send> + Send + 'static) {
        match &self.pool {
            Some(pool) => pool.clone().spawn(Box::pin(futures::FutureExt::map(future, drop))),
            None => drop(self.primary.spawn(future)),
        }
    }

    /// Runs `future` to completion, as a task of `group`.
    pub fn spawn_in_group(
        &self,
        group: TaskGroup,
        future: impl Future<Output: Send> + Send + 'static,
    ) {
        let mut future = Box::pin(futures::FutureExt::map(future, drop));
        self.spawn(std::future::poll_fn(move |context| {
            group.run_poll(|| future.as_mut().poll(context))
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the pool is needed after ten seconds with a poll of `poll_us` in each `period_us`.
    fn needs_pool(poll_us: u64, period_us: usize) -> bool {
        let load = Load::default();
        for start_us in (0..10_000_000).step_by(period_us) {
            load.record_poll(start_us * 1000, (start_us + poll_us) * 1000);
        }
        assert!(!load.needs_pool(13_000_000_000), "the tasks return after the load");
        load.needs_pool(10_000_000_000)
    }

    #[test]
    fn high_utilization_or_frequent_stalls_need_the_pool() {
        assert!(!needs_pool(60, 100));
        assert!(needs_pool(150, 100));
        assert!(!needs_pool(10_000, 1_000_000));
        assert!(needs_pool(10_000, 200_000));
    }

    #[test]
    fn tasks_leave_the_pool_unless_one_thread_is_still_overloaded() {
        // (name, utilization of one thread, utilization of the pool, expected percent of time on the pool)
        let cases = [
            ("one thread suffices", 55, 75, 0..=0),
            ("one thread is overloaded", 100, 75, 97..=99),
            ("the pool is busy", 100, 150, 100..=100),
        ];
        for (case_name, thread_percent, pool_percent, expected) in cases {
            let (load, mut pool_time_ms) = (Load::default(), 0);
            // A peak of one second starts the pool, and the last ten seconds count.
            for time_ms in 0..15_000 {
                let start_ns = time_ms * 1_000_000;
                let is_on_pool = load.needs_pool(start_ns);
                let percent = if is_on_pool { pool_percent } else { thread_percent };
                let percent = if time_ms < 1000 { 200 } else { percent };
                load.record_poll(start_ns, start_ns + percent * 10_000);
                pool_time_ms += u64::from(is_on_pool && time_ms >= 5000);
            }
            assert!(expected.contains(&(pool_time_ms / 100)), "{case_name}: {pool_time_ms} ms");
        }
    }

    #[tokio::test]
    async fn task_moves_to_the_pool_and_back_with_working_timers() {
        let workers = Workers::start(NonZero::new(2).unwrap()).unwrap();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let is_on_pool = || std::thread::current().name() == Some("worker");
        assert!(!workers.is_pool_active());
        let task_workers = workers.clone();
        workers.spawn(async move {
            while !is_on_pool() {
                std::thread::sleep(Duration::from_millis(20));
                tokio::task::yield_now().await;
            }
            assert!(task_workers.is_pool_active());
            while is_on_pool() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            sender.send(std::thread::current().id()).unwrap();
        });
        assert_eq!(receiver.await.unwrap(), std::thread::current().id());
    }
}
