# NAMESPACE-11: concurrent pins shared the free DRAM of a node

**Found** by the author of the fix of NAMESPACE-6, from the code.

**Symptom.** A group was pinned between the check and the reservation of a namespace pin. Both succeeded, although they exceeded half of the DRAM.

**Cause.** `CheckPin` reserved nothing, and the lock of pins covers one shard, while the budget belongs to the node.

**Fix.** A pin that passes its check is pending on that node until its call ends, and other checks count its groups.

**Test.** `namespace_overrides::concurrent_pins_do_not_share_the_space_of_a_later_shard` failed without the fix.

**Cost.** One more call to each leader of the namespace. After an interrupted call, the DRAM of its pin counts as used for 60 s.
