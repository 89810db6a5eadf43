//! Proposes a commit whose payloads are durable or attached, and answers from the applied outcome.

use std::time::Duration;

use bytes::Bytes;
use tiermem_admission::{FlowId, Resource};
use tiermem_holder::{Pin, get_copy_count};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{AgingTime, Error, ErrorKind, Result, SegmentId, api};
use tiermem_replica::{split_attachment, take_attachment};
use tiermem_shard::{
    Command, NewPayload, ObjectKind, Operation, PayloadRecord, WriteOutcome, query,
};
use tiermem_storage::Payload;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentWrite};

use super::dram_update::DramUpdate;
use super::entry::create_commit;
use super::fences::Fences;
use super::values::Values;
use super::{CommitTarget, RequestIdentity};
use crate::data::write::{convert_receipt, propose_write};

const MAX_COPY_ROUNDS: usize = 3;
/// After this many confirmations, a commit has no `observed_version`, so that deletions cannot starve it.
const MAX_CONFIRMATION_COUNT: u32 = 4;
/// A range deletion that takes longer waits for a quorum, and not for its scan.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(2);

/// A commit that needs no further I/O before its proposal.
pub(super) struct PreparedCommit<'a> {
    target: &'a CommitTarget,
    request_id: api::RequestId,
    /// The cluster version of the shard.
    version: ClusterVersion,
    command: Command,
    attachment: Bytes,
    needs_long_scan: bool,
    dram_update: DramUpdate,
    /// 0 if the client sends a refused commit again.
    confirmation_id: u64,
    confirmation_count: u32,
}

impl<'a> PreparedCommit<'a> {
    pub fn prepare(
        target: &'a CommitTarget,
        identity: RequestIdentity,
        header: api::CommitRequest,
        mut values: Values,
        fences: Fences,
    ) -> Result<Self> {
        let (member, shard) = (&target.node.member, &target.shard);
        let version = member.check_index(shard.get_cluster_version())?;
        let (deletes_group, is_import) = (header.delete_group, header.imported.is_some());
        let has_ranges = !deletes_group && !header.delete_ranges.is_empty();
        let confirmation_id = fences.confirmation_id;
        let disputed_time = values.disputed_time.take();
        let (values, cached) = values.into_parts();
        let (mut commit, now) = create_commit(target, identity, header, values, fences)?;
        let is_touch =
            !is_import && !tiermem_shard::is_deletion_of_absent_objects(&commit, version);
        commit.disputed_time = disputed_time;
        let needs_long_scan = has_ranges
            && member.check_index(query::needs_long_scan(&shard.take_snapshot().rows, &commit))?;
        Ok(Self {
            target,
            request_id: identity.id,
            version,
            attachment: take_attachment(&mut commit),
            command: Command::Commit(commit),
            needs_long_scan,
            dram_update: DramUpdate { deletes_group, is_touch, cached, now },
            confirmation_id,
            confirmation_count: 0,
        })
    }

    /// Proposes the entry again with new copies while the shard refuses some of its locations.
    pub async fn propose(mut self) -> Result<api::CommitResponse> {
        let CommitTarget { node, shard, group, .. } = self.target;
        let mut pin = None;
        for _ in 0..MAX_COPY_ROUNDS {
            let outcome = loop {
                match self.propose_once().await {
                    Err(error) if self.confirmation_id != 0 && error.detail.shard_version != 0 => {
                        Box::pin(self.renew_observed_version(error.detail.shard_version)).await?;
                    }
                    outcome => break outcome,
                }
            };
            let has_moved = |error: &Error| {
                error.kind() == ErrorKind::NotLeader && !shard.owns(group.as_bytes())
            };
            if !self.attachment.is_empty() && outcome.as_ref().is_err_and(has_moved) {
                Box::pin(self.replace_attachment()).await?;
                continue;
            }
            match outcome? {
                WriteOutcome::Applied { receipt, .. } => {
                    reach_failpoint(node.member.id, "Commit.before_reply").await;
                    return Ok(convert_receipt(receipt));
                }
                WriteOutcome::Duplicate(receipt) => return Ok(convert_receipt(receipt)),
                WriteOutcome::Refused(error) => return Err(error),
                WriteOutcome::StaleLocations(stale) => {
                    // Holders would release the unreferenced copies while the others are written.
                    let payloads = list_payloads(&mut self.command);
                    let locations = payloads.iter().flat_map(|payload| &payload.locations);
                    let pin = pin.get_or_insert_with(|| Pin::new(&node.store, locations));
                    for payload in payloads {
                        Box::pin(replace_stale_copies(self.target, payload, &stale)).await?;
                        pin.add(&payload.locations);
                    }
                    reach_failpoint(node.member.id, "Commit.after_new_copies").await;
                }
            }
        }
        Err(Error::unavailable(format!("the holders of shard {} keep changing", shard.id)))
    }

