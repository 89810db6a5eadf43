//! Coordinates `tiermem restore`.
//!
//! Any node can coordinate any call. Each call compares the nodes with the request, and takes the next step: it
//! creates a plan, hands it to the nodes that lack it, starts them once all have loaded, or waits for their first
//! backup. A source can return at any time, so a plan is checked again when a command resumes it, and before the
//! nodes start.
//!
//! With `accept_data_loss`, a plan belongs to one command, and has all the damage that this command has found.
//! The first call of a command replaces any plan, because that may have another policy, an older build may have
//! loaded it, or the archive may have been repaired since. The command that has lost its plan then fails.

mod incomplete_backups;
mod participant;

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use tiermem_backup::restore::{
    DamagedRows, Founders, MAX_CLAIM_AGE, PlanExtension, RestoreOptions, RestorePlan,
    compute_claim_id, compute_restore_id, create_plan, find_source_cluster, read_source_version,
};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{BootId, Error, ErrorKind, Result, api};
use tiermem_storage::pack::PackStore;
use tiermem_transport::{CALL_TIMEOUT, CallError, PeerCall};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::participant::RestoreState;
use self::participant::{FinishRestore, GetPlan, PollFirstBackups, PollRestore, Progress, SetPlan};
use crate::NodeService;
use crate::cluster::{
    ADMISSION_TIMEOUT, Describe, Description, create_membership_error, describe_founders,
};

impl NodeService {
    fn open_packs(&self, cluster_id: BootId) -> PackStore {
        PackStore::new(self.environment.archive.clone(), cluster_id)
    }

