# A model of the commit in one round

## Problem

A commit takes two rounds: three nodes fsync the payload, and then Raft commits an entry that names
the copies. A small payload could travel with its entry and land in a segment. A review of the first
design found twelve holes, and the nine rules that closed them were reasoned, not checked.

A `stateright` model now checks that design, **granted extents**, and a simpler one, **deferred
locations**. Neither is implemented: [the product](one-round-commit.md) defers the locations, but keeps the payload in the log.

```
tiermem-verify model one-round
tiermem-verify model one-round --protocol deferred-locations --power-cuts 0 --elections 0 --losses 2
tiermem-verify model one-round --without verified-relocation --power-cuts 0 --elections 0 --order breadth-first
```

**Result: deferred locations is the better one.** Granted extents needs six further rules, and every component
that trusts a location today would have to verify it. Deferred locations has the same single round
before the reply, needs 8 of the 19 rules, and keeps today's invariant that a location names only a
copy whose fsync was acknowledged. It costs a second index update for each payload, after the reply.

## Properties

| Name | Statement |
|---|---|
| Copies | From its commit on, a write has its entry and its payload on 3 − *losses* nodes. A run without losses therefore already shows that any two would leave a copy. |
| Bytes | No location names the bytes of another payload. |
| Truncation | A boot truncates the log only from an entry whose payload write was in flight. |
| Convergence | When no background action is left, the log is committed, all survivors are active, the write has three valid locations, and no other copy exists. Without a leader, an election is possible. |

Convergence is checked as the absence of a deadlock. That implies progress because each background
action consumes something finite (a lag, a report, a surplus copy); this step is argued, not checked.

## Rules for both protocols

Nodes are A to E, and A leads. With granted extents, the entry names A, B and C.

| `--without` | Rule | Counterexample |
|---|---|---|
| `payload-with-entry` | No replica stores an uncommitted entry without its payload. | Copies: a quorum includes a voter that has only the entry. |
| `atomic-commit-index` | An entry travels alone only once committed, and is stored atomically with a commit index that covers it. | Truncation: a lazy voter restarts, and takes an entry that it acknowledged for a torn one. |
| `acknowledgement-after-payload` | Acknowledge an index only after the fsync of every payload up to it. This includes the leader's own match index and repeated appends. | Copies: the third acknowledgement precedes its payload. |
| `boot-truncation` | At boot, truncate from the first entry above the commit index whose payload is invalid. Keep term and vote. | Convergence: after a power cut, the only node with the entry lacks the payload, wins, and can never replicate it. |
| `recovering-substitute` | Recovering voters store and acknowledge payloads. | Convergence: after a power cut, every `Rejoin` queues behind the entry. |
| `entry-pin` | An entry pins its payload until the flushed applied index passes it, or it is truncated. | Copies: a voter acknowledges, finds no row for the payload, and deletes it before the commit. |
| `substitute-retention` | A copy that no location names outlives its entry: restarts, snapshots and log compaction keep it. | Copies: a voter applies the entry and deletes its copy. |

"Commit index" at boot means the greater of the durable commit index and the flushed applied index.
The model has one field for both.

## Deferred locations

1. The leader proposes the entry with the ID, size and checksum of the payload, and no location.
2. Every replica that receives the entry uncommitted also receives the payload, and appends it to a
   segment of its own choice. It acknowledges after both fsyncs, and returns the location.
3. Applying the entry creates the row in the state *unlocated*, and the leader replies. The entry
   cannot end in `StaleLocations`. A hedge is an ordinary append to a lazy voter.
4. The leader later commits `CommitLocations` with three acknowledged locations. One such entry can
   cover many writes. It is checked like any relocation, by boot and by segment fence.
5. If the leader has fewer than three usable locations (it is new, a holder restarted or is lost),
   it runs today's repair on the unlocated row: it asks all members by payload ID, writes copies, and
   then commits them. This is the rule `search-by-payload-id`; without it, the row stays unlocated.
6. A replica deletes a copy only if no entry pins it and its applied state has no unlocated row for
   that payload ID. A copy that a location may name still needs today's segment release.

There are no grants, named holders, reports of missing copies, proposals by followers or repeated
proposals. An implementation needs a set of unlocated rows in the shard state, which snapshots carry
and which steps 5 and 6 read, and a lookup from payload ID to a local extent that survives a restart.
A read of an unlocated row uses the same lookup. The model has no reads.

## Granted extents

The entry names three extents that their holders granted in advance. A voter that is not named, or
whose grant is from an earlier boot, stores the payload as a substitute.

| `--without` | Rule of the design | Counterexample |
|---|---|---|
| `exclusive-grant` | An extent is granted once, to one leader. | Bytes: A writes its extent and is deposed; the next leader commits another payload that names it. |
| `hedge` | The uncommitted suffix also goes to voters that it does not name. | Convergence: B is destroyed, and the log stops. |
| `substitute-relocation` | A substitute proposes the relocation to itself. | Convergence: B restarts, stores the payload outside its revoked extent, and its location stays invalid. |
| `missing-copy-report` | A named holder that gets the entry alone or by snapshot reports it. | Convergence: two substitutes commit the entry, and two locations stay invalid. |
| `verified-reproposal` | A repeated proposal carries the payload, or names only durable copies. | Copies: B is stale, D substitutes for C, and the second entry names C again. |

