# Test of own objects, revoked tokens, search, MCP and long names

A model tester ran development builds as separate processes, on a heavily loaded machine. Each figure is from one run.

## What failed

| ID | Finding | State |
|---|---|---|
| [ADAPTER-180](adapter-180-concurrent-foreign-object.md) | The retry of `delete_thread`, and the store's deletion of an old index, removed a new foreign object. | Fixed |
| [MCP-9](mcp-9-update-removes-ttl.md) | An update removed the TTL of a memory. | Fixed |
| MCP-10 | Listings and searches compare only the sizes of data and text, so they show some foreign objects. | Open, with an expected failure |
| SERVER-49 | With the budget of a node of 2 GiB, the leader reached 2,058 MiB at 100,000 groups with names of 1,024 bytes, and its followers 1,162 MiB. acfe92bb refused such groups before 20,000. | Open, with a script |

SERVER-49 had one shard, and two of five nodes stopped. The leader grew by about 10 KB for each group, so the cause is probably its state for each group, and not the index. It was not traced.
With all five nodes running, the largest had 1,763 MiB at 200,000 groups. The script of SERVER-27, whose groups are empty, still passes, but its leader has 1,850 MiB at 180,000 of its 200,000 groups.

## What held

- **Concurrent writers, after the fix:** One client created objects beside runs, deletions, copies, prunes, sweeps, pops and replacements of all seven adapters. None of about 21,000 was lost.
- **Data of acfe92bb:** Threads of four channel kinds with copies and prunes, store items, both session kinds and MCP memories were read and deleted after the upgrade. No group remained.
- **Search:** 112 filters with integers around 2^53, 2^63, 2^64, 2^100 and 10^40, three Korean queries and hybrid pages were compared with a model, with five groups, one of them archived.
  All were right once every node had the new build, at versions 7 and 8, and after overwrites and a restart. Beside old nodes, and after a rollback, as many filters were wrong as on acfe92bb.
- **Tokens:** A revoked token, and that of a deleted tenant, stayed refused after `restore --at`. So did one that the restored cluster revoked, after a second restore to the same time.
- **MCP:** Two hosts that updated the text and the attributes of one memory lost nothing. Pages past 3,000 foreign objects were complete.
- **`created_version`** of a trace of acfe92bb was right after the upgrade and a move to the archive.
- **Long and short names on one node:** Beside 300,000 long traces, no node passed 842 MiB. 20,000 lookups of short names after a restart took 250 to 330 ms of CPU time, against 260 ms before.
  200,000 objects with random long names, overwritten, searched and erased, stayed below 1,384 MiB. All these namespaces had one tenant.

## Review of the changed tests

- `test_mcp.py` is as strict: the removed cases are in `test_tools_leave_foreign_objects_alone`.
- `long_names_exhaust_memory_of_replicas` is stricter. The unit tests of `long_names.rs` tested only the deleted restriction.
- `test_memory.py` is weaker. It no longer creates long groups or namespaces, or overwrites, deletes and erases long names. The scripts of SERVER-27 and SERVER-28 cover a part of that, but only with `--fixed`.

## Leads

- While an application writes to the group without a pause, the calls that are conditional on the group version wait for seconds: the changes of OpenAI sessions, the Claude store's `delete`, `copy_thread` and TypeScript's `deleteThread`.
  `copy_thread(overwrite=True)` also waits for a busy run. All ended once the writer stopped.
- A foreign embedding with other dimensions in the MCP group makes saves and searches with a vector fail. The error names the cause.
- A store group with foreign objects keeps its tags after its last item.
