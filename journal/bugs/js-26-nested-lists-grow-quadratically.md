# JS-26: threads with nested lists grew quadratically

**Found by** a model tester.

**Cause.** An element of a list was never divided, and an object with lists of small values was cut at fixed offsets, which each insertion shifted.

**Fix.** An array of over 16 elements gets its own leaf and log, if it is at most four levels below arrays and objects with at most 16 children. The stored kinds of trees are unchanged.

**Test.** "two lists of short strings" and "a list in an element of a list" in `saver.test.ts`.

**Cost.** Such a value has more leaves in each record, and an element that changes its index is stored again. A list that grows deeper down, in a larger container or in a class instance is still stored again with its element. Content-defined chunks were rejected, because each insertion would add a run to all later records.
