# ERASE-17: an archive outage delays erasure on the nodes

**Found by** a model tester, with cold trimmed traces and a deadline of 60 s. It is a regression of ERASE-9.

**Cause.** A pass waited up to 20 s for each failing rewrite of each shard before it erased anything.

**Fix.** Failed calls may take a quarter of the pass interval in all, and local payloads come first. The retries after the pass
keep the full timeout.

**Test.** `many_unreadable_payloads_delay_no_erasure_beyond_its_deadline`. Without the fix, the record stayed in a log. A first
version also required its erasure from the archive, which was down.
