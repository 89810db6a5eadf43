# STATUS-1: full and hung disks count as active voters

**Found by** a model tester. With two such disks, `healthy` was true, and the restart of a third node stopped commits.

**Cause.** A leader counts the voters that answer heartbeats, which needs no disk.

**Fix.** A node whose log write has waited 5 s reports the problem `log_stalled`, which makes `healthy` false.

**Not covered.** A disk to which nothing is written showed no stall; see STATUS-15.

**Test.** `voter_that_cannot_write_its_log_is_a_problem`.
