# PLACEMENT-21: a refused move dropped the touch of an earlier read

- **Found by:** A model tester of 95fe88a6.
- **Cause:** A move discarded the pending touches of its group before its checks, so that none could end its hold.
- **Fix:** It only takes them out of the queue. They return if it fails or is cancelled, unless another move holds the group by then.
- **Rejected:** Persisting them first. That queues a promotion to DRAM, which could follow the move.
- **Tests:** `refused_move_keeps_the_touch_of_an_earlier_read`; `history/refused_move_drops_touch`.
- **Cost:** None.
