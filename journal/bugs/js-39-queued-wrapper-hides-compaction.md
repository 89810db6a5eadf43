# JS-39: a wrapper with a queue hid the SDK's compaction

**Found by** a model tester, who wrapped a session in a class with a promise queue. The SDK's compaction session was not refused, and deleted a concurrent turn.

**Cause.** The call stack lacks the SDK.

**Fix, cost and remainder.** Those of [JS-40](js-40-wrapper-model-compaction.md). The SDK can summarize a cache from a much earlier call, so each change by another writer counts until the next clear.

**Tests.** "the SDK's compaction session in a wrapper with a queue ..." and "the cache that the SDK has from ..." in `session.test.ts`.
