# What a quota counts

## Problem

The quota counted values and records only. A tenant with 1 KiB stored 40 MB as metadata. Names, empty
objects, empty records, empty groups and namespaces with only a TTL were free too, although they are
in the index of five replicas.

## The charge

Each namespace, group and object costs 64 bytes and its whole path, because the index repeats the
group key in each row. A record costs 16 bytes. The constants are round figures near the 81 bytes for
each index entry in `density.md`; they bound the overhead, and do not model it.

## Where the sum is kept

| Option | Outcome |
|---|---|
| Scan the objects in each round | Rejected: no loop may read all objects. |
| A counter in the group row that starts at 0 and saturates | Rejected: old metadata is never counted, and deleting it would cancel new metadata. |
| Count all groups during the upgrade | Rejected: 50 million rows on each node, also for tenants without a quota. |
| A signed change since the upgrade, plus a baseline from the leader | Rejected: replicas applied different numbers of entries with the old build, so their changes would differ. |
| A counter with a cursor that Raft entries advance | Chosen. |

The counter covers exactly the objects below the cursor, so writes during the count are exact and no
subtraction underflows. A group that a format 3 entry creates gets no counter, whichever build applies
that entry. The quota scan proposes the count, once for each old group of a tenant with a quota. The
group row grows by about 9 bytes.

A commit that adds nothing, such as an empty commit that restarts a TTL, passes at any size.
