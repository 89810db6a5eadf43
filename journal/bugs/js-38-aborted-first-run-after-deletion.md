# JS-38: an aborted first run stored its input after a deletion

A model tester delayed the claim of a thread's first run, aborted the run, and deleted the thread. The deletion of an absent group changes nothing, so the claim succeeded, and the run stored its input.

The run now checks its signal again after the claim, at no cost. The group can remain with its fence and its owner, which hold no data of the run.

The test is "a first run that is aborted during its claim" in `saver-runs.test.ts`.
