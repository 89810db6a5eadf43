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
