# NAMESPACE-12: a cut link between two leaders stopped the TTL of a namespace

**Found** by a model tester (`quorums/cut_link_stops_namespace_ttl`).

**Symptom.** Both shards served, but the groups of the later one did not expire, and changes of the namespace ended in `OutcomeUnknown`.

**Cause.** Since NAMESPACE-3, expiry needs a call to the first shard, and calls between shards used only the direct link.

**Fix.** After a failure, or after 2 s, such a call also goes to the responsive replicas. One of them relays it if it hears from
a leader that the caller does not hear from.

**Test.** `namespace_overrides::ttl_is_set_and_ends_while_the_link_between_the_leaders_is_cut` failed without the fix.

**Cost.** Each such call can take 2 s longer while the link is cut. A slow call to a distant leader may run twice. The previous release does not relay.
