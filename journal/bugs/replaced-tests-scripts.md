# Scripts that changed with `cargo xtask regressions`

No script of this run contradicted a new rule. These changed only in how they find another build.

| Script | What it asserted | Reason | Replacement |
|---|---|---|---|
| `operations/finalize_refused_by_drained_node` (QUORUM-21) | `finalize` exits with 0 after an upgrade to `TIERMEM_NEXT_BINARY`. | No task builds a future version, so the set-up always failed. | It sets `TIERMEM_DEBUG_NEXT_VERSION`, and also checks that the active version rises by one. It needs a build with debug assertions. |
| The four scripts in `adapters/` that read `TIERMEM_RELEASED_PYTHONPATH` | Unchanged | Without the variable, they took the current package for the release. | The variable is required. pytest sets it, or skips them. |

## Verdict of a second model tester

Both entries match the diff of bdab3fff, which changes no other script. The review read the scripts and did not run them.

- QUORUM-21 is stricter, because it also checks the version that `finalize` prints. Its nodes now simulate the next version with the same build.
- The four adapter scripts keep their assertions, and can no longer pass against the wrong package. Plain pytest skips them without the cached release.

That tester moved two scripts from fixed to open IDs in bugs.toml: BACKUP-37 to BACKUP-54, and SERVER-12 to SERVER-16.
They are now expected failures, so they do not detect a return of the two fixed bugs. Nobody else has checked that change.
The script of BACKUP-54 now exits with 1 instead of 2 if a read raises `UnavailableError`, because pytest would skip it as a failed set-up.

## Changes for one harness, compression and AIO

`python/regressions/harness` replaced 13 copies of the cluster class. A program converted the scripts, and kept their faults, limits, timeouts and poll intervals.
These details of the set-up are now the same for all: the ports and directories of nodes, two worker threads for an archive service, the wait for listening nodes before `init`,
and 0.2 s between two polls of the health. A command of `history/` that exceeds its 60 s now fails the script, instead of returning exit code 124.

| Scripts | Reason | Replacement |
|---|---|---|
| All that search stored files or packs for a value, but one whose value is random | Compression could hide a value that erasure has missed. | The search also decompresses each zstd frame. |
| 16 scripts, `monitoring/_load.py` and `write_values`, whose constant values stood for a size | Compression had shrunk their load. | Random bytes of the same length |
| Six in `quorums/` with `fsfreeze` | With [DISK-15](disk-15-frozen-file-system.md), the stalled disk had become a paused node. The set-ups of QUORUM-2 and QUORUM-63 failed. | The nodes on those file systems run without AIO, which restores the fault. DISK-15 has its own script. |
| `client_refuses_upgraded_nodes`, `third_declaration_refused_during_upgrade`, `upgraded_node_cannot_replace_missing_log` | Nodes of 86a5a7f no longer run beside this build. | They upgrade from f5579644. Their bugs needed the older peers, so they now check only the promise. |
| `late_token_create_revives_revoked_secret`, `finalize_ends_accepted_loss`, `retry_with_set_is_refused_before_finalize`, `log_reserve_takes_compaction_space` | The same, but they need only the data of 86a5a7f. | All nodes stop before the upgrade. |

### Independent review

Accepted. The review read parts of the diffs of bd608422 and a1a54cc6, and the harness. It did not read the generated conversion in d2ad271a, or run the scripts.

- Random values and the search of decompressed frames are stricter.
- Without AIO, the six scripts have their original fault and unchanged assertions. They no longer run the default write path on the frozen nodes.
- The three scripts that upgrade from f5579644 are weaker, because their bugs cannot recur with that release.

## Changes for `cargo xtask regressions`

| Script | Reason | Change |
|---|---|---|
| QUORUM-54 | The node that serves `declare-lost` deletes the join marker after its reply. If that was the node which the script kills next, the marker stayed, and the set-up was refused. | A voter serves those calls. The assertions are unchanged. |
| QUORUM-21 | Only a build with debug assertions can act as the next version. | It uses `TIERMEM_DEVELOPMENT_BINARY` if that is set. |
| SPACE-7 | It showed only the part that is fixed. | It stays as SPACE-21, and a [new script](../attempts/space-7-sudden-full-disk.md) shows the open part. |
| `full_tiers/full_peers.rs` | With more than 16 MiB, the full follower may compact its own segments. | The first check sums the segments of the other four nodes. The expected failure with one shard must now pass. |

An independent review accepted the first three. It found that the two old cases of `full_peers.rs` no longer checked the full follower itself, so that check was restored for them.

## Changes after the [full run](../design/regression-run.md)

| Script | Reason | Change | Without the fix |
|---|---|---|---|
| QUORUM-13 | The flipped byte was in the last partial block of the Raft log, which the next write restores from memory. | 100 commits first move the end of the log beyond that block, and the script asserts that. Its timing and other assertions are unchanged. | 86a5a7f shows the bug in 2 of 2 runs. |
| TIME-20 | [QUORUM-84](../attempts/quorum-84-shared-link-marks-nodes-slow.md) can interrupt the upload before the TTL starts. | It sets `cluster.slow_node_margin` to 1 h. QUORUM-84 has its own script. Its timing and assertions are unchanged. | Not checked: on 86a5a7f, the upload itself fails, and f5579644 has the fix. |

On 89b6aecd, the first passed 6 of 6 runs and its control, and the second 5 of 5. An [independent review](replaced-tests-harness-review.md#later-changes) accepted both.
The scripts of TIME-20, API-7 and API-11 now share their class `PausingFile`, in `harness/uploads.py`.
