# DISK-15: a frozen file system pauses a whole node

Open; no code was changed. The set-ups of the scripts of QUORUM-2 and QUORUM-63 failed in 3 of 3 runs each on ec69b736, and passed on f5579644.
Both stall one disk with `fsfreeze`, and expect that its node still answers.

During the freeze, a request thread of the node was in `io_submit`, at `percpu_rwsem_wait`. So the kernel waits for the thaw in spite of `RWF_NOWAIT`.
The node answered no HTTP request for 4 s. Without [AIO](../design/disk-path.md), it answered. For its peers this is a paused node, which the guarantees cover.

| Option | Why not |
|---|---|
| Submit writes on another thread | That is the hand-off which AIO removed from every commit. |
| Detect the freeze before each write | The freeze can begin after the check. |

`storage/frozen_file_system_pauses_node.py` shows the bug.
