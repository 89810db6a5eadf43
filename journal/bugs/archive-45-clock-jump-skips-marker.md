# ARCHIVE-45: a jump of one monotonic clock skips the marker of an only copy

A model tester found it in 95fe88a6. After a jump of 60 s on a shard leader, a move needed no marker. An older copy of the archive was then accepted, and the value was unreadable.

**Cause.** The caller sent the age of its PUT, and the control leader compared it with the age of its latest advance, on another clock.

**Fix.** For a migration, an advance counts only if it starts after the call has arrived. The caller sends the age 0, so an old control leader follows that rule too, and a new one ignores the age of an old caller.
The calls in the background still use ages, but no migration relies on their results.

**Test.** `urgent_call_is_covered_only_by_an_advance_that_began_after_its_arrival`. The simulation cannot skew the clock that this code reads.

**Cost.** The first demotion of a new shard leader may need one more advance.
