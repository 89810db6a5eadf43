# BACKUP-62: with slow name lookups, `restore` took a running source for stopped

**Found by** a model tester, with two of three name servers down. The restore succeeded, and both clusters accepted writes.

**Cause.** The probe of each old node had 2 s, including the lookup, and a timeout counts as a stopped node.

**Fix.** The restore waits for the lookups before it probes. If no name server answers, it fails while the claim of the source is under 10 minutes old, as after a failed handshake. A name that does not exist counts as a stopped node.

**Test.** The scenario `slow_or_failed_lookups_do_not_hide_a_running_source`. Its network is simulated, so no test covers the text by which a temporary failure of `getaddrinfo` is recognized.

**Cost.** Without a name server, the restore of a source with host names may have to wait for 10 minutes.

**Limit.** A source that the new nodes cannot reach still counts as stopped, unless it writes a claim during the restore.
