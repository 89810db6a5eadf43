# JS-30: three wrong answers that had shown once

A model tester saw each in one run. The new tests reproduce all three.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Two iterations of a download each got a part of the value. | Both took chunks from one stream. | The second one throws `InvalidArgumentError`. | "a second iteration takes no chunk" in `client.test.ts` |
| A consumed `Readable` or web stream was stored as empty. | It ends without an error. | It is refused; see [JS-17](js-17-second-stream-truncated.md). | "a stream that other code has consumed" in `client.test.ts` |
| With LangGraph.js 1.3, `updateState` dropped the writes of finished tasks. | It applies them without new channel versions, so the checkpoint inherited the old values. | A checkpoint with the source `update` stores all its values, which still share their items with the parent. | "an update stores a changed value whose version is old" in `saver.test.ts` |

A generator that other code has exhausted cannot be told from an empty one. With LangGraph.js 1.0, runs that reused one `metadata` object shared their state in the saver; the signal of a run now identifies it.
