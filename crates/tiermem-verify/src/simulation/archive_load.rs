//! The capacity of a simulated archive service, its stalls, and the counts of its requests.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use parking_lot::Mutex;
use tiermem_proto::{Epoch, PackId, ServiceId, ShardId};
use tokio::sync::watch;

/// What a service can sustain. Its requests wait in one FIFO queue, and a cancelled one costs nothing.
#[derive(Clone, Copy, Debug)]
pub struct ServiceCapacity {
    /// At most 1,000, because simulated time advances in milliseconds.
    pub requests_per_second: u32,
    /// Of uploads and downloads together.
    pub bytes_per_second: u64,
}

/// The requests that a service neither answers nor applies until the stall ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stall {
    /// It answers all.
    #[default]
    None,
    /// PUT and DELETE.
    Writes,
    /// All.
    All,
}

/// The method of a request. `Get` includes HEAD.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Method {
    Get,
    Put,
    Delete,
    List,
}

/// What a request is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// A pack of a migration that names this service, or none.
    Pack,
    /// An object of a backup that names this service, or none.
    Backup,
    /// A pack or an object of a backup that names another service.
    PackOfOtherService,
    /// Anything else, by the part of its path after the cluster ID, such as `sequence` or `claims`.
    Other(String),
}

/// The requests that have reached one service or several, answered or not.
#[derive(Clone, Debug, Default)]
pub struct RequestCounts {
    /// Has no entry of 0.
    pub requests: BTreeMap<(Subject, Method), u64>,
    /// The bodies of all PUTs of [`Subject::Pack`].
    pub uploaded_pack_bytes: u64,
}

impl RequestCounts {
    /// The number of all requests.
    pub fn count_all(&self) -> u64 {
        self.requests.values().sum()
    }

    /// The number of the requests about `subject`, with `method` if that is given.
    pub fn count_requests(&self, subject: Subject, method: Option<Method>) -> u64 {
        let is_selected =
            |key: &(Subject, Method)| key.0 == subject && method.is_none_or(|m| m == key.1);
        self.requests.iter().filter(|(key, _)| is_selected(key)).map(|(_, count)| count).sum()
    }
}

impl<'a> std::iter::Sum<&'a Self> for RequestCounts {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut total = Self::default();
        for part in parts {
            total.uploaded_pack_bytes += part.uploaded_pack_bytes;
            for (key, count) in &part.requests {
                *total.requests.entry(key.clone()).or_default() += count;
            }
        }
        total
    }
}

/// The service in the name of a pack, whose fields are the epoch, the boot and the ordinal.
fn parse_service(path: &Path) -> Option<ServiceId> {
    let mut fields = path.filename()?.split(['-', '.']).skip(1);
    let (boot, ordinal) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
    PackId { shard: ShardId::CONTROL, epoch: Epoch(0), boot, ordinal }.get_service()
}

pub(super) struct ServiceLoad {
    id: ServiceId,
    pub capacity: Mutex<Option<ServiceCapacity>>,
    pub stall: watch::Sender<Stall>,
    pub counts: Mutex<RequestCounts>,
    queue: tokio::sync::Mutex<()>,
}

impl ServiceLoad {
    pub fn new(id: ServiceId) -> Self {
        let (capacity, stall, counts, queue) = Default::default();
        Self { id, capacity, stall, counts, queue }
    }

    fn classify_path(&self, path: &Path) -> Subject {
        let directory = path.as_ref().split('/').nth(1).unwrap_or_default();
        match directory {
            _ if parse_service(path).is_some_and(|id| id != self.id) => Subject::PackOfOtherService,
            "backups" if path.extension() == Some("pack") => Subject::Backup,
            "shard-0" => Subject::Other("availability-probe".to_owned()),
            _ if path.extension() == Some("pack") => Subject::Pack,
            _ if directory.starts_with("shard-") => Subject::Other("shard".to_owned()),
            _ => Subject::Other(directory.to_owned()),
        }
    }

    /// Counts a request that transfers `size` bytes, and waits until the service has processed it.
    pub async fn admit_request(&self, method: Method, path: &Path, size: u64) {
        {
            let (subject, mut counts) = (self.classify_path(path), self.counts.lock());
            if (&subject, method) == (&Subject::Pack, Method::Put) {
                counts.uploaded_pack_bytes += size;
            }
            *counts.requests.entry((subject, method)).or_default() += 1;
        }
        let is_write = matches!(method, Method::Put | Method::Delete);
        let is_answered =
            |stall: &Stall| *stall == Stall::None || *stall == Stall::Writes && !is_write;
        if !is_answered(&self.stall.borrow()) {
            let _ = self.stall.subscribe().wait_for(is_answered).await;
        }
        let Some(capacity) = *self.capacity.lock() else { return };
        let transfer_time = Duration::from_secs_f64(size as f64 / capacity.bytes_per_second as f64);
        let _turn = self.queue.lock().await;
        tokio::time::sleep(
            transfer_time.max(Duration::from_secs(1) / capacity.requests_per_second),
        )
        .await;
    }
}
