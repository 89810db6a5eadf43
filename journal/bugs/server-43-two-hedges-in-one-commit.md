# SERVER-43: a commit beside a stalled follower waited for two hedges in sequence

The commit p99 of `stalls_of_a_leader_or_a_follower_delay_no_turn` was 54 ms, against a bound of 50.

**Cause.** A commit that writes its payloads first waited for the hedge of its copy, and then for that of its entry. Holders and preferred voters follow one order, so both waited for the same node.
That order changes only after several ticks.

| Option | Commit p99 in simulated time |
|---|---|
| No change | 54 ms; 51 to 58 with five other seeds |
| Send entries to the lazy voters at once while a preferred voter lacks a committed entry | 51 ms. The first commits of the stall precede that evidence. |
| **Hedge the next proposals at once after a hedge has replaced a holder** | 50 ms; 43 to 51 with those seeds |

**Test.** That scenario, with the bound of 50 ms for both stalls. It has no margin: it fails at 51 ms with `TIERMEM_SEED_OFFSET` 1 and 4.

**Open.** Until the order changes, each commit still waits for the hedge of its copy, which is twice the 95th percentile. Ranking a replaced holder last at once would limit that to the first commits
of a stall. That was not built.

**Cost.** At most one earlier append to each of two voters for each hedged copy. Those hedges have a budget of 5%. Attachments keep their own budget.
