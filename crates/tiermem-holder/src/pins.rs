//! Delays the deletion of files that a long read or upload uses. No guarantee depends on it: an
//! operation that loses a file fails or restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::{FileId, Location, NodeId, PackId, SegmentId};
use tiermem_storage::Tasks;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};
use tokio::time::Instant;

use crate::store::PayloadStore;

/// A file is kept for this long after its last write or hold.
pub(crate) const HOLD_PERIOD: Duration = Duration::from_secs(4);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time for which an erasure waits for the reads and uploads that hold a file.
const MAX_ERASURE_DELAY: Duration = Duration::from_secs(600);

/// Delays the collection of segments of the recipient.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct HoldSegments(Vec<SegmentId>);

impl PeerCall for HoldSegments {
    const NAME: &str = "HoldSegments";
    type Reply = ();
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, HoldSegments(mut ids)| async move {
        ids.retain(|id| store.erasure.hold_limits.permits_hold(FileId::Segment(*id)));
        store.segments.hold(&ids);
        Ok(())
    });
}

/// The files that an erasure waits for, with the time from which this node ignores their holds.
#[derive(Default)]
pub(crate) struct HoldLimits(Mutex<BTreeMap<FileId, Instant>>);

impl HoldLimits {
    fn permits_hold(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_none_or(|limit| Instant::now() < *limit)
    }

    /// Forgets the limits that have long passed.
    pub fn remove_old_limits(&self) {
        self.0.lock().retain(|_, limit| limit.elapsed() < MAX_ERASURE_DELAY);
    }
}

/// Limits the time for which `file` can still be held on this node, so that a slow client cannot keep
/// deleted data beyond `erasure.deadline`.
pub fn limit_holds(store: &PayloadStore, file: FileId) {
    let delay = MAX_ERASURE_DELAY.min(store.member.policy.get_config().erasure.deadline / 8);
    store.erasure.hold_limits.0.lock().entry(file).or_insert(Instant::now() + delay);
}

/// The packs that reads on this node use, with the time of their last hold.
#[derive(Default)]
pub struct PackPins(Mutex<BTreeMap<PackId, Instant>>);

impl PackPins {
    /// Whether a read has held `pack` within `HOLD_PERIOD`.
    pub fn is_pinned(&self, pack: PackId) -> bool {
        self.0.lock().get(&pack).is_some_and(|time| time.elapsed() < HOLD_PERIOD)
    }

    fn hold(&self, packs: Vec<PackId>) {
        let mut pins = self.0.lock();
        pins.retain(|_, time| time.elapsed() < HOLD_PERIOD);
        pins.extend(packs.into_iter().map(|pack| (pack, Instant::now())));
    }
}

/// Holds files until it is dropped or expires.
pub struct Pin {
    state: Arc<Mutex<PinState>>,
    tasks: Tasks,
}

#[derive(Default)]
struct PinState {
    files: BTreeSet<FileId>,
    expiry_time: Option<Instant>,
}

impl Pin {
    /// Holds the files of `locations`.
    pub fn new<'a>(
        store: &Arc<PayloadStore>,
        locations: impl IntoIterator<Item = &'a Location>,
    ) -> Self {
        let pin = Self { state: Arc::default(), tasks: store.member.tasks.create_child() };
        pin.add(locations);
        let (store, state) = (store.clone(), pin.state.clone());
        pin.tasks.spawn(async move {
            loop {
                hold_files(&store, &state.lock());
                tokio::time::sleep(REFRESH_INTERVAL).await;
            }
        });
        pin
    }

    /// Holds the files of `locations` too.
    pub fn add<'a>(&self, locations: impl IntoIterator<Item = &'a Location>) {
        self.state.lock().files.extend(locations.into_iter().map(|location| location.file));
    }

    /// Holds the files for `duration` from now, in place of any earlier limit.
    pub fn expire_after(&self, duration: Duration) {
        self.state.lock().expiry_time = Some(Instant::now() + duration);
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.tasks.stop();
    }
}

fn hold_files(store: &Arc<PayloadStore>, PinState { files, expiry_time }: &PinState) {
    if expiry_time.is_some_and(|time| time <= Instant::now()) {
        return;
    }
    let mut segments: BTreeMap<NodeId, Vec<SegmentId>> = BTreeMap::new();
    let mut packs = Vec::new();
    for file in files {
        match *file {
            FileId::Segment(segment) => segments.entry(segment.node).or_default().push(segment),
            FileId::Pack(pack) => packs.push(pack),
        }
    }
    packs.retain(|pack| store.erasure.hold_limits.permits_hold(FileId::Pack(*pack)));
    store.pack_pins.hold(packs);
    for (holder, segments) in segments {
        let caller = store.clone();
        store.member.tasks.spawn(async move {
            let request = HoldSegments(segments);
            let _ = caller.member.call(holder, request, CALL_TIMEOUT).await;
        });
    }
}
