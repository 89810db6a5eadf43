# ERASE-29: an erasure pass without any deletion fails a slow export

Found by a model tester, as a regression of the fix of [ERASE-27](../bugs/erase-27-slow-export.md), which cancels an export for every pass.
All attempts fail if one group needs over 11/24 of `erasure.deadline`, by default 11 hours.

A prototype cancelled it only while the node had an unconfirmed deletion, a forced pass or an inactive shard, in the first pass of a process,
after a failed pass, and after a change of the shard assignments. Its unit tests passed. It was not kept: it assumes that a former member of
a shard holds no live payload after one pass, which nobody has checked, and a wrong assumption would reopen the leak.
The fix of ERASE-27 stays, because that leak is worse than this error.
