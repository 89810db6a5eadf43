# CLI-6: Ctrl-C in `node restart` left the repairs deferred

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** A node that did not return was replaced only after 15 minutes.
- **Cause:** The command had no signal handler.
- **Fix:** A signal ends the wait like any failure, which cancels the deferral.
- **Tests:** `test_restart_continues_without_output_and_ends_its_deferral_at_a_signal`; `user/interrupted_restart_keeps_repairs_deferred`.
- **Cost:** None.
- **Second pass:** A model tester found that the signal now killed the command of the operator between its stop and its start of a node. That command now continues.
