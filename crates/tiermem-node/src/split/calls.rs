//! Calls to the leader of whichever shard owns a key.
//!
//! Each reply names the end of the range for which it holds. A caller covers a key range by calling
//! again from there, so no split, known to it or not, can make it skip a key.

mod inventory;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::boundary::{compute_namespace_end, resolve_in_namespace};
use tiermem_proto::{Epoch, Error, ErrorKind, FileId, GroupKey, KeyRange, PackId, Result, api};
use tiermem_shard::uploads::find_oldest_uploading_epoch;
use tiermem_shard::uploads::inventory::{InventoryPage, InventoryQuery};
use tiermem_shard::{
    Command, Lineage, Outcome, ShardRecord, WriteOutcome, is_pack_released, query,
};
use tokio::time::Instant;

use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::MemberRequest;
use crate::raft_host::Shard;

/// Covers the first election of a child.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of a call that reads all groups of a namespace or a shard.
const SCAN_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SplitCall {
    /// A command with a request ID. Yields `Write`.
    Write(Box<Command>),
    /// Yields `ReleasedPacks`.
    CheckPacks(Vec<PackId>),
    /// Yields `Prefetched`.
    Prefetch { prefix: Vec<u8>, max_bytes: u64 },
    /// Yields `Key`.
    SelectKey,
    /// Yields `OldestAttempt`.
    GetOldestAttempt,
    /// Yields `LiveBytes`.
    CountLiveBytes(Vec<PackId>),
    /// Yields `Inventory`.
    ReadInventory(InventoryQuery),
    /// Yields `PackRows`.
    FindPackRows(Vec<PackId>),
    /// Proposes one `Command::DeleteTenant`. Yields `DeletedCount`.
    DeleteTenant { tenant: String, map_version: u64 },
}

