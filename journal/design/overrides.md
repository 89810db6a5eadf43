# Explanations, prefetch, targets and TTL

## Problem

Placement followed one rule for the whole cluster, the idle time. A user could not keep a group
fast, send one to the archive early, let one expire, or learn why a group was where it was. Four
constraints shaped the design:

- A commit to a group without overrides must not read more rows than before.
- No cost may depend on the size of a group, which can have a million objects.
- A change must take effect without a touch, also if the leader fails just after it.
- No guarantee may depend on a clock.

Only the chosen designs were built. The alternatives below were rejected by counting their reads
and writes, not by measurement.

## Where overrides are stored

| Option | Commit | Why not |
|---|---|---|
| The control group | Unchanged | It would know about single objects, and a change could not be ordered against a commit or an expiry |
| A table of overrides in each shard | Up to three more reads | Finding the fastest member needs a scan of the table |
| A map from object name to target in the group row | The row grows with each name | Every commit rewrites that row |
| **The target in the object row, and counts in the group row** | No more reads | Chosen |

A put or a delete reads the object row anyway, so it can adjust a count for the kind or for the
target. The group row also holds a copy of the overrides of its namespace, taken from the namespace
row that creation reads anyway. The requirement of a group is then a function of its own row. The
counts are bounded by a limit of 32 distinct targets.

`measure_apply`, in the development profile on a shared machine with a load average near 200:

| Common commit | Before | After |
|---|---|---|
| Point reads and writes, 100 groups | 14 and 15 | 14 and 15 |
| Point reads and writes, 20,000 groups | 17 and 18 | 17 and 18 |
| Row bytes for each object | 212 | 216 |
| CPU, 100 groups, two runs | 69 and 69 us | 65 and 65 us |
| CPU, 20,000 groups, two runs | 114 and 122 us | 120 and 122 us |

The counts are exact. The CPU times show only that no large cost appeared: the second build also
had a new write buffer in the index.

The copy has a price: a change for a namespace must visit its groups. They must become due in any
case. A scan by the leader would be lost with the leader, so the change puts a key range into the
garbage queue, which is already replicated, bounded and resumable. Targets for kinds take the same
path: the leader proposes its configuration, and the shard refreshes all groups.

## Races

| Race | Rule |
|---|---|
| A schedule computed before a change arrives after it, and would postpone it for 62 days | A schedule names the requirement that it observed. If that differs, the group stays due |
| A late retry would undo a newer change | Changes have request IDs, as commits do |
| A pin arrives during an explicit move to the archive | The cutover drops the hold, and the group returns |
| The TTL of a namespace is removed, but a group still has the old copy | `Expire` refreshes the group before it checks it |
| A touch cancels each demotion of a busy group that is pinned to the archive | Touches do not cancel those |

## Expiry

Hiding an expired group in reads would be punctual, but a new leader with a slower clock would show
it again. So reads and commits ignore the TTL, and the leader proposes a deletion that is
conditional on the version. The time check alone would not do: a commit from a slow clock could be
deleted by an entry that was planned before it.

The due-time index could have carried expiry. But the placement loop waits for uploads, so a slow
archive or a cooling wave would delay deletions. Expiry has its own index and loop. That costs two
more writes for each commit to a group with a TTL, and nothing for the others.

A TTL counts from the later of the commit and its own start. Otherwise a mistyped TTL on a namespace
would delete its old groups before anybody could read the setting back.

## DRAM targets

Residency in DRAM is local to the leader, so a new leader must find these groups. Keeping them due
all the time would cost Raft entries for ever. The shard indexes them instead, and the leader
compares that index with its DRAM tier five times a second, 128 groups at a time. A pinned group has
the latest possible time of use, so the eviction order needed no second list. The shares (half of
DRAM for pins, a quarter for latency targets) are a judgement and have not been tuned.

An archive does not report its capacity, so a pin to it first uploads up to 32 MiB. Running the whole
move before the pin was rejected: a large group would exceed the timeout and never get its pin.

## Explain and prefetch

The function that computed the move time of a group now returns the deciding rule with it. The loop
uses the time, and `explain` uses both. A simulation takes the moves predicted for a new group, and
checks the tier 0.2 s before and 1.8 s after each.

A prefetch that was no touch would promote a group that the loop demotes at once. It is therefore a
touch, and reuses the promotion path and its damping. Its selection scans the group rows of the
namespace: an index by access time would add two writes to every commit.

## Overrides in the random simulation

Odd seeds have a client that sets targets, pins and TTLs on namespaces, groups and objects. Letting the
checker accept the disappearance of any group with a TTL would hide real losses. So most TTLs are too
long to end, and the history stays as strict as before. At most two in a run are short. Each is set on
one group and ends with it, so it is recorded as one deletion with an unknown outcome, which the checker
already models. Short TTLs on namespaces are left to the scenarios, because they delete repeatedly.
