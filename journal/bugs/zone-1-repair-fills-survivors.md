# ZONE-1: the repair of a zone fills the other nodes

In f5579644: A zone that is down for `failure_timeout`, at 63% NVMe use and without a durable archive, makes commits fail with `TIER_FULL`, also after its return.

There were three causes. Repairs could use more of a tier than commits. Marking a node as down replaced all its replicas, and nothing reversed that.
The balancer, which alone could have refilled the returned nodes, skipped every shard with a pending repair.

[The rules that replace them](../design/zone-outages.md) are tested in the scenarios `zone_outages`.
`commits_continue_although_the_survivors_cannot_hold_three_copies` was seen to fail with `TIER_FULL` before the fix.
