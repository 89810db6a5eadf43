# CLI-9: `demo` left its files after SIGHUP

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** A closed terminal left 700 MB in `TMPDIR`.
- **Cause:** Only SIGINT and SIGTERM had handlers.
- **Fix:** `listen_for_signals` also handles SIGHUP, unless the process was started with it ignored. That covers `up`, `get`, `append` and the servers.
- **Tests:** `interrupted_demo_cleans_up`, `test_interrupted_append_reports_its_lines`; `user/demo_leaves_files_after_hangup`.
- **Cost:** None.
