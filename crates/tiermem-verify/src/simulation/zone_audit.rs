//! Checks that the three copies of a payload without an archive copy span two zones.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tiermem_proto::{Location, Membership, NodeId, VOTER_COUNT};
use tiermem_shard::{PayloadRecord, create_lost_location};

use super::Cluster;

#[derive(Clone, Default)]
pub(super) struct ZoneAudit {
    /// The zones that have had a majority of the voters of a shard. It commits without the other zones.
    majority_zones: BTreeSet<usize>,
}

impl ZoneAudit {
    pub fn observe_membership(&mut self, cluster: &Cluster, membership: &Membership) {
        for voters in [&membership.voters, &membership.outgoing_voters] {
            for zone in 0..cluster.options.zone_count {
                let local_voters = voters.iter().filter(|id| cluster.find_zone(**id) == Some(zone));
                if local_voters.count() > VOTER_COUNT / 2 {
                    self.majority_zones.insert(zone);
                }
            }
        }
    }

    pub fn check_copies(&self, cluster: &Cluster, payload: &PayloadRecord) -> Result<()> {
        let find_zone = |copy: &Location| {
            cluster.find_zone(copy.holder().filter(|node| create_lost_location(*node) != *copy)?)
        };
        if let Some(zone) = payload.locations.first().and_then(find_zone) {
            ensure!(
                self.majority_zones.contains(&zone)
                    || payload.locations.iter().any(|copy| find_zone(copy) != Some(zone)),
                "all copies are in zone-{zone}: {payload:?}"
            );
        }
        Ok(())
    }
}

impl Cluster {
    /// The index of the zone of `node`, if the cluster has zones and a running node knows `node`.
    fn find_zone(&self, node: NodeId) -> Option<usize> {
        let zone_count = Some(self.options.zone_count).filter(|count| *count > 0)?;
        Some(self.find_machine(node)?.index % zone_count)
    }
}
