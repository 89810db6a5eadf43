# SPACE-2: commits without payload bytes fill the disks

**Found by** a model tester. Empty values with metadata took the last byte of each disk. The nodes could neither delete nor restart.

**Cause.** Only the write of a payload checked for space.

**Fix.** A commit with more bytes of names and metadata than of data needs that many free bytes on three members, and waits for
relief as any other. A deletion is exempt. So is a deletion with a marker, as the adapters write, unless the device itself is full.

**Not covered.** Setting an override is not refused, since a TTL is a way to free space. Each adds at most one small row.

**Test.** `full_tier_refuses_a_commit_of_only_names`.
