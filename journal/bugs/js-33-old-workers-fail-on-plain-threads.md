# JS-33: overlapping runs of old workers failed in a plain thread

A model tester mixed workers of 95fe88a6 with new ones. Since [JS-13](js-13-failed-run-hides-next-turn.md), each run wrote `o/SCOPE/`, which the old package takes as the mark of a delta thread.

The claim of each run is now `r/SCOPE/`, which the old package ignores. A run writes `o/SCOPE/` as well only where the old package would, and its commits are conditional on both.
That costs one more name in a read and in a commit. A failed run of an old worker has the faults of its release again, such as JS-13.

The tests are "the owner object of earlier releases" in `saver-runs.test.ts`. The script needs the old package.
