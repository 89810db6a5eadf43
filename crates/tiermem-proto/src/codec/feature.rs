//! The features that need a cluster version, because an older build cannot read what they write.
//!
//! The comment of each feature starts with the version that it is checked against. "Shard" is the
//! version in the `Shard` row, and "Map" is that of the cluster map, which `finalize` raises first.
//!
//! This build proposes nothing below [`ClusterVersion::MIN_SERVED`]. A feature up to that version remains
//! only for code that applies old entries, reads old state, or is a client of an old node.

use super::version::ClusterVersion;

/// A set of rows, log commands and peer messages. See [`ClusterVersion::supports`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feature(ClusterVersion);

impl Feature {
    /// The cluster version that introduced this feature.
    pub const fn get_first_version(self) -> ClusterVersion {
        self.0
    }
}

/// The features of cluster version 5.
impl Feature {
    /// Map: it has the commit floors, after which the shards resume in an accepted loss.
    pub const COMMIT_FLOORS: Self = Self(ClusterVersion::V5);

    /// Map: the survivors prepare a declaration of lost nodes before it takes effect.
    pub const PREPARED_LOSSES: Self = Self(ClusterVersion::V5);

    /// Map: it records the hold of pack deletions after an accepted loss or a restore.
    pub const LOSS_HOLDS: Self = Self(ClusterVersion::V5);

    /// Map: the control group deduplicates its commands by request ID.
    pub const CONTROL_REQUEST_LOG: Self = Self(ClusterVersion::V5);

    /// Map: a tenant is sealed while a deletion checks that it is empty.
    pub const TENANT_SEALS: Self = Self(ClusterVersion::V5);

    /// Map: it has the first shard ID of a tenant that reuses the name of a deleted one.
    pub const TENANT_FIRST_SHARD_IDS: Self = Self(ClusterVersion::V5);

    /// Map: a claim has the identity, the resume term and the node names of its cluster.
    pub const CLAIM_EXTENSIONS: Self = Self(ClusterVersion::V5);

    /// Map: it records the check for missing packs when the cluster adopts an archive.
    pub const ARCHIVE_ADOPTION: Self = Self(ClusterVersion::V5);

    /// Map: it records the archive services, so that a restore detects a missing one.
    pub const ARCHIVE_SERVICE_RECORDS: Self = Self(ClusterVersion::V5);

    /// Map: it records the markers that reveal an outdated copy of the archive.
    pub const SEQUENCE_MARKERS: Self = Self(ClusterVersion::V5);

    /// Map: a node stores the first generations of the cluster that it has served.
    pub const STORED_GENERATIONS: Self = Self(ClusterVersion::V5);

    /// Map: a founder stores the first map and the founding boots.
    pub const STORED_GENESIS: Self = Self(ClusterVersion::V5);

    /// Map: the digest of a commit covers its operations in the order of their names.
    pub const SORTED_DIGESTS: Self = Self(ClusterVersion::V5);

    /// Shard: after an accepted loss, an entry skips the versions that lost entries may have used.
    pub const RESUME_ENTRIES: Self = Self(ClusterVersion::V5);

    /// Shard: an entry refuses the writes of a sealed tenant, and deletes nothing.
    pub const TENANT_FENCES: Self = Self(ClusterVersion::V5);

    /// Shard: a commit can state that it is an import.
    pub const IMPORT_COMMITS: Self = Self(ClusterVersion::V5);

    /// Shard: the initial offset of a trace may exceed 2^62.
    pub const LARGE_INITIAL_OFFSETS: Self = Self(ClusterVersion::V5);

    /// Shard: a commit with many range deletions may delete more rows at once.
    pub const RANGE_DELETION_RESERVE: Self = Self(ClusterVersion::V5);

    /// Shard: the guard of a change of overrides has a group version and a restore ID.
    pub const OVERRIDE_GUARDS: Self = Self(ClusterVersion::V5);

    /// Shard: an entry raises the start of a TTL whose commit was delayed.
    pub const TTL_START_CORRECTIONS: Self = Self(ClusterVersion::V5);

