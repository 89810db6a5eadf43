# SERVER-43: a commit beside a stalled follower waited for two hedges in sequence

The commit p99 of `stalls_of_a_leader_or_a_follower_delay_no_turn` was 54 ms, against a bound of 50.

**Cause.** A commit that writes its payloads first waited for the hedge of its copy, and then for that of its entry. Holders and preferred voters follow one order, so both waited for the same node.
That order changes only after several ticks.

| Option | Commit p99 in simulated time |
|---|---|
| No change | 54 ms; 51 to 58 with five other seeds |
| Send entries to the lazy voters at once while a preferred voter lacks a committed entry | 51 ms. The first commits of the stall precede that evidence. |
| Hedge the next proposals at once after a hedge has replaced a holder | 50 ms; 43 to 51 with those seeds. Each commit still waited for the hedge of its copy. |
| **Rank the holder last when the hedge starts,** until it acknowledges an append, and rank the voters again before the next proposal | 18 to 20 ms with five seeds, as without a stall |

The last option replaces the one before it. Only the commits that begin before the first hedge still wait for one.

**Test.** That scenario, with its unchanged bound of 50 ms, and `late_peer_is_last_until_its_next_acknowledgement`.

**Cost.** No message. A new preferred voter needs the uncommitted attachments, and that change keeps its budget.
