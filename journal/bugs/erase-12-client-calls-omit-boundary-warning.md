# ERASE-12: the Python and TypeScript calls did not report a name in a shard boundary

**Found by** a review of the fix for the command line. [The leak itself](../attempts/erase-12-boundaries.md) stays open.

**Cause.** Both bindings returned only `lost_nodes` of the response.

**Fix.** The Rust client formats the warning of the command line, for retained and for unchecked boundaries. Python issues it as a `RuntimeWarning`, and TypeScript as a process warning. HTTP and MCP have no erasure.

**Tests.** `test_erase_warns_of_a_name_in_a_shard_boundary`, and the end of "with TLS, a token is limited ..." in `client.test.ts`.

**Cost.** None. The calls do not fail, as `tiermem erase` without an address does not: the boundary may be one that an operator has typed.
