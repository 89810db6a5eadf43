# JS-28: the twentieth queued write failed only after twenty timeouts

A model tester started 20 puts to one namespace of the store in an outage. The adapters queue the writes of a client to one group, and each write had its own timeout from the end of the previous one.

When a write times out, all that were queued before its start now fail with `UnavailableError`, and are not sent. In an outage, a call therefore ends within three timeouts.
A deadline for each call was rejected, because it would fail the end of a long queue that makes progress. After a short outage, queued writes that would have succeeded can now fail.

The test is "queued puts do not each wait for a timeout" in `store.test.ts`.
