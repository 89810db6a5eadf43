# TIME-21: the last proposal of a commit shortens its TTL

Open; no code was changed. A model found this remainder of TIME-20 by reading, and reproduced it only in the simulation. The log entry
has the start from before its proposal, and only a second entry, `RaiseTtlStart`, corrects it.

| Case | Test | Why it has no fix |
|---|---|---|
| Cluster version 4 | `slow_proposal_at_version_4_does_not_shorten_the_ttl` | That version has no `RaiseTtlStart`. |
| No response | `slow_proposal_of_a_crashed_leader_does_not_shorten_the_ttl` | The time of the apply is not stored. If a retry raised the start to the present, each late retry would extend the TTL. A cancelled call does not know whether its entry was applied. |
| Longer than the TTL | `group_does_not_expire_before_the_response_to_its_commit` | The expiry can precede the second entry. It would have to wait for all running commits of the group, also those of a former leader. |

`slow_proposal_does_not_shorten_the_ttl` passes with the same stall of the logs at version 5 and with a response.
