# ERASE-40: continuous moves of a group blocked `erase`

**Found by** a model tester. Four groups with a deleted object were moved in a loop, and `erase --max-wait 60s` failed.

**Cause.** A move preempts a pack rewrite. The fix of ERASE-37 reserved busy groups only after half of the deadline, which is 12 hours by default.

**Fix.** A rewrite also reserves them while a call of `Admin.Erase` is known to the node.

**Test.** The scenario `continuous_moves_do_not_starve_a_forced_erasure`.

**Cost.** During `erase`, and for 10 minutes after its last poll, a move or a promotion may wait for one round of rewrites.
