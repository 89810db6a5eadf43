# TIME-22: a commit after a pause misses a TTL that is not applied yet

Open; no code was changed. A model found this remainder of TIME-8 by reading, and reproduced it only in the simulation. The resumed
leader finds no TTL in its applied state, so it reads its clock without a round of heartbeats. A crash then prevents the later
correction, and from reading, so does cluster version 4.

| Option | Why not |
|---|---|
| Heartbeats before each commit, or whenever an entry is unapplied | Under load, every commit without a TTL would take a second round trip. |
| Count the running `SetOverrides` calls | The entry outlives a cancelled call, as in the test. |
| Track the unapplied entries that set a TTL | It changes the proposal path of the replica, which all writes use. |

`commit_of_a_crashed_leader_after_an_unapplied_ttl_does_not_expire_early` shows it.
