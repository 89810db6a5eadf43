# Mechanisms of the clients

These are the internal rules and thresholds behind the manual's pages on [errors](../../docs/guide/errors.md), [Python](../../docs/guide/python.md) and [TypeScript](../../docs/guide/typescript.md).

## Retries

When a call is unanswered for 200 ms, the client asks the other replicas who leads, and resends the call only if the leader has changed or has stopped responding. To forward a call, it prefers
a node that is in contact with the leader, and it resends a call whose node has lost that contact.

A new client connects to one random endpoint, and sends it the first read at once, which that node forwards. It then connects only to the leader of each shard that it uses.
If one of those nodes fails or takes 50 ms, it tries the other endpoints or replicas.

A request ID counts for one group or namespace. A retry may be streamed or not, and the order of its names may differ.

## Idle streams

A node cannot see reads from the buffer of the client, so it waits 60 s for each MiB of a download that it has sent, from 1 to 10 minutes. Before the header of an upload, and within any request
message, it waits 60 s. An upload that exceeds a limit fails with `Unavailable`.

## Range deletions

A commit removes about 500 objects of a deleted range itself. The others slow down reads of that range until the cluster has removed them. A single commit with more than 256 ranges removes up to
500 objects of each, and about 100,000 in all.

## LangGraph.js

A checkpoint stores the new elements of arrays, the new entries of large objects, and the appended part of other values. Subgraphs and `Send`s refer to the elements of the enclosing graph.
Each position at which a list was edited or reordered adds about 25 bytes to each checkpoint.

After the ID of a deleted thread is reused, a subgraph fails if the saver cannot tell its run from one of the deleted thread. An example is a graph in a tool of an `entrypoint`, with durability `exit`.
