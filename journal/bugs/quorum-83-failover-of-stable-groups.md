# QUORUM-83: a failover takes over 30 s on starved CPUs

**Found** by a closing check; see [QUORUM-82](quorum-82-failover-without-cpu-time.md), whose first fix was withdrawn.

**Cause.** The timeout factor counted the ticks that a lagging loop ran, so the timeouts grew with the square of the lag.

**Fix.** The factor counts elapsed time, but only for four terms after one in which the replica was active under a leader for 20 s. The withdrawn fix was suspected of stalling the restart of all nodes.
A restarted replica, and a group with repeated elections, keep the previous timeouts. After a failed election, active voters take distinct timeouts, as recovering ones did.

**Test.** `failover_time_of_nodes_that_lack_cpu_time_is_bounded`, which was an expected failure.

**Cost.** None measured. `tiermem-bench control-plane` was not run again. A second failure within 20 s of several elections still has the long timeouts.
