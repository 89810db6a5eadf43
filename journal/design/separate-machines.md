# Questions for separate machines

On one machine, all nodes share one disk and one kernel, and a round trip takes 80 us. That leaves these questions open for the commit with attached payloads.
Five nodes are the smallest cluster; the archive and the load generator need one machine each.

1. With a real round trip, how long do recalls and commits take beside a plain TCP exchange? The commit took 3.5 times as long, and the target is 2.7.
2. Does a new client's first read, with TLS, take under 50 ms? It took 107 ms.
3. Is a wave felt on disks that are capped each by itself, and that the turns load to half?
4. Does the loss of power on all machines at once, with open connections, lose an acknowledged commit?
