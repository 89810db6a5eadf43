//! The commands in the Raft log of a shard, and their outcomes.
//!
//! A command carries every time and policy decision, so applying it reads no clock and no
//! configuration. Each may be applied long after it was proposed, and more than once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::is_default;
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::{
    AgingTime, BootId, Epoch, Error, FileId, GroupKey, KeyRange, Location, NodeId, PackId,
    PayloadId, SegmentId, TtlTime,
};

use crate::compat::PositionalCommit;
use crate::{DurableTier, KindTargets, ObjectKind, Requirement, SegmentFence, Slot, Target};

/// One entry of the log. [`crate::encode_entry`] and [`crate::decode_entry`] convert its stored form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Yields [`Outcome::Write`]. Only [`crate::encode_entry`] encodes it.
    #[serde(skip_serializing)]
    Commit(Commit),
    /// Hides all groups of a namespace at once. Yields [`Outcome::Write`].
    DeleteNamespace {
        /// Deduplicates retries.
        request: RequestKey,
        /// The owner.
        tenant: String,
        /// The namespace.
        namespace: String,
        /// The checks before the write.
        guard: tiermem_proto::codec::Extension<crate::WriteGuard>,
    },
    /// Persists touches: raises `last_access_time`, lowers `due_time` and clears an older hold.
    Touch(Vec<Touch>),
    /// Stores decisions of the placement loop that move nothing.
    Schedule(Vec<Schedule>),
    /// Charges the DRAM move budget of each group, before the leader promotes it.
    RecordDramEntries {
        /// The groups.
        groups: Vec<GroupKey>,
        /// The time of the promotion.
        time: AgingTime,
    },
    /// Sets `Placement::has_dram_hold`.
    SetDramHold {
        /// The group.
        group: GroupKey,
        /// The new value.
        is_held: bool,
    },
    /// Opens an attempt with a new epoch, and fences earlier attempts on these groups. Absent
    /// groups are skipped. Yields [`Outcome::Began`].
    BeginMigration(Vec<GroupKey>),
    /// Stages locations, cuts over or releases copies. Yields [`Outcome::Relocated`].
    Relocate(Relocate),
    /// Closes attempts, which fences their packs. A new leader closes those of its predecessors.
    CloseAttempts(Vec<Epoch>),
    /// Removes the rows of released packs that have been deleted from the archive.
    ForgetPacks(Vec<PackId>),
    /// Fences segments of one node. Yields [`Outcome::Released`].
    ReleaseSegments {
        /// The holder.
        node: NodeId,
        /// Extends the stored fence; it never shrinks it. Its boot is the holder's current one.
        /// Segments of other boots count as fenced if the holder has rejoined with this boot, or
        /// is no member.
        fence: SegmentFence,
        /// The segments that the holder would like to delete.
        candidates: Vec<SegmentId>,
    },
    /// Marks referenced files as missing or corrupt.
    MarkDamaged(Vec<FileId>),
    /// Records that a rejoined boot has checked its segments. Ignored for any other boot.
    FinishSegmentCheck {
        /// The holder.
        node: NodeId,
        /// Its current boot.
        boot: BootId,
        /// Marked as by [`Command::MarkDamaged`].
        damaged: Vec<SegmentId>,
    },
    /// Replaces the nodes that may receive no new copies.
    SetExcludedHolders(BTreeSet<NodeId>),
    /// Records that all due times have been recomputed for a policy.
    SetPolicyFingerprint(u64),
    /// Raises the request floor, and removes a bounded number of expired request results and of
    /// rows of deleted traces, groups and namespaces.
    CollectGarbage {
        /// The new floor; a lower value leaves the floor unchanged.
        request_floor_us: u64,
    },
    /// Records the progress of erasure.
    Erasure(crate::erasure::ErasureStep),
    /// Hands the keys from `key` on to a new shard, if [`crate::can_split`] holds. The host then
    /// applies [`Command::KeepHalf`] to two copies of the rows. Otherwise it has no effect.
    Split {
        /// The ID that the control group has reserved.
        child: tiermem_proto::ShardId,
        /// The first key of the child.
        key: Bytes,
    },
    /// Narrows the range to one side of a [`Command::Split`]. It is never in a log.
    KeepHalf {
        /// The side.
        half: crate::Half,
        /// The key of the split.
        key: Bytes,
    },
    /// Changes the target or TTL of a namespace, a group or an object. Yields [`Outcome::Write`].
    SetOverrides(OverrideChange),
    /// Replaces the targets of the object kinds, and queues all groups for a refresh.
    SetKindTargets {
        /// The configuration of the leader.
        targets: KindTargets,
        /// The due time of the groups whose requirement changes.
        time: AgingTime,
    },
    /// Deletes each group that still has the given version, and whose TTL has ended at `time`. That
    /// of an unstamped group has not.
    Expire {
        /// The groups, with the versions that the leader observed.
        groups: Vec<(GroupKey, u64)>,
        /// The time of the observation, on the TTL clock.
        time: TtlTime,
    },
    /// Records which packs may still appear in the archive.
    Upload(crate::uploads::UploadStep),
    /// As [`Command::SetOverrides`], but a new TTL starts at `ttl_time`, not at `change.time`.
    SetOverridesAt {
        /// The change.
        change: OverrideChange,
        /// A time on the TTL clock.
        ttl_time: TtlTime,
        /// The checks before the write.
        guard: tiermem_proto::codec::Extension<crate::WriteGuard>,
    },
    /// Queues all namespaces and groups to have their later times lowered to these.
    ClampTimes {
        /// The limit for access times.
        aging_time: AgingTime,
        /// The limit for the starts of TTLs.
        ttl_time: TtlTime,
    },
    /// Refuses the writes of `tenant` from older maps, and deletes a bounded number of its
    /// namespaces. Yields [`Outcome::DeletedNamespaces`].
    DeleteTenant {
        /// The name of the tenant.
        tenant: String,
        /// The first version of the cluster map without the tenant.
        map_version: u64,
    },
    /// Counts the names and metadata of a bounded number of objects in groups of format 3.
    CountMetadata(Vec<GroupKey>),
    /// Raises the cluster version at which the later entries are applied. A build that does not
    /// support it fails with `Fatal`.
    ActivateVersion(tiermem_proto::codec::version::ClusterVersion),
    /// Replaces the bytes of inline payloads with the locations to which they were written back.
    LocatePayloads(Vec<crate::PayloadLocations>),
    /// Records a step of a backup.
    Backup(crate::backup::BackupStep),
    /// Persists reads of single payloads, and requests the promotion of the cold ones.
    TouchPayloads(Vec<crate::parts::PayloadTouch>),
    /// Records that later entries may store access times up to this time on the TTL clock, so that a
    /// leader proposes [`Command::ClampTimes`] if it is in the future.
    RecordTimeBound(TtlTime),
    /// Refuses the writes of `tenant` from older maps, and deletes nothing.
    FenceTenant {
        /// The name of the tenant.
        tenant: String,
        /// The first version of the cluster map in which the tenant is sealed.
        map_version: u64,
    },
    /// Skips the versions and epochs that lost entries may have used, once for each accepted loss.
    Resume {
        /// The term of the accepted loss.
        term: u64,
    },
    /// Sets [`crate::ShardExtension::has_prompt_scheduling`]. It needs cluster version 5.
    EnablePromptScheduling,
    /// Replaces a TTL that comes from a backup, unless a client has set the TTL since the restore.
    ExtendRestoredTtl(TtlExtension),
    /// Replaces payloads that begin with trimmed records, and records a deletion for each.
    ReplaceTrimmedPayloads {
        /// Each is applied or skipped by itself.
        replacements: Vec<crate::trimmed_payloads::PayloadReplacement>,
        /// The due time of the changed groups.
        time: AgingTime,
        /// Those of the compressed suffixes, by their index in `replacements`. Any element needs
        /// cluster version 6.
        #[serde(skip_serializing_if = "is_default")]
        uncompressed_sizes: tiermem_proto::codec::Extension<BTreeMap<usize, u32>>,
    },
    /// Makes the TTL of `group` count from `time` at the earliest. Only cluster version 5 needs it.
    /// Yields [`Outcome::Write`].
    RaiseTtlStart {
        /// A group that is absent is skipped.
        group: GroupKey,
        /// A time on the TTL clock.
        time: TtlTime,
    },
    /// Starts the TTLs of a bounded number of unstamped groups and objects, the oldest first.
    StampTtls {
        /// The counter of the shard that the leader has observed. Later marks are skipped.
        counter: u64,
        /// An upper bound of the time, from clocks that were read after `counter`.
        time: TtlTime,
    },
    /// Adds index pages to a group, and changes no version. It needs cluster version 6.
    StoreSearchPages(crate::search::PageWrite),
    /// Removes index pages of a group, and changes no version. It needs cluster version 7.
    DropSearchPages {
        /// A group that is absent is skipped.
        group: GroupKey,
        /// The payloads of the pages.
        slots: Vec<Slot>,
    },
    /// Resolves disputed write times, and changes no version. It needs cluster version 7.
    CorrectWriteTimes {
        /// Each is applied or skipped by itself.
        corrections: Vec<crate::write_times::WriteTimeCorrection>,
        /// The [`crate::ShardExtension::disputed_time_version`] up to which all groups are now resolved.
        completed_version: Option<u64>,
    },
    /// As [`Command::LocatePayloads`], for copies that their holders cannot read. It marks their segments
    /// as damaged, so they need not take new references. It needs cluster version 7.
    LocateUnreadablePayloads(Vec<crate::PayloadLocations>),
    /// Deletes a bounded number of the objects whose TTL has ended, the earliest first, and gives each of
    /// their groups a new version. It needs cluster version 8. Yields [`Outcome::ExpiredObjects`].
    ExpireObjects {
        /// A lower bound of the time.
        time: TtlTime,
        /// The due time of the groups whose requirement changes.
        due_time: AgingTime,
    },
    /// As [`Command::StoreSearchPages`], but it accepts pages whose documents have been overwritten since
    /// they were built. It needs cluster version 8 in the snapshot from which they were built.
    ReplaceSearchPages {
        /// The pages.
        write: crate::search::PageWrite,
        /// For each page, the slots of its rows.
        row_slots: Vec<Vec<Slot>>,
    },
    /// Replaces small payloads of traces with uploaded ones, and changes no version. It needs cluster
    /// version 8. Yields [`Outcome::Merged`].
    MergeTracePayloads(crate::trace_merging::MergeBatch),
}

