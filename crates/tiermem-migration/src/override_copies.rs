//! Keeps the overrides of a namespace equal in all its shards.
//!
//! The first shard of a namespace has the authoritative overrides, and each later shard a copy. The
//! leader of a later shard reads them linearizably and then commits them, one read at a time, so a
//! copy never returns to an older value. It does so after each change, before each expiry by the TTL
//! of the namespace, at the start of its term, and every `REFRESH_INTERVAL`.
//!
//! Restored shards come from backups of different times, so a copy may be newer than the first shard.
//! The longest restored TTL therefore wins.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::boundary::resolve_in_namespace;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Result, TtlTime};
use tiermem_shard::backup::import::get_restore_version;
use tiermem_shard::{
    Command, Outcome, OverrideAddress, OverrideChange, Overrides, RequestKey, Target, Ttl,
    TtlExtension, WriteGuard, WriteOutcome, query,
};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};
use tokio::time::Instant;

use crate::engine::Engine;
use crate::leadership::Leadership;
use crate::migrator::Migrator;

/// Bounds the time for which a copy lags after a change whose call was interrupted.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

/// Reads the overrides of a namespace in its first shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReadOverrides(OverrideAddress);

impl PeerCall for ReadOverrides {
    const NAME: &str = "ReadOverrides";
    type Reply = Overrides;
}

/// Proposes `Command::ExtendRestoredTtl` in the first shard of a namespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ExtendRestoredTtl(TtlExtension);

impl PeerCall for ExtendRestoredTtl {
    const NAME: &str = "ProposeTtlExtension";
    type Reply = ();
}

/// Refreshes the copy of the overrides of a namespace in one of its shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RefreshOverrideCopy(OverrideAddress);

impl PeerCall for RefreshOverrideCopy {
    const NAME: &str = "RefreshOverrideCopy";
    type Reply = ();
}

pub(crate) fn register_calls(migrator: &Arc<Migrator>) {
    let Migrator { member, replicas, .. } = &**migrator;
    replicas.register_owner_call(member, |member, shard, ReadOverrides(address)| async move {
        let rows = shard.take_owning_snapshot(&address.encode_prefix()).await?.rows;
        Ok(member.check_index(query::get_overrides(&rows, &address))?.unwrap_or_default())
    });
    replicas.register_owner_call(member, |_, shard, ExtendRestoredTtl(extension)| async move {
        shard.propose(&Command::ExtendRestoredTtl(extension)).await.map(drop)
    });
    replicas.register_owner_call(
        migrator,
        |migrator, shard, RefreshOverrideCopy(address)| async move {
            let copier = migrator.get_leadership(&shard)?.components.override_copier.clone();
            copier.refresh_override_copy(&address, false).await.map(drop)
        },
    );
}

/// The refreshes of one term. Its lock orders them.
#[derive(Default)]
pub(crate) struct OverrideCopies {
    /// By the encoded prefix of a namespace, the time and the result of its last refresh.
    refreshes: BTreeMap<Bytes, (Instant, OverrideAddress, Overrides)>,
    /// A refresh was interrupted, so its entry may still be applied.
    has_pending_entry: bool,
}

impl Leadership {
    /// Gives the namespace `address` every change that its first shard applied before this call.
    /// `is_ttl_change` means that a client has just set the TTL there, so that it is not a restored one.
    pub async fn refresh_override_copy(
        &self,
        address: &OverrideAddress,
        is_ttl_change: bool,
    ) -> Result<()> {
        let refresh = async {
            let overrides = self
                .components
                .override_copier
                .refresh_override_copy(address, is_ttl_change)
                .await?;
            if overrides.target == Some(Target::PinDram) {
                self.components.target_manager.reserve_pinned_groups(address).await?;
            }
            Ok(())
        };
        self.tasks.bind(refresh).await.unwrap_or_else(|| Err(Error::not_leader(None)))
    }

    /// Afterwards, no refresh that has read the first shard before this call proposes an entry.
    pub async fn wait_for_override_refreshes(&self) {
        drop(self.components.override_copier.override_copies.lock().await);
    }
}

/// Refreshes the copies of namespace overrides in one led shard.
pub(crate) struct OverrideCopier {
    engine: Arc<Engine>,
    /// Calls and expiry also hold it, while they refresh a copy.
    override_copies: tokio::sync::Mutex<OverrideCopies>,
}

impl OverrideCopier {
    pub fn new(engine: Arc<Engine>) -> Self {
        Self { override_copies: Default::default(), engine }
    }

