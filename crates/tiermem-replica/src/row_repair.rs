//! Repairs the rows of a halted replica, once an operator has authorized that in the cluster map.
//!
//! Invariant: every replica repairs its rows directly before the same log entry, and stores the result
//! only if that entry then succeeds. So the replicas stay equal, and a failed repair changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tiermem_consensus::{CommittedCommand, RecoveryState};
use tiermem_control::RowRepair;
use tiermem_proto::api::{RepairShardRequest, RepairShardResponse};
use tiermem_proto::{Error, ErrorKind, GroupKey, Membership, NodeId, ShardId, VOTER_COUNT, codec};
use tiermem_shard::{RepairRules, list_damaged_groups, rebuild_derived_rows};
use tiermem_storage::index::{Changes, IndexRead, Transaction};
use tiermem_storage::{Result, StorageError, catch_violation};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::input::Input;
use crate::{ReplicaHost, Shard};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Lets a replica apply its log through the entry that a halted one has announced.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(500);
/// More damaged groups suggest that the build misreads intact rows.
const MAX_DELETED_GROUP_COUNT: usize = 100;

/// Asks a replica where it has halted.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct DescribeHalt(ShardId);

impl PeerCall for DescribeHalt {
    const NAME: &str = "DescribeHalt";
    type Reply = HaltReport;
}

#[derive(Debug, Serialize, Deserialize)]
struct HaltReport {
    applied_index: u64,
    failed_index: Option<u64>,
    attempts: BTreeMap<RowRepair, Option<String>>,
    extension: codec::Extension<HaltExtension>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct HaltExtension {
    /// The voters as of the failed entry, or else the last applied one. A halted shard cannot follow the map.
    voters: BTreeSet<NodeId>,
    /// The other half of a joint configuration.
    outgoing_voters: BTreeSet<NodeId>,
    /// False after any halt, also one without a failed entry.
    is_running: bool,
    /// Whether the replica has rejoined in this boot, and so has passed all earlier entries.
    is_active: bool,
}

pub(crate) fn start(host: &Arc<ReplicaHost>) {
    host.member.calls.register(host, |host, DescribeHalt(id)| async move {
        let shard = host.get_shard(id).ok_or_else(|| Error::not_leader(None))?;
        host.inbox.send(id, Input::AnnounceHalt);
        let failed = list_commands_through_failure(&shard).pop();
        let failed_index = failed.as_ref().map(|command| command.index);
        let membership =
            failed.map_or_else(|| shard.get_membership(), |command| command.membership);
        let Membership { voters, outgoing_voters, .. } = Membership::clone(&membership);
        let is_running = shard.get_halt_cause().is_none();
        let is_active = shard.get_view().recovery_state == RecoveryState::Active;
        let extension = HaltExtension { voters, outgoing_voters, is_running, is_active }.into();
        let attempts = shard.halt.lock().attempts.clone();
        Ok(HaltReport {
            applied_index: shard.get_view().stored.index,
            failed_index,
            attempts,
            extension,
        })
    });
    host.member.tasks.spawn_background(run_repairs(host.clone()));
}

impl ReplicaHost {
    /// Returns the reports of the replicas of `shard`, and the nodes that are lost or have no state.
    async fn collect_halt_reports(
        &self,
        shard: ShardId,
    ) -> (BTreeMap<NodeId, HaltReport>, BTreeSet<NodeId>) {
        let map = self.member.get_map();
        let lost = self.member.cluster.get_lost_nodes();
        let nodes = map.nodes.keys().filter(|id| !lost.contains_key(id));
        let calls = nodes
            .map(async |id| (*id, self.member.call(*id, DescribeHalt(shard), CALL_TIMEOUT).await));
        let mut missing_ids = BTreeSet::from_iter(lost.keys().copied());
        let mut reports = BTreeMap::new();
        for (id, result) in join_all(Vec::from_iter(calls)).await {
            match result {
                Ok(report) if report.applied_index > 0 => drop(reports.insert(id, report)),
                Err(error) if error.kind() != ErrorKind::NotLeader => {}
                // The node has an empty replica, or none.
                _ => drop(missing_ids.insert(id)),
            }
        }
        (reports, missing_ids)
    }

