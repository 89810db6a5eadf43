# QUORUM-37: five former voters form a second quorum

Open. No fix keeps the other promises. The [attempt](../attempts/quorum-37-five-former-voters.md) has the part that was fixed.

**Cause.** The entry that ends a configuration is on three of its five disks. If those three lose it, no former voter knows that it was replaced.

**Why no fix is possible.** Take the five disks at a moment before the replacement. In one run, a power cut stops the cluster at that moment, and the five restart. In the other, they are replaced, and their disks return
to that state. While they reach nothing else, the five have the same disks and receive the same messages in both runs. They must resume in the first, so they resume in the second.

| Refusal | Result |
|---|---|
| They wait for the control group. | They are the former control group, or one of them has kept running with its old map. |
| They wait for the archive. | No cluster would resume from a power cut while its archive is down or lost, although all its warm data is intact. An archive that is rolled back with the disks gives the same answer in both runs. |
| They ask the archive, and resume without an answer. | It covers only a partition that spares the archive. It was not built. |
| They wait if the clock has advanced far. | A power cut has no maximum duration, and a replacement no minimum one. |
| They wait for the operator after each start of all five. | Every power cut would be an outage until someone confirms it. |

The first run needs one ordinary fault, and the second five replaced machines, three data losses and a partition.

**Tests.** `former_voters_with_three_rolled_back_disks_form_no_quorum` and `former_voters_of_a_data_shard_with_three_rolled_back_disks_form_no_quorum` are expected failures.
