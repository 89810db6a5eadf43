//! Shares one GET among concurrent urgent readers of the same bytes.
//!
//! The readers drive the GET themselves, and it continues while any of them remains. Its result
//! stays shared for as long as a reader has a slice of its buffer. That covers the time from the
//! end of the GET to the insertion into DRAM, and retains no memory of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tiermem_proto::PackId;

use super::client::FetchedRange;
use super::limiter::RequestClass;
use super::retry::Progress;
use crate::Result;

type Fetch = BoxFuture<'static, Result<FetchedRange>>;
/// The pack and a sequence number.
type FlightKey = (PackId, u64);

struct Flight {
    range: Range<u64>,
    class: RequestClass,
    progress: Progress,
    fetch: WeakShared<Fetch>,
    /// Set when the GET has succeeded.
    buffer: Weak<SharedBuffer>,
}

#[derive(Default)]
struct FlightTable {
    flights: BTreeMap<FlightKey, Flight>,
    next_sequence: u64,
}

struct FlightGuard {
    table: Arc<Mutex<FlightTable>>,
    key: FlightKey,
}

impl Drop for FlightGuard {
    fn drop(&mut self) {
        self.table.lock().flights.remove(&self.key);
    }
}

/// Keeps the table entry of a completed GET.
struct SharedBuffer {
    data: Bytes,
    _guard: FlightGuard,
}

struct BufferOwner(Arc<SharedBuffer>);

impl AsRef<[u8]> for BufferOwner {
    fn as_ref(&self) -> &[u8] {
        &self.0.data
    }
}

impl FlightGuard {
    fn share_buffer(self, fetched: FetchedRange) -> FetchedRange {
        let (table, key) = (self.table.clone(), self.key);
        let buffer = Arc::new(SharedBuffer { data: fetched.data, _guard: self });
        if let Some(flight) = table.lock().flights.get_mut(&key) {
            flight.buffer = Arc::downgrade(&buffer);
        }
        FetchedRange { data: Bytes::from_owner(BufferOwner(buffer)), ..fetched }
    }
}

#[derive(Default)]
pub(super) struct SingleFlight(Arc<Mutex<FlightTable>>);

impl SingleFlight {
    /// Returns a GET that covers `range`, or else registers `fetch`. A completed GET is joined only if
    /// `may_reuse`, and one that waits for the limiter only if it is at least as urgent as `class`.
    pub fn join_or_start<F: Future<Output = Result<FetchedRange>> + Send + 'static>(
        &self,
        pack: PackId,
        range: Range<u64>,
        may_reuse: bool,
        class: RequestClass,
        fetch: impl FnOnce(Progress) -> F,
    ) -> Shared<Fetch> {
        let mut table = self.0.lock();
        let running = table
            .flights
            .range((pack, 0)..=(pack, u64::MAX))
            .map(|(_, flight)| flight)
            .filter(|flight| flight.range.start <= range.start && range.end <= flight.range.end)
            .filter(|flight| flight.class <= class || flight.progress.get_start_time().is_some())
            .find_map(|flight| match may_reuse.then(|| flight.buffer.upgrade()).flatten() {
                Some(buffer) => {
                    let data = Bytes::from_owner(BufferOwner(buffer));
                    let fetched = FetchedRange { offset: flight.range.start, data };
                    Some(std::future::ready(Ok(fetched)).boxed().shared())
                }
                None if flight.buffer.strong_count() > 0 => None,
                None => flight.fetch.upgrade(),
            });
        if let Some(running) = running {
            return running;
        }
        let key = (pack, table.next_sequence);
        table.next_sequence += 1;
        let guard = FlightGuard { table: self.0.clone(), key };
        let progress = Progress::default();
        let fetch = fetch(progress.clone());
        let guarded_fetch = async move { Ok(guard.share_buffer(fetch.await?)) };
        let shared = guarded_fetch.boxed().shared();
        let fetch = shared.downgrade().expect("the future has not been polled");
        table.flights.insert(key, Flight { range, class, progress, fetch, buffer: Weak::new() });
        shared
    }
}
