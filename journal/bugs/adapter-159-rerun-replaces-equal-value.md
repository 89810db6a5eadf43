# ADAPTER-159: a migration rerun replaced a later put with an equal value

**Found by** a model tester. The item lost its embedding and its TTL. A regression of the fix of [ADAPTER-139](adapter-139-rerun-drops-later-update.md).

**Cause.** The rule for a resolved conflict applied to every item without a valid ledger entry. At equal values the item counted as a copy, so a later expiry time replaced it, and a deletion in the source deleted it.

**Fix.** That rule needs a valid entry, and a change on both sides since then. Any other item with an equal value stays, and does not count as a copy. If it expires before that of the source, the rerun reports a failure:
either the application has set the TTL, or the source has extended it.

**Test.** `test_put_with_an_equal_value_stays_without_a_valid_entry`.

**Cost.** That failure, until the item is put in tiermem with no earlier expiry time, or in the source with no later one. A later change of such an item in the source is a conflict.
