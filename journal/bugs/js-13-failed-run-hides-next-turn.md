# JS-13: a failed run hid the next turn

A model tester found it with an outage slightly longer than the timeout. `invoke` rejects at the first failed `putWrites`, while its chain of `put` calls continues.
The saver treated only an aborted run as ended. Each late `put` was retried against the new head and became the latest, so the next confirmed turn was absent from the state.

Each run now claims its scope in its first read, and each of its commits is conditional on that claim ([`runs.ts`](../../typescript/src/langgraph/runs.ts)). After a conflict, a run without
delta channels continues as an overlapped run, and stores its own branch. A run that has failed or was aborted commits only while no other run has overlapped it, and stores a checkpoint
only on the head that it has seen, which covers `updateState`. A subgraph also counts as aborted if its root is.

A claim first requires the head and the pending writes that were read. After a conflict it requires only the owner and then reads again, so that a busy run cannot starve it.

Rejected: conditions on the head and on the length of the pending writes, without a claim. A commit that was sent before the failure could still land between the read of the next
run and its first write, and complete a task that this run leaves interrupted. The parallel writes of one run would also conflict with each other.

**Cost:** one more commit, before the first node, for each invocation of a graph or subgraph without delta channels. A turn with one node takes six commits instead of five.
The stored format stays `js-1`. A worker with the previous package takes any owner for a sign of delta channels, so its overlapping runs fail with `ConflictError` in a thread that this package has run.

The tests are "a late checkpoint of a failed run" and "a busy run does not starve" in `saver-runs.test.ts`. Two tests changed: the count of commits in `saver.test.ts` is 60 instead of 50,
and "a late checkpoint of an aborted run" now also expects `ConflictError` from the late `put`, which used to store a branch.
