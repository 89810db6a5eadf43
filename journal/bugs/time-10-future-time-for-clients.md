# TIME-10: a node whose clocks have jumped gives clients a confirmed future time

**Found by** a model tester. Two nodes were down, one wall clock was a day ahead, and both clocks of another machine jumped
by an hour. A sweep deleted an item with a TTL of 10 minutes.

**Cause.** A peer counted as agreeing with every time between its wall clock and its confirmed time.

**Fix.** A time is verified only if most nodes have it as their own time, or if the wall clocks alone prove it.

**Cost.** None in ordinary use.

**Not covered.** With two nodes down, two monotonic clocks with the same error are a majority. This is from reading.

**Test.** `wrong_wall_clock_does_not_confirm_the_jump_of_a_peer`. It was seen to fail without the fix.
