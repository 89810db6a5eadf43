# The fixes of HTTP, MCP, tokens, the command line and `up`, at 7887914b

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Paths are below `crates/`. Each script showed its bug in 3 of 3 runs on `7887914b`. Each control passed (one run), and each script ran once on 95fe88a6.
Each cause was read in the code; no fix was built. Scripts 5 and 10 belong in `python/regressions/http`, and the others in `user`.
Script 10 imports `_http_api`, and needs `TIERMEM_PREVIOUS_BINARY` (the program of 95fe88a6).

## 1. A bash script continues after Ctrl-C in `append` or `node restart`

`script_continues_after_interrupted_append.py`. **Loss** of local data; O5, O6. Plain use. **A regression:** 95fe88a6 passes.

Ctrl-C during `tiermem append TRACE < spool; rm spool` used to end the script. Now the script goes on: it deleted the file with 30,000 of 1,000,000 lines appended, and exited with 0.
It takes a script without `set -e` or `&&`. The line after an interrupted `node restart` runs too (seen once).

- **Cause:** both commands now handle SIGINT (tiermem/src/data/trace.rs:65, planned_stop/restart.rs:59), and then exit with 130 (tiermem/src/main.rs:231). bash ends a script only if its child has died of the signal.
- **Elsewhere (read):** `get --output` and `demo` exit in the same way, as they did before.
- **Fix:** after the clean-up and the message, restore the default action and raise the signal.

## 2. `append` ends at a SIGINT that it was started to ignore

`append_overrides_ignored_interrupt.py`. **Loss** of unacknowledged input; O6. Plain use. **A regression:** 95fe88a6 passes.

A script starts `PRODUCER | tiermem append TRACE &`, for which the shell ignores SIGINT. Ctrl-C in the foreground now ends that `append`: 1 of 40 lines was stored, against 40 before.

- **Cause:** tiermem/src/signal.rs:33 respects an inherited `SIG_IGN` only for SIGHUP.
- **Elsewhere (read):** `trap '' INT`, and a `node restart` in the background, whose commands now also get the default action of SIGINT.
- **Fix:** install no handler for any ignored signal, at least in `append` and `node restart`.

## 3. A signal to `node restart` kills the operator's command, and the node stays stopped

`interrupted_restart_leaves_node_stopped.py`, also with `--ctrl-c` (3 of 3 each). **Promise,** with a node down; M5. An ordinary fault. **A regression:** 95fe88a6 passes both.

The command has stopped its node, and is about to start it. SIGTERM to `node restart` used to let it finish, and Ctrl-C let its `trap` start the node. Now it gets SIGKILL at once,
and the error says only "interrupted". With zones, that would hit the commands of a whole zone (read). A single remote `systemctl restart`, as in the manual, probably survives.

- **Cause:** the `select!` of tiermem/src/planned_stop/restart.rs:124 drops the children, which have `kill_on_drop(true)` (:138).
- **Fix:** at the first signal, wait for the running commands, and then cancel the deferral. Kill them only at a second signal or `--zone-timeout`.

## 4. `get --output` fails for a file that the user may write

`get_output_refuses_writable_file.py`. **Promise;** O5. Plain use by a user other than root. **A regression:** 95fe88a6 passes.

It exits with "a new file cannot keep its owner" for the user's *own* file with the group root, as after `chown USER FILE`, and for a colleague's group-writable file in a shared directory.
The refusal is deliberate and loses nothing, but cli.md does not mention it, and a job that refreshed such a file fails after the upgrade.

- **Cause:** tiermem/src/data/object.rs:235 makes `EPERM` of `fchown` fatal.
- **Fix:** in that case, complete the temporary file and copy it into the existing one, or replace the file with a warning.

## 5. A cancelled `save_memory` is applied after an acknowledged `delete_memory`

`cancelled_mcp_save_survives_delete.py`. **Wrong answer;** MCP3, the rest of MCP-2. Plain use, without a fault. 95fe88a6 has it too (62 of 200).

The host cancels the save of a new memory, and deletes that name at once. The deletion succeeds with `deleted: false`, and the memory then exists: 29 of 200 in the first run, and 162 times under load.
The window is the duration of the commit. mcp.md protects only a later *save*, so this is within its letter, but the host has no way to remove what it has cancelled.

- **Cause:** tiermem/src/mcp/tools.rs:97 returns without a commit if the memory is absent, and the commit in flight requires only that it is absent.
- **Elsewhere (read):** the same after a save that has timed out, and after a later save and its deletion, which restore version 0.
- **Fix:** let a change wait for the unresolved commit of its name in this process. Or make the creation conditional on the group version, and let the deletion always commit.

## 6. With a closed output, `node restart` leaves a node stopped

`closed_output_kills_restart_command.py`. **Promise;** M5, and "Any other command completes its work" of cli.md. Plain use; the rest of CLI-2.
The script fails on 95fe88a6 too, but there the command exited early with all nodes running.

With `| head -1`, the operator's command for the next node inherits the broken pipe. An `echo` between its stop and its start kills it (141). One node restarts, and the second stays down. The error names that node.

- **Cause:** tiermem/src/planned_stop/restart.rs:138 lets the children inherit the standard output.
- **Fix:** give them a pipe, and copy it with a writer that drops the data if the output is closed.