    /// Waits until the client has observed `shard_version`, at which the shard has refused the commit.
    async fn renew_observed_version(&mut self, shard_version: u64) -> Result<()> {
        let CommitTarget { node, group, .. } = self.target;
        let commits = &node.unconfirmed_commits;
        commits.wait_for_confirmation(group, self.confirmation_id, shard_version).await?;
        self.confirmation_count += 1;
        if let Command::Commit(commit) = &mut self.command {
            commit.observed_version =
                (self.confirmation_count < MAX_CONFIRMATION_COUNT).then_some(shard_version);
        }
        Ok(())
    }

    /// Writes copies of the attached payloads, with which the commit can follow its group to a child.
    async fn replace_attachment(&mut self) -> Result<()> {
        let CommitTarget { node, shard, .. } = self.target;
        let Command::Commit(commit) = &self.command else { return Ok(()) };
        let writes = split_attachment(commit, std::mem::take(&mut self.attachment))?;
        let copies = node.store.write_copies(shard, &writes, || ()).await?;
        for (payload, locations) in list_payloads(&mut self.command).into_iter().zip(copies) {
            payload.locations = locations;
        }
        Ok(())
    }

    async fn propose_once(&mut self) -> Result<WriteOutcome> {
        let outcome = match self.needs_long_scan {
            true => Box::pin(self.propose_long_scan()).await,
            false => self.propose_entry().await,
        }?;
        if let WriteOutcome::Applied { .. } = outcome {
            reach_failpoint(self.target.node.member.id, "Commit.after_apply").await;
        }
        self.dram_update.run_after_apply(self.target, &outcome);
        Ok(outcome)
    }

    async fn propose_entry(&self) -> Result<WriteOutcome> {
        let CommitTarget { node, shard, scope, .. } = self.target;
        propose_write(
            node,
            shard,
            self.version,
            *scope,
            self.request_id,
            &self.command,
            self.attachment.clone(),
        )
        .await
    }

    /// Proposes one such entry at a time, so that other entries are applied between them.
    async fn propose_long_scan(&self) -> Result<WriteOutcome> {
        let CommitTarget { node, group, .. } = self.target;
        let flow = FlowId::of_tenant(&group.decode_names()[0]);
        let permit = node.store.admission.admit(Resource::DeletionScans, flow, 1).await?;
        permit.run_work_with_limit(MAX_SCAN_DURATION, self.propose_entry()).await
    }
}

fn list_payloads(command: &mut Command) -> Vec<&mut NewPayload> {
    let Command::Commit(commit) = command else { return Vec::new() };
    commit.operations.iter_mut().flat_map(Operation::get_payloads_mut).collect()
}

/// Copies `payload` again if a holder has restarted, left or fenced its segment since the write.
async fn replace_stale_copies(
    CommitTarget { node, shard, group, .. }: &CommitTarget,
    payload: &mut NewPayload,
    stale: &[SegmentId],
) -> Result<()> {
    let NewPayload { id, size, checksum, .. } = *payload;
    let locations = payload.locations.clone();
    payload
        .locations
        .retain(|copy| copy.segment().is_some_and(|segment| !stale.contains(&segment)));
    let missing_count = get_copy_count() - payload.locations.len();
    if missing_count == 0 {
        return Ok(());
    }
    let (kind, write_time) = (ObjectKind::Blob, AgingTime::default());
    let record = PayloadRecord {
        id,
        size,
        checksum,
        kind,
        write_time,
        locations,
        extension: Default::default(),
    };
    let data =
        node.store.fetch_payloads(&[(group, &record)], Priority::Foreground).await.remove(0)?;
    let write = SegmentWrite {
        group: group.clone(),
        lifetime: Lifetime::Long,
        payload: Payload { id, checksum, data },
    };
    let holders: Vec<_> = payload.locations.iter().filter_map(|copy| copy.holder()).collect();
    let copies = node.store.replicate(shard, &[write], missing_count, &holders).await?;
    payload.locations.extend(copies.into_iter().flatten());
    Ok(())
}
