# EXPORT-5: an export with a grown, pinned group cannot be imported

**Found by** a model tester. Each attempt stopped at "cannot pin", after 1 of 200 groups.

**Cause.** A pin is checked only when it is set, so the source can hold one that the target refuses. That refusal ended the import.

**Fix.** The group is imported with its TTL and without that pin. The command names it, continues, and exits with 1.

**Rejected.** Setting the pin while the group is still empty would let any import exceed the budget for pins.

**Test.** `test_import_continues_after_a_refused_pin`.
