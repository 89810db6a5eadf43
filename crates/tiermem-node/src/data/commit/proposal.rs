//! Proposes a commit whose payloads are durable or attached, and answers from the applied outcome.

use std::time::Duration;

use bytes::Bytes;
use tiermem_admission::{FlowId, Resource, Stage, begin_stage};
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
use crate::data::write::{check_outcome, convert_receipt, propose_write};

const MAX_COPY_ROUNDS: usize = 3;
/// After this many confirmations, a commit has no `observed_version`, so that deletions cannot starve it.
const MAX_CONFIRMATION_COUNT: u32 = 4;
/// A range deletion that takes longer waits for a quorum, and not for its scan.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(2);

/// Why an attempt had no effect, although the next one may succeed.
enum RetryReason {
    /// The shard has refused the `observed_version` of a commit that its client can confirm.
    OutdatedVersion { shard_version: u64 },
    /// A split has moved the group, and an attachment cannot follow it.
    MovedAttachment,
    /// A split has moved the group. The child accepts the same payload copies, and a client may be unable
    /// to send them again.
    MovedGroup,
    /// The holders of these segments have restarted, left or fenced them since the write.
    StaleLocations(Vec<SegmentId>),
}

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
    /// The attempts go to the current owner of the group instead of the shard of `target`.
    is_forwarded: bool,
    /// Without it, holders would release the unreferenced copies while stale ones are replaced.
    pin: Option<Pin>,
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
            is_forwarded: false,
            pin: None,
        })
    }

    /// Proposes the entry until it has an outcome without a [`RetryReason`].
    pub async fn propose(mut self) -> Result<api::CommitResponse> {
        let CommitTarget { node, shard, .. } = self.target;
        let mut copy_round_count = 0;
        while copy_round_count < MAX_COPY_ROUNDS {
            let reason = match self.run_attempt().await {
                Ok(WriteOutcome::Applied { receipt, is_new_group, dropped_payloads }) => {
                    reach_failpoint(node.member.id, "Commit.after_apply").await;
                    let Self { dram_update, target, .. } = self;
                    dram_update.run_after_apply(target, &receipt, is_new_group, &dropped_payloads);
                    reach_failpoint(node.member.id, "Commit.before_reply").await;
                    return Ok(convert_receipt(receipt));
                }
                Ok(WriteOutcome::Duplicate(receipt)) => return Ok(convert_receipt(receipt)),
                Ok(WriteOutcome::StaleLocations(stale)) => RetryReason::StaleLocations(stale),
                Ok(WriteOutcome::Refused(error)) | Err(error) => {
                    self.find_retry_reason(&error).ok_or(error)?
                }
            };
            copy_round_count += usize::from(matches!(
                reason,
                RetryReason::MovedAttachment | RetryReason::StaleLocations(_)
            ));
            Box::pin(self.prepare_retry(reason)).await?;
        }
        Err(Error::unavailable(format!("the holders of shard {} keep changing", shard.id)))
    }

    async fn run_attempt(&self) -> Result<WriteOutcome> {
        let Self { target, version, request_id, command, attachment, .. } = self;
        let CommitTarget { node, shard, group, scope } = target;
        let write = async {
            if self.is_forwarded {
                return Box::pin(self.forward_to_owner()).await;
            }
            let attachment = attachment.clone();
            propose_write(node, shard, *version, *scope, *request_id, command, attachment).await
        };
        if !self.needs_long_scan {
            return write.await;
        }
        // One such entry is proposed at a time, so that other entries are applied between them.
        let flow = FlowId::of_tenant(&group.decode_names()[0]);
        let permit = node.store.admission.admit(Resource::DeletionScans, flow, 1).await?;
        permit.run_work_with_limit(MAX_SCAN_DURATION, Box::pin(write)).await
    }

    async fn forward_to_owner(&self) -> Result<WriteOutcome> {
        let CommitTarget { node, group, scope, .. } = self.target;
        let (_timer, key) =
            (begin_stage(Stage::Replicate), Bytes::copy_from_slice(group.as_bytes()));
        let reply = node.write_to_owner(&key, &self.command, scope.token_id).await;
        check_outcome(node, reply.map_err(|error| error.with_request_id(self.request_id))?.0)
    }

    fn find_retry_reason(&self, error: &Error) -> Option<RetryReason> {
        let CommitTarget { shard, group, .. } = self.target;
        if self.confirmation_id != 0 && error.detail.shard_version != 0 {
            return Some(RetryReason::OutdatedVersion {
                shard_version: error.detail.shard_version,
            });
        }
        let has_moved = error.kind() == ErrorKind::NotLeader && !shard.owns(group.as_bytes());
        (has_moved && !self.is_forwarded).then(|| match self.attachment.is_empty() {
            true => RetryReason::MovedGroup,
            false => RetryReason::MovedAttachment,
        })
    }

    async fn prepare_retry(&mut self, reason: RetryReason) -> Result<()> {
        match reason {
            RetryReason::OutdatedVersion { shard_version } => {
                self.renew_observed_version(shard_version).await?;
            }
            RetryReason::MovedAttachment => self.replace_attachment().await?,
            RetryReason::MovedGroup => self.is_forwarded = true,
            RetryReason::StaleLocations(stale) => self.replace_stale_locations(&stale).await?,
        }
        Ok(())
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

    async fn replace_stale_locations(&mut self, stale: &[SegmentId]) -> Result<()> {
        let (node, payloads) = (&self.target.node, list_payloads(&mut self.command));
        let locations = payloads.iter().flat_map(|payload| &payload.locations);
        let pin = self.pin.get_or_insert_with(|| Pin::new(&node.store, locations));
        for payload in payloads {
            replace_stale_copies(self.target, payload, stale).await?;
            pin.add(&payload.locations);
        }
        reach_failpoint(node.member.id, "Commit.after_new_copies").await;
        Ok(())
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
