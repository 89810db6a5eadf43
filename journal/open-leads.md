# Leads that nobody has tried

Model testers and the authors of the fixes reported these from reading the code, unless a run is named.

| Section | Lead |
|---|---|
| QUORUM | `prepare_removal` may discard the keys of a child that the map of the node lacks, which leaves one empty voter. |
| ERASE | `erase --max-wait 60s` timed out under load in a debug build, also without faults. |
| SPACE | One stuck evacuation may keep others from being admitted. A write-back does not pin its copies. |
| SERVER | One valid commit with 8 million metadata keys takes 1.5 GiB. HTTP/2 state is bounded for each connection, not for the node. |
| SERVER | One range deletion, listing page or export page crosses all its tombstones in one step. |
| STATUS | `healthy` may be true while a learner that holds copies is dead. |
| CLIENT | A pipe at 500 B/s once made `tiermem put` fail after 600 s, because it sends whole chunks of 1 MiB. |
| CLIENT | A Rust client that alternated between two runtimes once took 8 s for each call. |

No history has been recorded under network delay.