## 7. A failed `up` still stores `--nodes` and `--credentials`

`failed_up_keeps_nodes_and_credentials.py`. **Promise;** O8, O7, and "A start that fails keeps the previous configuration". Plain use; the rest of CLI-5. 95fe88a6 has it too.

- `up` fails on a taken port while `TIERMEM_CREDENTIALS` of another cluster is exported. Each later plain `up` serves only TLS with those credentials, and fails once their directory is deleted. No option undoes that.
- `up --nodes 7` fails on its `--config`. `--nodes 5` is then refused: "the data directory holds 7 nodes".
- **Cause:** tiermem-launcher/src/cluster.rs:88 and :344 write `layout.json` in `prepare`, and :137 restores only the configuration.
- **Fix:** also restore the credentials of the layout, and remove each new node that has not joined.

## 8. `get --output /dev/fd/3` or `/dev/stderr` is overwritten by the next write

`get_output_to_descriptor_is_overwritten.py`. **Loss** of local data; O5. The rest of CLI-4. 95fe88a6 damages the file too, in another way.

`{ echo header >&3; tiermem get ... --output /dev/fd/3; echo footer >&3; } 3> FILE` succeeds, and the footer replaces the first bytes of the value.

- **Cause:** tiermem/src/data/object.rs:247 opens the file again, so the offset of the inherited descriptor does not advance.
- **Fix:** duplicate descriptor N for a path that resolves to `/proc/self/fd/N`.

## 9. `get --output` drops an ACL, and opens the file to its group

`get_output_drops_access_control_list.py`. **Leak** of a local file; O5. The rest of CLI-4. On 95fe88a6 the reader lost its access too, but the file's former group gained none.

A file with mode 0600 is shared with one user by an ACL. After the replacement, that user cannot read it, and all members of its group can.

- **Cause:** tiermem/src/data/object.rs:257 copies the mode, whose group bits are the mask of the ACL, but not the ACL.
- **Fix:** copy `system.posix_acl_access`.

## 10. One stored attribute key fails all searches of its namespace after the upgrade

`reserved_attribute_key_blocks_searches.py`. **Hang** until the timeout; S1, U1. **A regression,** with a very rare trigger.

95fe88a6 stores attributes with the key `$serde_json::private::RawValue`. After the upgrade, the searches that cover that group fail after 10 s, mostly with "the node is overloaded", and its export cannot be imported.
Another namespace was not affected. The new build refused that key in the commits that were tried, and no node crashed.

- **Cause:** the feature `raw_value` (../Cargo.toml:92) makes `Value` treat that key specially, in tiermem-search/src/attributes.rs:25. page.rs:174 then fails with an error that is retried.
- **Fix:** parse attributes with a visitor of the project. At least, treat stored attributes that do not parse as empty in the index.

## What held

- **Load with faults:** 60 s and 130 s with TLS and an expiring namespace token, under 28 faults (SIGKILL, SIGTERM, SIGHUP, pauses and cuts of one or two nodes). About 3,500 HTTP commits, each followed by a search,
  500 JSON reads of 12 MiB, and 12,400 MCP changes that each followed a cancelled one. No append was lost or repeated, integers of 128 bits stayed exact, and no cancelled call replaced a later save. Only find 5 showed.
- The project's scripts for SERVER-18, HTTP-1 (the API), HTTP-2, HTTP-4, MCP-2, MCP-3, ACCESS-18, ACCESS-22, CLI-1, 3, 5, 9, 10 and STATUS-24 passed, once each. ACCESS-19, HTTP-3 and CLI-7 passed by hand.
- About 130 HTTP, MCP and command-line inputs, compared with 95fe88a6, differed only as intended, apart from the reserved key, the order of JSON keys and a higher nesting limit. The OpenAPI document and the tool schemas are unchanged.
- Up to 64 concurrent JSON reads, of 300 KiB to 63 MiB, took about the same memory as before. Of 16 reads of 63 MiB, eight at a time, 8 got 503, against 5 before (one run).

## Leads

- `tiermem archive hold | true` exits with 1 and "Broken pipe", without naming the claim (seen). The hold has been created by then (tiermem/src/archive_claims.rs:55, read).
- Usage errors that still exit with 1 (seen): `tenant delete Acme`, `token create Acme`, `--namespace ""` of `mcp`, `export` and `token create`, and malformed `--filter` or `--attributes`.
- `GET` with the body `{ }` or `null` gets 400, although `{}` passes (seen). `DELETE` ignores `Range` and `If-Unmodified-Since` (seen).
- `tiermem mcp` drops a last request that has no line break, without a reply (seen, in both builds).
- The summary of the dashboard still counts lost nodes (assets/dashboard.js:219, read).
- A server that is process 1 of a container used to ignore SIGHUP, and now stops (read).
- `up` restores its configuration only if `launch` fails, and not after a later exit of a child or after Ctrl-C (read).
- `erase --max-wait 20s` did not finish on the busy machine, in either build (seen, not traced).
- Not run: CLIENT-24, `demo --config`, the dashboard in a browser, the TypeScript client, and a cluster of mixed builds.
