# CLIENT-13: `get --output` succeeds although its named pipe was closed

**Found by** a model tester, as a regression of the fix of CLIENT-10.

**Cause.** Any broken pipe counted as a closed standard output.

**Fix.** Only the file that is the standard output counts so.

**Test.** `test_get_to_a_closed_named_pipe_fails`.
