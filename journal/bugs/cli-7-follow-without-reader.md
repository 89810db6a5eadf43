# CLI-7: `tail --follow` outlived its reader

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `tail -f | grep -m1 done` never ended.
- **Cause:** Only a write noticed the closed pipe.
- **Fix:** Each wait polls the standard output.
- **Tests:** `test_follow_ends_after_its_reader`; `user/tail_follow_ignores_closed_output`.
- **Cost:** None.
