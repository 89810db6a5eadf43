# QUORUM-96: a zone with blocked client ports keeps its shards

**Found** by a model tester (`zone_with_blocked_client_ports_keeps_shards`).

**Cause.** The probe peers check the client ports, and all four were behind the same firewall.

**Fix.** That of [QUORUM-90](quorum-90-slow-zone-is-not-detected.md).

**Test.** `zone_with_blocked_client_ports_leads_no_shard`.

**Cost.** None. A zone with over half of the nodes can still have too few peers outside it.
