# Leads of SPACE, PLACEMENT and NAMESPACE

| Lead | Result |
|---|---|
| One stuck evacuation keeps others from being admitted. | SPACE-13 |
| A write-back does not pin its copies. | No bug. The scenario `delay_locations` suspends a write-back until the holders have deleted its copies. The payloads stay inline, and the next write-back succeeds. |
| A failover with a `policy set` discards the measured archive latency. | PLACEMENT-13 |
| An idle shard promotes nothing after an adoption. | PLACEMENT-14 |
| Any override call ends the pending pin of another call. | NAMESPACE-13 |
