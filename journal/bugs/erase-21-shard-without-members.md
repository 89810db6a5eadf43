# ERASE-21: a shard without members stopped the erasure of all others

- **Found by:** A model tester, with `backup/lost_shard_stops_erasure_of_other_shards.py`.
- **Symptom:** A deleted group of a serving shard was in the archive after twice the deadline, without a warning.
- **Cause:** The hold after an accepted loss waited for a backup of every shard. The sweep of foreign packs, which also holds erasure,
  had the same mistake. It stopped at that shard, and repeated all lower ones every few seconds.
- **Fix:** The hold waits at most an eighth of the deadline for those backups, and an erasure at most half of it for the sweep.
  The sweep continues past a failing shard, and repeats a finished one only after a change of the claims. `erasure_held` covers the hold.
- **Test:** `shard_without_members_delays_no_erasure_of_other_shards_beyond_the_deadline`. Each of its two cases failed without its timeout.
- **Cost:** If a shard resumes over 4 hours after the control group, with the defaults, its dropped backups go right after its next one.
  Relatives of a shard without members still wait for it, because its backups may need their packs.
