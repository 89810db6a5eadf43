# Connection limits

## Problem

More client connections than file descriptors made every node exit: tonic ends its accept loop at `EMFILE`.
Ignoring that error is not enough, because the index and the log then fail to open their files.

## Options

| Option | Assessment |
|---|---|
| Stop accepting at a limit | Idle sockets lock out new clients and operators. |
| Close connections after an idle timeout | Adds reconnections while descriptors are plentiful, and does not bound a burst. |
| Evict idle connections only at the limit | Chosen, for all four listeners. |

Connections that never authenticated go first, then the least recently used. A connection is safe for 1 s
after its start or its last call, because a burst of new clients would otherwise evict each other's handshakes.
One scan evicts a 64th of the limit, so no ordered list has to be updated on the data path.

The pipeline stream of a client stays open while idle, so its calls count, not the stream. Data calls may keep
only 15 of 16 connections active. That leaves a connection to evict, and lets the node refuse with a gRPC error
that names the limit, instead of a reset.

A node reserves three quarters of its descriptors, and at most 16,384, for files, peers, forwarding and the
archive. A limit of 65,536 therefore admits 49,152 clients.

An idle HTTP/2 connection without TLS or an open stream takes 34 KiB of resident memory, measured over 3,000
connections to a debug build. That extrapolates to 1.3 GiB for 40,000 clients, so a node admits at most 65,536.

## When descriptors run out anyway

The first fix classified `EMFILE` like a full disk, which is retried. A test that leaves 0 to 7 descriptors free
showed that this was wrong twice:

| Operation | Finding | Change |
|---|---|---|
| Index read | It opens no file, because each table keeps its descriptor. | None |
| Index flush | lsm-tree can fail after it has replaced the manifest pointer. The cleanup then deleted a table that this manifest names, and the index no longer opened. | The cleanup first restores the pointer, and deletes nothing if it cannot. |
| Log rotation and purge | raft-engine discards the error number, so the error was fatal. It also unwraps the `open` of its directory. | Its file system waits until 16 descriptors are free. |

One race remained: the engine panics if other threads take all those descriptors between the creation of a log
file and the sync of its directory. A test that lowers the limit to 0 as soon as the file appears hit it at once.

| Option | Decision |
|---|---|
| Release a reserved descriptor just before that `open` | No. Another thread can take it too. |
| Give the log's threads their own descriptor table | No. It needs unsafe code, and other threads read the same files. |
| Repeat the write on the same engine | No. After a panic in a purge, appends would continue in a file that is no longer the last, where recovery refuses a torn write. |
| Recognize the panic, and open the engine again | Chosen. It is the recovery after a crash of the process, and the rotation precedes the append, so the failed batch is not in the files. |

The same panic during a recovery counted as corruption, which would have set the log aside. It is now `Full` too.
