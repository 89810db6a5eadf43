# ARCHIVE-37: one lost call stopped all demotions for five minutes

- **Found by:** Seed 9401114 of the simulation, on 15c30631 and c8bf7d13: "no progress after the faults". It was the only failure of 10,000 seeds.
- **Symptom:** No move to the archive completed for 120 s in a healthy cluster. Commits and reads went on, and every answer was right.
- **Cause:** A deposed control leader sent `RecordMarkers` to another node during a partition, and the request was lost. The partition healed before a probe of
  that node had failed, so the call waited for its timeout of 300 s, which is meant for calls that use a slow archive. Its caller held the lock of the
  advances, and then became the control leader again. Every migration that needed a sequence marker waited for that lock.
- **Fix:** `RecordMarkers` has a timeout of 20 s. It needs no archive request.
- **Test:** `lost_call_that_records_markers_delays_a_move_only_briefly` fails without the fix.
- **Not changed:** A lost `AdvanceMarkers` call delays its own migration by up to 300 s, and holds no lock. A shorter timeout would fail the migrations of a slow archive.
  Both cases need a request that is lost while its connection reports no error. Only the simulation is known to do that.
