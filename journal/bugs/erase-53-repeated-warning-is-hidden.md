# ERASE-53: Python showed the warning of `erase` only once

Found by a model tester of the fix of ERASE-12 (`python/repeated_erase_omits_boundary_warning`). Class: promise.

**Cause.** By default, `warnings.warn` shows an equal text from one line once, so a second erasure looked complete.

**Fix.** `warnings.warn_explicit` without a registry. The filters `ignore` and `error` still apply.

**Test.** `test_erase_warns_of_a_name_in_a_shard_boundary` erases twice under the default filter.

**Cost.** None.
