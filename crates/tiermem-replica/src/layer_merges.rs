//! Schedules the merges of the rows that replicas have inherited in splits.

use std::sync::Arc;
use std::time::Duration;

use tiermem_storage::Result;
use tokio::sync::oneshot;

use crate::host::ReplicaHost;
use crate::input::Input;

const MERGE_DELAY: Duration = Duration::from_millis(1);
const IDLE_DELAY: Duration = Duration::from_millis(500);

/// Paces the merges. A half is merged once it has been trimmed, so that only its own rows are copied.
pub(crate) async fn run_layer_merges(host: Arc<ReplicaHost>) -> Result<()> {
    loop {
        for shard in host.list_shards() {
            while shard.view.read().layers.has_base()
                && host.get_shard(shard.id).is_some_and(|current| Arc::ptr_eq(&current, &shard))
                && matches!(
                    host.member
                        .check_index(tiermem_shard::is_trimming(&shard.take_snapshot().rows)),
                    Ok(false)
                )
            {
                let (reply, completion) = oneshot::channel();
                host.inbox.send(shard.id, Input::MergeLayers(reply));
                let _ = completion.await;
                tokio::time::sleep(MERGE_DELAY).await;
            }
        }
        host.member.activity.sleep_until_change(IDLE_DELAY).await;
    }
}
