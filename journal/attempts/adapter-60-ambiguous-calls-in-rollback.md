# ADAPTER-60: a rollback cannot identify the caller of some writes

Found by a model while fixing ADAPTER-51 and 59. In both cases the session keeps too many items, because the alternative can lose the history.

- If `clear_session` fails after a concurrent clear, the rollback restores the history. ADAPTER-59 fixes that only for a subclass and another
  instance in the process. A clear below a wrapper class, through the same instance or in another process may be the compaction's own.
- An append of copies of the output that starts after the failure is stored beside the history. Refusing every append in that context
  would also refuse a rollback that runs in a worker task which the replacement has started.

The expected failures are `test_rollback_keeps_a_concurrent_clear[False]` and `test_copy_of_the_output_is_refused_after_the_rollback`.
The cases of the same instance and of another process are from the code.

## With the undo log

A late copy of the entire output is now refused, and its test is a plain one. A transformed or partial copy still stays. A
concurrent clear or pop during the replacement remains ambiguous, as [the undo log](../design/session-undo-log.md) explains, and can also be
followed by the output. `test_replacement_keeps_a_concurrent_deletion_of_the_group` is a further expected failure.
