# Contradictions between the brief and the documents

A model that listed the promises of 86a5a7f found sixteen.

| # | Contradiction | Resolution |
|---|---|---|
| Z1 | The brief moves siblings together; a group can span tiers. | The siblings of the brief, a trace with its blob and vector, are the objects of one commit, and those move together. Only a target that the user sets on one object or kind separates them. A read sees one version in any case. placement.md says all three. |
| Z2 | Any two machine failures are survived; the archive is assumed to be durable. | The text was incomplete. By default, a bundled archive beyond loopback gets no data, so the promise holds. guarantees.md now says so. |
| Z3 | Recall in 50 ms and promotion on touch have no conditions in the brief. | The brief lets migrations wait, and gives no latency under faults. A full tier cannot keep more data. The README now lists both limits. Without a fault or a full tier, a miss is a bug: PLACEMENT-2 and SPACE-6. |
| Z4 | No read is stale; a reused nonce allows it. | The system was wrong. Nonces are now ignored. |
| Z5 | No guarantee depends on a clock or a grace period. | That holds for the six guarantees of the table. The same paragraph now names TTLs and copies that have not run (COPY-9). |
| Z6 | TTLs pass in aging time, or in real time. | Real time. The comment in memory.proto was out of date. |
| Z7 | All earlier releases are read; 0.1.0 is refused. | formats.md now starts at format 3. |
| Z8 | The documented deployment with the bundled archive has no backups. | operations.md now says that before the first command. Backups on one disk would promise a restore that one failure prevents. |
| Z9 | The archive copy is verified, or not read back. | The system was wrong. Each new pack is read back. |
| Z10 | A scan evicts only itself; month-old files were evicted before one. | The backfill before the scan did that: SPACE-6. |
| Z11 | Without a control quorum, migrations continue, but uploads of restarted nodes wait. | The system was wrong: a running peer now confirms the claim (ARCHIVE-14). If all peers have restarted too, the node may run in a copy whose original would delete its packs, so it waits, and guarantees.md says so. |
| Z12 | Inconsistent counters are a damaged index, or a violated invariant. | A violated invariant. The changelog was out of date. |
| Z13 | The first upload follows `upload_delay`, or 5 to 10 minutes. | The first backup comes first. archive.md was out of date. |
| Z14 | Probes run every 1, 9 or 10 s. | A leader measures the latency every 9 s, or every second while it changes. Any node checks availability after 10 s without a GET. The pages now agree. |
| Z15 | A group gets a fifth or a quarter of DRAM. | A fifth. |
| Z16 | The Python package builds on macOS, or needs Linux. | Only Linux is tested. api.md now refers to installation.md. |
