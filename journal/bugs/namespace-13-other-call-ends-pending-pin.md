# NAMESPACE-13: another call on the same address ends a pending pin

**Found** from the code, and confirmed in the simulation. It is a remainder of NAMESPACE-11: two pins together exceeded half of the DRAM.

**Cause.** Pending pins were keyed by their address, and every override call removed that key when it ended.

**Fix.** Each attempt has a random ID, and ends only its own pending pin. A group that several pending pins cover counts once.

**Test.** `concurrent_pins_do_not_share_the_space_of_a_later_shard` now has a further call in between, and was seen to fail without the fix.

**Cost.** The retry of an interrupted call no longer ends the pending pin of that call on other nodes, which thus lasts its 60 s.
