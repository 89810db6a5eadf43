# ERASE-56: `erase` printed `erased` if a node of cluster version 6 served it

**Found by** a model tester (`operations/erase_through_old_node_omits_boundary_warning`).

**Cause.** Such a node checks no shard boundary, and the client took its empty lists for a check without a finding.

**Fix.** A node sets `EraseResponse.reports_boundaries`. Without it, the Rust client fetches the routing, and lists each boundary inside a namespace as unchecked. The command line, Python and TypeScript use that client.

**Test.** `boundary_inside_a_namespace_is_unchecked_if_the_node_has_no_check`.

**Cost.** One more call at the end of an erasure through an old node.
