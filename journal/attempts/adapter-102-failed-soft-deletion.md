# ADAPTER-102: a failed soft deletion leaves the history hidden

A prototype applied the rule of ADAPTER-99 to a clear that fails before any deletion: the append of the rollback stays unless an
uncached read shows it to be a duplicate. That removed 16 losses in 693 cases. In 2 others, a class that had only emptied its cache
got the history twice, which is ADAPTER-80 and the behavior of 86a5a7f. Both classes make the same calls, so the prototype was rejected.