/// The longer TTL that a later shard of a restored namespace sets in its first shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TtlExtension {
    /// The namespace.
    pub address: OverrideAddress,
    /// The TTL that the first shard must still have.
    pub restored: crate::Ttl,
    /// The TTL of the later shard.
    pub longer: Option<crate::Ttl>,
    /// The ID of the restore that created the cluster.
    pub restore_id: u64,
    /// The due time of the groups whose requirement changes.
    pub time: AgingTime,
}

/// A change of overrides. For `target` and `ttl`, `None` keeps the value and `Some(None)` removes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverrideChange {
    /// Deduplicates retries, so that a late one cannot undo a newer change.
    pub request: RequestKey,
    /// What it applies to.
    pub address: OverrideAddress,
    /// The new target.
    pub target: Option<Option<Target>>,
    /// The new TTL. It is ignored for an object.
    pub ttl: Option<Option<Duration>>,
    /// The start of a new TTL, and the due time of the groups whose requirement changes.
    pub time: AgingTime,
}

/// The owner of overrides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum OverrideAddress {
    Namespace { tenant: String, namespace: String },
    Group(GroupKey),
    Object(GroupKey, String),
}

/// The stored form of a request ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestKey {
    /// Cluster time.
    pub issue_time_us: u64,
    /// Random.
    pub nonce: [u8; 16],
}

