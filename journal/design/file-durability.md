# Files that a power loss could undo

## The problem

A power cut within 15 s of a node's first start made the scrub discard the node's index and log later,
on 8 of 8 nodes. The chain, from a system call trace and the source of raft-engine 0.4.2:

1. The engine creates `0000000000000001.rewrite`, writes its header and syncs neither the file nor the
   directory. It syncs both when it rotates a file, but not for the first one.
2. After the cut, recovery finds an empty or zero-filled file. It tolerates that, and writes a new header
   of *version 1*, the default of its format type, instead of the configured version 2.
3. The scrub knew only version 2, and reported a valid file as corrupt.

So nothing was damaged. The scrub caused the loss.

## Options

| Option | Result |
|---|---|
| Only sync after the engine has opened | Leaves a window between the write and the sync, and every directory that already has a version 1 file |
| Also repair the header before the engine opens | Impossible once the engine has appended to a version 1 file: the header is 8 bytes shorter, and the checksums differ |
| Sync, and teach the scrub version 1 (chosen) | Covers an empty, zero-filled, partial and already recovered header, in both queues |

The last option opened a hole. The same recovery path silently empties a rewrite file whose header is
damaged although it holds live entries, and the scrub had caught that only by accident, through the
version 1 header. A check before the engine opens now refuses batches behind an invalid header, and
leaves the file as it is.

## The audit

`durability::every_file_and_directory_is_synced` runs `tiermem up` and the commands that write files under
`strace`, and replays the trace: a write is pending until an fsync of its file, and a creation, rename or
deletion until an fsync of its directory. It looks while the servers run, because a clean exit syncs the
header and hides the fault.

| Not synced | Consequence of a power loss | Found by |
|---|---|---|
| Header of the first rewrite file | As above | Trace |
| The entries of `log/`, until the first rotation | A file system may drop a log file with acknowledged entries | Trace |
| New data directory of `up` or `node run`, and its new ancestors | The whole directory may be missing | Trace |
| New directory of credentials or of an export | The same, after the command has reported success | Reading |
| `get --output`: content before the rename | An empty file replaces the previous one | Reading |
| `token create --output` | The only copy of a token is lost | Reading |
| Deletion of index tables and of `quarantine/` by an erasure | Erased names return | Reading |
| Target directory of the renames into the quarantine | The evidence is lost | Reading |

lsm-tree's tables and manifests, segments, the identity files and the bundled archive were in order. Four
copies of "write, sync, rename, sync" and two of "create the ancestors" became `durable_fs`.

The audit proves that each sync happens, and that no file is renamed before its content is synced. It does
not prove that a sync precedes the reply that depends on it, and its run sets no corrupt metadata aside.
