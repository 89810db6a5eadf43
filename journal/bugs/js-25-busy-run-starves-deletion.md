# JS-25: a busy run starved deleteThread

A model tester deleted a thread whose run committed a step each millisecond. The deletion is conditional on the group version, which each of these commits changed, so it waited until the run had ended.

After a first conflict, the deletion now rewrites the fence, which stops all runs of the thread. That costs one more commit. The test is "a busy run does not starve" in `saver-runs.test.ts`.
