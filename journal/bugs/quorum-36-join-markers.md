# QUORUM-36: an accepted loss overlooks joins that the claim has missed

**Cause.** A join waited at most 4 s for the claim, and a full archive refused the claim. See `attempts/quorum-36-archive-has-missed-the-joins.md`.

**Rule.** Q1 said that a new node gets no replica until a published claim lists it. These designs were compared by reading, and the last was built:

| Design | Result |
|---|---|
| Wait for the claim without a timeout after `Register`. | Wrong: the next attempt of the node finds its name in the map, and admits itself. |
| Keep unlisted nodes in the map, and give them no replica. | It needs a map field, a command, and a check in each planner. A claim has content, so a full archive would stop growth just when NVMe fills. |
| The seed writes an empty marker before `Register`. | The map never has an unrecorded node. The bundled service accepts it at its capacity. |

The seed first reads the committed map. Otherwise replacements that are started before `declare-lost` would leave markers, and block that command.
A wiped node is in the map, and needs no marker. With an archive that is not durable, the write is only tried, for 4 s.

**Wrong guess.** At first no marker was deleted. Two existing scenarios then had to name a node that was already lost, so `declare-lost` now deletes markers.

**Tests.** `accepted_loss_forms_no_second_quorum_if_the_claim_has_missed_the_joins` replaces the expected failure, and the four tests after it cover the cases above.

**Cost.** One PUT and an identity check for each join, and no join while a durable archive is down. It needs cluster version 6.

**Limit.** An archive that was emptied, or that is not durable and was down, still hides a join. `docs/reference/guarantees.md` says so.
