# SEARCH-5: searches of archived groups block those of local groups

The guarantees say that reads of local data continue while the archive is down. The closing check found that searches do not.

Five nodes of c8bf7d13 had a killed or paused archive service. Each of several clients kept requesting one archived group, while another client of the same tenant used groups on NVMe.

| Waiting clients | Local reads and commits | Local searches |
|---|---|---|
| 100 or 300 that read | At most 31 ms | At most 37 ms |
| 30 that search | At most 28 ms | At most 28 ms |
| 100 or 300 that search | At most 56 ms | Some wait for over 9 s, or fail as overloaded (`call_memory`). |

A search reserves at least 1 MiB of `call_memory` at its start, and keeps it while it waits for the archive. The threshold matches the smallest share of a tenant, which is 16 MiB on each node.
No fix has been tried. One would release the reservation for the duration of an archive read.
