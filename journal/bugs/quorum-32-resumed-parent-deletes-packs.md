# QUORUM-32: a resumed parent deletes the packs of its intact child

**Found by** a model tester, as a lead. In the simulation, with the repetition of the split suspended, the scrub of the parent deleted a pack with a live
payload of the child. Without a suspension, the interval is 200 ms, or the duration of a trim if several splits were dropped.

**Cause.** A parent that resumes from before its split has no lineage, so it asks no other shard before a deletion. By the code, it also
answered listings, namespace deletions and the questions of relatives for the keys of the child.

**Fix.** While a shard with an accepted loss has the keys of another shard in the map, it serves no call and deletes no pack. The release of segments
already compared the range with the map.

**Test.** `parent_serves_no_call_and_deletes_no_pack_until_it_repeats_the_split` failed without the fix, for each of the two reasons.

**Cost.** The parent is unavailable during that interval.
