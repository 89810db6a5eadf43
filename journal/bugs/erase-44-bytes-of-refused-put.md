# ERASE-44: `erase ADDRESS` succeeds while three nodes have a refused put to that address

A model tester found it in 95fe88a6. A put of 600 kB to an existing group failed its condition. After `erase` of that address, three segments still had the value.

**Cause.** A large put reaches its holders before its conditions are checked. The deletion of the absent object recorded nothing, and a pass looks for dead payloads of a live group only after a recorded deletion.

**Fix.** From cluster version 7 on, each deletion of a named object is recorded, also if the object is absent. The pass then removes all dead payloads of that group.

**Test.** The scenario `deletion_of_an_absent_object_erases_its_refused_put`.

**Cost.** Such a deletion causes the same erasure work as that of an existing object.

**Limits.** It needs `upgrade finalize`. ERASE-46 covers the other deletions that find nothing.
