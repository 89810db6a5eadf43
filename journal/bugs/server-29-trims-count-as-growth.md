# SERVER-29: appends with a trim used up the allowance for long names

**Found by** a model tester (`stress/long_names_of_neighbor_refuse_bounded_writes`). Above the limit of the index, a tenant whose commits appended one record and trimmed one got `TierFull`.

**Cause.** `key_growth.rs` charged a payload row for each append, and credited no trim.

**Fix.** The appends of a commit are charged only for the share of their records that its trims do not offset. Like an overwrite, such a commit is refused at the hard limit, so the bound on memory is unchanged.

**Test.** `test_long_names_are_refused_once_the_index_has_used_its_memory` now also commits appends with trims after the allowance is used, and requires the refusal of one that trims less than it appends.

**Cost.** Only above the limit: one lookup for each trim of a commit with long addresses.

**Open.** At twice the limit, the overwrites and appends of every tenant with long addresses are refused ([SERVER-28](server-28-overwrites-bypass-long-name-bound.md)), and a deletion in a later commit refunds no
allowance. [The rejected designs](../attempts/server-29-fair-hard-limit.md) have the reasons.
The expected failures are `overwrites_of_one_tenant_cause_no_refusal_for_another` and `tenant_that_deletes_each_object_keeps_its_allowance`. They call the decision, `LongKeyUsage::admit_write`, with given sizes of the index.