`search-by-payload-id` has no counterexample here (1 election, 2 losses), because a surviving substitute
relocates its copy by itself. Reads would need it until then.

### Holes that those rules leave

All six have one cause: a committed location may name an extent that was never written.

| `--without` | Counterexample | Added rule |
|---|---|---|
| `verified-relocation` | Copies, without any failure: B, D and E commit. D cannot know which holder it stands for, and replaces B. B releases its extent, which leaves two copies. | A substitute replaces its own location, or one that is reported missing or lost. It replaces another only after verifying the remaining two. |
| `verified-move` | Copies: B, C and D commit. A drain moves B's copy to D, and B releases it. The row names A, C and D, but A has nothing. | Drain, balancing and the replacement of a node that is down verify the remaining two locations too. |
| `verified-release` | Copies: B, D and E commit. A reports and is repaired. D and E see a repaired row and delete their copies, before C has reported. | A substitute deletes its copy of a live payload only after verifying three locations. |
| `separate-copy-acknowledgement` | Copies: C gets the refused entry alone and acknowledges it. The leader takes that for an fsync of the payload, and names C again. | The match index is no evidence of a copy. The acknowledgement lists the extents that were written. |
| `durable-report` | Convergence: C gets the entry alone, and restarts before it reports. The substitute is destroyed. Two copies remain for ever, and the row shows three. | The missing copy is recorded atomically with the entry or snapshot. |
| `commit-index-after-payload` | Convergence: C stores the entry and a commit index above it while the payload write is in flight, and restarts. The boot examines only entries above the commit index. The end is the same. | The durable commit index and the flushed applied index wait for the payload writes below them. |

Today's segment check would not find the last two. It compares the valid length of a segment with the
referenced length, and an unwritten extent can lie below a written one.

## Alternatives that fail

"Fall back to two rounds instead of using substitutes" works only before the entry is appended. Raft
cannot withdraw an entry. If it then goes only to its named holders, one lost holder stops the log
(`--without hedge`). If it goes alone to the others, it commits with too few copies
(`--without payload-with-entry`). Deferred locations is the form of this idea that works: the two-round
path runs after the commit, as repair.

## Bounds

Each cell is the number of states, after symmetry reduction, of a complete search in which all four
properties hold. A dash was not run. The longest took 161 s on one thread of a release build, on a
shared machine. The incomplete search found no violation in 720 s on three threads.

| Proposals | Elections | Delayed payloads | Restarts | Power cuts | Losses | Moves | Granted extents | Deferred locations |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | 0 | 0 | 0 | 2, `--older-disks` | 0 | 490,446 | 62,384 |
| 1 | 0 | 1 | 1 | 0 | 2 | 1 | 375,438 | 114,743 |
| 1 | 1 | 0 | 0 | 0 | 1, `--older-disks` | 0 | 10,105,238 | 1,481,346 |
| 1 | 1 | 0 | 0 | 0 | 2, `--older-disks` | 0 | – | 11,999,749 |
| 1 | 1 | 0 | 0 | 0 | 2 | 1 | 3,591,490 | 665,004 |
| 1 | 1 | 1 | 0 | 1 | 0 | 0 | 1,102,786 | 595,086 |
| 1 | 1 | 1 | 0 | 1 | 2 | 0 | 4,083,369 | 1,218,235 |
| 1 | 1 | 1 | 1 | 0 | 0 | 0 | 7,958,979 | 3,424,187 |
| 1 | 1 | 1 | 1 | 0 | 2 | 0 | – | 6,157,886 |
| 1 | 1 | 3 | 0 | 1 | 0 | 0 | 2,661,770 | 2,356,144 |
| 1 | 2 | 0 | 0 | 0 | 0 | 0 | 8,376,376 | 2,233,911 |
| 2 | 0 | 0 | 1 | 0 | 1 | 0 | 1,314,756 | – |
| 2 | 0 | 1 | 1 | 0 | 0 | 0 | 2,341,037 | – |
| 2 | 1 | 0 | 1 | 0 | 0 | 0 | incomplete | 959,939 |
| 2 | 1 | 1 | 0 | 0 | 0 | 0 | 3,216,229 | 713,818 |

The first version of the model let a leader learn of a commit without a quorum, as followers may. That
could hide a deadlock, so a leader now applies only what it has committed or already knew.

## What the model leaves out

- **Space.** `TIER_FULL`, the reserve for the uncommitted suffix, and the choice of the payload-first
  path. The model assumes that a voter never refuses a payload. Both protocols need that reserve.
- **Splits and membership changes.** Retention across a split or a removal, hedges to both halves,
  learners, and leader transfer. With deferred locations, an unchecked suggestion is to block a removed
  replica from discarding its copies while a row from before its removal is unlocated.
- **Erasure,** pooled files, overwrites, reads and corrupt copies.
- **Pipelining.** One write takes effect. A second entry only competes with it or repeats it.
- **Parts of Raft.** An election is one step, an append carries the whole log, and the messages of a
  leader end with its role. The [restart model](model-checks.md) is finer there.
- **Races inside a step.** Verifying, copying and committing a relocation are one step, as the fences of
  the cutover model allow. So are the check of a pin and the deletion: an implementation must serialize
  that with the arrival of the same entry from a new leader. A payload without its entry is not modelled,
  since it is only an unreferenced copy.
- The segment check is assumed to find every copy that an older disk lacks.
- Apart from `compute_quorum_value`, no production code runs in the model.