impl RequestKey {
    /// Returns the key under which the cancellation of one call with this ID is stored. It differs from
    /// `self` unless `call_id` is 0, and expires together with it.
    pub fn derive_call_key(self, call_id: u64) -> Self {
        let nonce = u128::from_le_bytes(self.nonce) ^ u128::from(call_id);
        Self { nonce: nonce.to_le_bytes(), ..self }
    }
}

/// What apply checks before it executes a write of a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WriteGuard {
    /// Must equal the digest in a stored result of the request ID. Format 3 wrote none.
    #[serde(rename = "d")]
    pub digest: Option<ContentDigest>,
    /// A version of the cluster map in which the tenant existed. It must not have been deleted since.
    #[serde(rename = "v")]
    pub map_version: u64,
    /// The version that the group of a change of overrides must have.
    #[serde(rename = "g", skip_serializing_if = "is_default")]
    pub group_version: Option<u64>,
    /// For a client's change of the TTL of a namespace, the ID of the restore that created the cluster.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub restore_id: Option<u64>,
    /// The call must not have been cancelled. Any value but 0 needs cluster version 7.
    #[serde(rename = "c", skip_serializing_if = "is_default")]
    pub call_id: u64,
}

/// A payload that has been written and fsynced, or whose bytes are in its commit.
///
/// Its `serde` form is part of positional entries, so that form skips every field after `locations`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPayload {
    /// Its immutable ID.
    pub id: PayloadId,
    /// Its stored size, between 1 and `MAX_PAYLOAD_BYTES`.
    pub size: u32,
    /// The CRC-32C of its bytes.
    pub checksum: u32,
    /// Three segments on distinct nodes, or none if the payload is attached or inline.
    pub locations: Vec<Location>,
    /// The bytes of a payload without locations.
    #[serde(skip)]
    pub inline_data: Option<Bytes>,
    /// Present if the stored bytes are zstd frames. It needs cluster version 6.
    #[serde(skip)]
    pub uncompressed_size: Option<u32>,
}

