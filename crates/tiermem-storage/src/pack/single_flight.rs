//! Shares one GET among concurrent readers of the same bytes.
//!
//! The readers drive the GET themselves. It continues while any of them remains, and its table
//! entry is removed when it completes or the last reader is dropped. Nothing is cached.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tiermem_proto::PackId;

use super::client::FetchedRange;
use crate::Result;

type Fetch = BoxFuture<'static, Result<FetchedRange>>;
/// The pack and a sequence number.
type FlightKey = (PackId, u64);

struct Flight {
    range: Range<u64>,
    is_urgent: bool,
    fetch: WeakShared<Fetch>,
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

#[derive(Default)]
pub(super) struct SingleFlight(Arc<Mutex<FlightTable>>);

impl SingleFlight {
    /// Returns a running GET that covers `range`, or else registers `fetch`. An urgent reader
    /// never joins a background GET, which is not hedged.
    pub fn join_or_start(
        &self,
        pack: PackId,
        range: Range<u64>,
        is_urgent: bool,
        fetch: impl Future<Output = Result<FetchedRange>> + Send + 'static,
    ) -> Shared<Fetch> {
        let mut table = self.0.lock();
        let running = table
            .flights
            .range((pack, 0)..=(pack, u64::MAX))
            .map(|(_, flight)| flight)
            .filter(|flight| flight.range.start <= range.start && range.end <= flight.range.end)
            .filter(|flight| flight.is_urgent || !is_urgent)
            .find_map(|flight| flight.fetch.upgrade());
        if let Some(running) = running {
            return running;
        }
        let key = (pack, table.next_sequence);
        table.next_sequence += 1;
        let guard = FlightGuard { table: self.0.clone(), key };
        let guarded_fetch = async move {
            let _guard = guard;
            fetch.await
        };
        let shared = guarded_fetch.boxed().shared();
        let fetch = shared.downgrade().expect("the future has not been polled");
        table.flights.insert(key, Flight { range, is_urgent, fetch });
        shared
    }
}
