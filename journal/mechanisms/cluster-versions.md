# The content of each cluster version

These are the rows, commands and messages that each [cluster version](../../docs/internals/formats.md#cluster-version) adds.

| New in version 8 | Content |
|---|---|
| Archive services | The [service ID in the name of a pack](../../docs/internals/formats.md#packs), and the objects `service-ids/ID` |
| Reply paths | Messages from the end that has accepted a peer connection. The handshake selects them, so they need no `finalize`. |
| Holes in segments | The hole record after the directory of a segment; empty payloads in the reply to `ReadPayloads`; the peer call `ReportFreedCopy` |
| Search pages | Index pages of format 5, which have all digits of an integer beyond 64 bits. At version 7, this build stores format 4. |
| Removed rows of pages | `removals` of a row of `SearchPages`; `removed_row_count` and `erasable_removal_count` of a group; the shard command `ReplaceSearchPages`; the peer call `EraseRemovedRows`. At version 7, a removal drops its page. |
| TTLs of objects | The field 9 of a tagged commit, the field 4 of a put, the operation `SetTtl` and the shard command `ExpireObjects`; the TTL in an object row, `has_deferred_ttls` and `commit_version` of a group, and `object_expiry_cursor` of the shard row; the entries of objects in the table 16, and the table `ObjectExpiryTimes`; the garbage kinds `DeferredTtls` and `FutureObjectTtls` |
| Signed tokens | The control command `RevokeSignedTokens`; `revocations`, `min_token_generation` and `access_version` in the cluster map; a map delta with an empty access table in place of an unchanged one; the peer call `WriteWithSignedToken`; the service `SignedTokens`, and five numbers in `tiermem-forwarded-token` |
| Watches | The service `Watcher` and `ReadRequest.if_changed_since`. Nothing is stored, so they need no `finalize`. |
| Merged records | The shard command `MergeTracePayloads`. Its rows have the format of version 7. |
| Declarations | `damage` in the reply to `PrepareDeclaration`, and the peer call `VerifySegment`. Version 7 ignores the field and refuses the call. Its marked segments then count as damaged, so they need no `finalize`. |
| Sequence markers | One writer for each service; the peer calls `RequestMarkers`, `WriteMarkers` and `DiscardStalledPacks`; attempts that keep a stored pack through an outage |
| Term queries | `TermQuery` and `accepts_condition` in `pipeline.proto`. Clients send them from version 8 on. Version 7 refuses the query, and answers the read without a condition after its own round. |

| New in version 7 | Content |
|---|---|
| Dimension counts | A commit compares its embeddings only with the visible ones. |
| Former members | The peer calls `CompactForErasure`, `FindDeadPayload` and `WaitForDeletions`, and a migration that replaces the copy of a former member on the same node. The peer calls `FindDamagedSegments`, `ListSegmentReferences` and `ListUnlocatedPayloads` need no `finalize`. |
| Redirected moves | The replaced target of an unfinished move becomes the source of another. |
| Dashboard | `member_count` of a point in the file `history` |
| Policy | The control command `ChangePolicyIf` |
| Search pages | Index pages of format 4, and the shard command `DropSearchPages`. At version 6, this build stores no page. |
| Backups | `creation_time_us` in the cluster map. `incomplete_shards` in the progress of a restore, and the peer call `ListUsedBoundaries`, are not stored, and need no `finalize`. |
| Erasure | A deletion of objects, a group or a namespace is recorded also if it finds nothing. |
| Late commits | The fields 5 to 7 of a tagged commit, and `call_id` in the guard of other writes; the refusals of cancelled calls in `Requests`; the table `DeletionFilter`. A deletion that leaves no group takes a version. |
| Attachments | The peer call `SearchSegments`. It needs no `finalize`: while a member does not serve it, no payload is recorded as lost. |
| Without `finalize` | The peer call `ReportClientPort`, `is_peer_port_blocked` in a heartbeat, and `unapplied_members` in the reply to `PrepareDeclaration`. Version 6 refuses the call, and ignores the fields. |
| Core | A joint configuration may have a core, which is added to its outgoing half with bit 31 set in each ID. |
| Connections | Checksums in peer frames without TLS, if both builds support version 7; the metadata entry `tiermem-checksum` and the field 179 of gRPC messages; `node_id` and `unreachable_node_ids` of `Routing`. None is stored, so they need no `finalize`. |

| New in version 6 | Content |
|---|---|
| Commits | The [tagged entry](../../docs/internals/formats.md#commit-entries); the peer call `WriteWithToken`, which forwards an entry and its token ID to another shard |
| Attachments | [Attached payloads](../../docs/internals/formats.md#commit-entries), their rows without bytes in the table 70, and the records of their entries in segments; locations of lost copies, whose boot ID is all ones; the node row `'a'`; the peer calls `FindAttachedCopies` and `CollectLocations` |
| Compaction | The peer call `GetDeviceSpace` |
| Claims | The control command `RotateClaim`, and the `retired_claims` that it keeps in the cluster map; the peer call `CreateHold` |
| TTL stamps | The shard command `StampTtls`, the table `UnstampedTtls`, `ttl_mark` of a group, `ttl_change_counter` of a namespace and `stamp_cursor` of the shard row. Commits and changes of a TTL set the marks. |
| Search | The field 3 of a put in a tagged entry, and the shard command `StoreSearchPages`; the table `SearchPages`, `document` of a value, `search_field_size` of a payload and `search` of a group. The first payload of such a value begins with a `SearchFields` message. An index page starts with its own version; one of another version is ignored. |
| Compression | [Compressed payloads](../../docs/internals/formats.md#compressed-payloads): `uncompressed_size` in the entry and the row of a payload, `uncompressed_sizes` of `ReplaceTrimmedPayloads`, and `savings` of the group and shard rows |
| Erasure | The step `RecordArchivePass`, and a second row of the table `Erasure` with the bounds of that pass |
| Tokens | A third variant of the tenant of a token, with its namespace and expiry time, in `CreateToken` and the cluster map; the access command `RemoveExpiredTokens` |
| Repairs | The control command `Outage`, the shard change `ReverseMove`, and `outages` in the cluster map. Applying a command no longer replaces the replicas of nodes that are not up. Version 5 ignores the extensions of the peer calls `Heartbeat` and `CopyPayloads`. |
| Large maps | Splits beyond 4,096 shards. A change of a floor raises the version of its shard, and a map delta has only the floors of its shards. The peer calls `RecordFloors` and `AdoptDelta`, the control command `RegisterNodes`, and the delta rows after `00 'c'`. The first rows of a shard have the segment checks of its founders. Version 5 ignores `base_map_version` of `GetRouting`. |
| Archive | The [join markers](../../docs/internals/formats.md#markers) |
| Raft log | Its [frames](../../docs/internals/formats.md#raft-log), and version 6 in the file `identity` |
| Shard repair | `complete_row_repairs` in the cluster map selects the rules of version 5 for a shard of version 4. In any shard, such a repair skips 2^32 versions if it deletes groups. |
| Core | The configuration entry `SetCore`. A membership stores its core as an outgoing half of three current voters. |
| Accepted losses | `unapplied_splits` and `attachments` in the reply to `PrepareDeclaration`. Version 5 ignores them, so they need no `finalize`. |
| Activation in a shard | It deletes the inline rows of absent groups. A shard of version 4 also records its dropped and foreign writes as deleted. |
| Restore | `damaged_object` in the reply to the peer call `PollRestore`. Version 5 ignores it. |
| Time | `Routing.time_bounds`, and the metadata key `provisional` of a LangGraph store item. Version 5 ignores both, so they need no `finalize`. |

| New in version 5 | Content |
|---|---|
| Shard commands | `FenceTenant`, `Resume`, `ExtendRestoredTtl`, `ReplaceTrimmedPayloads`, `EnablePromptScheduling`, `RaiseTtlStart`; `is_import` of a commit; the erasure steps `RecordDroppedWrites` and `RecordForeignWrites`; a group version and a restore ID in the guard of an override; initial offsets up to 2^63 |
| Shard repair | It also rebuilds the tags and `inline_bytes`, deletes the inline rows of deleted groups, outdates the backup, and keeps the packs of earlier backups. |
| Request digest | It covers the operations of a commit in the order of their names. |
| Shard row | `resume_term`, `recorded_loss_term`, `has_prompt_scheduling` |
| Other rows | `ttl_restore_id` of a namespace, `replacement_count` of a group, the deletion scope 2 for dropped writes, `ignored_load_time` of a payload and `has_later_imports` of the parts of a group. Payload ordinals from 2^31 replace trimmed payloads, and a due time may be infinite. |
| Control commands | `ApplyOnce`, `RaiseFloors`, `Resume`, `Archive`, `AdvanceLossHold`; the steps `Seal` and `Unseal` of a tenant deletion |
| Cluster map | `commit_floors`, `resume_term`, `request_log`, `archive`, `loss_hold`; the seals and first shard IDs of deleted tenants |
| Archive | The extension of a [claim](../../docs/internals/formats.md#claims), and `sequence/` |
| Node directory | `device`; the rows `'h'` and `'u'`; the prepared and aborted losses in the row `'c'` |