    async fn call_addresses<'a, C: PeerCall>(
        &self,
        addresses: impl IntoIterator<Item = &'a String>,
        call: C,
    ) -> Result<Vec<C::Reply>> {
        let mut calls = Vec::new();
        for address in addresses {
            calls.push(self.environment.network.call_address(address, &call, ADMISSION_TIMEOUT));
        }
        try_join_all(calls).await
    }

    /// Serves `Admin.Restore` for the nodes at `addresses`, which replace the endpoints of `request`.
    pub async fn restore(
        &self,
        addresses: &[String],
        request: &api::RestoreRequest,
    ) -> Result<api::RestoreResponse> {
        let response = self.advance_restore(addresses, request).await?;
        Ok(api::RestoreResponse { incomplete_backups: request.incomplete_backups, ..response })
    }

    async fn advance_restore(
        &self,
        addresses: &[String],
        request: &api::RestoreRequest,
    ) -> Result<api::RestoreResponse> {
        let mut last_plan = self.restore_state.coordination.lock().await;
        let options = RestoreOptions {
            is_clone: request.is_clone,
            max_time_us: Some(request.max_time_us).filter(|time_us| *time_us > 0),
            accepts_data_loss: request.accept_data_loss,
        };
        // A node drops its plan when it becomes a member, so the descriptions must be the newer view.
        let reports = self.call_addresses(addresses, PollRestore).await?;
        let nodes =
            try_join_all(addresses.iter().map(|address| self.fetch_description(address))).await?;
        let mut founders = describe_founders(&nodes);
        founders.nodes.sort_by(|left, right| left.info.name.cmp(&right.info.name));
        founders.default_config.archive.durable = self.config().archive.inferred_durable;
        incomplete_backups::validate_policy(request)?;
        let claim_id = compute_claim_id(&founders.nodes);
        let is_requested_cluster =
            |id: BootId| request.cluster_id.is_empty() || request.cluster_id.parse() == Ok(id);
        let is_requested = |report: &Progress| {
            (report.options, report.claim_id) == (options, claim_id)
                && is_requested_cluster(report.cluster_id)
        };
        let mut current = addresses.iter().zip(&reports).filter_map(|(address, report)| {
            Some((address, report.as_ref().filter(|report| is_requested(report))?))
        });
        let current = current.next();

        let member_map = nodes.iter().find_map(|node| node.map.as_ref());
        // An earlier command with the same options was interrupted after the start of all nodes.
        let started_id = member_map
            .filter(|map| is_requested_cluster(map.cluster_id))
            .filter(|_| nodes.iter().all(|node| node.map.is_some()))
            .and_then(|map| map.get_restore_id())
            .filter(|id| compute_restore_id(*id, options, claim_id) == *id);
        let planned_id = current.map(|(_, report)| report.origin.restore_id);
        let restore_id = planned_id.or(started_id).unwrap_or(request.restore_id);
        let mut outsiders = Vec::new();
        for ((address, node), report) in addresses.iter().zip(&nodes).zip(&reports) {
            self.check_archive_url(node)?;
            match &node.map {
                Some(map) if map.get_restore_id() == Some(restore_id) => {}
                Some(map) => return Err(create_membership_error(&node.identity.info.name, map)),
                None => outsiders
                    .push((address, report.as_ref().filter(|r| r.origin.restore_id == restore_id))),
            }
        }
        let is_resumed = request.restore_id != restore_id;
        let is_first_call = request.restore_id == 0;
        let fetch_plan = async |address: &String| -> Result<Option<RestorePlan>> {
            let has_restore_id = |plan: &RestorePlan| plan.get_origin().restore_id == restore_id;
            if let Some(plan) = last_plan.as_ref().filter(|plan| has_restore_id(plan)) {
                return Ok(Some(plan.clone()));
            }
            Ok(self.call_addresses([address], GetPlan).await?.remove(0).filter(has_restore_id))
        };
        let require_plan = async |address: &String| -> Result<RestorePlan> {
            let plan = fetch_plan(address).await?;
            plan.ok_or_else(|| Error::unavailable("another command has discarded the plan"))
        };
        if options.accepts_data_loss && is_resumed && !is_first_call {
            // The client may have missed the response that described the plan.
            if let Some((address, _)) = current.filter(|_| member_map.is_none()) {
                let plan = require_plan(address).await?;
                if plan.extension.previous_restore_id == request.restore_id {
                    return Ok(describe_plan(&plan));
                }
            }
            return Err(create_replacement_error(request));
        }
        let replace_plan = async |last_plan: &mut Option<RestorePlan>, damaged_rows| {
            let mut plan =
                self.plan_restore(request, options, &founders, &nodes, &damaged_rows).await?;
            if options.accepts_data_loss {
                plan.extension.0 =
                    PlanExtension { previous_restore_id: request.restore_id, damaged_rows };
            }
            let response = describe_plan(last_plan.insert(plan.clone()));
            self.call_addresses(addresses, SetPlan(Some(plan))).await.map(|_| response)
        };
        let Some((plan_address, first_report)) = current else {
            // A node whose directory was emptied after the start of the others joins them.
            return Ok(match member_map {
                Some(map) if outsiders.is_empty() => {
                    // With a replaced service, the cluster writes no backup until `archive take-ownership`.
                    let packs = self.open_packs(map.cluster_id);
                    if options.accepts_data_loss
                        && self.environment.archive_service_count > 0
                        && packs.find_unmet_service_count().await?.is_some()
                    {
                        return Ok(api::RestoreResponse {
                            is_complete: true,
                            ..describe_restore(map)
                        });
                    }
                    let counts = self.call_addresses(&addresses[..1], PollFirstBackups).await;
                    let pending_backup_count = match counts {
                        Ok(counts) => counts[0],
                        Err(error)
                            if error.kind() == ErrorKind::TierFull && options.accepts_data_loss =>
                        {
                            0
                        }
                        Err(error) if error.kind() == ErrorKind::TierFull => {
                            let message = format!(
                                "the cluster serves, but has no backup of its own: {error}"
                            );
                            return Err(Error::new(ErrorKind::TierFull, message));
                        }
                        // The shards have no leaders at first, and `tiermem status` reports other causes.
                        Err(_) => map.data_shards().count() as u32,
                    };
                    let is_complete = pending_backup_count == 0;
                    api::RestoreResponse {
                        is_complete,
                        pending_backup_count,
                        ..describe_restore(map)
                    }
                }
                Some(map) => describe_restore(map),
                // The plan has other options.
                None if !is_first_call && reports.iter().any(Option::is_some) => {
                    return Err(create_replacement_error(request));
                }
                None => replace_plan(&mut last_plan, DamagedRows::default()).await?,
            });
        };

        if options.accepts_data_loss && is_first_call && member_map.is_none() {
            return replace_plan(&mut last_plan, DamagedRows::default()).await;
        }
        // A refused command must leave no claim, which would count as that of a copy.
        let discard_if_refused = async |error: Error| -> Result<api::RestoreResponse> {
            if error.kind() == ErrorKind::InvalidArgument && member_map.is_none() {
                self.open_packs(first_report.cluster_id).delete_claim(claim_id).await?;
                self.call_addresses(addresses, SetPlan(None)).await?;
            }
            Err(error)
        };
        let avoid_damage =
            async |last_plan: &mut Option<RestorePlan>, damaged_rows| match replace_plan(
                last_plan,
                damaged_rows,
            )
            .await
            {
                Err(error) => discard_if_refused(error).await,
                response => response,
            };
        let own_reports = Vec::from_iter(outsiders.iter().filter_map(|(_, report)| *report));
        let failure = own_reports
            .iter()
            .find_map(|report| Some((report.failure.clone()?, report.extension.damaged_object)));
        if let Some((error, damaged_object)) = failure {
            if options.accepts_data_loss
                && member_map.is_none()
                && let Some(object) = damaged_object
            {
                let mut damaged_rows = require_plan(plan_address).await?.extension.0.damaged_rows;
                if damaged_rows.objects.insert(object) {
                    return avoid_damage(&mut last_plan, damaged_rows).await;
                }
            }
            return discard_if_refused(error).await;
        }
        let without_plan = outsiders.iter().filter(|(_, report)| report.is_none());
        let without_plan = Vec::from_iter(without_plan.map(|(address, _)| *address));
        let is_loaded =
            without_plan.is_empty() && own_reports.iter().all(|report| report.is_loaded);
        let (mut incomplete_shards, mut marked_packs) = (BTreeSet::new(), BTreeSet::new());
        for report in own_reports.iter().filter(|_| is_loaded) {
            incomplete_shards.extend(&report.extension.incomplete_shards);
            marked_packs.extend(&report.extension.marked_packs);
        }
        if member_map.is_none() && (is_loaded || is_resumed) {
            let (plan, policy) = (require_plan(plan_address).await?, request.incomplete_backups());
            let damaged_rows = &plan.extension.damaged_rows;
            if policy != api::IncompleteBackupPolicy::Skip
                && !damaged_rows.incomplete_backups.is_empty()
            {
                return replace_plan(&mut last_plan, DamagedRows::default()).await;
            }
            if !self.is_plan_current(&plan, &founders, is_resumed).await? {
                if options.accepts_data_loss {
                    return avoid_damage(&mut last_plan, damaged_rows.clone()).await;
                }
                self.call_addresses(addresses, SetPlan(None)).await?;
                return Ok(describe_restore(&plan.map));
            }
            let shards = &incomplete_shards;
            match self
                .check_incomplete_backups(&plan, &founders, policy, shards, marked_packs)
                .await
            {
                Ok(None) => {}
                Ok(Some(damaged_rows)) => return avoid_damage(&mut last_plan, damaged_rows).await,
                Err(error) => return discard_if_refused(error).await,
            }
        }
        let mut response = api::RestoreResponse {
            restore_id,
            cluster_id: first_report.cluster_id.to_string(),
            backup_time_us: first_report.origin.backup_time_us,
            replica_count: first_report.cluster_replica_count,
            loaded_replica_count: own_reports.iter().map(|report| report.loaded_count).sum(),
            ..Default::default()
        };
        if is_loaded {
            if let Some(plan) = fetch_plan(plan_address).await? {
                response.rolled_back_shard_ids = describe_plan(&plan).planned_rollback_shard_ids;
            }
            response.incomplete_shard_ids = incomplete_shards.iter().map(|id| id.0).collect();
            let addresses = Vec::from_iter(outsiders.iter().map(|(address, _)| *address));
            self.call_addresses(addresses, FinishRestore(restore_id)).await?;
        } else if !without_plan.is_empty()
            && let Some(plan) = fetch_plan(plan_address).await?
        {
            self.call_addresses(without_plan, SetPlan(Some(plan))).await?;
        }
        Ok(response)
    }

    /// Creates a plan. It writes to the archive only after all checks, because a running source stops its
    /// deletions when it finds a claim.
    async fn plan_restore(
        &self,
        request: &api::RestoreRequest,
        options: RestoreOptions,
        founders: &Founders,
        nodes: &[Description],
        damaged_rows: &DamagedRows,
    ) -> Result<RestorePlan> {
        let cluster_id = find_source_cluster(&request.cluster_id, |id| self.open_packs(id)).await?;
        let packs = self.open_packs(cluster_id);
        self.check_stated_service_count(&packs, options, request.archive_service_count).await?;
        let nonce =
            xxh3_64_with_seed(&self.options.boot.0, self.environment.clock.get_unix_time_us());
        let restore_id = compute_restore_id(nonce, options, compute_claim_id(&founders.nodes));
        let select_backups =
            || self.create_checked_plan(&packs, options, founders, restore_id, damaged_rows);
        let plan = select_backups().await?;
        for node in nodes {
            let version = plan.map.extension.cluster_version;
            node.versions.check_readable(version).map_err(Error::invalid_argument)?;
        }
        if options.is_clone {
            plan.write_claim(&packs).await?;
            // The source may have deleted the selected backups before it found the claim.
            return select_backups().await;
        }
        self.check_source_stopped(&plan, false).await?;
        plan.reserve_counter(&packs).await?;
        if !plan.write_claim(&packs).await? {
            self.check_source_stopped(&plan, true).await?;
        }
        Ok(plan)
    }

    /// Runs [`create_plan`] between two checks of the archive services, because a listing without one of them
    /// can lack the newest backups.
    async fn create_checked_plan(
        &self,
        packs: &PackStore,
        options: RestoreOptions,
        founders: &Founders,
        restore_id: u64,
        damaged_rows: &DamagedRows,
    ) -> Result<RestorePlan> {
        self.check_archive_services(packs, options).await?;
        let plan = create_plan(packs, options, founders, restore_id, damaged_rows).await;
        self.check_archive_services(packs, options).await.and(plan)
    }

    /// Checks `--archive-service-count`, which is 0 if it is absent. A build of cluster version 4 has not
    /// recorded its services, so only the operator knows whether one with newer backups is missing.
    async fn check_stated_service_count(
        &self,
        packs: &PackStore,
        options: RestoreOptions,
        stated_count: u32,
    ) -> Result<()> {
        let listed_count = self.environment.archive_service_count.max(1);
        if stated_count as usize > listed_count {
            return Err(Error::invalid_argument(format!(
                "--archive-service-count is {stated_count}, but the nodes use {listed_count}; list all \
                 archive services of the source in --archive"
            )));
        }
        if stated_count == 1
            || read_source_version(packs, options)
                .await?
                .is_none_or(|version| version.supports(Feature::ARCHIVE_SERVICE_RECORDS))
        {
            return Ok(());
        }
        if stated_count == 0 {
            return Err(Error::invalid_argument(format!(
                "the backup is of cluster version 4, which has not recorded its archive services, and a \
                 missing one would hide newer backups; check that the nodes reach all of them with their \
                 volumes, and pass their number as --archive-service-count (the nodes use {listed_count})"
            )));
        }
        // A service whose volume is not mounted answers as an empty one.
        if !options.accepts_data_loss
            && let found_count = packs.count_services_with_backups().await?
            && found_count < stated_count as usize
        {
            return Err(Error::invalid_argument(format!(
                "--archive-service-count is {stated_count}, but only {found_count} of the archive services \
                 have backups; mount the volumes of the others. If you have checked that those never \
                 got a backup, pass {found_count}; if they are lost for good, use --accept-data-loss"
            )));
        }
        Ok(())
    }

    async fn check_archive_services(
        &self,
        packs: &PackStore,
        options: RestoreOptions,
    ) -> Result<()> {
        let listed_count = self.environment.archive_service_count;
        match packs.find_unmet_service_count().await? {
            Some(count) if (1..count).contains(&listed_count) || !options.accepts_data_loss => {
                Err(Error::invalid_argument(format!(
                    "the backups are spread over {count} archive services, but --archive does not lead to all of \
                 them; list all, and mount their volumes. If one is lost for good, list an empty service in its \
                 place, use --accept-data-loss, and run `tiermem archive take-ownership` once the nodes serve"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Whether the claim of `plan` still protects its backups, and they are the newest ones. It fails if
    /// the source runs. `is_resumed` means that an earlier command has created `plan`.
    async fn is_plan_current(
        &self,
        plan: &RestorePlan,
        founders: &Founders,
        is_resumed: bool,
    ) -> Result<bool> {
        let packs = self.open_packs(plan.map.cluster_id);
        let is_claim_settled = async || -> Result<bool> {
            Ok(packs.read_claim(plan.get_claim_id()).await?.is_some()
                || plan.options.accepts_data_loss && !plan.write_claim(&packs).await?)
        };
        if plan.options.is_clone {
            return is_claim_settled().await;
        }
        let (restore_id, damaged_rows) =
            (plan.get_origin().restore_id, &plan.extension.damaged_rows);
        let new_plan = self
            .create_checked_plan(&packs, plan.options, founders, restore_id, damaged_rows)
            .await?;
        self.check_source_stopped(&new_plan, false).await?;
        let has_source_run = new_plan.has_new_source_claim(plan);
        if has_source_run && !is_resumed {
            return Err(Error::invalid_argument(
                "the source cluster has written a claim to the archive during the restore; stop all its \
                 nodes for good, and repeat the command",
            ));
        }
        Ok(!has_source_run && new_plan.has_same_backups(plan) && is_claim_settled().await?)
    }

    /// Fails if a node of the source answers, because the restored cluster will delete its packs.
    async fn check_source_stopped(&self, plan: &RestorePlan, is_archive_full: bool) -> Result<()> {
        let addresses = BTreeSet::from_iter(&plan.source_addresses);
        let network = &self.environment.network;
        // The timeout of a probe must not include the lookup, because it counts as a stopped node.
        let lookups =
            Vec::from_iter(addresses.iter().map(|address| network.wait_for_lookup(address)));
        let lookup_failure = join_all(lookups).await.into_iter().find_map(Result::err);
        let nodes = join_all(Vec::from_iter(
            addresses
                .into_iter()
                .map(|address| network.probe_address(address, &Describe, CALL_TIMEOUT)),
        ));
        let nodes = nodes.await;
        let handshake_failure = nodes.iter().find_map(|node| match node {
            Err(CallError::Handshake(error) | CallError::OutdatedPeer(error)) => Some(error),
            _ => None,
        });
        // The address may also have been reused, so only a recent claim makes it count as the source.
        // In a full archive, a running source cannot replace its claim.
        let may_source_run = async || -> Result<bool> {
            Ok(is_archive_full
                || plan.has_recent_source_claim(&self.open_packs(plan.map.cluster_id)).await?)
        };
        if let Some(error) = handshake_failure
            && may_source_run().await?
        {
            return Err(Error::invalid_argument(format!(
                "a node of the source cluster may run with other credentials: {error}; stop all its nodes \
                 for good, or use --clone for a drill; if another program has that address, stop it during \
                 the restore or, unless the archive is or was full, repeat the command {} minutes after the \
                 end of the source",
                MAX_CLAIM_AGE.as_secs() / 60
            )));
        }
        for node in nodes.into_iter().flatten() {
            if node.map.is_some_and(|map| map.cluster_id == plan.map.cluster_id && !map.is_clone())
            {
                let info = node.identity.info;
                return Err(Error::invalid_argument(format!(
                    "node {:?} of the source cluster runs at {}; stop all its nodes for good, or use \
                     --clone for a drill",
                    info.name, info.endpoint
                )));
            }
        }
        if let Some(error) = lookup_failure
            && may_source_run().await?
        {
            return Err(Error::invalid_argument(format!(
                "cannot check that the source cluster has stopped: {error}; repair the name servers or, \
                 unless the archive is or was full, repeat the command {} minutes after the end of the source",
                MAX_CLAIM_AGE.as_secs() / 60
            )));
        }
        Ok(())
    }
}

fn create_replacement_error(request: &api::RestoreRequest) -> Error {
    Error::invalid_argument(format!(
        "another `tiermem restore` has replaced the plan with restore_id {}; wait for that command, or \
         repeat this one",
        request.restore_id
    ))
}

/// Describes `plan` to a client that does not know it yet.
fn describe_plan(plan: &RestorePlan) -> api::RestoreResponse {
    let shard_ids = plan.map.data_shards().map(|(id, _)| id);
    let empty_ids = shard_ids.filter(|id| !plan.manifests.contains_key(id));
    api::RestoreResponse {
        empty_shard_ids: empty_ids.map(|id| id.0).collect(),
        planned_rollback_shard_ids: plan.list_rolled_back_shards().iter().map(|id| id.0).collect(),
        ..describe_restore(&plan.map)
    }
}

/// Describes the restore of the cluster with `map`, without the progress of its nodes.
fn describe_restore(map: &tiermem_control::ClusterMap) -> api::RestoreResponse {
    let origin = map.extension.restore_origin.as_deref();
    api::RestoreResponse {
        is_complete: false,
        pending_backup_count: 0,
        restore_id: map.get_restore_id().unwrap_or_default(),
        cluster_id: map.cluster_id.to_string(),
        backup_time_us: origin.map_or(0, |origin| origin.backup_time_us),
        replica_count: participant::count_replicas(map),
        loaded_replica_count: 0,
        ..Default::default()
    }
}
