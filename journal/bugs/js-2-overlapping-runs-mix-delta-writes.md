# JS-2: overlapping runs mixed the writes of a delta channel

A `DeltaChannel` is rebuilt from the pending writes of all ancestors, so two runs that write to one checkpoint change each other's history. A run returned `aAcC`,
and the thread then read `aAbcCB`. The delayed write of a failed run did the same. The cause is LangGraph's model, but the manual allows processes to share a thread.

A run that continues the latest checkpoint of such a thread now first becomes the owner of its scope, with a commit that is conditional on what it has read. Each commit of a run
is conditional on the owner. That costs one commit for each turn, and only in threads with delta channels. Folding it into the first write would save it, but a run issues its
first checkpoint and its first writes concurrently. The tests are in `saver-runs.test.ts`.
