# CLI-8: `demo --config` failed with the example of the manual

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** With `recall_window = "90d"`, it blamed the archive after 120 s.
- **Cause:** Its timeline assumes the default policy.
- **Fix:** It takes only `[archive]` from the file, which is the documented purpose of the option, and refuses `archive.durable = false` at once.
- **Tests:** `demo_shows_every_tier_and_cleans_up`; `user/demo_fails_with_documented_configuration`.
- **Cost:** None.
