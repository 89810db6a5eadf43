# Leads that nobody has tried

Model testers and the authors of the fixes reported these from reading the code, unless a run is named.

| Section | Lead |
|---|---|
| QUORUM | `prepare_removal` may discard the keys of a child that the map of the node lacks, which leaves one empty voter. A simulated partition did not show it; the heartbeats of that node have yet to be delayed. |
| ERASE | On a busy machine, a model tester saw `erase` miss limits of 60 s and 90 s with 90 idle shards, and a deadline of 90 s missed with 20 to 41 shards under faults. |
| SERVER | One valid commit with 8 million metadata keys takes 1.5 GiB. HTTP/2 state is bounded for each connection, not for the node. |
| SERVER | One range deletion, listing page or export page crosses all its tombstones in one step. |
| STATUS | `healthy` may be true while a learner that holds copies is dead. |
| ERASE | An accepted loss may drop a trimmed payload that a rewrite has just taken out of the archive. |
| QUORUM | Once, `upgrade finalize` was refused for a lost node just after `status` was healthy. |
| QUORUM | QUORUM-50 may remain if the archive is full, and QUORUM-52 with three survivors, of which one is paused and two are rolled back. |
| ERASE | ERASE-15 may remain if the bucket refuses both calls about versions. |
| QUORUM | In one of two runs at cluster version 4, the cluster was not healthy 120 s after an accepted loss and three joins. |
| ARCHIVE | With two services at 3 s of latency, `backup --timeout 120s` had not finished after 170 s in one run. |
| BACKUP | BACKUP-34 may remain if the survivors give the ID of the dropped child to a new shard, or if a split of a resumed shard was dropped too. |
| ERASE | An export that is read slowly keeps a snapshot of the index, for which erasure may wait without a limit. |
| BACKUP | One 507 still ends the restart hold. The hold of a restore counts from its plan, so a long load shortens it. |
