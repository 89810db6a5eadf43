# ADAPTER-155: a late first write survived the deletion of absent data

**Found by** a model tester. The first write of a session, thread or item timed out, or its worker was killed. A deletion succeeded, and the write then arrived and stayed.

**Cause.** The four Python adapters, and the TypeScript session and store, sent no commit if they read an absence. So nothing cancelled the abandoned call or entered the deletion filter of ADAPTER-135.

**Fix.** They send the deletion with the condition of version 0, and repeat it after a conflict.

**Tests.** `test_deletion_of_absent_data_is_a_conditional_commit`, and the cases with absent data in `typescript/tests/late-commits.test.ts`, which withhold a real commit.

**Cost.** The deletion of absent data is a write: it needs a quorum and write access, and that of an absent item advances the version of an existing group. The protection needs cluster version 7.