/// A condition of a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// The version of the group; 0 if it is absent.
    GroupVersion(u64),
    /// The version of the named object; 0 if it is absent.
    ObjectVersion(String, u64),
    /// The number of records ever appended to the named trace; 0 if it is absent.
    TraceLength(String, u64),
}

/// One operation of a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Operation {
    /// Only as the first operation.
    DeleteGroup,
    /// As `api::NameRange`.
    DeleteRange { prefix: String, start: String, end: String },
    /// Removes an object of any kind, if it exists.
    Delete { name: String },
    /// The value is the concatenation of `payloads`. A put onto a trace is refused.
    Put {
        name: String,
        kind: ObjectKind,
        metadata: BTreeMap<String, String>,
        if_absent: bool,
        payloads: Vec<NewPayload>,
        /// Present if the first payload begins with search fields. It needs cluster version 6.
        document: Option<crate::search::NewDocument>,
        /// As `api::Put::ttl_us`. It needs cluster version 8.
        ttl_us: Option<u64>,
    },
    /// The concatenation of the records equals that of `payloads`; a record may span payloads.
    /// An append to an object that is not a trace is refused. If the append creates its trace, the
    /// first record gets `initial_offset`, or 0. Any record restarts the TTL of the trace.
    Append {
        name: String,
        record_sizes: Vec<u32>,
        payloads: Vec<NewPayload>,
        initial_offset: Option<u64>,
    },
    /// Removes the oldest records of a trace, if it exists. A trim of a value is refused.
    Trim { name: String, bound: crate::TrimBound },
    /// Restarts or removes the TTL of an object of any kind, if it exists. It needs cluster version 8.
    SetTtl { name: String, ttl_us: Option<u64> },
}

