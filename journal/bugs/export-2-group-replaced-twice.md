# EXPORT-2: `import --overwrite` replaces a group twice

**Found by** a model tester. A commit between two pages was gone, and the exit code was 0.

**Cause.** The retry after the conflict saw an existing group, and replaced it again.

**Fix.** A run replaces only the version that it first found. If the outcome of a group's last commit is unknown, the run resolves it
by its request ID or fails, instead of starting that group again.

**Test.** `test_overwriting_import_keeps_a_commit_between_its_pages`.
