# SERVER-12: overlapping range reads over tombstones blocked a node

Found by a model tester.

20 reads with 10,000 equal ranges over 50,000 tombstones made another tenant's commits fail for up to 56 s.

The cause, fix, tests and cost are in [SERVER-10](server-10-read-over-tombstones.md): a step of the planner did not
count tombstones. It now does, and a read skips the ranges that it has found empty.
