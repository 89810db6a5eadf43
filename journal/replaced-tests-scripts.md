# Scripts that changed with `cargo xtask regressions`

No script of this run contradicted a new rule. These changed only in how they find another build.

| Script | What it asserted | Reason | Replacement |
|---|---|---|---|
| `operations/finalize_refused_by_drained_node` (QUORUM-21) | `finalize` exits with 0 after an upgrade to `TIERMEM_NEXT_BINARY`. | No task builds a future version, so the set-up always failed. | It sets `TIERMEM_DEBUG_NEXT_VERSION`, and also checks that the active version rises by one. It needs a build with debug assertions. |
| The four scripts in `adapters/` that read `TIERMEM_RELEASED_PYTHONPATH` | Unchanged | Without the variable, they took the current package for the release. | The variable is required. pytest sets it, or skips them. |
