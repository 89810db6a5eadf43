# MCP-9: an update removed the TTL of a memory

- **Cause:** A put replaces the TTL of its object, and `save_memory` passed none. A memory that another client had stored with a TTL then never expired.
- **Fix:** An update passes the TTL that it has read, which restarts it.
- **Test:** `test_update_keeps_the_ttl`.
- **Limit:** `ttls` of a commit keeps the version of an object, so an update that overlaps it stores the earlier TTL.
