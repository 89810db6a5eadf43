# ERASE-19: a failed rewrite blames the leader

**Found by** a model tester. `erase` printed "no reachable leader" for a corrupt pack.

**Cause.** The leader answered `Unavailable`, so the caller tried the followers and reported the last answer.

**Fix.** An unreadable payload is answered with `Internal`, which the caller reports as it is.

**Test.** `damaged_pack_is_named_and_blocks_no_other_rewrite`. Only the script was seen to fail without the fix.
