# CLIENT-12: a daemonized child cannot use a client

**Found by** a model tester. After a fork, the child closed its inherited descriptors. A new client then raised `OSError`, or
drained a socket of the application that had taken the same number.

**Cause.** Tokio's signal driver keeps one socket pair for the process, and each new runtime reads it.

**Fix.** The Python package is built without Tokio's features `signal` and `process`. Only the programs enable them.

**Test.** `test_forked_child_may_close_its_inherited_descriptors`.
