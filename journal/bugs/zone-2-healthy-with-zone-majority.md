# ZONE-2: healthy with a majority in one zone

In f5579644: After the repair of a zone, each shard has three voters in one of the two other zones. `status` is healthy as soon as the zone is back, and the failure of a second zone stops over half of the shards.

The replacement of an awaited node now [keeps the limit of two voters for each zone](../design/zone-outages.md). After a longer outage, `zone_majority` keeps the cluster unhealthy until the balancer has ended it.
The scenario `healthy_cluster_survives_the_outage_of_a_second_zone` was seen to fail before the fix.
