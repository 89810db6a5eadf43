//! Uploads the objects of one backup, so that a PUT that arrives late cannot restore erased data.

use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{BackupObjectKind, Error, PackId, Result, ServiceId};
use tiermem_shard::Outcome;
use tiermem_shard::backup::BackupStep;
use tiermem_storage::pack::{OpenRequests, PackBuilder, RequestClass};
use tokio::time::{Instant, timeout_at};

use crate::host::ShardHost;

/// A running backup.
pub(super) struct Uploader<'a> {
    host: &'a ShardHost,
    pub number: u64,
    /// All objects go to one service, so those of a kind form one run. It is that of the previous backup
    /// unless that service fails, so the backups of a shard depend on few services.
    service: Option<ServiceId>,
    /// The number of uploaded objects, by the value of their kind.
    object_counts: [u32; 4],
    /// When the shard exceeds `backup.max_age`. From then on, its uploads wait for no permit.
    deadline: Instant,
}

impl<'a> Uploader<'a> {
    /// Commits the start of a backup.
    pub async fn begin_backup(host: &'a ShardHost, deadline: Instant) -> Result<Self> {
        host.authority.authorize_upload().await?;
        // During an outage this fails, so that the retries do not leave one tombstone each.
        let objects = Vec::from_iter(host.read_record()?.open_uploads);
        for object in &objects {
            host.store.packs.fence_upload(*object).await?;
        }
        if !objects.is_empty() {
            host.propose_step(BackupStep::FenceUploads(objects)).await?;
        }
        match host.propose_step(BackupStep::Begin).await? {
            Outcome::Began(epoch) => {
                let (member, kind) = (&host.store.member, BackupObjectKind::Manifest);
                let manifest = PackId::for_backup(host.shard.id, epoch.0, member.boot, kind, 0);
                let version = member.check_index(host.shard.get_cluster_version())?;
                let packs = &host.store.packs;
                let previous = host.read_record()?.runs.last().and_then(|r| r.first.get_service());
                let service = (previous.filter(|id| packs.is_service_selectable(*id)))
                    .or_else(|| packs.assign_service(manifest, version).get_service());
                Ok(Self { host, number: epoch.0, service, object_counts: [0; 4], deadline })
            }
            other => Err(Error::internal(format!("BackupStep::Begin had the outcome {other:?}"))),
        }
    }

    /// Commits a step that has no effect unless this backup is running.
    pub async fn propose_if_running(&self, step: BackupStep) -> Result<()> {
        match self.host.propose_step(step).await? {
            Outcome::Began(_) => Ok(()),
            _ => Err(Error::unavailable(format!("backup {} was abandoned", self.number))),
        }
    }

    /// The ID of the next uploaded object of `kind`.
    pub fn get_next_object(&self, kind: BackupObjectKind) -> PackId {
        let (shard, boot) = (self.host.shard.id, self.host.store.member.boot);
        let index = self.object_counts[kind as usize];
        let object = PackId::for_backup(shard, self.number, boot, kind, index);
        self.service.map_or(object, |service| object.with_service(service))
    }

    /// Uploads `builder` as the next object of `kind`. After an error, the backup must be abandoned.
    pub async fn upload(&mut self, kind: BackupObjectKind, builder: PackBuilder) -> Result<PackId> {
        let (packs, object) = (&self.host.store.packs, self.get_next_object(kind));
        self.object_counts[kind as usize] += 1;
        let _permit = timeout_at(self.deadline, packs.acquire_upload_permit()).await;
        let is_overdue = Instant::now() >= self.deadline;
        let class = if is_overdue { RequestClass::Promotion } else { RequestClass::Repair };
        let size = builder.payload_bytes();
        self.propose_if_running(BackupStep::BeginUpload { object, size }).await?;
        reach_failpoint(self.host.store.member.id, "Backup.before_put").await;
        let open_requests = OpenRequests::default();
        let result =
            class.run_requests(packs.upload_counted(object, builder, &open_requests)).await;
        if open_requests.is_empty() {
            self.host.propose_step(BackupStep::EndUpload(object)).await?;
        }
        self.host.verification.lock().object_sizes.insert(object, result?);
        Ok(object)
    }
}
