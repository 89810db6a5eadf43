# ARCHIVE-40: an archive without the latest warm packs passes as current

A model tester found it in 95fe88a6. The archive failed over to a replica within seconds of a warm upload. Nothing warned, and one destroyed node then lost 8 of 8 values.
In a second form, the endpoint led to the outdated archive for one second, which passed the read-back of a move.

**Cause.** Only the drop of the last local copy waited for a sequence marker, although a warm upload drops two of three. And the read-back used a check of the markers that was up to one second old.

**Fix.** Every upload of a migration waits for a marker, and is verified after it. A read-back is followed by a check of the markers that starts after it, and an old pack also has one beside it.

**Tests.** The scenario `warm_upload_drops_no_copy_before_its_marker`, and `new_check_notices_a_loss_of_markers_right_after_the_previous_check`.

**Cost.** At low traffic, each pack takes one more PUT on each service and one change of the map. Without a control quorum, or while one service refuses markers, fresh data keeps its three copies, so NVMe fills sooner.
A move takes one more round trip to the archive.
