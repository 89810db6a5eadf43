# Mechanisms of moves and copies

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/copies.md).

- A node refuses the nodes of another copy or restore. If one of them has the address of a member, `status` shows `foreign_node`.
- A node that is empty, or was down during a move, joins a copy only if more than half of the other nodes in its `--join` answer from that copy.
- A new client calls a copy only if more than half of its endpoints belong to it.
- A running client follows a move if the nodes keep their directories and exchange their addresses. It also follows if the node at one of its
  endpoints keeps its address and directory.
- Otherwise, a running client enters no copy, and if only a copy answers, it gets the same status as a new client. It changes to another
  cluster only if most of the nodes that it knows answer from there, or if most of its endpoints do and no known node answers from its own cluster.
- While the original is stopped, `declare-lost --accept-data-loss` in an identical snapshot makes the snapshot the owner of the archive.
