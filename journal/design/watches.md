# Follow, append and wait

## The problem

A reader of an agent's output could only poll. At 50 ms, a record arrived after 28 ms, and each empty poll cost the nodes 170 to 305 us. Each streamed token of 6 bytes was a
commit of its own: 258 us of CPU time and 7.6 kB of file writes at 300 streams.

## The call

| Option | Why it lost or won |
|---|---|
| A field of `Read` that waits | A node of acfe92bb would ignore it and turn the wait into a busy loop. A pipeline admits 1,024 calls, which idle followers would use up. |
| A unary long poll | The attempt loop of the client supervises each stalled call every 25 ms and probes five replicas. Each record and each timeout needs a new HTTP/2 stream. |
| An endless stream | A slow reader fills 8 MiB of the connection's window, so 128 of them would block all calls of that connection. |
| **A stream that ends after 1 MiB or 1,000 messages** | The first message ends the ordinary attempt loop. The client drains the stream into memory, and opens the next one only when the caller has taken it. |

Only the last was built. It is a new gRPC service, so an old node refuses it by itself. HTTP uses the forwarding client of its node, also on the leader, so the logic that resumes a stream exists once.

## The wake-up

The replica looks up the changed keys of each applied batch among the watched rows. That covers commits, expiries and deletions without a hook in each command, and also a commit whose caller has gone.
Without watchers it costs one uncontended lock for each batch. A group is also hidden by the deletion of its namespace, so its watcher watches that row too. That row counts the groups, so only a change
of its `created_version` wakes: otherwise each new thread of an adapter would wake all followers of its namespace.

The first response of a stream is an ordinary linearizable read, so that a deposed leader reports no false conflict. At first, each later one was too. They now read the committed state of the same node, which is at
least as new, and so save a round between the nodes.

No timer runs on the node for an idle stream. The stream ends through signals: the end of the leadership, a split, a change of the tokens in the map, and the expiry of its token. An idle client
probes its node every 3 s, so it leaves a paused leader after about 6 s at most, and a killed one at once.

## The cursor

It has a hash of the address, a hash of the cluster's identity and of the shard's latest accepted loss, the `created_version` of the trace, and the offset. Without the second hash, a restored trace that has
grown past the cursor again would look like its continuation.

## The appender

It is a part of the client, and needs no change of the commit. One commit is in flight, which gives the order without conditions. A record after a pause leaves at once.

The first design sent a batch 50 ms after its oldest record, which puts three tokens of 20 ms into a commit. That saved less than expected, because at a lower rate fewer commits share each message and each fsync.
All appenders of a process now send at the same multiples of 50 ms. A commit then has only 2.5 tokens, but the commits arrive together. Streams in separate processes do not gain from that.

Dropping an appender abandons its commit synchronously, so that the caller's next write cancels it. A background flush could otherwise recreate a trace that the caller has just deleted.

## Measurements

`python/benchmarks/watches.py`, with five nodes of a development build on a shared machine, tmpfs and loopback. Each figure is one run.

| A token at 300 streams of 50 a second, from one process | CPU time of the nodes | File bytes | Network bytes |
|---|---|---|---|
| One commit for each | 539 us | 10.3 kB | 1,695 B |
| Appenders with a timer each | 249 us | 5.0 kB | 668 B |
| Appenders with shared send times | 116 us | 2.0 kB | 528 B |
| The same with a follower for each stream, whose delay was 37 ms at p50 and 64 ms at p99 | 132 us | 1.9 kB | 555 B |

| From an append to a follower in another process | p50 and p99 after the acknowledgement | p50 after the call |
|---|---|---|
| Each response confirmed | 0.16 and 0.54 ms | 1.8 ms |
| Only the first response confirmed | 0.22 and 0.67 ms | 2.1 ms |
| `XREAD` of one Valkey server without replicas or persistence, two runs | 0.05 to 0.06 and 0.17 to 0.23 ms | 0.33 to 0.42 ms |

On loopback, the removal of the round thus showed no gain in latency. It stays for its CPU time and for real networks, where it has not been measured. Before it, 300 followers added 170 us to each token, with a timer for
each appender; now they add 16 us.

One Python process appended a million records of 6 bytes at 1.1 million a second, and followed them at the same rate.

With 10,000 idle followers, the five nodes together used 11.9% of a core, against 1.9% without them, and the client 4.2%. That has not been profiled. The client's probe, `GetRouting`, counts as demand, which keeps the
replicas of its node at their short heartbeat interval. An HTTP/2 ping would avoid that, but the followers would then wait longer for an election.

## Cost on 300 nodes

Nothing goes to the control group or the archive, and an idle follower causes no message between nodes, except that its probes keep the replicas of its node awake. A delivered batch costs one local read. After a failover, each follower of the shard opens one stream, with the
backoff of any read. A client sends one probe every 3 s to each node on which it has an idle stream, and at most 10 a second with many streams.
