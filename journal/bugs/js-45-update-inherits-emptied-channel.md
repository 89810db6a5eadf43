# JS-45: with old LangGraph.js, a node ran after `updateState` had replaced its result

**Found by** a model tester.

**Cause.** Those versions empty the trigger of the node without a new version, so the checkpoint inherited it from its parent.

**Fix.** A checkpoint with the source `update` inherits no channel.

**Test.** "the source update inherits no emptied channel" in `saver.test.ts`.

**Cost.** None. Delta channels are replayed from the snapshot of an ancestor.
