# Finds in the fixes of full nodes, long names, token changes and sequence markers

A model tester read 875bbcdd, 4a9885a4, ecad5e2f, 45bf6aeb and b98e3b10, and tested 322ff612. No loss or wrong answer showed.
"The earlier build" is the one before these commits. 95fe88a6 was not run.

## SERVER-26 | promise | The long names of one tenant make a node refuse deletions and overwrites of another tenant, while `status` is healthy.

- Promise: P15 (deletions continue on a full tier), and L2 (a neighbor causes no errors for another tenant).
- Trigger: on nodes of 2 GiB, one tenant creates about 60,000 traces of one byte with the longest names. Another tenant has a LangGraph thread
  and an object with a name of 520 bytes. Its `delete_for_runs` and an overwrite of that object then raise `TierFullError`. In a first trial, so did a
  deletion with an empty marker; `prune` and `delete_thread` succeeded. `status` is healthy and has no condition. 3 of 3 runs; the control passes.
- Cause: `crates/tiermem-node/src/data/commit/mod.rs:223` calls `check_index_memory` for each commit. It ignores the exemption of deletions
  with a marker (`is_exempt`, below it). `long_names.rs:30` compares the whole index of the node, whichever tenant has filled it, and counts an overwrite as a new row.
- A regression of ecad5e2f: the earlier build passes. The refusal of puts is documented, but neither that of deletions nor the effect on other tenants.
- Fix to try: exempt commits with deletions and puts of existing objects, and add a condition to `status`. Refuse only the tenants with the most bytes of long keys.
- Script: stress/long_names_of_neighbor_refuse_deletion (deterministic)

## SERVER-27 | crash | Empty commits that create groups with long names bypass the bound of SERVER-22, so a node of 2 GiB still exceeds its memory.

- Promise: L4, with A3 (an empty commit creates its group) and A4.
- Trigger: empty commits to new groups, whose namespace and name have 1,024 bytes each. The leader exceeded 2 GiB at 107,400 and 130,600 groups (2 of 2 runs),
  with the followers at 1.0 to 1.3 GiB, and nothing was refused. The script measures the resident size; it sets no limit that would kill the node.
  With one put in each commit, the refusal came at 19,600 groups. With names of 16 bytes, 300,000 groups took under 600 MiB.
- Cause: `crates/tiermem-node/src/data/commit/long_names.rs:24` takes the longest key of the puts and appends, and 0 without any.
- No regression: the earlier build exceeded 2 GiB at 108,200 groups.
- Fix to try: count the key of the group itself if the commit creates it. Check overrides of namespaces too.
- Script: stress/long_group_names_exhaust_memory (deterministic; 60 to 110 s on a busy machine)

## Replaced tests

- `cluster_refuses_commits_while_all_disks_are_full_and_then_resumes` (read only) has the same assertions, and is as strict for the promise. It no longer covers a retry after an
  abandoned attempt. Its attempt may take 20 s, and nothing asserts the 8 s of P15. Neither form asserts the resumption itself in its body.
- `stress/long_names_exhaust_memory_of_replicas` is weaker. It keeps the limit of 2 GiB, but accepts any `TierFull` after any number of traces, even none, and no longer tests the default budget.
  It should check the message and a minimum count. It passed at 60,000 traces. It still fails on the earlier build, at 234,000 traces.
- `scrub_replaces_a_truncated_segment` (read only) is slightly weaker. It can select a surplus copy, whose ordinary deletion satisfies the test without a scrub.
  The old form had that gap too, but mostly failed on the missing file. Truncating until a scrub counter rises would close it.

## What held

- A stalled drain with four calls of `erase` in turn, and with the deadline alone: deleted objects, ranges, traces, documents, namespaces, recreated and expired groups, and trims left all nodes. All other data was readable with two nodes down.
- A stalled drain with only overwritten values: the deadline filled the members to 95 to 101%, which is the documented cost. Commits and erasures continued.
- Three outages at 92% with writes and deletions: healthy after each return, no leak, and all 531 values readable with two nodes down.
- Sequence markers with three archive services, and with versioned MinIO, under kills and pauses: 880 moves succeeded, and no node reported an outdated archive.
- 3,845 calls of `create_token` under kills, SIGTERM and pauses of up to three nodes each made exactly one token.
- 384 pages of range reads over many metadata keys and deleted ranges equaled a model.

## Leads

- At 92%, after two nodes were down for 18 s, the returned nodes filled their whole reserve, and commits were refused for 40 s or more although no data had been added. The earlier build does that too.
  In one longer run, commits were still refused 45 s later, and `erase` then freed over a quarter of two nodes.
- Names just below 512 bytes are not bounded. A group takes about 3.5 times its key in pinned blocks, far above the 70 bytes for a row in `long_names.rs`.
- With over five nodes, a follower can have the long names of several leaders, each of which is below its own limit.
- The limit on connections was only read. An eviction right after a call might cut an unsent response.
- A misrouted marker was not tested again, and no history check was run.
