# ERASE-16: erasure ignored the target of a link in the quarantine

**Found** by a model tester, from the code.

**Symptom.** If `index` or `log` was a symbolic link, the quarantine got the link. `erase` deleted it and succeeded, while its target kept all rows.

**Cause.** The removal of a directory does not follow links.

**Fix.** The pass erases everything else, and then fails with the path of the link until an operator has deleted it. Following the
link could delete live metadata, because the operator may have linked `index` to that directory again.

**Test.** `erasure::erase_waits_for_the_target_of_a_link_in_the_quarantine` failed without the fix.

**Cost.** That node repeats its pass at least every 10 minutes until then.
