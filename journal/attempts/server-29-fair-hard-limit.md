# SERVER-29: a hard limit that spares the neighbor

Open. These designs were only read against the code.

| Design | Why it was rejected |
|---|---|
| A further allowance for each tenant above the hard limit | It raises the bound on memory, which SERVER-28 exceeded by little on a node of 2 GiB. |
| Refusing the overwrites of a tenant that has used its allowance, from 1.5 times the limit | A tenant that stops its creations at the limit has used none, and still reaches the hard limit with overwrites. |
| Refusing the tenant that has written the most bytes of long keys | A leader sees only the writes of its own shards, but its index also has the rows of those that it follows. It could blame the neighbor. |
| Refunding deletions at admission | A deletion that then fails its condition would renew the allowance without a limit. |

A fix needs the bytes of long keys of each tenant in the replicated accounting of each shard, which is a new stored format.
