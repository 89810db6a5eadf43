# ADAPTER-180: a deletion removed a foreign object that had just been created

- **Symptom:** After a conflict, the Python `delete_thread` deleted an object that arrived under `c/`, `d/`, `h/`, `l/`, `t/`, `v/`, `w/` or the tag `run/` during its attempt. The store did the same under `x/`, when it deleted an index of format 2.
- **Cause:** Both checked a prefix for foreign objects, and then deleted it without a condition on the group version.
- **Fix:** A deletion without that condition covers only reserved names. The store deletes its old index by name. The saver first stores a fence that stops the runs and that any other writer rewrites, and then deletes its scopes and logs on the condition of that fence.
- **Rejected:** A condition on the group version in each attempt, as in TypeScript. An application that keeps writing to the group would then delay the deletion for as long.
- **Cost:** One more read and one more commit in each retry, to the leader of the group. If that commit is refused for lack of space, or the thread needs 10,000 ranges, the condition is the group version.
  A deletion that fails after that commit has stopped the runs, and has deleted nothing.
- **Tests:** `test_thread_deletion_keeps_concurrent_foreign_objects` and the three tests after it.
