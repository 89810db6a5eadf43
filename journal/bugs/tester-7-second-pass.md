# Second pass over the fixes, at a9589c6a

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested on a9589c6a. The first runs of finds 2 and 3 used its program with the Python client of 1150cc3e. Each control
passed once, and each script ran once on 95fe88a6. The causes were read in the code; no fix was built. Paths are below `crates/`.

`can_stop_approves_last_warm_holder.py` belongs in `python/regressions/zones`, because it imports `_zones`. Find 7 belongs in `typescript`;

## 1. Regression: searches across shards block local calls while the archive hangs

- `cold_split_searches_block_local_calls.py`; hang; R2; an ordinary fault under load; 3 of 3 runs. **95fe88a6 passes.**
- Trigger: a namespace has 10 local photos of 1 MB in one shard, and an archived note in the next. The archive is paused, and 64 callers run a
  vector search. In another namespace of that tenant, local searches, reads of 2 MB and commits of 2 MB then fail with `call_memory`
  (4 to 6 timeouts of 3 s each, and at most 2 successes; the control has over 160). Small reads and commits continue. In a separate probe,
  the small calls and searches of another tenant were not affected.
- Cause: d3799067 charges the hits of the earlier shards to `CallMemory`, and keeps them while the next shard waits
  (tiermem-server/src/data_service/search.rs:55). That breaks both invariants at the top of tiermem-node/src/data/read/search/memory.rs.
  By the code, a later shard without a leader does the same.
- Fix: keep only keys and scores between shards once the hits exceed a small size. Or charge them to a resource that only waiting searches use.

## 2. Regression: one lost cold pack makes `can-stop` refuse a harmless stop without an end

- `lost_cold_pack_blocks_every_stop.py`; promise; M4, O1; one archive fault; 3 of 3 runs, one with `--wait 80s`. **95fe88a6 passes.**
- Trigger: the only pack of a cold group is lost, and its shard has any warm data, whose own pack is intact. `can-stop node-5` refuses "until a
  repair or move ends", but no repair can end. `status` says "survives no further failure", and adds a false `single_copy`. The refusal ended only
  when the unreadable group was deleted. The script asks about one node; by the code, every node is refused.
- Cause: any damaged pack lowers `min_copy_count` to the warm copy count, whether or not it has warm payloads
  (tiermem-migration/src/urgent_repair.rs:107). The damaged file keeps `pending_repair_count` above 0 (tiermem/src/planned_stop/obstacles.rs:70).
- Fix: count only damaged packs that still have a payload with a local copy, such as those that the repair has not yet found unrepairable.

## 3. Regression: a failed `get --output` destroys the existing file

- `get_output_damages_file_on_full_disk.py`; loss of local data; O5, and "replaced only by a complete download" of cli.md; an ordinary fault;
  3 of 3 runs. **95fe88a6 passes.**
- Trigger: the user cannot give a new file the owner or group of the old one, as after `chown USER FILE`. The disk has room for the value once,
  but not twice. The command exits with 1, and the file has 4 of the 6 MiB of the new value. The old content is gone.
- Cause: the fallback copies the temporary file over the existing one (tiermem/src/data/output_file.rs:117). By the code, a crash or a concurrent
  reader also sees a mix.
- Fix: reserve the space with `fallocate` before the first write, and document that this case is not atomic. Or rename, and warn of the new owner.

## 4. With the archive down, `can-stop` approves a draining node that has the only warm copies

- `can_stop_approves_last_warm_holder.py`; promise, with an outage; M4, the rest of STATUS-18; an ordinary fault during a drain; 3 of 3 runs.
  95fe88a6 has it too.
- Trigger: the archive is down, and node-1 of six has passed on its replicas, but not its warm copies. `status` shows `archive_read_failing`,
  `repair_pending` and "survives no further failure". `can-stop node-1` exits with 0. After the stop, 64 of 400 values are unreadable.
  The control, without the drain, passes.
- Cause: the archive check covers only members (tiermem/src/planned_stop/obstacles.rs:79). The check for former members uses `min_copy_count`,
  which is 3 without fresh payloads (tiermem-migration/src/urgent_repair.rs, `count_copies_without`).
- Fix: with a failing archive and warm bytes, also refuse any running node while `pending_repair_count > 0`. Or report the holders of warm copies.

## 5. `erase` still leaves the value of a refused put

- `erase_misses_refused_put.py`, also with `--group`; leak; E2, and the changelog on "the bytes of refused puts"; the rest of ERASE-44; plain use;
  3 of 3 runs each, one of them in a probe. 95fe88a6 has both.
- Trigger: a put gets `CONFLICT`. The application deletes its prefix, which matches no stored object. Or it deletes the still absent group, and
  then writes another object to it. `erase` prints `erased`, and three segments have the value.
