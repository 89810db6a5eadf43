# `shard repair` counted no halted replica

`shard_that_halts_with_three_running_voters_is_repaired_after_the_map_has_moved_it` failed in one of four CI runs with "0 of the 5
replicas have halted", although three had. The command counted a voter that did not answer as one that had not halted, and
refused with `InvalidArgument`. It now answers `Unavailable`, which clients retry, if the silent voters could complete a majority.

That the three calls failed is inferred from the code, and why they failed is not known. No test aims at this case.
