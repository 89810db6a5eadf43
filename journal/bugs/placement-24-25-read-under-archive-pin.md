# PLACEMENT-24 and PLACEMENT-25: a read under an archive pin was forgotten

- **Found by:** A model tester of the fixes of PLACEMENT-17 to 21.
- **Cause:** No read of a payload was persisted under an archive pin, so the object stayed cold after the removal of the pin (PLACEMENT-25). In a large namespace, the group row keeps the removed pin for a while, so a read just after the removal was dropped too (PLACEMENT-24).
- **Fix:** Such a read is persisted once in each granularity, like any other; the pin alone keeps the payload cold. A payload whose request is still open gets later access times too, because under a pin that can last for months. The entry is planned with the current target of the namespace, and extends to no pinned sibling.
- **Tests:** `object_that_was_read_under_its_archive_pin_returns_after_the_removal`, `reads_before_and_just_after_the_removal_of_a_namespace_pin_promote_their_objects`; `history/read_under_archive_pin_is_forgotten`, `history/read_uses_removed_namespace_pin`.
- **Cost:** One entry, and in a group on NVMe one attempt that copies nothing, for the first read of a pinned payload in each 32nd of `recall_window`.
