# JS-32: turns that shared a signal counted as one run

A model tester streamed `prepare.pipe(graph)` with the shutdown signal of a worker. Later turns failed with `ConflictError` after a deletion or a turn of another worker, and overlapping delta turns hid one another.
It was a regression of [JS-13](js-13-failed-run-hides-next-turn.md), which identified a run by its signal. Only `Pregel.stream` creates a new signal, and a sequence does not call it.

A run is now identified by its `metadata` and its signal together, at no cost. The tests are "turns of a chain that share a signal" in `saver-runs.test.ts`.
