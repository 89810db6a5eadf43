# ARCHIVE-50: a wave leaves packs in the wrong archive

A model tester found it in 75f86ce2, before its release. The endpoint led to an empty service three times during a wave. That service kept 17 packs, which no erasure finds. With acfe92bb it kept none.

**Cause.** The PUT of a batched upload shares a check that may be one second old, and the pack then counted as being on a checked service. Its marker failed, which counts as unavailable,
so no verification ran that would have deleted it. The test of that case was deleted together with the shared listing.

**Fix.** After the first failure of its marker, a batched upload checks its service once. A failed check deletes the pack.

**Tests.** `wrong_archive_keeps_no_batched_pack_whose_marker_has_failed`, and `operations/batched_pack_stays_in_wrong_archive`.

**Cost.** At most one shared GET for each pack whose marker fails, on its own service.
