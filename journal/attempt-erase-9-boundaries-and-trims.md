# ERASE-9: boundaries and trimmed records keep erased text

This bug is open. The designs below were examined, and none was built.

| Part | Why it remains | What a fix needs |
|---|---|---|
| A shard boundary keeps a prefix of a group name | Every key between two names has their common prefix; see [Boundaries](erasure.md#boundaries). | Once the groups beside a boundary are erased, a shorter key divides the remaining ones equally. Replacing it hands an empty range from one shard to another, so it needs a protocol across two logs and the map. Lineages, releases and backups also store ranges. |
| A trimmed record shares a payload with a remaining one | A payload is immutable, and migrations copy it whole under one ID and checksum. | The erasure pass would find the first chunk of each trimmed trace, write the remaining bytes as a new payload, and swap it in with a new command that changes no version. Running reads, exports and quotas would have to follow that swap. |
