# COPY-22: an empty node at a new address is refused after an early restart

- **Open.** f5579644 admits that node. `operations/empty_node_is_refused_after_early_restart` fails on f7b8069a, and passes on the release and with `--control`.
- **Cause:** `is_empty` describes the directory at the start of the process. The first start creates the index, so the second one counts as a copy.
- **Effect:** A refusal, whose log line names the `--moved-from` to pass. If the node is a control voter at a start of all nodes, all shards wait until then.
- **Possible fix:** Store the address at which the directory was empty, until the node is registered. That is a new stored record, which a rollback must not leave stale.
  A check for a stored map would miss a node that has fetched the map without a control quorum.
