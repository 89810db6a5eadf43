//! Concurrent commits, reads and moves on shared groups, recorded in a history.

mod byte_ranges;
mod object_ttls;
mod searches;
mod watches;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tiermem_proto::{Error, ErrorKind, Kind, Result, Tier, api};

pub(crate) use self::byte_ranges::clamp_range;
pub(crate) use self::object_ttls::count_short_ttls;
pub(crate) use self::watches::{MAX_WATCH_WAIT, WatchStore};
use crate::history::{CORRUPT, Call, Commit, CommitOutcome, Recorder, Snapshot, WriteId};

const OBJECT_COUNT: u8 = 4;
/// Sorts after the objects, whose names are digits.
const TRACE_NAME: &str = "trace";
/// The low bits of a write ID hold the size of its bytes.
const SIZE_BITS: u32 = 24;
/// Set in the ID of a write whose bytes are compressible.
const COMPRESSIBLE_FLAG: WriteId = 1 << 52;
const MIN_SIZE: usize = size_of::<WriteId>();
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A cluster as a client sees it. Each call retries for a limited time.
#[async_trait]
pub trait Store: Send + Sync {
    /// Commits. An unknown outcome carries the request ID, which the workload then supplies.
    async fn commit(&self, request: api::CommitRequest) -> Result<api::CommitResponse>;
    /// Reads, with all data inline.
    async fn read(&self, request: api::ReadRequest) -> Result<api::ReadResponse>;
    /// Searches.
    async fn search(&self, request: api::SearchRequest) -> Result<api::SearchResponse>;
    /// Migrates a group.
    async fn move_group(&self, request: api::MoveRequest) -> Result<()>;
}

/// The shape of the traffic.
#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    /// Starts every group name, so that runs on one cluster do not meet.
    pub prefix: String,
    /// The number of groups. The first ones are hot, and the last ones go cold.
    pub group_count: usize,
    /// The usual limit of a value or record in bytes.
    pub small_bytes: usize,
    /// The limit of one value in fifty; below 16 MiB.
    pub large_bytes: usize,
    /// The longest pause of a client between two calls.
    pub max_pause: Duration,
}

/// The counts of a run.
#[derive(Debug, Default)]
#[allow(missing_docs)]
pub struct Counts {
    pub commits: AtomicU64,
    pub conflicts: AtomicU64,
    pub refusals: AtomicU64,
    pub unknown_outcomes: AtomicU64,
    pub reads: AtomicU64,
    pub failed_reads: AtomicU64,
    pub moves: AtomicU64,
}

fn increment(counter: &AtomicU64) -> u64 {
    counter.fetch_add(1, Ordering::Relaxed) + 1
}

/// The state that all clients of one run share.
pub struct Workload {
    /// The shape of the traffic.
    pub options: WorkloadOptions,
    /// The history.
    pub recorder: Recorder,
    /// The counts so far.
    pub counts: Counts,
    /// The group and the logical end time of each call that set a short TTL.
    pub(crate) short_ttls: parking_lot::Mutex<Vec<(String, i64)>>,
    watch_events: parking_lot::Mutex<Vec<watches::WatchEvent>>,
    write_count: AtomicU64,
    has_searches: AtomicBool,
    has_object_ttls: AtomicBool,
    has_compressible_values: AtomicBool,
    is_stopped: AtomicBool,
}

/// The size of the bytes of the write `id`.
pub(crate) fn get_write_size(id: WriteId) -> usize {
    (id % (1 << SIZE_BITS)) as usize
}

/// Derives bytes that start with `id`. Compressible ones shrink to a half or to a tenth, so that large
/// payloads have several frames or one.
fn derive_bytes(id: WriteId) -> Bytes {
    let mut bytes = vec![0; get_write_size(id)];
    SmallRng::seed_from_u64(id).fill_bytes(&mut bytes[MIN_SIZE..]);
    if id & COMPRESSIBLE_FLAG != 0 {
        let run_length = if id.is_multiple_of(2) { 1 } else { 16 };
        bytes.chunks_mut(run_length).for_each(|run| run.fill(b'a' + run[0] % 16));
    }
    bytes[..MIN_SIZE].copy_from_slice(&id.to_le_bytes());
    bytes.into()
}

