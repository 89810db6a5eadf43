# CLIENT-41: a client retries at the one replica that knows no leader

**Found by** the script of TIME-2, after new clients had begun to connect to one seed instead of all.

**Cause.** Without a known leader, the client calls the replicas to which it is connected, and it connected to others only if there was none. A seed that was cut off from
its peers answered `NOT_LEADER` without a hint until the timeout. A client with one endpoint had the same bug before.

**Fix.** After a `NOT_LEADER` without a hint, or a second one, the client probes all replicas of the shard.

**Test.** `new_client_leaves_a_seed_that_knows_no_leader`.
