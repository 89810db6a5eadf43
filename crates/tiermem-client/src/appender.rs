//! Appends an ordered stream of small records to one trace, with few commits.
//!
//! Invariant: one commit is in flight, and none follows a failed one. The trace therefore gets a prefix of
//! the records, each once.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::locks::Mutex;
use crate::{Bytes, Error, ErrorKind, Group, Result, limits};

/// A commit has at least one record, and otherwise at most this many bytes.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_RECORD_COUNT: usize = limits::MAX_OPERATION_COUNT as usize;
/// An appender with this many unacknowledged bytes takes no further record.
const MAX_PENDING_BYTES: usize = 64 << 20;
/// The memory of a queued record beside its data.
const RECORD_OVERHEAD_BYTES: usize = 64;
const MAX_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
struct State {
    queue: VecDeque<Bytes>,
    /// The time at which the oldest record of `queue` must be sent.
    send_time: Option<Instant>,
    last_append_time: Option<Instant>,
    /// The memory of `queue`, and of the commit in flight.
    pending_bytes: usize,
    appended_count: u64,
    acknowledged_count: u64,
    is_closed: bool,
    /// The error of the commit that has ended the appender.
    error: Option<Error>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// `State::send_time` has been set or lowered.
    send_signal: Notify,
    /// A commit has ended.
    result_signal: Notify,
}

/// Appends records to one trace in the order of the calls; see [`Group::open_appender`].
///
/// Dropping it discards the records that have not been sent, and abandons the commit in flight.
pub struct Appender {
    shared: Arc<Shared>,
    max_delay: Duration,
    /// The future of `_task`. An abort would drop it only after the next write of the caller, which then would
    /// not cancel the commit in flight.
    writer: Arc<Mutex<Option<BoxFuture<'static, ()>>>>,
    _task: AbortOnDropHandle<()>,
}

impl Group {
    /// Opens an appender for the trace `name`, which is created if it is absent. It needs a Tokio runtime.
    ///
    /// A record waits for up to `max_delay`, at most 60 s, so that it shares a commit with later ones. One
    /// that follows a pause of that length is sent at once.
    pub fn open_appender(&self, name: &str, max_delay: Duration) -> Result<Appender> {
        limits::validate_group(self.namespace(), self.name())?;
        limits::validate_name("object", name)?;
        if max_delay > MAX_DELAY {
            let message = format!("max_delay is {max_delay:?}, which exceeds {MAX_DELAY:?}");
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        let shared = Arc::<Shared>::default();
        let writer = write_batches(self.clone(), name.to_owned(), shared.clone());
        let writer = Arc::new(Mutex::new(Some(writer.boxed())));
        let task_writer = writer.clone();
        let task = tokio::spawn(std::future::poll_fn(move |context| {
            task_writer.lock().as_mut().map_or(Poll::Ready(()), |writer| writer.poll_unpin(context))
        }));
        Ok(Appender { shared, max_delay, writer, _task: AbortOnDropHandle::new(task) })
    }
}

/// The first time after `now` that is a multiple of the positive `interval` after a start that all appenders
/// of the process share. Their commits thus arrive together, and share the messages and the fsyncs of a node.
fn find_next_tick(now: Instant, interval: Duration) -> Instant {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    let phase_ns = now.duration_since(*START_TIME).as_nanos() % interval.as_nanos();
    now + (interval - Duration::from_nanos(phase_ns as u64))
}

impl Appender {
    /// The usual `max_delay`. At 50 records a second, two or three share a commit.
    pub const DEFAULT_MAX_DELAY: Duration = Duration::from_millis(50);

    /// Queues `record`, and returns at once. After an error, the record is not queued. The error is that of
    /// an earlier commit, or `LimitExceeded` for a record that is too large, or while [`Self::is_full`].
    pub fn append(&self, record: impl Into<Bytes>) -> Result<()> {
        let (record, now): (Bytes, _) = (record.into(), Instant::now());
        let quantity = "the size of the record in bytes";
        limits::check_limit(quantity, record.len() as u64, limits::MAX_RECORD_BYTES)?;
        let mut state = self.shared.state.lock();
        state.error.clone().map_or(Ok(()), Err)?;
        if state.is_closed {
            return Err(Error::invalid_argument("the appender is closed"));
        }
        if state.pending_bytes >= MAX_PENDING_BYTES {
            return Err(Error::new(
                ErrorKind::LimitExceeded,
                format!("the appender has {MAX_PENDING_BYTES} unacknowledged bytes; flush it"),
            ));
        }
        state.pending_bytes += record.len() + RECORD_OVERHEAD_BYTES;
        state.appended_count += 1;
        state.queue.push_back(record);
        let previous_time = state.last_append_time.replace(now);
        let may_wait = previous_time.is_some_and(|time| now - time < self.max_delay)
            && state.pending_bytes < BATCH_BYTES
            && state.queue.len() < BATCH_RECORD_COUNT;
        self.shared.lower_send_time(
            &mut state,
            if may_wait { find_next_tick(now, self.max_delay) } else { now },
        );
        Ok(())
    }

