# The fixes of write times, archived searches, planned stops and slow nodes

A model tester tested daf8de03, and compared it with 1ef33200, edc3b276 and 95fe88a6.

## SEARCH-44 | hang | If over about 40 vector searches of archived groups with thousands of similar embeddings run at once on a node, some time out. A regression.

**Promise.** U1 and search.md: searches that 95fe88a6 answers still work. The journal gives the cost of SEARCH-41 only as "fewer of them run at a time".

**Trigger.** Plain use. An archived group has 5,000 values of 3 kB, and 80 searches with `touch=False` start at once. 20 fail with `UNAVAILABLE` after 9 s, and of 64 searches 4 fail, each in two rounds. 16 searches all succeed in 3.2 s.
With clients that repeat the search for 8 s, 48 clients had 20 failures in 108 searches, 100 had 78 in 160, and 200 had 170 in 260.

**Cause.** crates/tiermem-node/src/data/read/search/page_scan.rs:52 grows the reservation by a fixed 16 MiB, although one batch of this group has a few MB. A search that has read its pages from the archive already holds its
permit, so that growth is `try_grow` (read/permits.rs:34), which fails at the hard limit of 512 MiB instead of waiting. By that arithmetic about 30 searches fit, and each other one starts again. The larger batch gains nothing here: a lone search takes 3.3 s before and after.

**Earlier builds.** A regression of 00a8a924. 1ef33200 and 95fe88a6 each answer all 80 in 3.5 s. edc3b276 had no failure with 48 or 200 repeating clients (472 searches, at most 4.3 s); 95fe88a6 had none with 48, and failed with 200.

**Fix to try.** Make the extra buffer optional: if its growth is refused, continue with batches of `MIN_BUFFER_BYTES`. Also reserve only what the candidates of one drain need, up to 16 MiB.

Script: search/second_pass_buffer_refuses_concurrent_searches (deterministic)

## SEARCH-45 | hang | While the node with the NVMe copy of a warm group is stopped, a vector search over thousands of similar embeddings with large values reads them serially from the archive, and times out. A regression.

**Promise.** upgrade.md: while a node is stopped, "its warm data is read from the archive", and clients see no error (M5).

**Trigger.** The group of SEARCH-41 is warm, as any data is after 6 hours. Its holder stops with SIGTERM after `can-stop --defer-repairs`. Both searches with `limit=10` fail after about 9.5 s, in two runs; one with `limit=800` succeeds.

**Cause.** crates/tiermem-node/src/data/read/search/second_pass.rs:16 selects large batches only if `usage.cold_bytes > 0`. A warm group has none, so each MiB takes a round trip to the archive again.

**Earlier builds.** The remainder of SEARCH-41. 95fe88a6 answers in 3.8 s; 1ef33200 and edc3b276 fail too.

**Fix to try.** Also take large batches if `usage.warm_bytes > 0` and a holder is unreachable, or after a batch has come from the archive. That needs the optional buffer of SEARCH-44.

Script: search/second_pass_times_out_without_warm_holder (deterministic)

## The replaced test of SEARCH-39

The replacement of `two_voters_of_a_core_commit_documents` is justified. By `compute_quorum_value`, a quorum with a core also needs a majority of the voters, so two voters never completed a commit.
The old test committed only after all nodes had started, and its other assertion, a time from two nodes, was the bug. The new test keeps the commit and the bound of 1 s on any time that two nodes return.
It adds the stored time, a commit across the outage and two cases with wrong clocks. It no longer requires a time from two nodes, which no client could use. This is from reading; the tester did not run it.

## What held

- **Correct clocks:** 7,893 searchable commits on six nodes, during eight pairs of kills, stops, pauses and partitions, and splits. No call failed, each write time was within 1 s of its call, and the export succeeded.
- **Few voters:** In eight states with nodes down, declared lost, lost with `--accept-data-loss` or just joined, a searchable commit succeeded exactly when a plain one did. The script of SEARCH-39 passes.
- **A correction that waits (SEARCH-40):** 300 groups, five runs. Commits, searches with a wide time filter, splits and backups continued, and the export was refused, as documented. When the correct node returned after two
  splits and a restart, all 300 times became correct. After `declare-lost`, a wipe of that node, a restore or a clone, the export succeeded within seconds, with the wrong time of the plurality.
- **Archived searches:** All of about 430 checked searches with up to 200 clients had the exact hits. A search of local data beside them took at most 0.1 s, and no node exceeded 312 MiB. With values of 30 kB, 16 clients had no failure.
- **`can-stop`:** 14 cases each with nodes of this build and of 95fe88a6, and three with a partitioned zone: paused, partitioned and unknown nodes, and no quorum. The verdicts were those of the earlier command.
  `node restart` upgraded three zones from 95fe88a6 without a failed commit.
- **Slow nodes:** With 60 ms between zones of 3 and 2 nodes, no node was slow when idle, under load or through restarts; edc3b276 had slow nodes there. The script of QUORUM-99 passes.
  With zones of 8 and 2, after a stop of the small zone and starts 15 s apart, each of its nodes was slow for a while. Both recovered within about 25 s of the second start.
- **SERVER-29:** Its script passes.

## Leads

- While a correction waits, `status` says only that a voter is inactive, and the export error says that "the clocks of the nodes disagree" although they agree. Neither names the awaited node.
- A clone fixes provisional times by the plurality, although the correct node of its source still runs. clocks.md does not mention that.
- With a partitioned node as the first endpoint, `can-stop` now takes 9 to 14 s instead of 3.5 to 4.7 s. It still succeeded; more such endpoints may exceed the timeout.
- By reading, `node restart` does not retry the `CONFLICT` of `PlanStop`, and `restart_batch` still approves each batch from an unconfirmed status.
- By reading, a trim of one record of a large payload offsets an append to another trace, although it releases no row. That would bypass the allowance of SERVER-29 up to the hard limit.
- Not run: SEARCH-42, SEARCH-44 with `touch=True` or on small nodes, and the guards of 8c433a80 in the balancer.
