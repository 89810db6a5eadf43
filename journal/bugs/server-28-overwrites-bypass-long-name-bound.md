# SERVER-28: overwrites bypassed the bound on long names

Found by a model tester (`stress/overwrites_with_long_names_exhaust_memory`). Class: crash. A regression of the fix of SERVER-26.

**Cause.** An overwrite counts as no growth, although it adds payload rows and tombstones with the key of its group. Such a write was admitted before the check of the hard limit.

**Fix.** Above the hard limit, a commit with long addresses is admitted only if it has no put and no append.

**Test.** `test_overwrites_with_long_names_are_refused_at_the_hard_limit`.

**Cost.** A tenant that drives the index to the hard limit with overwrites stops the overwrites of other tenants with long addresses, which is the trigger of SERVER-26 at twice its limit. SERVER-29 lists that.
An exact count of the payload rows that a put adds and releases would avoid it, and was not tried.
