# ADAPTER-74: an outage after the clear of a compaction loses the history

Found by a model while writing [the undo log](session-undo-log.md). Through a session class of the application, the clear and the
append are two commits, as in 86a5a7f. If the process dies between them, or the cluster refuses both the append and the rollback,
the history is lost. The expected failure `test_outage_after_the_clear_keeps_the_history` shows the second case.

[Deferring the clear](attempt-adapter-51-write-buffer.md) has failed. A durable undo log was not tried: it needs a new stored
format, a lease that tells a dead compaction from a running one, and a recovery in every reader.
