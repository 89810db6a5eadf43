# Review of the bugs for which the journal finds no fix

A model checked each argument at 1ef33200, and looked for a small fix or a refusal that keeps programs of the released documents working. It found none. A run below shows only that the bug still exists.
The verdicts come from reading.

| Bug | Verdict | Ran |
|---|---|---|
| ADAPTER-92 | Holds. The session receives the calls of a user's reset, and a clear must be durable and erasable. Keeping the cleared items until the next append would break that for every program. | Its expected failure in Python; nothing in TypeScript |
| ADAPTER-132 | Holds for another process. **Too strong within one process:** the search of the heap could also refuse if any `EncryptedSession` has the same session ID, which would catch the expected failure. That is a guess. It would refuse a plain session with that ID in another namespace, which may call `replace_items`, and would miss a wrapper that has been dropped. | Its expected failure |
| ADAPTER-139 | Holds for past repairs, and for those of released builds. **Too strong for later ones:** a new build could record a repair outside the log entry, and new ledger entries could have the cluster version. That covers only a lossy repair by the new build before `upgrade finalize`, and needs a new stored record at a version whose formats are fixed. The source keeps the data. | Its expected failure, with SQLite |
| ADAPTER-136 | Holds. `append` gets equal arguments for a retry and for a second entry. Merging equal adjacent batches would drop entries that the SDK requires to be stored. | Its expected failure |
| ADAPTER-39 | Holds. The source has no run ID, and a refusal would apply to every unknown run ID in the namespace. | Its expected failure and `test_source_has_no_trace_of_a_run_that_only_answered`, with SQLite |
| ADAPTER-117 | Holds. The loop of LangGraph submits the put with `copy_checkpoint`, which copies only the dictionaries. Only a patch of LangGraph, or a read of its frames, would get the values earlier. | Its expected failure |
| CLIENT-25 | Holds. The confirmation that fixes large streams in ADAPTER-135 needs a caller that answers it. A request ID bounds the delay by 15 minutes, but orders nothing. | Its expected failure |
| NETWORK-5 | Holds. The changed request is a valid request. | `stress/changed_byte_without_digest_is_stored` |
| BACKUP-36 | Holds. One recorded run gave the archive of a cluster with one service. Refusing an archive without a claim would catch other runs, but also complete backups. | Nothing |
| COPY-9 | Holds. A copy changes no input of the original, which must erase. | Nothing |
| QUORUM-36 | Holds. The survivors and the archive have the state of a real loss. | Nothing |
| QUORUM-37 | Holds if the five nodes cannot reach the archive, or if it is rolled back too. **A partial fix exists,** as its entry says: they could ask the archive, and resume without an answer. The documented conditions do not exclude a reachable archive. It needs a record of each change of voters there, and a wait in each restart of all voters, so it is neither small nor free of risk for every power cut. | Nothing |
