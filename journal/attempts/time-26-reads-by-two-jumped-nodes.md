# TIME-26: store reads omit live items by the time of two jumped nodes

**Found by** a model tester, as part of [TIME-23](../bugs/time-23-sweep-by-two-jumped-nodes.md), whose cause it shares. The items stay stored.

**Rejected without an implementation.** Reads could use the lower bound of a verified time, or verification could need three clocks.
Both make reads fail after the pause of a single machine while two nodes are down. The second also widens TIME-24.
