# TIME-6: a resumed machine backdates its backups

**Found by** a model tester. With two nodes down and one paused for 20 s, `restore --at` applied a later deletion.

**Cause.** Manifests took the estimate of their leader, which three samples cannot correct.

**Fix.** Unless its own time is verified, a node stores the time of a peer that is ahead. The responses that committed the
deletion have carried that time. The removals of packs and the loss hold use the same time.

**Rejected.** The upper bound would let one wrong clock postdate the backups under a provisional time.

**Cost.** None beyond that of TIME-4.

**Test.** `resumed_machine_does_not_backdate_its_backup`. It was seen to fail without the fix.
