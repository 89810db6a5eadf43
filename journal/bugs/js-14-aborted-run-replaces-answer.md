# JS-14: the answer of an aborted run replaced a later answer

A model tester cut off a worker for 2 s. Its run was aborted, the user answered "Lisbon" at another worker, and the node continued with "Paris". `putWrites` ignored the abort, and read
its sequence number only just before the commit. A late regular write could also complete a task that the later run had left interrupted.

The claim of [JS-13](js-13-failed-run-hides-next-turn.md) fixes both, at the cost given there: the writes of the earlier run conflict, and an aborted run does not repeat them.
The test is "a late ... with the answer ... of an aborted run" in `saver-runs.test.ts`.
