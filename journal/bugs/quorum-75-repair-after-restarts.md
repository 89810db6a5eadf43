# QUORUM-75: `shard repair` was refused once after halted replicas had restarted

Fixed; a broken promise. The script is `backup/shard_repair_refused_after_restarts`.

**Cause.** A restarted replica may not know that the failed entry is committed. A halted one announces that when the command asks it, so the first command counted the
replicas before its own question had taken effect.

**Fix.** If a running replica is behind the failed entry, the command asks all replicas again after 500 ms. It cannot wait until that replica halts, because its log may lack the entry.
