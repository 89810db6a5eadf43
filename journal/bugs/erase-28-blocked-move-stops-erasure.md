# ERASE-28: a replica move that cannot finish stops all erasure of its shard

**Found by** a model tester. After the replacement of a node during an archive outage, a deleted value stayed in the segments of three
healthy nodes. After an accepted loss of payloads, `erase` of another namespace did not complete. It never confirmed falsely.

**Cause.** `compact_segments` postponed every evacuation, also those of erasure, while a move was open and any file awaited repair.
If a lost copy has no readable source, that state does not end.

**Fix.** The postponement ends after `MOVE_WAIT_TIMEOUT` (10 s). It applies again once a compaction has found no move.

**Test.** `blocked_replica_move_does_not_stop_the_erasure_of_segments` failed without the fix.

**Cost.** A move that takes longer than 10 s may fence a compaction and copy its payloads again. So may the next move, if no compaction ran in between.

**Unchanged.** An upload backlog also postpones evacuations, but that flag is cleared after each placement pass.
