# JS-41: a decorator of `addItems` dropped the run context

**Found by** a model tester. A subclass replaced `this.addItems` in its constructor by a function that called the bound original with one argument. A compaction item then restored a cleared history.

**Cause.** The bound original was already a wrapper that records the context, and it replaced the context of the outer wrapper by `undefined`. A decorated object of the class itself had no wrappers.

**Fix.** A wrapper without a context inherits that of an enclosing call of the same method. The own methods of a plain `TiermemSession` are wrapped too.

**Tests.** "subclass with decorators" and "decorated object" in `session.test.ts`.

**Cost.** None for an object without decorators.
