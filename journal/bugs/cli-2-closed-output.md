# CLI-2: a closed output ended `node restart` with success

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `node restart | head -1` restarted two of five nodes, and exited with 0.
- **Cause:** Each write to a closed output ended the command with 0.
- **Fix:** `print_line` drops its line and lets the command continue. Only `get`, `tail` and `ls` end early, and `token create` fails with the ID of the token.
- **Tests:** `test_restart_continues_without_output_and_ends_its_deferral_at_a_signal`, `test_token_that_nobody_receives_is_a_failure`; `user/rolling_restart_skips_nodes_and_succeeds`.
- **Cost:** `demo | head -1` runs for its whole minute.
- **Second pass:** A model tester found that the command of the operator inherited the broken pipe, and died after it had stopped its node. It now gets `/dev/null` if the reader has exited. A reader that exits during one command can still end that command, which is then reported as a failure.
