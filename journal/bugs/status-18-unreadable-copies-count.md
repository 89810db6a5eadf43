# STATUS-18: `can-stop` and `survives` count copies that cannot be read

**Found** by a model tester (`can_stop_counts_copies_on_dead_draining_node`, `can_stop_counts_missing_archive_copies`). After the stop that `can-stop` had allowed, up to 129 of 300 values were unreadable.

**Cause.** A leader hears only from its members, so it trusted every former member that the map had as `up` or `draining`, and a draining node never becomes `down`. Its count of copies also ignored missing packs,
and `survives` ignored a failing archive.

**Fix.** `tiermem_proto::redundancy` deducts the former members with copies that do not answer the status call, or are disconnected. While a shard with warm data has a damaged pack, its leader reports only the warm
copies. With `archive_read_failing` or `archive_unverified`, a shard with warm data tolerates no failure.

**Tests.** `missing_pack_counts_as_no_copy`, and cases of `only_working_voters_and_readable_copies_are_tolerated_to_fail` and `nodes_can_stop_only_if_quorums_and_copies_remain`.

**Cost.** While a shard refers to a damaged pack, `can-stop` refuses each stop, also if that pack has only cold data.

**Not covered.** The leader itself still does not know of such a failure, so the single copies that it leaves get only the ordinary repair. A former member that answers after a wipe still counts.
