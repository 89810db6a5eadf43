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

It is a part of the client, and needs no change of the commit. A first design sent a batch 50 ms after the previous one, which puts 2.5 tokens of 20 ms into a commit. Counting from the oldest queued record
gives 3 at the same delay, and a record after a pause still leaves at once. One commit is in flight, which gives the order without conditions.

Dropping an appender abandons its commit synchronously, so that the caller's next write cancels it. A background flush could otherwise recreate a trace that the caller has just deleted.

## Measurements

`python/benchmarks/watches.py`, with five nodes of a development build on a shared machine, tmpfs and loopback. Each figure is one run, and precedes the removal of that round.

| Figure | tiermem | Comparison |
|---|---|---|
| From an acknowledged append to a follower in another process, p50 and p99 | 0.16 and 0.54 ms | `XREAD` of one Valkey server without replicas or persistence: 0.06 and 0.23 ms |
| The same from the start of the append, p50 | 1.8 ms | 0.42 ms |
| A token at 300 streams of 50 a second, through appenders: CPU time, file bytes, network bytes | 401 us, 5.1 kB, 820 B | One commit for each: 539 us, 10.3 kB, 1,695 B |
| With a follower for each stream: CPU time; delay p50 and p99 | 571 us; 36 and 64 ms | |
| A million records of 6 bytes through one appender, and then one follower, in Python | 1.1 million a second, both | |

A third of the commits does not cost a third of the CPU time: at a lower rate, fewer commits share each message and each fsync. The phases of this run shared one cluster, so the later ones also paid for the background work of the first.

## Cost on 300 nodes

Nothing goes to the control group or the archive, and an idle follower causes no message between nodes. A delivered batch costs one local read. After a failover, each follower of the shard opens one stream, with the
backoff of any read. A client sends one probe every 3 s to each node on which it has an idle stream, and at most 10 a second with many streams.
