# JS-39: a wrapper with a queue hides the SDK's compaction

A model tester wrapped a session in a class with a promise queue. The call stack then lacks the SDK, so its compaction is not refused, and deletes a concurrent turn. The guide had claimed a refusal.

This is [ADAPTER-92](adapter-92-outdated-cache.md): a relayed clear is the same call as a user's reset. It stays open, and the guide now warns of it. Its expected failure is "the SDK's compaction through a queue" in `session.test.ts`.
