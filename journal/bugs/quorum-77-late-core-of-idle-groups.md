# QUORUM-77: idle groups formed their core late

The system is faster, and **the promise is now eight seconds instead of three**. The test is `idle_groups_survive_a_restart_eight_seconds_after_a_zone_outage`.

**Cause.** An idle replica counted a peer as absent only after a whole election timeout at a twentieth of the speed, which is 7 to 13 s.

**Fix.** One missed heartbeat wakes it, after at most 4 s. An election, and the delay of the core of 2 s, follow.

Three seconds would need heartbeats of idle groups several times a second, and a core after less than a second, which every restart of two nodes would then start.
