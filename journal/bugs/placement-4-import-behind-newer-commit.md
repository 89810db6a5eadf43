# PLACEMENT-4: old data that is imported after a newer commit is not demoted

**Found by** a model tester. A file with an idle time of 200 days stayed on NVMe.

**Cause.** The cursor passes the payloads of a group in version order, and stops at the first that is too young.

**Fix.** The payloads of a commit that is over `upload_delay` older than the last access of its group get due times of their own. That changes the
effect of a commit, so it applies only after the new command `EnablePromptScheduling`, which each leader proposes at cluster version 5.

**Cost.** One index entry for each such payload, until it is cold. Payloads that were imported before the upgrade still wait for the cursor, at most 65 days.

**Test.** `import_after_a_newer_commit_is_demoted_by_its_own_age`, seen to fail without the fix.
