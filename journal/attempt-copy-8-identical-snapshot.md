# COPY-8: a node of an identical snapshot is accepted

Open. No fix has been built. Both cases need a step that the manual forbids.

## The snapshot was killed before its start was confirmed

`known_issues.rs` in the scenarios of copies shows it as an expected failure: a deletion in the snapshot reaches the original.

Shards accept writes before any disk records the start, because they must not depend on the control group. Two fixes remain to try:

- After a start of all nodes, hold the data shards until the start is confirmed, or for at most some seconds. That adds about a second
  to each such start, and leaves the case in which the control group is down.
- Each node stores its own boot IDs, and flushes the boot ID of a peer before it processes its messages. A node whose stored IDs three
  peers deny has run in a copy. That needs no control group, but an index flush for each restart of a peer, also on a full disk.

## The snapshot has the `--join` of its original

A block-level snapshot of a stopped node at a new address has the inputs of that disk after a move, which needs no option.
Only `--moved-from` for every change of address would separate the two, and that breaks the documented move. Adding the device
IDs to the `inode` file would narrow the case to snapshots that keep those.
