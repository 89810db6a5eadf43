# ARCHIVE-17: uploads wait if no member of the shard has had its claim confirmed

Open, as in 86a5a7f. Nothing is lost, and `status` reports the blocked uploads with their cause.
`data_path_works_if_the_control_group_stops_right_after_the_start` is the expected failure.

| Option | Why it was not built |
|---|---|
| A node with an unchanged directory uploads under the stored claim | An identical snapshot has the same inputs. Its original would delete the new packs as orphans, so a wait would become a loss. |
| The node writes a claim of its own | The returning control leader may list it before that node answers. It then holds erasure until an operator forgets the claim, and after an accepted loss it adopts no claim. |

## Review

A second model agrees, without a new trial. The wait is the safe result: the local copies stay, and `status` names the cause.
