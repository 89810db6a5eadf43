# Concurrent moves of one group share a migration

`lone_conditional_writer_never_conflicts_during_migrations` failed with 19 of 20 moves after the changes of the archive rules. A trace showed that
no move had failed. Calls queued while the leader restarted, each move to the archive then repeated the whole migration, in about 1.4 s, and
the last ended 0.6 s after the writer. The test was not changed.

| Build | Failing seed offsets |
|---|---|
| Before the rules (f37acf34) | 1 of 24 |
| With them | 3 of 24 |
| A migration also completes the calls that arrived before its own call | 3 of 48 |
| It completes all calls that precede its plan, with the latest request time (chosen) | 0 of 48 |

The first attempt probably gained little because the call that gets the group is arbitrary, and often an early one.
