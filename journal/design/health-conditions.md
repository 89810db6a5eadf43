# Health conditions

## Problem

`tiermem status` said healthy while every cold read failed with expired credentials, while a disk was
full, and while eviction sent recent groups to the archive. Only failed uploads had a warning. The
dashboard had its own rules on per-node counts, and showed a cluster without a quorum as "Degraded"
with "Groups 0".

## One code path

A subsystem sets a warning in a registry of its node: a code, a cause and a remedy. The node status
carries the registry, and one pure function derives the health of the cluster from all node statuses.

| How the dashboard gets it | Verdict |
|---|---|
| Call `GetStatus` | It wakes idle replicas, and opens one connection to each node for each refresh. |
| Keep its own counts | They cannot tell whether one shard has lost three voters. Two sets of rules had already diverged. |
| Send the sampled node status with the dashboard report | Chosen. The report now grows with the replicas of a node, but not with the cluster. |

## `healthy` keeps its meaning

Making `healthy` false during an archive outage is the obvious fix, and it deadlocks: the remedy for
expired credentials, a small `nvme.capacity` or a wrong file is a rolling restart, which waits for
`healthy`. So the boolean still means that another node may stop. The new `health` has four values,
and the text and the dashboard say "healthy" only without any condition.

## Archive

| Option | Verdict |
|---|---|
| Each node writes, reads, lists and deletes a test object every 30 s | At $5 for a million PUT or LIST requests, 300 nodes cost $260 a month. A test object also passes a bucket policy that refuses the packs. |
| Record the result of each real request, by kind | Chosen. Failed uploads and deletions are retried, so their conditions stay current. |

That alone misses a dead archive on a node without packs, so such a node sends a GET for an absent key
every 10 s ($0.10 a month). A probe has no retries, so three must fail in a row. A missing permission to
write or delete still shows only with the first such request.

## Missed latency target

The shard row does not count evicted groups, and the count would change without a command as groups
age. A warning with a fixed lifetime after each eviction is wrong in both directions: groups stay cold
for up to 62 days, or return with the next touch. The leader therefore watches one evicted group, with
one point read in each pass, and continues its scan only when that group no longer qualifies. A new
leader samples the first 4,096 groups, so it can miss an earlier eviction that left those alone.

## Check on real processes

`tiermem status` on five nodes, for the release with format 3 and after the change:

| Fault | Before | After |
|---|---|---|
| The archive is killed, and a cold read fails | healthy | needs attention: reads and listings of the archive fail, "Connection refused" |
| The file system of one node is filled | healthy | needs attention: the file system of that node is full; healthy again once space is freed |
| One file has `recall_window = "3m"`, the others `"3M"` | healthy | needs attention: names the node, the key and both values |
| Three nodes are killed | not healthy, "groups 0", "no leader" | unavailable, "groups unknown", "no quorum" |
