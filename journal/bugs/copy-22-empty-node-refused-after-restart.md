# COPY-22: an empty node at a new address is refused after an early restart

- **Fixed.** f5579644 admits that node. `operations/empty_node_is_refused_after_early_restart` fails on f7b8069a, and passes on the release and with `--control`.
- **Cause:** `is_empty` describes the directory at the start of the process. The first start creates the index, so the second one counts as a copy.
- **Effect:** A refusal, whose log line names the `--moved-from` to pass. If the node is a control voter at a start of all nodes, all shards wait until then.
- **Rejected fix:** Store the address at which the directory was empty, until the node is registered. That is a new stored record, which a rollback must not leave stale.
  A check for a stored map would miss a node that has fetched the map without a control quorum.
- **Fix:** A directory is a copy only if it has been a member elsewhere, which two existing records show. The file `peers` is now first written when the map has the address
  of the node. The stored fingerprint reveals a copy whose `peers` was deleted (`copied_directory_without_peer_addresses_is_refused`). No format changes.
- **Cost:** A directory that lacks both records counts as empty, even with an index. That is a copy without `peers` whose index is corrupt or of format 3, or a snapshot from the
  first second of a directory that has joined.
- **Founders:** That second made `copied_directory_replaces_a_stopped_node_only_with_moved_from` fail in 3 of 6 runs. A founder stores the genesis before it is a member, so that
  row now counts as a third record.
- **Not covered:** If the first start ran f5579644 and fetched a map, it has written `peers`, and the node needs `--moved-from`.
