//! The client operations that continue in another shard, because a split has divided their keys.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::boundary::{decode_group_name, resolve_in_namespace};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::limits::FIRST_GROUP_NAME;
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, TokenId};
use tiermem_replica::{SCAN_TIMEOUT, Shard};
use tiermem_shard::{
    Command, Commit, Outcome, OverrideAddress, Receipt, WriteOutcome, check_entry_version,
    decode_entry, encode_entry,
};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::node::Node;

/// Applies a command with a request ID, unless the token `token_id` has been revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct WriteWithToken {
    token_id: Option<u64>,
    /// The result of [`encode_entry`].
    entry: Bytes,
}

impl PeerCall for WriteWithToken {
    const NAME: &str = "WriteWithToken";
    type Reply = WriteOutcome;
}

/// [`WriteWithToken`] for a signed token, which exists only from cluster version 8.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct WriteWithSignedToken {
    token_id: TokenId,
    entry: Bytes,
}

impl PeerCall for WriteWithSignedToken {
    const NAME: &str = "WriteWithSignedToken";
    type Reply = WriteOutcome;
}

/// Selects the key at which a shard splits by default.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SelectSplitKey;

impl PeerCall for SelectSplitKey {
    const NAME: &str = "SelectSplitKey";
    type Reply = Bytes;
}

/// Proposes one `Command::DeleteTenant`. The reply counts the deleted namespaces.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct DeleteTenant {
    tenant: String,
    map_version: u64,
}

impl PeerCall for DeleteTenant {
    const NAME: &str = "DeleteTenant";
    type Reply = usize;
}

pub(super) fn register_calls(node: &Arc<Node>) {
    let replicas = &node.replicas;
    replicas.register_owner_call(node, |node, shard, call: WriteWithToken| async move {
        node.serve_write(&shard, &decode_entry(&call.entry)?, call.token_id.map(Into::into)).await
    });
    replicas.register_owner_call(node, |node, shard, call: WriteWithSignedToken| async move {
        node.serve_write(&shard, &decode_entry(&call.entry)?, Some(call.token_id)).await
    });
    replicas.register_owner_call(node, |node, shard, SelectSplitKey| async move {
        super::select_default_key(&node, &shard).await
    });
    replicas.register_owner_call(&node.store, |store, shard, call: DeleteTenant| async move {
        let DeleteTenant { tenant, map_version } = call;
        let command = Command::DeleteTenant { tenant: tenant.clone(), map_version };
        let Outcome::DeletedNamespaces(namespaces) = shard.propose(&command).await? else {
            return Err(Error::internal("DeleteTenant did not yield DeletedNamespaces"));
        };
        for namespace in &namespaces {
            store.evict_namespace(&GroupKey::encode_prefix(&tenant, namespace, ""));
        }
        Ok(namespaces.len())
    });
}

/// Returns `end`, the end of a shard, if it is inside the namespace with the encoded `prefix`.
pub(super) fn find_next_key(end: Bytes, prefix: &[u8]) -> Option<Bytes> {
    resolve_in_namespace(&end, prefix).map(|_| end)
}

/// The key at which a call for the namespace with the encoded `prefix` continues after `first_shard`
/// has served it. If a split has taken `prefix` away since, that shard no longer knows the end of the
/// served range, so the call is repeated from `prefix`.
pub(super) fn find_second_key(first_shard: &Shard, prefix: &[u8]) -> Option<Bytes> {
    let range = first_shard.get_range();
    match range.contains(prefix) {
        true => find_next_key(range.end, prefix),
        false => Some(Bytes::copy_from_slice(prefix)),
    }
}

impl Node {
    /// Serves a write that the first shard of its namespace has applied, or a commit.
    async fn serve_write(
        &self,
        shard: &Shard,
        command: &Command,
        token_id: Option<TokenId>,
    ) -> Result<WriteOutcome> {
        let address = match command {
            Command::SetOverridesAt { change, .. } => change.address.clone(),
            Command::DeleteNamespace { tenant, namespace, .. } => {
                OverrideAddress::Namespace { tenant: tenant.clone(), namespace: namespace.clone() }
            }
            _ => return self.propose_write(shard, command, token_id).await,
        };
        let leadership = self.migrator.get_leadership(shard)?;
        leadership.wait_for_override_refreshes().await;
        // Concurrent writes arrive in any order, so the overrides come from the first shard.
        let outcome = match command {
            Command::DeleteNamespace { .. } => self.propose_write(shard, command, token_id).await?,
            _ => WriteOutcome::Duplicate(Receipt::default()),
        };
        let is_ttl_change =
            matches!(command, Command::SetOverridesAt { change, .. } if change.ttl.is_some());
        leadership.refresh_override_copy(&address, is_ttl_change).await?;
        Ok(outcome)
    }