    /// Refreshes the copies of the namespaces that have groups here, unless all are recent.
    pub(crate) async fn refresh_override_copies(&self) -> Result<TaskReport> {
        let mut copies = self.override_copies.lock().await;
        let mut delays = Vec::new();
        for (time, address, overrides) in copies.refreshes.values() {
            delays.push(match self.get_stored_overrides(address)? == *overrides {
                true => REFRESH_INTERVAL.saturating_sub(time.elapsed()),
                false => Duration::ZERO,
            });
        }
        if let Some(delay) = delays.into_iter().min().filter(|delay| !delay.is_zero()) {
            return Ok(TaskReport::DONE.run_after(delay));
        }
        copies.refreshes.clear();
        drop(copies);
        let addresses = query::list_continued_namespaces(&self.engine.shard.take_snapshot().rows);
        let addresses = self.engine.member.check_index(addresses)?;
        for address in &addresses {
            self.refresh_override_copy(address, false).await?;
        }
        Ok(TaskReport::DONE.run_after((!addresses.is_empty()).then_some(REFRESH_INTERVAL)))
    }

    /// Gives this shard the TTL by which the groups of the namespace `address` may expire.
    pub(crate) async fn confirm_namespace_ttl(&self, address: &OverrideAddress) -> Result<()> {
        let Some(ttl) = self.refresh_override_copy(address, false).await?.ttl else {
            return Ok(());
        };
        if !self.may_be_restored_ttl(address, ttl)? {
            return Ok(());
        }
        // Each shard with a longer restored TTL sets it in the first shard during its refresh.
        let (prefix, range) = (Bytes::from(address.encode_prefix()), self.engine.shard.get_range());
        let find_next_key = |end: Bytes| resolve_in_namespace(&end, &prefix).map(|_| end);
        let mut next_key =
            if range.contains(&prefix) { find_next_key(range.end) } else { Some(prefix.clone()) };
        while let Some(key) = next_key {
            let call = RefreshOverrideCopy(address.clone());
            let reply = self.engine.migrator.replicas.call_owner(&key, call, CALL_TIMEOUT).await?;
            next_key = find_next_key(reply.end);
        }
        self.refresh_override_copy(address, false).await.map(drop)
    }

    /// See [`Leadership::refresh_override_copy`]. Returns the overrides.
    pub(crate) async fn refresh_override_copy(
        &self,
        address: &OverrideAddress,
        is_ttl_change: bool,
    ) -> Result<Overrides> {
        let OverrideAddress::Namespace { tenant, .. } = address else {
            return Err(Error::internal("the address of an override copy is not a namespace"));
        };
        let prefix = Bytes::from(address.encode_prefix());
        if self.engine.shard.owns(&prefix) {
            return self.get_stored_overrides(address);
        }
        let mut copies = self.override_copies.lock().await;
        // The guard keeps the overrides of a deleted tenant from the next tenant of that name.
        let map = self.engine.member.get_map();
        map.access.get_quota(tenant).map_err(|error| Error::unavailable(error.message))?;
        let restore_id = map.get_restore_id().filter(|_| is_ttl_change);
        let guard = WriteGuard { map_version: map.version, restore_id, ..WriteGuard::default() };
        let term = self.engine.shard.get_view().term;
        if copies.has_pending_entry {
            // This entry has no effect, and is applied after the pending one.
            self.engine.shard.propose(&Command::CloseAttempts(Vec::new())).await?;
            copies.has_pending_entry = false;
        }
        let replicas = &self.engine.migrator.replicas;
        let read = || replicas.call_owner(&prefix, ReadOverrides(address.clone()), CALL_TIMEOUT);
        let mut overrides = read().await?.result;
        while let Some(restored) = overrides.ttl
            && let Some(restore_id) = map.get_restore_id()
            && !is_ttl_change
            && self.shortens_restored_ttl(address, restored).await?
        {
            let (longer, time) =
                (self.get_stored_overrides(address)?.ttl, self.engine.member.get_aging_time());
            let extension =
                TtlExtension { address: address.clone(), restored, longer, restore_id, time };
            replicas.call_owner(&prefix, ExtendRestoredTtl(extension), CALL_TIMEOUT).await?;
            overrides = read().await?.result;
            // An unchanged TTL is one that a client has set since the restore.
            if overrides.ttl == Some(restored) {
                break;
            }
        }
        reach_failpoint(self.engine.member.id, "OverrideCopy.after_read").await;
        // The leader of another term may have committed the result of a later read.
        self.engine.shard.take_linearizable_snapshot().await?;
        if self.engine.shard.get_view().term != term {
            return Err(Error::not_leader(None));
        }
        for step in plan_copy(self.get_stored_overrides(address)?, overrides) {
            copies.has_pending_entry = true;
            self.store_overrides(address, Some(step.target), step.ttl, guard).await?;
        }
        copies.has_pending_entry = false;
        let stored = self.get_stored_overrides(address)?;
        copies.refreshes.insert(prefix, (Instant::now(), address.clone(), stored));
        Ok(stored)
    }

