# CLIENT-32: an append that was cancelled through `wait_for` followed the next one

**Found by** a model tester.

**Cause.** `Task.cancel` reaches an inner task only in the next iteration of the loop. The next commit started before that, and found no abandoned call. A `TaskGroup` does the same in every version of Python.

**Fix.** While another operation of the loop has written to the same group, or to its whole namespace, a write first yields to the loop up to eight times.

**Test.** `test_next_write_cancels_an_abandoned_one` with one and eight inner tasks. TypeScript has no cancellation of calls.

**Cost.** Up to eight iterations of the loop for concurrent writes to one group. A deeper nesting, or a task that awaits something else before it cancels its inner one, still has to be awaited.
