# SEARCH-47: a hit shows a provisional write time without a mark

**Found by** the closing history check with wrong clocks (seed 104003): 13 hits of one group had a write time 3 s too early, while two paused clocks and a partition made a tie. That record was not kept, so
this cause is inferred from the times. `consensus/hit_reports_provisional_write_time` shows an error of an hour during a dispute, and none after it.

**Cause.** The [fix of SEARCH-22](../bugs/search-22-disputed-write-times.md) refuses only searches whose time bounds depend on the dispute. Its entry names this as a cost, but it breaks S8.

**Not fixed.** A refusal of each search with such a hit would stop the searches and the LangGraph store during any dispute, which was SEARCH-22. The fix to try is a field of the hit with the bounds of a provisional time,
in every client and in HTTP and MCP. It was found too late for that.