- Cause: only `Operation::Delete` in an existing group records the deletion. A range that removes nothing does not
  (tiermem-shard/src/commit.rs:252), nor does any deletion in an absent group (:75). An absent group is erased only if it is still absent at the pass.
- Fix: record the deletion in both places. Or let a pass drop every unreferenced payload that precedes it.

## 6. `node restart | head -1` still leaves a node stopped

- `output_closes_during_restart_command.py`; promise, with a node down; M5, cli.md; the rest of find 6 of http-fixes; plain use; 2 of 2 runs.
  95fe88a6 has it too.
- Trigger: the operator's command prints one line before it stops its node, and one before it starts it. It dies with 141, and node-1 stays down.
- Cause: the output is checked only before the command starts (tiermem/src/planned_stop/restart.rs:141).
- Fix: give the command a pipe, and drop its data once the output is closed; or let it write to a file.

## 7. A session that wraps `addItems` in its constructor restores a cleared history

- `decorated_session_restores_history.py`; leak; TS6, the rest of JS-37; plain use, but a rarer style; 3 of 3 runs, one of them in a probe.
  95fe88a6 has it too.
- Trigger: a subclass runs `const addItems = this.addItems.bind(this); this.addItems = (items) => addItems(items)`. Another client clears the session
  during a model call that compacts. The summary of the cleared history is stored. In the probe, a concurrent turn also landed before the
  compaction item, and the same patch on a plain `TiermemSession` instance had both effects.
- Cause: the inner wrapper replaces the context of the outer one with `undefined` (typescript/src/openai-agents/run-context.ts:32).
  A plain instance gets no wrappers (session.ts, constructor).
- Fix: use `parameters[index] ?? getRunContext(session, name)`, and capture the contexts of all instances.

## The edit of `mixed_releases_swap_term_statistics.py`

It is justified for the wrong ranking: any other hit or score still fails it, and the control accepts no refusal. But it weakens the promise
(U1), and the original script would still fail. So the failure of such searches is not fixed, and should be a known issue.

- In one run, "Łódź trip" failed at all four mixed steps, each time after the whole 10 s, with "no reply from ...". The client never saw the
  message about different releases.
- The script accepts any `UnavailableError`, so it cannot tell the refusal from a hang. It should require that message, and an ASCII search that
  succeeds at the same step.
- Its comment cites the changelog, which names "symbols, invisible characters, vowel marks or a script without spaces". "Łódź" has none of them.
  Its docstring still expects the same hit at each step.

## What held

- 250 random text, vector, hybrid and unranked searches, with ties, offsets and filters, had the same hits and scores before and after five
  splits, and with two nodes killed. 25 of 28 tokenizer cases matched; the others are in the leads.
- 100 s of load on six shards, under 17 kills, pauses and cuts: 11,303 commits and 11,245 searches, none failed, stale or mixed within a group.
  In each fault, `can-stop` refused two more nodes and approved one, whose stop did no harm.
- 16 to 128 concurrent searches of 10 MB across three shards had no error, and no node passed 1.4 GiB.
- With zones and load: 40 of 40 `can-stop --zone` passed. `survives` and `can-stop` were right with two nodes down, and 5 s after one had returned.
  `node restart` of three zones failed none of 25,521 commits.
- `erase ADDRESS` removed refused puts of 100 bytes and 5 MB for an object, an absent group and an absent namespace, and a refused append.
- TypeScript: subclasses with methods, fields, bound methods, two levels, private fields or a frozen instance kept the run context.
  500 queued puts succeeded, and the reserved attribute key was stored and found.
- `up` recovered from three failed starts, two with more `--nodes`. `append` died of SIGINT, SIGTERM and SIGHUP with its count. `get --output`
  worked for a FIFO, a process substitution, a dangling link and descriptors. 80 `policy set` commands, 40 at a time, all succeeded.

## Leads

- Not found by text search (seen): "Hawaiʻi" by "hawaii", "ℹ️info" by "info", and "80 m²" by "m2". Only the last is a regression.
- With 128 callers, 400 searches across shards completed, against 658 on 1150cc3e (one run each, on a busy machine).
- A subclass that appends item by item put a concurrent turn between the compaction item and the answer (seen once).
- Each deletion of an absent object now records an erasure, so a group with such commits leaves DRAM at every pass (read).
- `archive_read_failing` on a single node sets `survives` to 0, whatever `warm_copy_count` is (read).
- Not tested: the damaged segment inode, SEARCH-18, SEARCH-20, the dashboard, hung disks, contradicting `policy set` commands, signals to
  `node restart`, and the TypeScript queue in an outage.