impl Operation {
    /// The payloads of a put or an append. Other operations have none.
    pub fn get_payloads(&self) -> &[NewPayload] {
        match self {
            Self::Put { payloads, .. } | Self::Append { payloads, .. } => payloads,
            _ => &[],
        }
    }

    /// As [`Self::get_payloads`], for changing them.
    pub fn get_payloads_mut(&mut self) -> &mut [NewPayload] {
        match self {
            Self::Put { payloads, .. } | Self::Append { payloads, .. } => payloads,
            _ => &mut [],
        }
    }
}

/// An atomic change of one group. Its `serde` form is the entry of the cluster versions below 6.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "PositionalCommit")]
pub struct Commit {
    /// Deduplicates retries.
    pub request: RequestKey,
    /// The group.
    pub group: GroupKey,
    /// Evaluated before any operation.
    pub conditions: Vec<Condition>,
    /// Applied in order.
    pub operations: Vec<Operation>,
    /// The write time of the payloads. It is applied as a touch at that time.
    pub time: AgingTime,
    /// The due time of the group is lowered to this, or to `time` if the group is in the archive.
    pub due_time: AgingTime,
    /// A TTL counts from this time at the earliest. From cluster version 6 on,
    /// [`Command::StampTtls`] replaces it.
    pub ttl_start_time: TtlTime,
    /// As [`WriteGuard::digest`].
    pub digest: Option<ContentDigest>,
    /// As [`WriteGuard::map_version`].
    pub map_version: u64,
    /// Whether a put has the name of a tag. In format 3, such a name had no meaning.
    pub has_tags: bool,
    /// An earlier load of the group is no access to the payloads. It needs cluster version 5.
    pub is_import: bool,
    /// As `api::CommitRequest::call_id`. This and the following fields need cluster version 7.
    pub call_id: u64,
    /// The results of [`RequestKey::derive_call_key`] for the calls that must not be applied any more.
    pub cancelled_calls: Vec<RequestKey>,
    /// As `api::CommitRequest::observed_version`.
    pub observed_version: Option<u64>,
    /// The write time of all its documents, if the clocks disagreed.
    pub disputed_time: Option<Box<tiermem_proto::DisputedTime>>,
    /// As `api::CommitRequest::defers_ttls`. It needs cluster version 8.
    pub defers_ttls: bool,
}

impl Commit {
    /// Whether it needs `Feature::OBJECT_TTLS`.
    pub fn has_object_ttls(&self) -> bool {
        let has_ttl = |operation: &Operation| {
            matches!(operation, Operation::Put { ttl_us: Some(_), .. } | Operation::SetTtl { .. })
        };
        self.defers_ttls || self.operations.iter().any(has_ttl)
    }

    /// Creates a commit without conditions and without a digest. All its times are zero.
    pub fn new(request: RequestKey, group: GroupKey, operations: Vec<Operation>) -> Self {
        Self {
            request,
            group,
            conditions: Vec::new(),
            operations,
            time: AgingTime::default(),
            due_time: AgingTime::default(),
            ttl_start_time: TtlTime::default(),
            digest: None,
            map_version: 0,
            has_tags: false,
            is_import: false,
            call_id: 0,
            cancelled_calls: Vec::new(),
            observed_version: None,
            disputed_time: None,
            defers_ttls: false,
        }
    }
}

/// A persisted touch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touch {
    /// The group.
    pub group: GroupKey,
    /// When it was read.
    pub time: AgingTime,
    /// The latest time for the next evaluation.
    pub due_time: AgingTime,
}

