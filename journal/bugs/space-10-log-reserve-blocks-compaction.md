# SPACE-10: the reserve of the Raft log takes the space of compaction

**Found by** a model tester, after an upgrade on disks with 66 MiB free. It is a regression of the partial fix of SPACE-7.

**Cause.** The reserve took the 32 MiB between the limits of commits and of compaction.

**Fix.** It grows only if 160 MiB stay free. A node that starts on a fuller disk has no reserve, as in 86a5a7f, so SPACE-7
applies to it.

**Test.** `reserve_leaves_compaction_the_space_for_one_segment`. Only the script was seen to fail without the fix.
