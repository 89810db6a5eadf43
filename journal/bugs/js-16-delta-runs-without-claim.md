# JS-16: overlapping delta runs without a claim hid or mixed turns

A model tester found three runs that claimed nothing: the first run of a thread, the first run after a plain channel had become a `DeltaChannel`, and a fork. No run failed, but a turn was absent or mixed with another.

Every run now claims, as in [JS-13](js-13-failed-run-hides-next-turn.md), which gives the cost. That includes a replayed subgraph, whose first call is `list`. An overlapped run fails as soon as it has delta metadata.

- A fork claims only its checkpoint, so that forks can still run concurrently. All pending writes of a run are conditional on the owner of their checkpoint.
- After a conversion, the pending writes of a run can precede all delta metadata. An overlapped run therefore rewrites the owner of the checkpoint with its writes, which fails the delta run
  that continues it. The first delta checkpoint of a scope creates a marker, after which no overlapped run commits.
- With durability `exit`, the task ID identifies a delta write, so only the earlier run fails. With the other durabilities, two overlapping resumptions directly after a conversion can both fail.

Rejected: refusing all writes of an overlapped run to the checkpoint that it has read. Overlapping answers to an interrupt of a plain thread would no longer each store a branch.

The tests are "the later run of a ... delta thread wins", "a fork gets no delta writes" and "overlapping answers to an interrupt" in `saver-runs.test.ts`.

A node that passed its own config to `updateState` counted as a run if the graph had a config, and failed its own run. The signal of the node now identifies it; the test is "a node can update its own delta thread".
