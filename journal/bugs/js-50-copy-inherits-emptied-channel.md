# JS-50: with old LangGraph.js, the copy of an update ran the replaced node

**Found by** a model tester. The rest of [JS-45](js-45-update-inherits-emptied-channel.md).

**Cause.** The copy has the source `fork` and the parent of the update, so it inherited the channels that the update had changed without a new version.

**Fix.** A `fork` outside a run inherits no channel. The `fork` with which a run leaves an old checkpoint is a child of that checkpoint, and still inherits.

**Test.** "the source fork inherits no emptied channel" in `saver.test.ts`.

**Cost.** A copy serializes all its channels.
