# Replication: metadata through Raft, payloads beside it

## Problem

An acknowledged write must survive any two machine failures, and a node may return with an old or an
empty disk without knowing it. A turn writes about 14 KiB, and one disk takes 1.6 GB/s.

## Where the payloads go

These figures are computed, not measured: only the last row was built.

| Option | Copies at the acknowledgement | Bytes written for 14 KiB | Verdict |
|---|---|---|---|
| Raft, 3 voters, payload in the entry | 2 | 42 KiB, or 84 KiB with log and store | Loses data after two failures |
| Raft, 5 voters, payload in the entry | 3 | 70 KiB, or 140 KiB with log and store | Five copies of everything until upload |
| 3 payload copies, then a small entry with 5 voters | 3 | 42 KiB and five small entries | Chosen |

The chosen scheme takes two fsync rounds in sequence. Small payloads inside the entry would save one
round. That variant has not been built or measured.

## Making raft-rs obey the restart rule

raft-rs counts every voter. The rule counts three active voters, or all voters. I considered three
ways to put the rule in front of it.

1. **Drop the acknowledgements of recovering replicas.** The leader then never learns their position,
   so they never catch up to their own `Rejoin` entry. Rejected on paper.
2. **Let raft-rs commit, and reset `raft_log.committed` afterwards.** Messages with the wrong commit
   index are already queued by then, and each acknowledgement triggers the same commit again.
   Rejected after reading `handle_append_response`.
3. **Keep the true acknowledgements outside, and feed raft-rs clamped ones.** Chosen. The host
   computes the quorum index by the rule. An active follower of an active leader passes unclamped;
   every other index is clamped to the quorum index. A raft-rs majority above the quorum index would
   consist of unclamped, so active, voters, which is a contradiction.

Details that the simple description of option 3 misses:

- The **leader** may be the recovering one, and raft-rs counts its own fsync. So all followers of a
  recovering leader are clamped, the active ones too.
- A clamped follower would stay in the probe state with a full window. The host moves `next_idx` and
  frees the window by the true index.
- Clamping the commit index of a heartbeat to the last log index avoids the panic of raft-rs, but is
  not safe. A rolled-back follower can hold uncommitted entries of an old term below the index that
  the leader remembers for it, and would commit them. Each message therefore names the instance that
  it is meant for, and another instance ignores its commit index.
- That instance is a random number for each replica object, not the boot ID. A replica can be removed
  and created again within one boot, and the leader must reset its progress then too.
- A rolled-back candidate can ask for the same term twice, and Raft grants a repeated vote to the same
  node. The two leaderships could write different entries at one index and term. A vote request that
  does not raise the term of the voter is dropped.
- Boot IDs have no order, so a delayed `Rejoin` of an old boot could replace the current one. The
  request carries the applied index of its sender, which cannot have reached a later boot's entry.

ReadIndex of raft-rs is not used. It matches replies by context bytes, drops requests silently before
the first commit of a term, and counts every voter. The host numbers rounds of heartbeats and counts
them with the same function as votes and acknowledgements, so the rule exists once. Heartbeat replies
do not wait for pending log writes, which keeps fsync out of the read path.

`batch_append` is off. It can append entries to a queued empty message whose index is out of date.
Proposals are batched before they enter raft-rs instead.

## Creating a cluster

Only `init` may create state, or a wiped majority would found a second cluster. My first sketch had a
race: a founder that asks a seed for the map before `init` reaches it takes itself for a wiped node,
and three such nodes leave the new cluster without a quorum. The genesis now names the boot IDs of the
founders. A node that finds its own boot in it creates the first state whichever way it learns of it,
and is active at once.

## Snapshots

Each replica owns a key prefix of the one index. A snapshot is pulled into a new prefix, and one row
switches to it. The alternative, clearing the range and writing in place, makes the replica empty
during the download; after a power cut it would count toward the two empty members that a quorum
allows. The leader never enters the snapshot state of raft-rs: it repeats a small offer with each
heartbeat, so a lost message or a restarted follower needs no timeout.

## What I got wrong

The simulation found these; [simulation.md](simulation.md) has the rates.

- raft-rs refuses `advance_apply_to` for a snapshot that the log has not recorded yet.
- I wrote the commit index only together with new entries. An idle group could leave a joint
  configuration, lose power, and return to the joint one, while the removed node kept its tombstone and
  vetoed every election. I first wanted to count members from the last configuration in the log, as
  the Raft paper does. Mixed with the apply-time changes of raft-rs, that has a hole: a leader that has
  not applied the joint entry commits with a majority of the old voters only, and two rollbacks then
  hide that entry from all new voters. Instead, applying a configuration now forces a log write, and a
  veto carries the index and term of the removal, which commits it at the candidate.

Two more came from reading and from a flaky test:

- I applied the limit of two empty voters only to quorums. But a deposed leader could first fill three
  wiped voters with its old snapshot, after which none of them was empty. An empty replica now gets an
  offer only after a quorum has answered the leader since that replica appeared.
- The preferred leader campaigned once at its start, often before its peers existed. In ten of ten new
  clusters, one to four shards changed leaders within 3 s of `healthy`, and lost their DRAM. It now
  repeats the pre-vote at each tick: in five of five new clusters, all eleven groups kept their first term.