    /// Whether [`Self::append`] needs a [`Self::flush`] first, because 64 MiB are unacknowledged.
    pub fn is_full(&self) -> bool {
        self.shared.state.lock().pending_bytes >= MAX_PENDING_BYTES
    }

    /// The number of records that are known to be in the trace. They are the first ones.
    pub fn get_acknowledged_count(&self) -> u64 {
        self.shared.state.lock().acknowledged_count
    }

    /// Sends the queued records now. The future waits until all earlier records are acknowledged.
    pub fn flush(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let (shared, mut state) = (self.shared.clone(), self.shared.state.lock());
        let expected_count = state.appended_count;
        if !state.queue.is_empty() {
            shared.lower_send_time(&mut state, Instant::now());
        }
        async move {
            loop {
                let result_signal = shared.result_signal.notified();
                if let Some(result) = shared.find_result(expected_count) {
                    return result;
                }
                result_signal.await;
            }
        }
    }

    /// As [`Self::flush`], and refuses further records.
    pub fn close(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        self.shared.state.lock().is_closed = true;
        self.flush()
    }

    /// Discards the records that have not been sent, and abandons the commit in flight. Returns whether there
    /// were any such records.
    pub fn abort(&self) -> bool {
        self.writer.lock().take();
        let mut state = self.shared.state.lock();
        state.is_closed = true;
        let has_pending_records = state.pending_bytes > 0;
        if has_pending_records {
            let error = Error::new(ErrorKind::OutcomeUnknown, "the appender was aborted");
            self.shared.record_failure(&mut state, error);
        }
        has_pending_records
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.abort();
    }
}

impl Shared {
    fn lower_send_time(&self, state: &mut State, time: Instant) {
        if state.send_time.is_none_or(|send_time| time < send_time) {
            state.send_time = Some(time);
            self.send_signal.notify_one();
        }
    }

    fn find_result(&self, expected_count: u64) -> Option<Result<()>> {
        let state = self.state.lock();
        match state.acknowledged_count >= expected_count {
            true => Some(Ok(())),
            false => state.error.clone().map(Err),
        }
    }

    fn record_failure(&self, state: &mut State, mut error: Error) {
        let State { acknowledged_count, appended_count, .. } = *state;
        error.message += &format!(
            "; the first {acknowledged_count} of {appended_count} records of the appender were acknowledged"
        );
        // The caller cannot repeat a batch that it has not formed.
        error.detail.request_id = None;
        state.error.get_or_insert(error);
        (state.queue, state.pending_bytes) = Default::default();
        self.result_signal.notify_waiters();
    }

    async fn wait_for_send_time(&self) {
        loop {
            let send_time = self.state.lock().send_time;
            match send_time {
                None => self.send_signal.notified().await,
                Some(time) if time <= Instant::now() => return,
                Some(time) => tokio::select! {
                    () = sleep_until(time) => return,
                    () = self.send_signal.notified() => {}
                },
            }
        }
    }

    fn take_batch(&self) -> Vec<Bytes> {
        let (mut state, mut total_bytes) = (self.state.lock(), 0);
        let records = state.queue.iter().take(BATCH_RECORD_COUNT).take_while(|record| {
            total_bytes += record.len();
            total_bytes <= BATCH_BYTES
        });
        let record_count = records.count().max(1);
        if record_count == state.queue.len() {
            state.send_time = None;
        }
        state.queue.drain(..record_count).collect()
    }
}

async fn write_batches(group: Group, name: String, shared: Arc<Shared>) {
    loop {
        shared.wait_for_send_time().await;
        let records = shared.take_batch();
        let record_count = records.len() as u64;
        let bytes: usize = records.iter().map(|data| data.len() + RECORD_OVERHEAD_BYTES).sum();
        let result = group.commit().append(&name, records).await;
        let mut state = shared.state.lock();
        if let Err(error) = result {
            return shared.record_failure(&mut state, error);
        }
        state.acknowledged_count += record_count;
        state.pending_bytes -= bytes;
        shared.result_signal.notify_waiters();
    }
}
