# Review of fault tests that were changed after a failure

A fault test that was wrong must be replaced by one as strict, and checked by somebody who did not
write the change. This is that check. The evidence is the diff where one was committed, and otherwise
the journal and the current code.

| Change | Was the test wrong? | Was the replacement as strict? | Action |
|---|---|---|---|
| Space rule against age rule: one return from the archive is allowed | Yes. The policy returns groups below 50% utilization. | No. It allowed a return at any time and any utilization, and its 13.9 quiet days were below the longest residency of 16. | No return during the commits; a return requires a sample below 50%; 16.2 quiet days. |
| A removed replica is empty, not absent | Yes. A late message creates an empty replica, which vetoes with its tombstone. | Nearly. It checked only `applied_index`, and the same commit moved the check before the heal without saying so. | It must also be inactive and know no voters. After the heal, any state must be current. |
| One destroyed node and two restarts need `declare-lost` | Yes. Two active voters are no quorum, and the other form needs all members. | Yes. Only that combination gets an operator, without `accept_data_loss`, and the history is still checked. | None. |
| No crash at the release step of a compaction | Yes. A staged copy replaces the one on the same node or in the archive. | Yes, but only a comment said that the step does not exist. | `compaction_of_a_large_group_has_no_release_step` asserts it. The release steps of a repair moved to `replacement`, which reaches them. |
| Chaos: the pack damage retries `TIER_FULL` for 60 s | Yes. P5 allows the refusal, and space is reclaimed in the background. | Yes. One error kind is retried, for a bounded time, before any damage. | The fault also accepted a failed read after the demotion, which hid a real loss; see `pack-verification.md`. The demotion and the read must now succeed, for truncation too. |
| Chaos: the status of an unjoined node does not reset the `declare-lost` timer | Partly. The harness misread it, but `tiermem status` gave operators the same useless answer. | Yes. `declare-lost` still needs a member's status that lacks a quorum and advises it. | The client now prefers a member's answer. |
| Chaos: the operator's client is created again after a replacement | Yes. Every endpoint that it knew had been destroyed. | Yes. The clients of the traffic are kept, so discovery is still tested. | None. |
| Restart model: leader completeness counts from the first commit of an entry | Yes. Committing a committed entry again in an older term promises nothing new. | Yes, for all that a client can see. A leader that lacks the entry still fails the model if it commits (one committed log) or confirms a read (no stale read). Each removed rule keeps its counterexample. | None. |
| The 80 MB value is stored by `put FILE` | Yes. A source that can be read only once may fail beyond the replay limit. | No. `Put::from_reader` without an outer retry lost its only large test on real nodes. | The test also stores 66 MB that way, within the limit. |
| The status names `declare-lost` for each node | Yes. The status has one problem for each node. | No. The test then ran a combined command that the status does not advise. | It runs the two advised commands in turn. |

## A wrong guess of the review

The first stricter check of the removed replicas required them to stay empty after the heal, and
failed. The partition outlasts `failure_timeout`, so two voters are marked down, and the removed nodes
replace them from a snapshot. That is correct, and it is why the emptiness is checked before the heal.
The check now requires that such a replica has at least the index that the leader had before the heal.

## A failure during the review

`engine_log_matches_memory_log_across_purges` failed in two ways, both races with a purge. The test is
unchanged, and the log store was fixed; see `index-and-log.md`.

## Changes with the hedge to the archive

Neither has had a second reader.

| Test | Change | Reason |
|---|---|---|
| `corrupt_pack_is_repaired_from_the_local_copy` | The slow disk takes 3 s, not 1 s | The delay exists to make a read try the pack, which now starts after 2 s |
| `deposed_leader_does_not_revive_three_empty_voters` | The follower that keeps its disk is the new leader | The script assumes that it has the second turn. In 2 of 8 seeds it wiped all three copies, and then expected full redundancy |

## Still open

Space relief counts garbage that is about to be collected, so after a burst it demotes more than it
must, and some groups return once (14 of 64 in `planted-bugs.md`). The test bounds that, but the
product does not avoid it.
