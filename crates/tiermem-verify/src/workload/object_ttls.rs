//! TTLs of the objects in a history. The checker rejects an early expiry, and [`Workload::wait_for_expiries`]
//! one that never happens.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_proto::{Error, Result, api};
use tokio::time::{Instant, sleep};

use super::{OBJECT_COUNT, RETRY_INTERVAL, SIZE_BITS, Store, Workload};
use crate::history::{Call, Commit, CommitOutcome, Event, WriteId};

/// No run lasts as long, so the loss of such an object is a violation.
const LONG_TTL_US: u64 = 86_400_000_000;
/// On a healthy cluster without writes, all other TTLs must end within this time.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(45);

/// Derives no TTL, a long one, or one of 0.2 to 3.2 s.
fn derive_ttl_us(number: u64) -> Option<u64> {
    match number % 5 {
        0 => Some(200_000 * (1 + number / 5 % 16)),
        1 => Some(LONG_TTL_US),
        _ => None,
    }
}

/// Counts the applied commits that set a short TTL.
pub(crate) fn count_short_ttls(events: &[Event]) -> u64 {
    let has_short_ttl = |event: &&Event| {
        matches!(&event.call, Call::Commit(commit, CommitOutcome::Applied { .. })
            if commit.ttls_us.values().flatten().any(|ttl_us| *ttl_us < LONG_TTL_US))
    };
    events.iter().filter(has_short_ttl).count() as u64
}

impl Workload {
    /// Makes later commits set, restart and remove the TTLs of objects. At most two machines may have wrong
    /// clocks from then on.
    pub fn enable_object_ttls(&self) {
        self.has_object_ttls.store(true, Ordering::Relaxed);
    }

    pub(crate) fn has_object_ttls(&self) -> bool {
        self.has_object_ttls.load(Ordering::Relaxed)
    }

    /// Derives the TTLs from the write IDs of `commit`, so that they draw no random number.
    pub(super) fn add_ttls(&self, commit: &mut Commit) {
        if !self.has_object_ttls() {
            return;
        }
        let get_number = |id: &WriteId| id >> SIZE_BITS;
        if let Some(number) = commit.records.first().map(get_number).filter(|n| n % 3 == 0) {
            let name = (number / 15 % u64::from(OBJECT_COUNT)) as u8;
            commit.ttls_us.insert(name, derive_ttl_us(number));
        }
        for (name, id) in &commit.puts {
            if let Some(ttl_us) = derive_ttl_us(get_number(id)) {
                commit.ttls_us.insert(*name, Some(ttl_us));
            }
        }
    }

    /// Waits until no object has a short TTL, after all clients have returned.
    pub async fn wait_for_expiries(&self, store: &dyn Store) -> Result<()> {
        let deadline = Instant::now() + EXPIRY_TIMEOUT;
        for index in (0..self.options.group_count).filter(|_| self.has_object_ttls()) {
            let (namespace, group) = self.name_group(index);
            let ranges = vec![api::RangeRead { metadata_only: true, ..Default::default() }];
            let request =
                api::ReadRequest { namespace, group, ranges, no_touch: true, ..Default::default() };
            loop {
                let mut objects = store.read(request.clone()).await?.ranges.remove(0).objects;
                objects.retain(|object| (1..LONG_TTL_US).contains(&object.ttl_us));
                if objects.is_empty() {
                    break;
                }
                if Instant::now() > deadline {
                    let message = format!("{objects:?} of {:?} have not expired", request.group);
                    return Err(Error::internal(message));
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
        Ok(())
    }
}