/// Returns the write that produced exactly `bytes`, or [`CORRUPT`].
fn identify_bytes(bytes: &[u8]) -> WriteId {
    let id = bytes.first_chunk().map(|id| WriteId::from_le_bytes(*id));
    id.filter(|id| get_write_size(*id) == bytes.len() && derive_bytes(*id) == bytes)
        .unwrap_or(CORRUPT)
}

impl Workload {
    /// Creates a run without clients.
    pub fn new(options: WorkloadOptions) -> Self {
        Self {
            options,
            recorder: Recorder::default(),
            counts: Counts::default(),
            short_ttls: Default::default(),
            watch_events: Default::default(),
            write_count: AtomicU64::new(0),
            has_searches: AtomicBool::new(false),
            has_object_ttls: AtomicBool::new(false),
            has_compressible_values: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
        }
    }

    /// The namespace and name of a group. The namespaces spread the groups over the shards.
    pub fn name_group(&self, group: usize) -> (String, String) {
        let prefix = &self.options.prefix;
        (format!("{prefix}-user-{}", group / 2), format!("{prefix}-{group}"))
    }

    pub(crate) fn get_group_count(&self) -> usize {
        self.options.group_count
    }

    /// Makes all clients return after their current call.
    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }

    /// Allocates the ID of new bytes of `size`, which is at least 8.
    pub fn allocate_write(&self, size: usize) -> WriteId {
        let number = increment(&self.write_count);
        let is_compressible =
            self.has_compressible_values.load(Ordering::Relaxed) && !number.is_multiple_of(4);
        number << SIZE_BITS | size as u64 | if is_compressible { COMPRESSIBLE_FLAG } else { 0 }
    }

    /// Makes three of four later values and records compressible.
    pub fn enable_compressible_values(&self) {
        self.has_compressible_values.store(true, Ordering::Relaxed);
    }

    pub(crate) fn choose_group(&self, random: &mut SmallRng) -> usize {
        (random.random::<f64>().powi(3) * self.options.group_count as f64) as usize
    }

    async fn pause(&self, random: &mut SmallRng) {
        tokio::time::sleep(random.random_range(Duration::ZERO..=self.options.max_pause)).await;
    }

    /// Runs one client that commits and reads, until [`Workload::stop`].
    pub async fn run_client(&self, store: &dyn Store, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut known_versions = BTreeMap::new();
        while !self.is_stopped() {
            self.run_call(store, &mut random, &mut known_versions).await;
            self.pause(&mut random).await;
        }
    }

    /// Sends one random commit or read. `known_versions` has the latest answer for each group.
    pub(crate) async fn run_call(
        &self,
        store: &dyn Store,
        random: &mut SmallRng,
        known_versions: &mut BTreeMap<usize, u64>,
    ) {
        let group = self.choose_group(random);
        let version = if random.random_bool(0.6) {
            let commit = self.generate_commit(random, known_versions.get(&group).copied());
            match self.commit(store, group, commit).await {
                CommitOutcome::Applied { version, .. } => Some(version),
                _ => None,
            }
        } else if self.should_search(random) {
            self.search(store, group, random).await.ok().map(|snapshot| snapshot.version)
        } else {
            let tail = random.random_bool(0.95).then(|| random.random_range(1..10));
            let snapshot = self.read(store, group, tail, random.random_bool(0.7)).await;
            snapshot.ok().map(|snapshot| snapshot.version)
        };
        known_versions.extend(version.map(|version| (group, version)));
    }

    /// Runs one client that only reads the hottest group, until [`Workload::stop`].
    pub async fn run_reader(&self, store: &dyn Store, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        while !self.is_stopped() {
            let _ = match self.should_search(&mut random) {
                true => self.search(store, 0, &mut random).await,
                false => self.read(store, 0, Some(2), true).await,
            };
            self.pause(&mut random).await;
        }
    }

    /// Runs one client that moves groups between the tiers, until [`Workload::stop`].
    pub async fn run_mover(&self, store: &dyn Store, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        while !self.is_stopped() {
            let tier = [Tier::Dram, Tier::Nvme, Tier::Archive][random.random_range(0..3)];
            let _ = self.move_group(store, self.choose_group(&mut random), tier).await;
            for _ in 0..4 {
                self.pause(&mut random).await;
            }
        }
    }

    pub(crate) fn generate_commit(
        &self,
        random: &mut SmallRng,
        known_version: Option<u64>,
    ) -> Commit {
        let mut commit = Commit {
            if_version: known_version.filter(|_| random.random_bool(0.2)),
            deletes_group: random.random_bool(0.02),
            ..Commit::default()
        };
        if commit.deletes_group && random.random() {
            return commit;
        }
        let allocate = |random: &mut SmallRng| {
            let WorkloadOptions { small_bytes, large_bytes, .. } = self.options;
            let max_size = if random.random_bool(0.02) { large_bytes } else { small_bytes };
            self.allocate_write(random.random_range(MIN_SIZE..=max_size))
        };
        for name in 0..OBJECT_COUNT {
            match random.random_range(0..10) {
                0 => commit.deletes.push(name),
                1..4 => drop(commit.puts.insert(name, allocate(random))),
                _ => {}
            }
        }
        let record_count = random.random_range(usize::from(commit.puts.is_empty())..3);
        commit.records = (0..record_count).map(|_| allocate(random)).collect();
        // Trims are rare and keep many records, so that old records remain to be checked and to age.
        match random.random_range(0..40) {
            0 => commit.trim_offset = Some(random.random_range(0..30)),
            1 => commit.kept_record_count = Some(random.random_range(0..40)),
            _ => {}
        }
        self.add_ttls(&mut commit);
        commit
    }

    /// Sends and records one commit. It retries an unknown outcome until [`Workload::stop`].
    pub async fn commit(&self, store: &dyn Store, group: usize, commit: Commit) -> CommitOutcome {
        let (namespace, group) = self.name_group(group);
        let puts = commit.puts.iter().map(|(name, id)| api::Put {
            name: name.to_string(),
            kind: [Kind::State, Kind::Vector, Kind::Blob][usize::from(*name) % 3].into(),
            data: derive_bytes(*id),
            search: self.derive_search_fields(*id),
            ttl_us: commit.ttls_us.get(name).copied().flatten(),
            ..api::Put::default()
        });
        let ttls = commit.ttls_us.iter().filter(|(name, _)| !commit.puts.contains_key(name));
        let ttls =
            ttls.map(|(name, ttl_us)| (name.to_string(), api::TtlChange { ttl_us: *ttl_us }));
        let records: Vec<Bytes> = commit.records.iter().map(|id| derive_bytes(*id)).collect();
        let append =
            (!records.is_empty()).then(|| api::Append { name: TRACE_NAME.into(), records });
        let bounds = commit.trim_offset.map(api::trim::Bound::BeforeOffset).into_iter();
        let bounds = bounds.chain(commit.kept_record_count.map(api::trim::Bound::KeepLast));
        let trims = bounds.map(|bound| api::Trim { name: TRACE_NAME.into(), bound: Some(bound) });
        let mut request = api::CommitRequest {
            namespace,
            group: group.clone(),
            if_version: commit.if_version,
            delete_group: commit.deletes_group,
            deletes: commit.deletes.iter().map(u8::to_string).collect(),
            puts: puts.collect(),
            appends: append.into_iter().collect(),
            trims: trims.collect(),
            ttls: ttls.collect(),
            ..api::CommitRequest::default()
        };
        let start = self.recorder.advance_time();
        let (outcome, counter) = loop {
            let error = match store.commit(request.clone()).await {
                Ok(api::CommitResponse { version, first_offsets, .. }) => {
                    let first_offset = first_offsets.first().copied();
                    break (CommitOutcome::Applied { version, first_offset }, &self.counts.commits);
                }
                Err(error) => error,
            };
            match error.kind() {
                ErrorKind::Conflict => break (CommitOutcome::Conflict, &self.counts.conflicts),
                ErrorKind::OutcomeUnknown if self.is_stopped() => {
                    break (CommitOutcome::Unknown, &self.counts.unknown_outcomes);
                }
                ErrorKind::OutcomeUnknown => {
                    assert!(error.detail.request_id.is_some(), "no request ID in {error:?}");
                    request.request_id = error.detail.request_id;
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                _ => break (CommitOutcome::Refused, &self.counts.refusals),
            }
        };
        increment(counter);
        self.recorder.record(&group, start, Call::Commit(commit, outcome));
        outcome
    }

    /// Reads all objects of a group and the newest `tail` records, and records the answer.
    pub async fn read(
        &self,
        store: &dyn Store,
        group: usize,
        tail: Option<u64>,
        is_touch: bool,
    ) -> Result<Snapshot> {
        let range = api::NameRange { end: TRACE_NAME.into(), ..api::NameRange::default() };
        let ranges = vec![api::RangeRead { range: Some(range), ..api::RangeRead::default() }];
        let request = api::ReadRequest { ranges, no_touch: !is_touch, ..Default::default() };
        let identify_objects = |response: &api::ReadResponse| {
            let objects = response.ranges.iter().flat_map(|range| &range.objects);
            objects.map(|o| (o.name.parse().unwrap_or(u8::MAX), identify_bytes(&o.data))).collect()
        };
        self.send_read(store, group, tail, request, identify_objects).await
    }

    /// Adds the group and the trace to `request`, which selects the objects, and records the answer.
    async fn send_read(
        &self,
        store: &dyn Store,
        group: usize,
        tail: Option<u64>,
        request: api::ReadRequest,
        identify_objects: impl FnOnce(&api::ReadResponse) -> BTreeMap<u8, WriteId>,
    ) -> Result<Snapshot> {
        let (namespace, group) = self.name_group(group);
        let start = tail.map(api::trace_read::Start::Last);
        let traces = vec![api::TraceRead { name: TRACE_NAME.into(), start, limit: None }];
        let request = api::ReadRequest { namespace, group: group.clone(), traces, ..request };
        let start = self.recorder.advance_time();
        let response = store.read(request).await.inspect_err(|_| {
            increment(&self.counts.failed_reads);
        })?;
        let objects = identify_objects(&response);
        let trace = response.traces.into_iter().next().unwrap_or_default();
        let snapshot = Snapshot {
            version: response.version,
            objects,
            first_offset: trace.first_offset,
            records: trace.records.iter().map(|record| identify_bytes(record)).collect(),
        };
        increment(&self.counts.reads);
        self.recorder.record(&group, start, Call::Read { tail, snapshot: snapshot.clone() });
        Ok(snapshot)
    }

    /// Moves a group. A move changes no answer, so it is not part of the history.
    pub async fn move_group(&self, store: &dyn Store, group: usize, tier: Tier) -> Result<()> {
        let (namespace, group) = self.name_group(group);
        store.move_group(api::MoveRequest { namespace, group, tier: tier.into() }).await?;
        increment(&self.counts.moves);
        Ok(())
    }

    /// Reads every group in full, after all clients have returned.
    pub async fn read_all_groups(&self, store: &dyn Store) -> Result<()> {
        for group in 0..self.options.group_count {
            self.read(store, group, None, false).await.map_err(|error| {
                Error::new(error.kind(), format!("the final read of group {group} failed: {error}"))
            })?;
        }
        Ok(())
    }
}
