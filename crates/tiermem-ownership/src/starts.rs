//! Makes the recorded starts of the cluster durable on each node, and confirms them.

use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::OwnershipCommand;
use tiermem_identity::BootIdentity;
use tiermem_member::{Member, get_ownership};
use tiermem_proto::{Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::{ClaimManager, propose_command};

/// Asks a node how many starts its index files hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CountFlushedStarts;

impl PeerCall for CountFlushedStarts {
    const NAME: &str = "CountFlushedStarts";
    type Reply = usize;
}

pub(crate) fn register_calls(member: &Arc<Member>) {
    member.calls.register(member, |member, CountFlushedStarts| async move {
        Ok(member.cluster.history.query_identity(BootIdentity::count_flushed_starts))
    });
}

/// As the control leader, confirms the latest start once every control replica has it on its disk.
/// A control replica that lacks it from then on has an old disk, or belongs to another copy.
pub(crate) async fn confirm_start(manager: &ClaimManager) -> Result<()> {
    let (member, map) = (&manager.member, manager.member.get_map());
    let starts = &get_ownership(&map).starts;
    let count = starts.get_position().count;
    if starts.confirmed_count == count {
        return Ok(());
    }
    let lost = member.cluster.get_lost_nodes();
    let replicas =
        map.shards[&ShardId::CONTROL].replicas.iter().filter(|id| !lost.contains_key(id));
    let calls =
        Vec::from_iter(replicas.map(|id| member.call(*id, CountFlushedStarts, CALL_TIMEOUT)));
    if try_join_all(calls).await?.into_iter().all(|flushed_count| flushed_count >= count) {
        propose_command(manager, OwnershipCommand::ConfirmStarts(count)).await?;
    }
    Ok(())
}