    /// Serves `Admin.RepairShard`.
    pub async fn repair_shard(
        self: &Arc<Self>,
        request: RepairShardRequest,
    ) -> Result<RepairShardResponse, Error> {
        let (map, shard) = (self.member.get_map(), ShardId(request.shard_id));
        let Some(assignment) = map.shards.get(&shard).filter(|_| shard != ShardId::CONTROL) else {
            return Err(Error::invalid_argument(format!("shard_id {shard} names no data shard")));
        };
        let (mut reports, mut missing_ids) = self.collect_halt_reports(shard).await;
        let failed_index = reports.values().filter_map(|report| report.failed_index).max();
        if reports.values().any(|r| r.extension.is_running && Some(r.applied_index) < failed_index)
        {
            // A restarted replica may only now have learned that the failed entry is committed.
            tokio::time::sleep(ANNOUNCEMENT_DELAY).await;
            (reports, missing_ids) = self.collect_halt_reports(shard).await;
        }
        let index = match request.log_index {
            0 => reports.values().filter_map(|report| report.failed_index).max().unwrap_or(0),
            index => index,
        };
        let halted = || reports.iter().filter(|(_, report)| report.failed_index == Some(index));
        let halted_count = halted().count();
        let newest = reports.values().max_by_key(|report| report.applied_index);
        let mut extensions = halted().map(|(_, r)| r).chain(newest).map(|r| &r.extension);
        let halves = match extensions.find(|extension| !extension.voters.is_empty()) {
            Some(extension) => [extension.voters.clone(), extension.outgoing_voters.clone()],
            // A build of cluster version 4 names no voters.
            None => [
                halted()
                    .map(|(id, _)| id)
                    .chain(&assignment.replicas)
                    .copied()
                    .unique()
                    .take(VOTER_COUNT)
                    .collect(),
                [].into(),
            ],
        };
        let repair = RowRepair { shard, index, accept_data_loss: request.accept_data_loss };
        // A retry may reach a node whose map lacks the repair of the first attempt.
        let attempts = reports.values().flat_map(|report| report.attempts.keys());
        let authorized = BTreeSet::from_iter(attempts.chain(&map.extension.row_repairs));
        let is_applied = reports.values().any(|report| report.applied_index >= index);
        if request.log_index == 0 && !authorized.contains(&repair) {
            // A lost or empty voter prevents a quorum like a halted one.
            let halted_ids = &missing_ids | &halted().map(|(id, _)| *id).collect();
            let has_majority = has_halted_majority(&halves, &halted_ids);
            let mut unresponsive_ids = &halves[0] | &halves[1];
            unresponsive_ids.retain(|id| !reports.contains_key(id) && !missing_ids.contains(id));
            let unresponsive_count = unresponsive_ids.len();
            // Unresponsive voters may also have applied the entry, so the halted ones must
            // outnumber them.
            if (!has_majority || unresponsive_count >= halted_count.max(1))
                && has_halted_majority(&halves, &(&halted_ids | &unresponsive_ids))
            {
                return Err(Error::unavailable(format!(
                    "{unresponsive_count} voters of shard {shard} have not reported whether they have halted"
                )));
            }
            let are_running = reports.values().all(|report| report.extension.is_running);
            if are_running && !reports.values().any(|report| report.extension.is_active) {
                return Err(Error::unavailable(format!(
                    "no replica of shard {shard} has halted or rejoined since its start"
                )));
            }
            // The replicas may have resumed between two attempts of the command.
            if are_running && authorized.iter().any(|repair| repair.shard == shard) {
                return Ok(RepairShardResponse::default());
            }
            if halted_count == 0 || !has_majority || is_applied {
                return Err(Error::invalid_argument(format!(
                    "{halted_count} of the {} replicas of shard {shard} have halted at one log entry; a \
                     repair needs a majority of halted, lost or empty voters, and no replica that has \
                     applied that entry; see \"Violated invariants\" in docs/operations/runbooks.md",
                    halves[0].len()
                )));
            }
            crate::submit_and_broadcast(self, tiermem_control::Command::RepairRows(repair)).await?;
        }
        match reports.values().find_map(|report| report.attempts.get(&repair)?.as_ref()) {
            Some(cause) => {
                Err(Error::invalid_argument(format!("cannot repair shard {shard}: {cause}")))
            }
            None if halted_count == 0 && !is_applied => Err(Error::unavailable(format!(
                "no answering replica of shard {shard} has applied log entry {index}"
            ))),
            None => Ok(RepairShardResponse { log_index: index, halted_count: halted_count as u32 }),
        }
    }
}

/// Whether `halted` includes most voters of one of `halves`, so that the shard has no quorum.
fn has_halted_majority(halves: &[BTreeSet<NodeId>], halted: &BTreeSet<NodeId>) -> bool {
    halves.iter().any(|half| 2 * half.intersection(halted).count() > half.len())
}

async fn run_repairs(host: Arc<ReplicaHost>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let map = host.member.get_map();
        for repair in map.extension.row_repairs.iter().copied() {
            let shard = host.get_shard(repair.shard);
            let Some(shard) = shard.filter(|s| !s.halt.lock().attempts.contains_key(&repair))
            else {
                continue;
            };
            let commands = list_commands_through_failure(&shard);
            if commands.last().is_some_and(|failed| failed.index == repair.index) {
                let is_complete = map.extension.complete_row_repairs.contains(&repair);
                let rows = shard.take_stored_snapshot().rows;
                let result = repair_rows(&rows, &commands, repair.accept_data_loss, is_complete);
                shard
                    .halt
                    .lock()
                    .attempts
                    .insert(repair, result.as_ref().err().map(ToString::to_string));
                if let Ok(changes) = result {
                    host.inbox.send(shard.id, Input::Repaired(repair.index, Box::new(changes)));
                }
            }
        }
    }
}

