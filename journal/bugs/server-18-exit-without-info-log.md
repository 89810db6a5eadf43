# SERVER-18: a server exited unless `RUST_LOG` enabled `info`

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** With `RUST_LOG=warn`, a node printed "listening on" and exited with 0.
- **Cause:** The wait for a signal was an argument of `tracing::info!`, and a disabled event evaluates none.
- **Fix:** The wait precedes the event.
- **Tests:** `test_servers_run_without_a_log`; `http/server_exits_at_log_level_warn`.
- **Cost:** None.