/// The next evaluation of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The group.
    pub group: GroupKey,
    /// The group version on which the decision is based.
    pub observed_version: u64,
    /// The `last_access_time` on which the decision is based.
    pub observed_access_time: AgingTime,
    /// The requirement on which the decision is based. If it has changed, the group stays due.
    pub observed_requirement: Requirement,
    /// The `move_count` on which the decision is based. [`Command::Schedule`] has no effect if it
    /// differs, because `history` would replace that of a later cutover.
    pub observed_move_count: u32,
    /// The new due time if both observations still hold.
    pub due_time: AgingTime,
    /// The new due time otherwise, so that a concurrent commit or touch is never overlooked.
    pub due_time_if_changed: AgingTime,
    /// Replaces `Placement::history`.
    pub history: Bytes,
}

/// One step of a migration attempt. Each group succeeds or fails as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocate {
    /// The attempt. It must be open, and still be the epoch of each group.
    pub epoch: Epoch,
    /// The sizes of the packs that `groups` add references to.
    pub pack_sizes: Vec<(PackId, u64)>,
    /// The changes.
    pub groups: Vec<GroupRelocation>,
    /// The fields that were added after format 3.
    pub extension: tiermem_proto::codec::Extension<crate::parts::RelocateExtension>,
}

/// The changes of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRelocation {
    /// The group.
    pub group: GroupKey,
    /// Changes of payloads that are no longer live are skipped.
    pub changes: Vec<LocationChange>,
    /// Present in the one entry that cuts the group over.
    pub cutover: Option<Cutover>,
}

/// New locations for one payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocationChange {
    /// Its position in the version log.
    pub slot: Slot,
    /// The ID that was copied.
    pub id: PayloadId,
    /// Durable copies. Each replaces an existing copy on the same node, or in the archive.
    pub added: Vec<Location>,
    /// Copies to release.
    pub removed: Vec<Location>,
}

/// The switch of the serving tier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutover {
    /// The new tier.
    pub tier: DurableTier,
    /// Set by an explicit move. It takes effect unless the group was touched after this time.
    pub hold_time: Option<AgingTime>,
    /// The next evaluation.
    pub schedule: Schedule,
}

/// The result of a command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The command has no result.
    Done,
    /// The result of a client's write.
    Write(WriteOutcome),
    /// The epoch of the new attempt.
    Began(Epoch),
    /// One result for each group, in order.
    Relocated(Vec<Result<(), RelocateError>>),
    /// The committed release: `range` holds no reference to `segments` and will accept none.
    Released {
        /// The keys that the release covers.
        range: KeyRange,
        /// The released subset of the candidates.
        segments: Vec<SegmentId>,
    },
    /// The namespaces that this entry deleted; empty once the tenant has none left.
    DeletedNamespaces(Vec<String>),
    /// The groups that have lost objects, each with its removed payloads, except those collected later.
    ExpiredObjects(Vec<(GroupKey, Vec<PayloadId>)>),
    /// For each merge, whether it was applied.
    Merged(Vec<bool>),
}

/// The result of a commit or a namespace deletion.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriteOutcome {
    /// This entry applied the write.
    Applied {
        /// The recorded result.
        receipt: Receipt,
        /// The commit created the group.
        is_new_group: bool,
        /// Payloads that were overwritten, deleted or skipped, except those collected later.
        dropped_payloads: Vec<PayloadId>,
    },
    /// An earlier entry with the same request ID applied the write.
    Duplicate(Receipt),
    /// The write had no effect. `detail.recorded` is set if every retry gets this error.
    Refused(Error),
    /// Nothing was recorded: these segments cannot take new references. Copy again and retry.
    StaleLocations(Vec<SegmentId>),
}

/// The recorded result of an applied write; see `api::CommitResponse`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Receipt {
    pub version: u64,
    pub first_offsets: Vec<u64>,
    pub skipped_puts: Vec<u32>,
}

/// Why the relocation of a group had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelocateError {
    /// The attempt is closed, a later one has begun, or the group was deleted.
    Fenced,
    /// An added location cannot take new references.
    StaleLocation,
    /// A payload would have too few copies.
    InsufficientCopies,
}
