# A model of the commit in one round

## Problem

A payload that travels beside its Raft entry can be separated from it: by a lazy voter, a torn write, a snapshot, a split or
the removal of a member. A review of the first design found twelve holes. So a `stateright` model came before the code.

```
tiermem-verify model one-round
tiermem-verify model one-round --elections 0 --power-cuts 0 --losses 1 --replacement
tiermem-verify model one-round --without pin-until-logged --erasure --losses 0 --order breadth-first
```

## Designs

| Design | Rules | Result |
|---|---|---|
| Granted extents: the entry names three extents that their holders have granted | 18 | A committed location may name an extent that was never written, so drain, repair and the segment check would each have to verify locations. |
| Deferred locations: the log and a segment are written in parallel | 8 | A location names only a copy whose fsync was acknowledged. Each holder makes two or three durable writes. |
| **Deferred locations, with a record of the entry in the segment** | 15 | Each holder makes one write. The log gets an entry only after its payload, so no crash tears them apart. |

Commit 363c8d7d has the model of the first two, with 14 complete searches of up to 12 million states. It had no space, splits,
membership, erasure or reads. The present model has the third design with all five, which account for five of its rules.

## Properties

| Name | Statement |
|---|---|
| Copies | From its commit on, a write has its entry and its payload on 3 − *losses* nodes. |
| Read | Every leader finds a copy of an unlocated payload. |
| Truncation | A boot truncates the log only after the loss of a segment. |
| Erasure | No copy appears on a node after its erasure pass. |
| Convergence | When no background action is left, the payload has its locations, or all its copies are deleted. |

## Rules

| `--without` | Rule | Counterexample |
|---|---|---|
| `payload-with-entry` | An entry travels without its payload only once it is committed. | Copies: a quorum has only the entry. |
| `atomic-commit-index` | Such an entry is stored atomically with a commit index that covers it. | Truncation: a lazy voter restarts, and takes the entry for a damaged one. |
| `acknowledgement-after-payload` | An entry is acknowledged only after its payload is durable. | Copies: the third write is still running. |
| `entry-recovery` | A boot appends the entries that only a segment has to the log. | Copies: one restart loses an acknowledged entry. |
| `boot-truncation` | A boot truncates an entry above the commit index whose payload is missing. | Copies: a node loses its segments, wins the election, and commits the entry without any copy. |
| `hedge` | A late entry also goes to the lazy voters, with its payload. | Convergence: a preferred voter is destroyed, and the log stops. |
| `recovering-holder` | Recovering voters store and acknowledge payloads. | Convergence: after a power cut, every `Rejoin` queues behind the entry. |
| `pin-until-located` | A copy is kept until the payload has its locations, or is deleted. | Copies: a voter applies the entry, and releases the unreferenced segment. |
| `pin-until-logged` | A copy is kept until the log has a commit index that covers its entry. | Copies: the payload is overwritten, and its segment goes with the only record of the entry. |
| `search-by-payload-id` | A leader without a copy asks all members. | Read: three followers commit before the leader has its copy. |
| `log-fallback` | A voter whose segment write fails stores the payload in its log. | Convergence: three disks fill, and the deletion that would free them queues behind the entry. |
| `log-copy-retention` | A replica installs no snapshot while only its log has a payload. | Copies: the snapshot clears the log. |
| `locate-before-removal` | A joint configuration ends only after the earlier payloads have their locations. | Copies: a holder is replaced, and the operator destroys it. |
| `locate-before-split` | A shard splits only while all payloads have their locations. | Read: the replicas of the child neither pin nor find the copies. |
| `erasure-after-writes` | An erasure pass waits for the running writes of attached payloads. | Erasure: the repetition of a failed write ends after the pass. |
| `recovery-after-rollback` | A node that boots from an older disk is recovering. | Copies: a holder forgets the entry, and elects a leader without it. |
| `term-check` | A voter refuses the appends of a deposed leader once it has stored a later term. | Copies: that leader commits an entry that its successor lacks. |

## Bounds

Each row is a complete search in which all properties hold. Together they took under three minutes on one thread.

| Elections | Restarts | Power cuts | Losses | Full disks | Further options | States |
|---|---|---|---|---|---|---|
| 1 | 0 | 1 | 2 | 0 | | 114,793 |
| 1 | 1 | 1 | 0 | 0 | | 27,716 |
| 0 | 1 | 0 | 2 | 0 | | 139,259 |
| 0 | 0 | 0 | 2 | 1 | | 417,257 |
| 0 | 0 | 1 | 0 | 2 | | 164,054 |
| 0 | 0 | 0 | 0 | 3 | | 264,336 |
| 0 | 0 | 0 | 0 | 1 | `--split --erasure` | 92,724 |
| 0 | 0 | 1 | 0 | 0 | `--split --erasure` | 20,473 |
| 0 | 0 | 1 | 0 | 0 | `--replacement` | 150,218 |
| 0 | 0 | 0 | 1 | 0 | `--replacement` | 804,147 |

The rows above have `--rollbacks 0`. In these complete searches, each loss may also be a rollback. It returns to the disk before
the proposal, or for `--images` of them to any later state of that disk.

| Elections | Power cuts | Losses | Images | Further options | States |
|---|---|---|---|---|---|
| 1 | 1 | 2 | 0 | | 138,570 |
| 1 | 1 | 2 | 1 | | 441,098 |
| 0 | 0 | 2 | 2 | | 345,931 |
| 0 | 0 | 1 | 1 | `--erasure` | 68,915 |
| 0 | 0 | 1 | 1 | `--full-disks 1` | 216,355 |
| 1 | 0 | 2 | 0 | `--deposed-leader` | 381,110 |

An election after the failure of a leader is not counted.

## What the model leaves out

- **Pipelining and terms.** There is one attached entry, and at most one deposed leader. The earlier model had two competing
  entries. Which records continue a log after a conflict is checked by unit tests and the simulation.
- **Races inside a step.** Finding, copying and committing locations are one step, as the fences of the cutover model allow.
- A log without space, an accepted loss, and the moves of located copies, which the cutover model has.
- Convergence is the absence of a deadlock. That each background action consumes something finite is argued, not checked.
- Apart from `compute_quorum_value`, no production code runs in the model.
