# CLIENT-2: a child that is forked during a commit deadlocks

**Found by** a model tester. The first call of the child waited in a futex for ever.

**Cause.** Values from 16 KiB were shared with native threads. Releasing one without the GIL takes a global lock of pyo3, and a
fork at that moment leaves it locked in the child.

**Fix.** Every value is copied under the GIL, so no native thread holds a Python object.

**Cost.** One copy of each large `bytes` value, in time and in memory. A file is still streamed.

**Test.** `test_running_commit_holds_no_python_object`.
