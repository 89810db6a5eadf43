# ADAPTER-149: a dropped batch hid the turns before it

**Found by** a model tester. After an outage in which the Claude SDK had dropped turn 2, its readers and forks had only turn 3.

**Cause.** They follow `parentUuid`, and stop at a missing parent.

**Fix.** `load` gives such an entry the preceding entry of its chain as its parent. The stored entry is unchanged, so a later import restores the real parent. To keep the failed batch for the next append would apply a write after an error that promises no effect, and would not outlast the process.

**Tests.** `test_entry_after_a_dropped_batch_continues_the_chain`.

**Cost.** If the dropped batch had started another branch, the link is to the last stored one.
