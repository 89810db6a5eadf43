# CLIENT-31: a cancelled append followed the next one, without an `await` or after `close`

**Found by** a model tester, as a remainder of CLIENT-25 in Python.

**Cause.** `Task.cancel` reached the native call only in the next iteration of the event loop, when the next commit had found no abandoned call. `close` dropped the list of abandoned calls with the Rust client.

**Fix.** The future that the task awaits cancels the native call in its own `cancel`. `close` replaces the Rust client with an unconnected one that shares the list.

**Test.** `test_next_write_cancels_an_abandoned_one`.

**Cost.** None was measured.
