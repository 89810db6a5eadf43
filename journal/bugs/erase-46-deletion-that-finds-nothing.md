# ERASE-46: `erase` left a refused put after a deletion that found nothing

**Found by** a model tester. A put got `CONFLICT`. The application deleted its prefix, or deleted its absent group and wrote that group again. Three segments kept the value after `erased`.

**Cause.** The fix of ERASE-44 recorded only the deletion of a named object in an existing group. A pass looks for dead payloads of a live group only after a recorded deletion.

**Fix.** From cluster version 7 on, each applied deletion is recorded, whatever it finds: of an object, a range, a group or a namespace.

**Test.** The scenario `deletion_that_finds_nothing_erases_a_refused_put`, with five kinds of deletion.

**Cost.** Such a deletion causes the same erasure work as any other. A group whose commits delete an empty range leaves DRAM at each pass. It needs `upgrade finalize`.
