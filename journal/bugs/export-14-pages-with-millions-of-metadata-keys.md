# EXPORT-14: an export of groups with millions of metadata keys fails

**Found by** a model tester, with four groups of the data of EXPORT-6 on a busy machine. Each attempt ended with "stopped
responding".

**Cause.** A page had up to 1,000 objects, here 2 million keys. Presumably, planning and encoding it blocked a runtime beyond the
silence timeout of the client; that was not measured.

**Fix.** A page has at most 100,000 metadata keys. As a cost, a group with more keys is imported page by page.

**Test.** `test_page_has_at_most_100_000_metadata_keys`, seen to fail without the fix.
