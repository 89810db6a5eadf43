# API-11: an upload times out after its holders have restarted

Open; no code was changed. A model tester found that an upload of 128 MiB at 150 Mbit/s ends in `OutcomeUnknown` after a rolling
restart. The leader replaces the stale copies only after `End`, and the client sees no progress meanwhile.

| Option | Why not |
|---|---|
| Report progress after `End` | `CommitStream` has a single response. |
| Scale the timeout by the size | The client does not know the rate between the nodes, and every stalled commit would exceed its timeout. |
| Replace the copies during the stream | It needs a task that changes the locations and pins of a running upload. An error there could lose data, whereas the bug only yields an unknown outcome. |

`upload_replaces_the_copies_of_a_restarted_node_before_its_end` shows the cause.
