# SEARCH-38 and SEARCH-46: searches whose steps and fetches were too small

**SEARCH-38.** Each group without a page in DRAM took three steps, and the throttle pauses after each. [An earlier attempt](../attempts/search-38-shared-steps.md) bounded a shared step by wall time, and failed on a busy machine.
Steps are now [filled by rows and bytes](../design/search-many-groups.md), so their number depends on no clock. The scenario is `small_groups_share_their_steps_and_their_reads_of_the_archive`.

**SEARCH-46.** A second pass without its optional buffer fetched 1 MiB of payloads in each round trip to the archive. But the admission of such a fetch already bounds its payloads, and the search keeps only their search fields.
A batch now counts those. The scenario is `second_pass_fetches_archived_candidates_in_large_batches_without_a_buffer`. Candidates whose fields themselves are large still need the buffer to be fast.
