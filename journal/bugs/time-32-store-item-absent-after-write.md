# TIME-32: two store items were absent right after a put or a refresh

**Found by** a model tester, in two runs with random faults that did not record the calls.

**Not reproduced with wrong clocks on workers.** `consensus/wrong_worker_clocks_hide_store_item.py` has four workers that put, refresh, get, search and sweep shared items with a TTL of 4 s. Their clocks and
those of two nodes jump by up to a day, and their machines pause for up to 3 s. A process with correct clocks times each call. In five runs with 35,000 calls, no read missed an item within 4 s
of the *start* of a completed put or refresh.

**A likely explanation.** Reads missed an item as little as 1.2 s after the *end* of its write. A TTL starts at a sample within the call, so a pause or a stalled commit after that sample uses up a part of it. The
original runs had both faults. TIME-30 is the other candidate. Neither can be confirmed for those two runs.
