# SEARCH-13: commits with large attributes stalled whole nodes

A model tester found it in 95fe88a6. Commits of 50 objects with 960 kB of attributes each delayed the small reads of another tenant by 7 to 10 s.

**Cause.** A request worker parsed all attributes three times without yielding: for their validation, and for each digest.

**Fix.** `encode_search_fields` parses them once, and leaves their normalized text in the header for the digests, which are unchanged. Above 32 KiB it does so in admitted steps outside the request workers.

**Test.** `expensive_filter_and_large_attributes_run_in_many_steps`.

**Cost.** Such a commit shares `search_steps` with the searches of its tenant.
