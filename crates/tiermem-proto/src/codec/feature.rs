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

    /// Map: it records the hold of pack deletions after an accepted loss or a restore.
    pub const LOSS_HOLDS: Self = Self(ClusterVersion::V5);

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

    /// Shard: the initial offset of a trace may exceed 2^62.
    pub const LARGE_INITIAL_OFFSETS: Self = Self(ClusterVersion::V5);

    /// Shard: a commit with many range deletions may delete more rows at once.
    pub const RANGE_DELETION_RESERVE: Self = Self(ClusterVersion::V5);

    /// Shard: the writes of discarded histories are recorded as deleted. An erasure requires this
    /// version of the map and of every shard.
    pub const FOREIGN_WRITE_ERASURE: Self = Self(ClusterVersion::V5);

    /// Shard: a repair uses the complete rules, even if the map does not select them.
    pub const DEFAULT_COMPLETE_REPAIRS: Self = Self(ClusterVersion::V5);
}

/// The features of cluster version 6.
impl Feature {
    /// Shard: the payloads of a commit may be attached to its entry, and get their locations later.
    pub const ATTACHED_PAYLOADS: Self = Self(ClusterVersion::V6);

    /// Shard: a value may have search fields, and an entry stores the index pages of such values.
    pub const SEARCH: Self = Self(ClusterVersion::V6);

    /// Shard: the stored bytes of a payload may be zstd frames.
    pub const COMPRESSION: Self = Self(ClusterVersion::V6);

    /// Map: a seed writes a join marker to the archive before it registers a new node.
    pub const JOIN_MARKERS: Self = Self(ClusterVersion::V6);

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

    /// Shard: a TTL starts with a log entry that follows its commit.
    pub const TTL_STAMPS: Self = Self(ClusterVersion::V6);
}

/// The features of cluster version 7.
impl Feature {
    /// Shard: the leader stores index pages of format 4, and proposes `DropSearchPages`.
    pub const SEARCH_PAGE_FORMAT_4: Self = Self(ClusterVersion::V7);

    /// Control: `ChangeShards` skips a move that was planned before a planned stop, and would make it unsafe.
    pub const PLANNED_STOP_GUARDS: Self = Self(ClusterVersion::V7);

    /// Control: the first change of the time scale records `creation_time_us` in the map.
    pub const CREATION_TIME: Self = Self(ClusterVersion::V7);

    /// Shard: a deletion that finds nothing is recorded for erasure, because of refused puts.
    pub const ABSENT_OBJECT_ERASURE: Self = Self(ClusterVersion::V7);

    /// Shard: a commit can cancel earlier calls, and deletions are recorded for conditions on absence.
    pub const LATE_COMMIT_FENCES: Self = Self(ClusterVersion::V7);

    /// Map: the leaders serve the peer calls `CompactForErasure`, `FindDeadPayload` and `WaitForDeletions`.
    /// Shard: a migration may replace the copy of a former member with another on the same node.
    pub const FORMER_MEMBER_ERASURE: Self = Self(ClusterVersion::V7);

    /// Control: the target of an unfinished move becomes the source of another move when it is replaced.
    pub const REDIRECTED_MOVE_SOURCES: Self = Self(ClusterVersion::V7);

    /// Shard: the embeddings that a range deletion hides do not restrict the dimension count of a commit.
    pub const VISIBLE_DIMENSION_COUNTS: Self = Self(ClusterVersion::V7);
}

/// The features of cluster version 8.
impl Feature {
    /// Shard: the IDs of new packs and backup objects name their archive service.
    pub const PACK_SERVICES: Self = Self(ClusterVersion::V8);

    /// Connections: the end that has accepted one may send messages over it. The handshake shows whether
    /// the other end supports that, so it needs no activation.
    pub const REPLY_PATHS: Self = Self(ClusterVersion::V8);

    /// Shard: the leader stores index pages of format 5, which have all digits of an integer.
    pub const SEARCH_PAGE_FORMAT_5: Self = Self(ClusterVersion::V8);

    /// Shard: a stored index page outlives the removal of a document. The leader proposes
    /// `ReplaceSearchPages`, and serves the peer call `EraseRemovedRows`.
    pub const REMOVED_PAGE_ROWS: Self = Self(ClusterVersion::V8);

    /// Shard: its payloads may be freed by holes in segments, which then end with a hole record. The reply
    /// to `ReadPayloads` has no bytes for such a payload, and the leader serves `ReportFreedCopy`.
    pub const SEGMENT_HOLES: Self = Self(ClusterVersion::V8);

    /// Calls: a node serves `Watcher.Watch` and `ReadRequest.if_changed_since`.
    pub const WATCHES: Self = Self(ClusterVersion::V8);

    /// Map: it has the revocations of signed tokens, and a delta omits an unchanged access table.
    pub const SIGNED_TOKENS: Self = Self(ClusterVersion::V8);

    /// Shard: an upload merges the small payloads of a trace, and proposes `MergeTracePayloads`.
    pub const TRACE_MERGES: Self = Self(ClusterVersion::V8);

    /// Shard: an object may have a TTL, and the leader proposes `ExpireObjects`.
    pub const OBJECT_TTLS: Self = Self(ClusterVersion::V8);

    /// Map: all nodes answer the term queries of clients.
    pub const TERM_QUERIES: Self = Self(ClusterVersion::V8);

    /// Archive and calls: each service has its own sequence marker, and stored packs wait for it.
    pub const SERVICE_MARKERS: Self = Self(ClusterVersion::V8);
}
