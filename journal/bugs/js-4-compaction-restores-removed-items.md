# JS-4: a compaction restored cleared items

`TiermemCompactionSession` gave each run the ownership of the history. After a clear or a pop during the model call, the automatic compaction summarized the provider's copy of the
conversation by its response ID, and so stored the removed items again. The SDK's own session skips that compaction.

An ownership now lists the newest item of each read and append of its run, and is valid while all of them remain. The test is "an automatic compaction does not restore" in `session.test.ts`.
