# Six open bugs without a small fix

A model read the code of each at c1898342, and looked for a fix that is small and safe. None of these designs was built, and no script was run.

| Bug | Design | Why it was rejected |
|---|---|---|
| ZONE-6 | Move a unit in parts | Units are derived from the copysets of the map, so the first part becomes a unit with a copyset of its own. The balancer may lose its state at any time, so only a new record in the map would make the other parts follow. |
| | Refuse a unit above the limit | A joining node would receive nothing, and repairs share that check. |
| EXPORT-23 | Take a forwarded request without `format_version` for a current one | The command line of f5579644 sends the same request, and would corrupt values again (EXPORT-21). |
| | Put the version into a field that an old node forwards | The request of 95fe88a6 has only `namespace` and `group`. An old leader would look for a group of the changed name. |
| | Retry at another node | That helps only a client that can reach one, which the script excludes. |
| SERVER-23 | Stop the scan of `remove_objects` after a number of tombstones | Replicas compact at different times, so their rows would diverge. |
| | Record a long range without a scan | It changes the effect of an entry, and `CollectGarbage` then crosses the same tombstones in one step. |
| | Let the leader scan in steps, and propose only the ranges with objects | An object that is written between the scan and the entry would survive the deletion. With a condition on the version of the group, steady writes would starve the deletion. |
| ERASE-34 | Keep the hold of the export | The erasure would miss its deadline. |
| | Copy the overwritten payloads before the hold ends | They have no row any more, so the copies need a new kind of owner, which a later erasure of their own group must find. A mistake would keep erased data, whereas the restart of the export loses nothing. |
| QUORUM-77 | Shorten `CORE_DELAY_TICKS` | The delay is 2 s of the 8 s, so even 0 would not reach 3 s. A shorter delay also breaks the guarantee for outages of under two seconds. |
| | Send idle heartbeats several times a second | It multiplies the messages of idle groups, and 1,000 shards already take 1.8% of a core, with a target of 2%. The documents of 95fe88a6 promise eight seconds too. |
| SERVER-21 | Lower the limit on metadata keys | 1,000 objects with the most keys must fit into one commit, as must each page of an existing export. |
| | Apply the commit in steps | A commit is one entry and one transaction, so later commits of its shard wait for it in any case. Metadata that stays encoded would shorten it, but changes the public Rust types. |