    /// Shard: a later shard of a restored namespace extends the TTL in its first shard.
    pub const RESTORED_TTL_EXTENSIONS: Self = Self(ClusterVersion::V5);

    /// Shard: a TTL stores the ID of the restore after which it was set. Expiry checks the map.
    pub const TTL_RESTORE_IDS: Self = Self(ClusterVersion::V5);

    /// Shard: the leader proposes `EnablePromptScheduling`.
    pub const PROMPT_SCHEDULING: Self = Self(ClusterVersion::V5);

    /// Shard: a payload that needs no further evaluation has an infinite due time.
    pub const INFINITE_DUE_TIMES: Self = Self(ClusterVersion::V5);

    /// Shard: payloads that begin with trimmed records are replaced. Erasure waits for that as soon
    /// as the map has the version.
    pub const TRIMMED_PAYLOAD_REPLACEMENT: Self = Self(ClusterVersion::V5);

    /// Shard: the writes of discarded histories are recorded as deleted. An erasure requires this
    /// version of the map and of every shard.
    pub const FOREIGN_WRITE_ERASURE: Self = Self(ClusterVersion::V5);

    /// Shard: a repair uses the complete rules, even if the map does not select them.
    pub const DEFAULT_COMPLETE_REPAIRS: Self = Self(ClusterVersion::V5);
}

/// The features of cluster version 6.
impl Feature {
    /// Shard: the entry of a commit has tagged fields. A forwarded commit uses the version of the map.
    pub const TAGGED_COMMITS: Self = Self(ClusterVersion::V6);

    /// Shard: the payloads of a commit may be attached to its entry, and get their locations later.
    pub const ATTACHED_PAYLOADS: Self = Self(ClusterVersion::V6);

    /// Map: a write that continues in another shard carries its entry and the token ID of its caller.
    pub const FORWARDED_WRITE_TOKENS: Self = Self(ClusterVersion::V6);

    /// Map: a token can be limited to a namespace, and can expire.
    pub const TOKEN_LIMITS: Self = Self(ClusterVersion::V6);

    /// Map: a node converts its Raft log from the files of raft-engine to its own frames.
    pub const FRAMED_LOG: Self = Self(ClusterVersion::V6);

    /// Shard: a value may have search fields, and an entry stores the index pages of such values.
    pub const SEARCH: Self = Self(ClusterVersion::V6);

    /// Shard: the stored bytes of a payload may be zstd frames.
    pub const COMPRESSION: Self = Self(ClusterVersion::V6);

    /// Map: a seed writes a join marker to the archive before it registers a new node.
    pub const JOIN_MARKERS: Self = Self(ClusterVersion::V6);

    /// Map: a Raft group commits a core while two of its voters are absent.
    pub const CORE_QUORUMS: Self = Self(ClusterVersion::V6);

    /// Map: the authorization of a shard repair selects the complete repair rules.
    pub const COMPLETE_ROW_REPAIRS: Self = Self(ClusterVersion::V6);

    /// Shard: the activation deletes the data that cluster version 4 has left without a reference.
    pub const VERSION_4_CLEANUP: Self = Self(ClusterVersion::V6);

    /// Map: the leader serves the peer call of `archive hold`.
    pub const ARCHIVE_HOLDS: Self = Self(ClusterVersion::V6);

    /// Map: the control leader plans the replacement of replicas, and records outages in the map.
    pub const PLANNED_REPAIRS: Self = Self(ClusterVersion::V6);

    /// Map: splits exceed 4,096 shards, a delta has only the changed floors, and nodes store and broadcast
    /// deltas. The control leader serves the peer call `RecordFloors`, and proposes `RegisterNodes`.
    pub const LARGE_MAPS: Self = Self(ClusterVersion::V6);

    /// Map: it keeps the IDs of all claims of its history.
    pub const RETIRED_CLAIMS: Self = Self(ClusterVersion::V6);