    /// The TTL time of the newest backup from which the cluster was restored.
    fn get_restored_backup_time(&self) -> Option<TtlTime> {
        let map = self.engine.member.get_map();
        Some(map.convert_to_ttl_time(map.extension.restore_origin.as_ref()?.backup_time_us))
    }

    /// Whether `ttl`, that of the namespace `address`, may come from a backup. Only the first shard knows
    /// that for certain, because a later shard can copy the change of a client without its restore ID.
    fn may_be_restored_ttl(&self, address: &OverrideAddress, ttl: Ttl) -> Result<bool> {
        let Some(backup_time) = self.get_restored_backup_time() else { return Ok(false) };
        let rows = self.engine.shard.take_snapshot().rows;
        // Cluster version 4 stores no restore IDs. Its only evidence is the start of the TTL, which
        // wrong clocks can move past the backup.
        if self.engine.member.check_index(get_restore_version(&rows))?.is_none() {
            return Ok(ttl.start_time <= backup_time);
        }
        let restore_id =
            self.engine.member.check_index(query::get_ttl_restore_id(&rows, address))?;
        Ok(restore_id != self.engine.member.get_map().get_restore_id())
    }

    /// Whether `ttl` may come from a backup, and would shorten the life of groups that were restored here.
    async fn shortens_restored_ttl(&self, address: &OverrideAddress, ttl: Ttl) -> Result<bool> {
        let Some(backup_time) = self.get_restored_backup_time() else { return Ok(false) };
        let stored = self.get_stored_overrides(address)?.ttl;
        if stored.is_some_and(|stored| stored.duration <= ttl.duration)
            || !self.may_be_restored_ttl(address, ttl)?
        {
            return Ok(false);
        }
        let mut has_restored_group = false;
        let prefix = address.encode_prefix();
        let restore_version = get_restore_version(&self.engine.shard.take_snapshot().rows);
        let restore_version = self.engine.member.check_index(restore_version)?;
        self.engine
            .visit_groups(&prefix, |_, record| {
                // A restored group may have been stamped since, so its time decides only in a cluster that
                // cluster version 4 has restored, which did not store its counter.
                has_restored_group |= match restore_version {
                    Some(version) => record.get_commit_version() <= version,
                    None => record.ttl_start_time <= backup_time,
                }
            })
            .await?;
        Ok(has_restored_group)
    }

    fn get_stored_overrides(&self, address: &OverrideAddress) -> Result<Overrides> {
        let overrides = query::get_overrides(&self.engine.shard.take_snapshot().rows, address);
        Ok(self.engine.member.check_index(overrides)?.unwrap_or_default())
    }

    async fn store_overrides(
        &self,
        address: &OverrideAddress,
        target: Option<Option<Target>>,
        ttl: Option<Ttl>,
        guard: WriteGuard,
    ) -> Result<()> {
        let nonce = u128::from(self.engine.member.draw_random()).to_be_bytes();
        let issue_time_us = self.engine.get_shard_record()?.request_floor_us;
        let change = OverrideChange {
            request: RequestKey { issue_time_us, nonce },
            address: address.clone(),
            target,
            ttl: Some(ttl.map(|ttl| ttl.duration)),
            time: self.engine.member.get_aging_time(),
        };
        let ttl_time = ttl.map(|ttl| ttl.start_time).unwrap_or_default();
        let command = Command::SetOverridesAt { change, ttl_time, guard: guard.into() };
        match self.engine.shard.propose(&command).await? {
            Outcome::Write(WriteOutcome::Refused(error)) => Err(Error::unavailable(format!(
                "shard {} cannot copy the overrides of a namespace: {error}",
                self.engine.shard.id
            ))),
            _ => Ok(()),
        }
    }
}

/// The values to set in turn, so that a copy that is `stored` becomes `authoritative`.
fn plan_copy(stored: Overrides, authoritative: Overrides) -> Vec<Overrides> {
    // After a pause of its leader, a newer setting can have an earlier time.
    let get_settings = |value: Overrides| (value.target, value.ttl.map(|ttl| ttl.duration));
    match stored.ttl.zip(authoritative.ttl) {
        // Setting an equal duration keeps the start time, so another duration is set first.
        Some((old, new)) if old.duration == new.duration && old.start_time != new.start_time => {
            let duration = new.duration.saturating_sub(Duration::from_nanos(1));
            vec![Overrides { ttl: Some(Ttl { duration, ..new }), ..authoritative }, authoritative]
        }
        _ if get_settings(stored) == get_settings(authoritative) => Vec::new(),
        _ => vec![authoritative],
    }
}
