//! Measures the latency of the archive on a node that reads nothing from it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_proto::ShardId;
use tiermem_shard::query;
use tiermem_storage::pack::PROBE_INTERVAL;

use crate::migrator::Migrator;

/// Each probe takes the next pack of the led shards, so that the archive does not answer from a cache.
pub(crate) async fn run_latency_probes(migrator: Arc<Migrator>) {
    let (mut shard_id, mut previous_pack) = (ShardId::CONTROL, None);
    loop {
        migrator.member.activity.sleep_until_tick(PROBE_INTERVAL).await;
        let shard = {
            let leaderships = migrator.leaderships.read();
            let rotated = leaderships.range(shard_id..).chain(leaderships.range(..shard_id));
            rotated
                .map(|(_, leadership)| &leadership.components)
                .find(|components| components.pack_collector.has_packs.load(Ordering::Relaxed))
                .map(|components| components.engine.shard.clone())
        };
        let Some(shard) = shard else { continue };
        let page = query::list_packs(&shard.take_snapshot().rows, previous_pack, 2);
        let page = migrator.member.check_index(page).unwrap_or_default();
        (shard_id, previous_pack) = match page[..] {
            [(pack, _), _] => (shard.id, Some(pack)),
            _ => (ShardId(shard.id.0 + 1), None),
        };
        if let Some((pack, _)) = page.first() {
            migrator.store.packs.probe_latency(*pack).await;
        }
    }
}
