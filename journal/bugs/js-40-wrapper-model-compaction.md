# JS-40: a model's compaction through a wrapper deletes a turn

A model tester wrapped a session in a class with only the five methods of `Session`. The runner then stores a compaction item with `clearSession` and `addItems`, which deletes a concurrent turn and restores a cleared history.

This is [ADAPTER-92](adapter-92-outdated-cache.md) too, and stays open. More names in the search of the call stack were rejected, because a queue or a minifier defeats it.
The guide names what a wrapper must forward. In `session.test.ts`, the tests of the "complete wrapper" pass, and those of the "wrapper with only the methods of Session" are expected failures.
