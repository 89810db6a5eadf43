# CLI-3: `up` destroyed `cluster.json` and `lock` of the user

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `up --data-dir .` deleted the first and truncated the second.
- **Cause:** It did both before it read `layout.json`.
- **Fix:** Without `layout.json`, it refuses a directory with a file that it would replace. It reads the layout before it removes the manifest, and never truncates the lock.
- **Tests:** `test_files_of_the_user_are_kept`; `user/up_destroys_files_of_the_user`.
- **Cost:** None.
