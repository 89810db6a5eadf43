# SEARCH-7: the page writer looped for ever, and no erasure completed

A model tester found it in 95fe88a6. One text of 780 kB among short notes made a core spin, and `erase` waited for the open attempt.

**Cause.** The plan put the documents of an earlier page before the large one. No prefix that fitted reached the large one, so the cursor advanced by one ordinal in each iteration. The loop counted only finished pages.

**Fix.** A `PagePlan` separates the merged documents from the new ones. If the prefix that fits has no new document, the writer drops the merge. Each iteration therefore passes a new document, and an attempt has at most 16 iterations.
A merge is also limited to 4 MiB of fields, since the page of a repetitive text is tiny.

**Test.** `text_that_exceeds_a_page_does_not_block_the_page_writer`, which never ends without the fix.

**Cost.** None. A document that exceeds a page alone is still indexed only in DRAM.
