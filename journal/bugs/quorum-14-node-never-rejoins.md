# QUORUM-14: a node whose peers were all replaced never rejoins

Two model testers found it. The node ran with a correct `--join`, but stayed `down`.

**Cause.** It fetched maps with heartbeats, and could send those only to nodes in its stored map.

**Fix.** If a configured seed answers the address exchange and is not in the map, the node compares their histories, as
for any message, and fetches the map by address.

**Test.** `node_rejoins_after_all_nodes_of_its_map_were_replaced`.

**Cost.** None known.