    /// Shard: the bounds and the progress of an erasure pass in the archive are recorded.
    pub const RESUMABLE_ERASURE: Self = Self(ClusterVersion::V6);

    /// Shard: a TTL starts with a log entry that follows its commit.
    pub const TTL_STAMPS: Self = Self(ClusterVersion::V6);
}

/// The features of cluster version 7.
impl Feature {
    /// Map: each point of the dashboard's history stores the member count of its interval.
    pub const HISTORY_MEMBER_COUNTS: Self = Self(ClusterVersion::V7);

    /// Map: a change of the policy is conditional on the policy that it was checked against.
    pub const CONDITIONAL_POLICY_CHANGES: Self = Self(ClusterVersion::V7);

    /// Shard: the leader stores index pages of format 4, and proposes `DropSearchPages`.
    pub const SEARCH_PAGE_FORMAT_4: Self = Self(ClusterVersion::V7);

    /// Restore: a node reports the shards whose backups lack payloads.
    pub const INCOMPLETE_BACKUP_REPORTS: Self = Self(ClusterVersion::V7);

    /// Control: `ChangeShards` skips a move that was planned before a planned stop, and would make it unsafe.
    pub const PLANNED_STOP_GUARDS: Self = Self(ClusterVersion::V7);

    /// Control: the first change of the time scale records `creation_time_us` in the map.
    pub const CREATION_TIME: Self = Self(ClusterVersion::V7);

    /// Shard: the write times of a dispute of clocks are recorded, and corrected after its end.
    pub const DISPUTED_WRITE_TIMES: Self = Self(ClusterVersion::V7);

    /// Shard: the leader proposes `LocateUnreadablePayloads`.
    pub const UNREADABLE_LOCATIONS: Self = Self(ClusterVersion::V7);

    /// Map: each node stores the deadlines of the scrub of its segments.
    pub const STORED_SCRUB_DEADLINES: Self = Self(ClusterVersion::V7);

    /// Shard: a deletion that finds nothing is recorded for erasure, because of refused puts.
    pub const ABSENT_OBJECT_ERASURE: Self = Self(ClusterVersion::V7);

    /// Shard: a commit can cancel earlier calls, and deletions are recorded for conditions on absence.
    pub const LATE_COMMIT_FENCES: Self = Self(ClusterVersion::V7);

    /// Map: the leaders serve the peer calls `CompactForErasure`, `FindDeadPayload` and `WaitForDeletions`.
    /// Shard: a migration may replace the copy of a former member with another on the same node.
    pub const FORMER_MEMBER_ERASURE: Self = Self(ClusterVersion::V7);

    /// Control: the target of an unfinished move becomes the source of another move when it is replaced.
    pub const REDIRECTED_MOVE_SOURCES: Self = Self(ClusterVersion::V7);

    /// Map: it stores since when each awaited node has been down.
    pub const OUTAGE_START_TIMES: Self = Self(ClusterVersion::V7);

    /// Map: the coordinator of an accepted loss writes an abort marker to the archive.
    pub const ABORT_MARKERS: Self = Self(ClusterVersion::V7);

    /// Map: a Raft group keeps its core while it replaces a voter.
    pub const JOINT_CORES: Self = Self(ClusterVersion::V7);

    /// Shard: the embeddings that a range deletion hides do not restrict the dimension count of a commit.
    pub const VISIBLE_DIMENSION_COUNTS: Self = Self(ClusterVersion::V7);
}

/// The features of cluster version 8.
impl Feature {
    /// Shard: the IDs of new packs and backup objects name their archive service.
    pub const PACK_SERVICES: Self = Self(ClusterVersion::V8);

    /// Shard: the leader stores index pages of format 5, which have all digits of an integer.
    pub const SEARCH_PAGE_FORMAT_5: Self = Self(ClusterVersion::V8);

    /// Shard: an object may have a TTL, and the leader proposes `ExpireObjects`.
    pub const OBJECT_TTLS: Self = Self(ClusterVersion::V8);
}
