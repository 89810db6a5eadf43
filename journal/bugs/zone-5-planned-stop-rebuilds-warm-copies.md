# ZONE-5: `--defer-repairs` does not defer the rebuild of warm copies

**Found** by a model tester (`deferred_repair_copies_data_of_stopped_nodes`).

**Cause.** Every down node counted as unresponsive, also during a planned stop.

**Fix.** Such a node counts only as unreachable, so just the payloads with a single readable copy and no archive copy get another.

**Test.** `planned_stop_defers_the_rebuild_of_warm_copies`.

**Cost.** Its warm payloads are read from the archive during the stop.
