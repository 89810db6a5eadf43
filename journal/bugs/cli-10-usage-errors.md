# CLI-10: usage errors exited with 1, and standard spellings were refused

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** Six usage errors exited with 1. `bearer` and a UTC offset in `search` were refused, and `append` printed no count after SIGINT.
- **Cause:** Separate checks and parsers.
- **Fix:** Those checks return `UsageError`. Nodes and the archive service share the parser of the scheme, and `search` and `restore` that of times. `append` handles signals. The failure of `archive forget` after a lost reply is CLI-11.
- **Tests:** `test_invalid_usage_exits_with_2`, `test_search_applies_the_offset_of_a_time`, `test_interrupted_append_reports_its_lines`; `user/valid_input_and_usage_errors_are_misreported`.
- **Cost:** None.
- **Second pass:** A model tester found two regressions of the handler in `append`. It ended at a SIGINT that its shell had ignored, and its exit code 130 let a bash script continue after Ctrl-C. `append` and `node restart` now leave ignored signals alone, and end by the signal (`test_append_keeps_ignoring_a_signal`).
