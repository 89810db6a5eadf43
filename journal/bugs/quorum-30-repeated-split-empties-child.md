# QUORUM-30: a child stays down after its parent has resumed from before the split

**Found by** a model tester. The child had two lost voters, and two that had missed the split.

**Cause.** `declare-lost` counted the outdated parents as replicas of the child, so it accepted no loss there. The repeated split then
discarded those rows, which left four voters lost or empty.

**Fix.** The command plans parents first. If one resumes with the keys of a child, its replicas count as empty voters of that child.

**Rejected.** Repeating the split only after the downloads of the child makes the parent wait for every survivor.

**Test.** `child_resumes_if_its_outdated_voters_repeat_the_split` failed without the fix. The script passed three times.

**Cost.** The versions of such a child continue 2^32 higher.