fn apply_command(transaction: &mut Transaction<'_>, command: &CommittedCommand) -> Result<()> {
    catch_violation(|| {
        let decoded = tiermem_shard::decode_entry(&command.data)?;
        tiermem_shard::apply(transaction, &command.membership, decoded)
    })
    .map(drop)
}

/// The unapplied commands of a halted data shard through the first that fails; none if none fails.
fn list_commands_through_failure(shard: &Shard) -> Vec<CommittedCommand> {
    let mut commands = shard.halt.lock().commands.clone();
    let rows = shard.take_stored_snapshot().rows;
    let mut transaction = Transaction::new(&rows);
    let position = commands.iter().position(|c| apply_command(&mut transaction, c).is_err());
    commands.truncate(position.map_or(0, |position| position + 1));
    commands
}

/// Applies `commands` to `rows`, with a repair before the last one. It deletes the damaged groups
/// only if that command fails otherwise. Unless `is_complete`, the version of the shard selects the rules.
fn repair_rows(
    rows: &dyn IndexRead,
    commands: &[CommittedCommand],
    accept_data_loss: bool,
    is_complete: bool,
) -> Result<Changes> {
    let (failed, earlier) = commands.split_last().expect("one command has failed");
    let apply_earlier = || {
        let mut transaction = Transaction::new(rows);
        earlier.iter().try_for_each(|command| apply_command(&mut transaction, command))?;
        Ok::<_, StorageError>(transaction)
    };
    let rebuild = |deleted_groups: &[GroupKey]| {
        let mut transaction = apply_earlier()?;
        catch_violation(|| {
            let rules = match is_complete {
                true => RepairRules::Complete,
                false => RepairRules::select_by_shard_version(&transaction)?,
            };
            rebuild_derived_rows(&mut transaction, &failed.membership, deleted_groups, rules)
        })?;
        apply_command(&mut transaction, failed).map(|()| transaction.into_changes())
    };
    rebuild(&[]).or_else(|error| {
        let damaged = catch_violation(|| list_damaged_groups(&apply_earlier()?))?;
        match damaged.len() {
            count @ (0 | MAX_DELETED_GROUP_COUNT..) => Err(StorageError::Invariant(format!(
                "{error}; {count} groups are damaged, so the entry needs a fixed build"
            ))),
            _ if accept_data_loss => rebuild(&damaged)
                .inspect(|_| tracing::warn!(?damaged, "the repair of a shard deletes groups")),
            _ => Err(StorageError::Invariant(format!(
                "{error}; --accept-data-loss would delete the damaged groups {damaged:?}"
            ))),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_needs_a_majority_of_the_voters_of_either_half() {
        let parse_nodes = |ids: &str| ids.bytes().map(|id| NodeId(id.into())).collect();
        let cases = [
            ("three voters", ["12345", ""], "123", true),
            ("two voters and a learner", ["12345", ""], "126", false),
            ("two voters of each half", ["23456", "12345"], "126", false),
            ("outgoing half with two lost voters", ["3456", "345"], "34", true),
        ];
        for (case_name, halves, halted, expected) in cases {
            let actual = has_halted_majority(&halves.map(parse_nodes), &parse_nodes(halted));
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
