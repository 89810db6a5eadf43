# JS-37: a subclass lost the check of a model's compaction item

A model tester overrode `addItems(items)`, the signature of 95fe88a6. That dropped the context of the run, and the compaction item was appended without the check of JS-31.

The constructor of a subclass now wraps its methods, which keep the context in an `AsyncLocalStorage` ([`run-context.ts`](../../typescript/src/openai-agents/run-context.ts)). Overrides still get all items.
A read with a limit counts as a view that starts at its first item. An override that is a class field is wrapped when the runner reads `acceptsRunContext`; a microtask was too late for the first read.
A method that is assigned to an instance of `TiermemSession` itself must pass the context on.

The tests are "a model's compaction item in a subclass" and "a compaction item passes through an override" in `session.test.ts`.
