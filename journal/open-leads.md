# Leads that nobody has tried

Model testers and the authors of the fixes reported these from reading the code, unless a run is named.

| Section | Lead |
|---|---|
| ERASE | On a busy machine, a model tester saw `erase` miss limits of 60 s and 90 s with 90 idle shards, and a deadline of 90 s missed with 20 to 41 shards under faults. |
| SERVER | One valid commit with 8 million metadata keys takes 1.5 GiB. HTTP/2 state is bounded for each connection, not for the node. |
| SERVER | One range deletion, listing page or export page crosses all its tombstones in one step. |
| ERASE | An accepted loss may drop a trimmed payload that a rewrite has just taken out of the archive. |
| ERASE | ERASE-15 may remain if the bucket refuses both calls about versions. |
| BACKUP | BACKUP-34 may remain if the survivors give the ID of the dropped child to a new shard, or if a split of a resumed shard was dropped too. |
| BACKUP | One 507 still ends the restart hold. The hold of a restore counts from its plan, so a long load shortens it. |
| QUORUM | A late node with a replica of a dropped child may add that shard to the maps again. |
