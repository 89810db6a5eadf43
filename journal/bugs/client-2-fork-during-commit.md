# CLIENT-2: a child that is forked during a commit deadlocks

**Found by** a model tester. The first call of the child waited in a futex for ever.

**Cause.** Values from 16 KiB were shared with native threads. Releasing one without the GIL takes a global lock of pyo3, and a
fork at that moment leaves it locked in the child.

**Fix.** Every value is copied under the GIL, so no native thread holds a Python object.

**Second cause.** With that fix alone, the script still had a child hang after about 250 forks, now with all threads parked. Tokio and
the client used `parking_lot`, whose waiting threads are in one global table. The child inherits the entries of threads that it does
not have, which fits the lost wake-up. The package now uses only the locks of the standard library, and the script passes.

**Cost.** One copy of each large `bytes` value, in time and in memory. A file is still streamed.

**Test.** `test_running_commit_holds_no_python_object` for the first cause, and `test_package_uses_no_global_state_of_tokio` for the second.
