# The core quorum

**Problem.** A restarted voter counts only after a quorum has committed its `Rejoin`. While a zone with two voters is down, one more restart therefore stops the shard until the zone
returns or is declared lost. On 15 nodes, that stopped 6 of 31 groups.

| Option | Result |
|---|---|
| Accept two active voters and a recovering one | One rollback loses a write: the recovering voter may have committed it with the two absent ones. `--without recovering-vote` shows it. |
| Replace the absent voters early | It helps only once the copy is complete, and puts a majority in one zone. |
| Mark the absent voters as not rejoined, and count a majority of the rest | Not built. It needs no new state, but the pending `Rejoin` of a returned voter would raise the quorum before that voter counts. |
| Two entries to start a core and two to end it, as in joint consensus | Not built. The unapplied entry in the log can stand for the joint state. |
| One entry each; a quorum must satisfy the applied core and every unapplied one | Chosen |

**Rule.** With a core, a quorum is two active voters of the core and any third voter, or all voters as before. Two such pairs share a voter that was active in both, and an active voter has forgotten nothing.
The third voter only supplies the third disk, so it may be recovering, empty or outside the core. A core therefore needs no commit floor.

**Cost.** One voter of the core and the two others are no quorum. No rule avoids that: if both sides could decide, one rollback of the shared voter would hide a write. It takes four voters that are absent
at once, or a partition that changes sides within a heartbeat; the case that the core solves takes three. A restart in the first two seconds of an outage is not covered.

**Details that matter.**

- The leader proposes the end of a core only while a plain quorum answers. Otherwise that entry would block the `Rejoin` of a restarted voter for good.
- raft-rs commits on any three acknowledgements, so with a core it sees only clamped ones.
- `Membership` is embedded in released encodings and cannot grow. A core is encoded as an outgoing half that is a subset of the voters, or in a joint configuration as flagged IDs in that half.

## Checks

On 15 processes in three zones, a zone was killed, and another node restarted 5 s later. None of the 6 exposed shards stayed without a leader.

| `model restart` with | Elections | Entries | Faults | States | Result |
|---|---|---|---|---|---|
| `--core` | 1 | 2 | 2 older disks | 5,237,828 | safe |
| `--initial-core` | 1 | 1 | 2 losses of any kind and a restart | 4,401,654 | safe |
| `--initial-core` | 2 | 1 | 1 older disk | 1,565,284 | safe |
| `--initial-core --replacement` | 1 | 2 | 1 older disk | 25,349,779 | safe; the core may outlast the whole replacement |
| `--initial-core --replacement` | 1 | 1 | 2 older disks | 2,349,674 | safe |
| `--initial-core --replacement` | 0 | 2 | 2 older disks | 1,710,443 | safe |
| `--initial-core --replacement --initial-joint` | 1 | 1 | 2 older disks | 4,744,968 | safe |
| `--core --replacement --initial-joint` | 1 | 1 | 1 older disk | 641,994 | safe; a core starts in the joint configuration |
| The same with `--initial-core --outgoing-core` | 1 | 1 | 1 older disk | 3,164,037 | safe; another core replaces it |
| The same | 1 | 2 | none | 15,775,448 | safe; the joint configuration then ends |
| `--initial-core` | 1 | 2 | 2 older disks | unknown | stopped after about a minute of CPU time; no violation so far |
| `--core --replacement` | 0 | 4 | 1 older disk | unknown | the same |

No finished run has a whole replacement, an election and two older disks, or the start of a core after a replacement. `each_removed_core_rule_has_a_counterexample` finds a violation without each of the seven rules.
The random simulation has no planted bug for the core, and does not count how often it forms one.
