# JS-11: a late checkpoint of an aborted run hid the next turn

An aborted `invoke` rejects before its checkpoints are stored. The checkpoint that is stored last becomes the latest, so one that arrived after the next turn removed that turn from the state.

A checkpoint of an aborted run now becomes the latest only if it is a child of the latest one, or has a greater ID. The test is "a late checkpoint of an aborted run" in `saver-runs.test.ts`.
