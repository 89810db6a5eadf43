# ARCHIVE-48: after `take-ownership`, a stalled attempt refers to a lost pack

A model tester found it in 75f86ce2, before its release. One attempt had verified a pack of 16 MB, and waited for the marker of a second one when the archive lost its disk.
After `take-ownership`, it dropped two of the three local copies of those 16 MB, and `status` was healthy. The sweep that follows an adoption by 10 s found the pack; after a longer stall, only the scrub would.

**Cause.** An attempt may now wait for any time between the verification of one pack and its entry. The search for missing packs skipped those without live payloads.

**Fix.** That search includes the packs of open attempts, and the shard refuses a reference to a damaged pack. A stalled attempt that discards a pack also proposes no further entry,
so it uses none of its earlier read-backs.

**Test.** `operations/adoption_misses_pack_of_stalled_attempt`.

**Cost.** Such an attempt uploads its other unreferenced packs again.