impl SplitCall {
    fn get_timeout(&self) -> Duration {
        match self {
            Self::Write(command) if !matches!(**command, Command::SetOverridesAt { .. }) => {
                CALL_TIMEOUT
            }
            Self::CheckPacks(_) | Self::GetOldestAttempt | Self::CountLiveBytes(_) => CALL_TIMEOUT,
            Self::DeleteTenant { .. } => CALL_TIMEOUT,
            _ => SCAN_TIMEOUT,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum SplitResult {
    Write(WriteOutcome),
    ReleasedPacks(Vec<PackId>),
    Prefetched {
        groups: Vec<String>,
        logical_bytes: u64,
    },
    Key(Bytes),
    OldestAttempt(Option<Epoch>),
    LiveBytes(Vec<u64>),
    Inventory(InventoryPage),
    /// The live bytes of each pack that has a row.
    PackRows(Vec<Option<u64>>),
    DeletedCount(usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SplitReply {
    result: SplitResult,
    /// The result holds for the keys from that of the call up to this one; empty if unbounded.
    end: Bytes,
}

fn create_reply_error(result: &SplitResult) -> Error {
    Error::internal(format!("a call to the owner of a key had the result {result:?}"))
}

/// Whether `end`, the end of a shard, is inside the namespace with the encoded `prefix`.
fn is_inside_namespace(end: &[u8], prefix: &[u8]) -> bool {
    resolve_in_namespace(end, prefix).is_some()
}

impl Node {
    pub(crate) async fn serve_split_call(&self, key: &[u8], call: SplitCall) -> Result<SplitReply> {
        let shard = self.find_key_leader(key)?;
        let result = match call {
            SplitCall::Write(command) => {
                SplitResult::Write(self.serve_write(&shard, &command).await?)
            }
            SplitCall::CheckPacks(packs) => {
                SplitResult::ReleasedPacks(self.list_released_packs(&shard, packs).await?)
            }
            SplitCall::Prefetch { prefix, max_bytes } => {
                let leadership = shard.get_leadership()?;
                let api::PrefetchResponse { groups, logical_bytes } =
                    leadership.prefetch_groups(&prefix, max_bytes).await?;
                SplitResult::Prefetched { groups, logical_bytes }
            }
            SplitCall::DeleteTenant { tenant, map_version } => {
                let command = Command::DeleteTenant { tenant: tenant.clone(), map_version };
                let Outcome::DeletedNamespaces(namespaces) = shard.propose(&command).await? else {
                    return Err(Error::internal("DeleteTenant did not yield DeletedNamespaces"));
                };
                for namespace in &namespaces {
                    self.evict_namespace(&GroupKey::encode_prefix(&tenant, namespace, ""));
                }
                SplitResult::DeletedCount(namespaces.len())
            }
            SplitCall::ReadInventory(query) => {
                SplitResult::Inventory(self.serve_inventory(&shard, query).await?)
            }
            SplitCall::FindPackRows(packs) => {
                SplitResult::PackRows(self.find_pack_rows(&shard, packs).await?)
            }
            SplitCall::SelectKey => {
                SplitResult::Key(super::select_default_key(self, &shard).await?)
            }
            SplitCall::CountLiveBytes(packs) => {
                let rows = shard.take_snapshot().rows;
                let count_bytes = |pack| {
                    let file = self.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
                    Ok(file.map_or(0, |file| file.live_bytes))
                };
                SplitResult::LiveBytes(packs.into_iter().map(count_bytes).collect::<Result<_>>()?)
            }
            SplitCall::GetOldestAttempt => {
                let rows = shard.take_linearizable_snapshot().await?.rows;
                SplitResult::OldestAttempt(self.check_index(find_oldest_uploading_epoch(&rows))?)
            }
        };
        // The range is read last. If it has shrunk since the call, the caller also calls the child.
        let range = shard.get_range();
        match range.contains(key) {
            true => Ok(SplitReply { result, end: range.end }),
            false => Err(Error::not_leader(None)),
        }
    }

    async fn serve_write(&self, shard: &Shard, command: &Command) -> Result<WriteOutcome> {
        let mut outcome = Outcome::Done;
        let propose = async {
            outcome = shard.propose(command).await?;
            Ok(())
        };
        match command {
            Command::SetOverridesAt { change, .. } => {
                let leadership = shard.get_leadership()?;
                leadership.admit_target(&change.address, change.target.flatten(), propose).await?;
            }
            _ => propose.await?,
        }
        if let (
            Command::DeleteNamespace { tenant, namespace, .. },
            Outcome::Write(WriteOutcome::Applied { .. }),
        ) = (command, &outcome)
        {
            self.evict_namespace(&GroupKey::encode_prefix(tenant, namespace, ""));
        }
        match outcome {
            Outcome::Write(outcome) => Ok(outcome),
            other => Err(Error::internal(format!("a write had the outcome {other:?}"))),
        }
    }

    /// Drops the groups of the deleted namespace with the encoded `prefix` from DRAM.
    pub(crate) fn evict_namespace(&self, prefix: &[u8]) {
        let (start, end) = (Bytes::copy_from_slice(prefix), compute_namespace_end(prefix).into());
        self.dram.evict_range(&KeyRange { start, end });
    }

    /// A shard adds references only to its own packs, so the others are released with their last.
    /// The state must be current: an older one may cover the keys of a child, but not its packs.
    async fn list_released_packs(&self, shard: &Shard, packs: Vec<PackId>) -> Result<Vec<PackId>> {
        let (rows, mut released) = (shard.take_linearizable_snapshot().await?.rows, Vec::new());
        let record = self.check_index(query::get_shard(&rows))?;
        for pack in packs {
            let file = self.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
            let is_released = match pack.shard == shard.id {
                true => is_pack_released(&record, pack, file.as_ref()),
                false => file.is_none_or(|file| file.live_bytes == 0),
            };
            let is_pinned = self.pack_pins.is_pinned(pack);
            // The caller would remove the last row of the pack, and no shard would delete it.
            if is_pinned && file.is_none() {
                return Err(Error::unavailable(format!("a read still uses the pack {pack:?}")));
            }
            released.extend((is_released && !is_pinned).then_some(pack));
        }
        Ok(released)
    }

    async fn call_owner(self: &Arc<Self>, key: &Bytes, call: SplitCall) -> Result<SplitReply> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let request = MemberRequest::CallOwner { key: key.clone(), call: call.clone() };
            let shard = self.get_map().find_shard(key);
            match self.call_leader_within(shard, request, call.get_timeout()).await {
                Err(error)
                    if error.kind() == ErrorKind::Unavailable && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    pub(super) async fn fetch_split_key(self: &Arc<Self>, start_key: &Bytes) -> Result<Bytes> {
        match self.call_owner(start_key, SplitCall::SelectKey).await?.result {
            SplitResult::Key(key) => Ok(key),
            other => Err(create_reply_error(&other)),
        }
    }

    /// Applies a write in the shard that owns `key`, and returns the end of its range too.
    async fn write_to_owner(
        self: &Arc<Self>,
        key: &Bytes,
        command: &Command,
    ) -> Result<(WriteOutcome, Bytes)> {
        let reply = self.call_owner(key, SplitCall::Write(Box::new(command.clone()))).await;
        match reply.map_err(|error| Error::new(ErrorKind::OutcomeUnknown, error.message))? {
            SplitReply { result: SplitResult::Write(outcome), end } => Ok((outcome, end)),
            SplitReply { result, .. } => Err(create_reply_error(&result)),
        }
    }

    /// Proposes `command` in `shard`. A commit whose group has moved to a child follows it, because
    /// the child accepts the same payload copies, and a client may be unable to send them again.
    pub(crate) async fn propose_following_split(
        self: &Arc<Self>,
        shard: &Shard,
        command: &Command,
    ) -> Result<Outcome> {
        let outcome = shard.propose(command).await?;
        match (command, &outcome) {
            (Command::Commit(commit), Outcome::Write(WriteOutcome::Refused(error)))
                if error.kind() == ErrorKind::NotLeader =>
            {
                let key = Bytes::copy_from_slice(commit.group.as_bytes());
                Ok(Outcome::Write(Box::pin(self.write_to_owner(&key, command)).await?.0))
            }
            _ => Ok(outcome),
        }
    }

    /// Applies a write to a whole namespace, which its `first_shard` has applied, in its other shards.
    /// Each deduplicates it, and a child inherits that, so a retry completes what is missing.
    pub(crate) async fn write_to_later_shards(
        self: &Arc<Self>,
        first_shard: &Shard,
        prefix: &[u8],
        command: &Command,
    ) -> Result<()> {
        let mut key = first_shard.get_range().end;
        while is_inside_namespace(&key, prefix) {
            let outcome;
            (outcome, key) = self.write_to_owner(&key, command).await?;
            if let WriteOutcome::Refused(error) = outcome {
                let message =
                    format!("only some shards of the namespace applied the write: {error}");
                return Err(Error::new(ErrorKind::OutcomeUnknown, message));
            }
        }
        Ok(())
    }

    /// Fences `tenant` and deletes its namespaces in every key range. A child of a later split
    /// inherits the fence.
    pub(crate) async fn delete_tenant_in_all_shards(
        self: &Arc<Self>,
        tenant: &str,
        map_version: u64,
    ) -> Result<()> {
        let mut key = Bytes::new();
        loop {
            let call = SplitCall::DeleteTenant { tenant: tenant.to_owned(), map_version };
            let reply = self.call_owner(&key, call).await?;
            match reply.result {
                SplitResult::DeletedCount(0) if reply.end.is_empty() => return Ok(()),
                SplitResult::DeletedCount(0) => key = reply.end,
                SplitResult::DeletedCount(_) => {}
                other => return Err(create_reply_error(&other)),
            }
        }
    }

    /// Spends what `response` has left of `max_bytes` on the other shards of a namespace.
    pub(crate) async fn prefetch_from_later_shards(
        self: &Arc<Self>,
        first_shard: &Shard,
        prefix: &[u8],
        max_bytes: u64,
        response: &mut api::PrefetchResponse,
    ) -> Result<()> {
        let mut key = first_shard.get_range().end;
        while is_inside_namespace(&key, prefix) && response.logical_bytes < max_bytes {
            let (prefix, max_bytes) = (prefix.to_vec(), max_bytes - response.logical_bytes);
            let reply = self.call_owner(&key, SplitCall::Prefetch { prefix, max_bytes }).await?;
            let SplitResult::Prefetched { groups, logical_bytes } = reply.result else {
                return Err(create_reply_error(&reply.result));
            };
            response.groups.extend(groups);
            response.logical_bytes += logical_bytes;
            key = reply.end;
        }
        Ok(())
    }

    /// Whether an ancestor of the shard with `record` may still add a pack of a migration from
    /// before the split, which has groups of both halves. Ancestors keep the lower keys.
    pub(crate) async fn has_ancestor_attempt(
        self: &Arc<Self>,
        record: &ShardRecord,
    ) -> Result<bool> {
        let Some(lineage) = &record.lineage else { return Ok(false) };
        let mut key = Some(lineage.root_range.start.clone());
        while let Some(start) = key.filter(|key| *key < record.range.start) {
            let reply = self.call_owner(&start, SplitCall::GetOldestAttempt).await?;
            let SplitResult::OldestAttempt(epoch) = reply.result else {
                return Err(create_reply_error(&reply.result));
            };
            if epoch.is_some_and(|epoch| epoch.0 <= lineage.split_counter) {
                return Ok(true);
            }
            key = Some(reply.end).filter(|end| !end.is_empty());
        }
        Ok(false)
    }

    /// Sums the live bytes of each of `packs` over the shards of `lineage` outside `own_range`.
    pub(crate) async fn count_foreign_live_bytes(
        self: &Arc<Self>,
        own_range: &KeyRange,
        lineage: &Lineage,
        packs: &[PackId],
    ) -> Result<Vec<u64>> {
        let mut sums = vec![0; packs.len()];
        let mut key = Some(lineage.root_range.start.clone());
        while let Some(start) = key {
            let mut end = own_range.end.clone();
            if !own_range.contains(&start) {
                let reply =
                    self.call_owner(&start, SplitCall::CountLiveBytes(packs.into())).await?;
                let SplitResult::LiveBytes(live_bytes) = reply.result else {
                    return Err(create_reply_error(&reply.result));
                };
                sums.iter_mut().zip(live_bytes).for_each(|(sum, bytes)| *sum += bytes);
                end = reply.end;
            }
            key = Some(end).filter(|end| !end.is_empty() && lineage.root_range.contains(end));
        }
        Ok(sums)
    }

    /// Selects those of `packs`, which `shard` has released, that every key range has released.
    ///
    /// Each shard that shares a pack calls this after its own release, so the last one deletes it.
    pub(crate) async fn select_deletable_packs(
        self: &Arc<Self>,
        shard: &Shard,
        packs: Vec<PackId>,
    ) -> Result<Vec<PackId>> {
        let lineage = self.check_index(query::get_shard(&shard.take_snapshot().rows))?.lineage;
        let Some(lineage) = lineage else { return Ok(packs) };
        let (mut shared, own): (Vec<_>, Vec<_>) =
            packs.into_iter().partition(|pack| pack.epoch.0 <= lineage.split_counter);
        let mut key = Some(lineage.root_range.start.clone());
        while let Some(start) = key.filter(|_| !shared.is_empty()) {
            let reply = self.call_owner(&start, SplitCall::CheckPacks(shared)).await?;
            let SplitResult::ReleasedPacks(released) = reply.result else {
                return Err(create_reply_error(&reply.result));
            };
            shared = released;
            key = Some(reply.end).filter(|end| !end.is_empty() && lineage.root_range.contains(end));
        }
        Ok([own, shared].concat())
    }
}
