# PLACEMENT-6: a pin to the archive has no effect after a move

**Found by** a model tester. The pinned payloads kept their local copies.

**Causes.** A commit ended the hold, but made the group due only after `upload_delay`. A new target of a group or a namespace ended no hold if one
object had a faster one. The test of PLACEMENT-7 showed a third case, without a move: beside such an object, commits under a pin of the group waited too.

**Fix.** All three make the group due at once, and the second ends the hold. A concurrent schedule no longer postpones that. These effects
apply after `EnablePromptScheduling`, so from cluster version 5 on.

**Cost.** One evaluation after a commit that ends a hold.

**Tests.** `commit_that_ends_a_hold_returns_the_group_to_its_pin`, `shared_target_ends_a_hold_although_an_object_has_a_faster_one` and
`upload_of_a_pinned_part_is_never_deferred`. Each was seen to fail without its fix.