    async fn propose_write(
        &self,
        shard: &Shard,
        command: &Command,
        token_id: Option<TokenId>,
    ) -> Result<WriteOutcome> {
        let version = self.member.check_index(shard.get_cluster_version())?;
        check_entry_version(command, version)?;
        let entry = encode_entry(command);
        let mut outcome = Outcome::Done;
        let propose = async {
            outcome = self.propose_with_token(shard, entry, Bytes::new(), token_id).await?;
            Ok(())
        };
        match command {
            Command::SetOverridesAt { change, .. } => {
                let leadership = self.migrator.get_leadership(shard)?;
                let (pin, target) = (self.migrator.begin_pending_pin(), change.target.flatten());
                leadership.admit_target(pin.id, &change.address, target, propose).await?;
            }
            _ => propose.await?,
        }
        if let (
            Command::DeleteNamespace { tenant, namespace, .. },
            Outcome::Write(WriteOutcome::Applied { .. }),
        ) = (command, &outcome)
        {
            self.store.evict_namespace(&GroupKey::encode_prefix(tenant, namespace, ""));
        }
        match outcome {
            Outcome::Write(outcome) => Ok(outcome),
            other => Err(Error::internal(format!("a write had the outcome {other:?}"))),
        }
    }

    pub(super) async fn fetch_split_key(&self, start_key: &Bytes) -> Result<Bytes> {
        Ok(self.replicas.call_owner(start_key, SelectSplitKey, SCAN_TIMEOUT).await?.result)
    }

    /// Applies a write in the shard that owns `key`, and returns the end of its range too.
    pub(crate) async fn write_to_owner(
        &self,
        key: &Bytes,
        command: &Command,
        token_id: Option<TokenId>,
    ) -> Result<(WriteOutcome, Bytes)> {
        let is_scan = matches!(command, Command::SetOverridesAt { .. });
        let timeout = if is_scan { SCAN_TIMEOUT } else { CALL_TIMEOUT };
        let map = self.member.get_map();
        let version = map.extension.cluster_version.max(ClusterVersion::MIN_SERVED);
        check_entry_version(command, version)?;
        let entry = encode_entry(command).into();
        let reply = match (map.check_token(token_id), token_id) {
            (Err(denial), _) => Err(denial),
            (Ok(()), Some(token_id @ TokenId { grant: Some(_), .. })) => {
                self.replicas
                    .call_owner(key, WriteWithSignedToken { token_id, entry }, timeout)
                    .await
            }
            (Ok(()), _) => {
                let token_id = token_id.map(|id| id.stored_id);
                self.replicas.call_owner(key, WriteWithToken { token_id, entry }, timeout).await
            }
        };
        let reply = reply.map_err(|error| Error::new(ErrorKind::OutcomeUnknown, error.message))?;
        Ok((reply.result, reply.end))
    }

    /// Applies a write to a whole namespace, which its `first_shard` has applied, in its other shards.
    /// Each deduplicates it, and a child inherits that, so a retry completes what is missing.
    pub(crate) async fn write_to_later_shards(
        &self,
        first_shard: &Shard,
        prefix: &[u8],
        command: &Command,
        token_id: Option<TokenId>,
    ) -> Result<()> {
        reach_failpoint(self.member.id, "NamespaceWrite.after_first_shard").await;
        let mut next_key = find_second_key(first_shard, prefix);
        while let Some(key) = next_key {
            let (outcome, end) = self.write_to_owner(&key, command, token_id).await?;
            next_key = find_next_key(end, prefix);
            if let WriteOutcome::Refused(error) = outcome {
                let message =
                    format!("only some shards of the namespace applied the write: {error}");
                return Err(Error::new(ErrorKind::OutcomeUnknown, message));
            }
        }
        Ok(())
    }

    /// Applies `cancellation`, which `first_shard` has applied, to the first group of each other shard of
    /// its namespace. An abandoned write to the namespace may still be in flight to one of them.
    pub(crate) async fn cancel_calls_in_later_shards(
        &self,
        first_shard: &Shard,
        cancellation: &Commit,
        token_id: Option<TokenId>,
    ) -> Result<()> {
        let [tenant, namespace, _] = cancellation.group.decode_names();
        let prefix = GroupKey::encode_prefix(&tenant, &namespace, "");
        let mut next_key = find_second_key(first_shard, &prefix);
        while let Some(key) = next_key {
            let name = decode_group_name(&key).unwrap_or_default() + FIRST_GROUP_NAME;
            let group = GroupKey::new(&tenant, &namespace, &name);
            let key = Bytes::copy_from_slice(group.as_bytes());
            let command = Command::Commit(Commit { group, ..cancellation.clone() });
            let (outcome, end) = self.write_to_owner(&key, &command, token_id).await?;
            // The owner of the group records the cancellations before any other refusal.
            if matches!(outcome, WriteOutcome::Refused(e) if e.kind() == ErrorKind::NotLeader) {
                let message = "a shard of the namespace split before it applied cancelled_calls";
                return Err(Error::new(ErrorKind::OutcomeUnknown, message));
            }
            next_key = find_next_key(end, &prefix);
        }
        Ok(())
    }

    /// Fences `tenant` and deletes its namespaces in every key range. A child of a later split
    /// inherits the fence.
    pub(crate) async fn delete_tenant_in_all_shards(
        &self,
        tenant: &str,
        map_version: u64,
    ) -> Result<()> {
        let mut key = Bytes::new();
        loop {
            let call = DeleteTenant { tenant: tenant.to_owned(), map_version };
            let reply = self.replicas.call_owner(&key, call, CALL_TIMEOUT).await?;
            match reply.result {
                0 if reply.end.is_empty() => return Ok(()),
                0 => key = reply.end,
                _ => {}
            }
        }
    }
}
