# PLACEMENT-10: backfilled groups ignore a later latency target

**Found by** a model tester. It is a regression of SPACE-6.

**Cause.** A due demotion that relief had expedited was stored as space relief, which keeps a group cold for a day.

**Fix.** It is stored as aging.

**Test.** `import_that_relief_has_uploaded_follows_a_later_target`, which fails without the fix.
