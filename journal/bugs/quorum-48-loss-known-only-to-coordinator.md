# QUORUM-48: a loss that only its coordinator has stored deletes healthy replicas later

**Found by** a model tester. The coordinator of `declare-lost --accept-data-loss` was cut off after the reports, and killed. The named nodes were started
again, and later drained. When the coordinator returned, all current voters deleted their replicas.

**Cause.** The coordinator stored the loss before any other node, and spread it at its return. It also reported success if no node had received it.

**Fix.** It first sends a new loss to the other survivors, and stores it only after one has confirmed it. Otherwise the outcome is unknown.

**Test.** `isolated_coordinator_stores_no_accepted_loss` failed without the fix. The script passed three times.

**Cost.** One more round of calls.

**Remainder.** QUORUM-49.
