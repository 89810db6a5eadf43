# The contradictions of the manual

The lists of promises name 21 contradictions of the server and 17 of the clients. The numbers are their positions in those lists.

| Resolution | Server | Clients |
|---|---|---|
| The code was wrong, and is fixed | 14 (ERASE-51) | |
| The code breaks the stronger statement, which stays; the bug is a known issue | 1 (PLACEMENT-22), 3 (QUORUM-37, COPY-9, COPY-10), 4 (SPACE-7), 15 (QUORUM-84) | 1 (ADAPTER-136), 2 (ADAPTER-92), 3 (ADAPTER-39), 4 (PLACEMENT-22) |
| One text was wrong or incomplete, and is corrected | 5, 10, 11, 12, 16 to 21 | 5 to 17 |
| The stronger page now links to an exception that another page already made | 2, 6, 7, 8, 9, 13, 14 | |

The last row changes no behavior and no code was tried for it. These are the reasons.

- **2:** cold data is as durable as the archive. That is the design.
- **6:** after a restart of all nodes, three disks cannot prove that they are not an old snapshot.
- **7:** a client cannot replay a stream that it no longer has, and its buffer is bounded.
- **8:** a node cannot know whether a token has expired while the clocks disagree about that. To accept it would be a guess.
- **9:** without a control quorum, a shard cannot verify that the archive is its own. Whether backups could safely continue was not examined.
- **13:** nothing can erase the disk of a node that is down, and a clone or hold needs the packs.
- **14:** the report of an inconsistent index names the groups that `shard repair --accept-data-loss` would delete.
