//! The writer and the verifying reader of the migrating group.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tiermem_proto::{AgingTime, Epoch, api};
use tiermem_shard::{
    Command, Commit, ObjectKind, Operation, Outcome, RequestKey, Slot, WriteOutcome, query,
};
use tiermem_storage::index::Index;
use tiermem_storage::scheduler::Priority;

use super::migration::{build_relocation, check_relocation};
use super::shard::LocalShard;
use crate::payload::{PayloadCodec, WriteId};

/// The size of every value and record.
const PAYLOAD_BYTES: usize = 32 << 10;
const BLOB_COUNT: u64 = 240;
const STATE_COUNT: u64 = 16;
/// The position of the trace among the objects, after the blobs and the states.
const TRACE_INDEX: u64 = BLOB_COUNT + STATE_COUNT;
const TRACE_NAME: &str = "trace";

/// What each commit does to a group of 8 MiB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Workload {
    /// There are no commits.
    Idle,
    /// It appends one record.
    Append,
    /// It overwrites all states.
    Overwrite,
}

pub struct Traffic {
    pub workload: Workload,
    /// While it is set, commits also write to the archive. The writer locks it for each commit.
    pub dual_write_epoch: tokio::sync::Mutex<Option<Epoch>>,
    codec: PayloadCodec,
    /// The number of the latest acknowledged commit. Commit 0 creates the group.
    acknowledged_number: AtomicU64,
}

impl Traffic {
    pub async fn create_group(shard: &LocalShard, workload: Workload, seed: u64) -> Result<Self> {
        let (codec, acknowledged_number) = (PayloadCodec::new(seed, "group"), AtomicU64::new(0));
        let traffic =
            Self { workload, dual_write_epoch: Default::default(), codec, acknowledged_number };
        traffic.commit_objects(shard, 0, 0..TRACE_INDEX + 1).await?;
        Ok(traffic)
    }

    /// Performs the next commit of the workload.
    pub async fn commit_next(&self, shard: &LocalShard) -> Result<()> {
        let number = self.acknowledged_number.load(SeqCst) + 1;
        self.commit_objects(shard, number, self.list_written_indexes()).await?;
        self.acknowledged_number.store(number, SeqCst);
        Ok(())
    }

    fn list_written_indexes(&self) -> std::ops::Range<u64> {
        match self.workload {
            Workload::Idle => 0..0,
            Workload::Append => TRACE_INDEX..TRACE_INDEX + 1,
            Workload::Overwrite => BLOB_COUNT..TRACE_INDEX,
        }
    }

    async fn commit_objects(
        &self,
        shard: &LocalShard,
        number: u64,
        indexes: std::ops::Range<u64>,
    ) -> Result<()> {
        let generate_data =
            |index| self.codec.generate(WriteId { commit: number, index }, PAYLOAD_BYTES);
        let payloads: Vec<_> =
            indexes.clone().map(|index| shard.create_payload(generate_data(index))).collect();
        let epoch = self.dual_write_epoch.lock().await;
        let upload = async {
            match *epoch {
                Some(epoch) => shard.upload_pack(epoch, payloads.clone()).await.map(Some),
                None => Ok(None),
            }
        };
        let (written, upload) = tokio::try_join!(shard.write_copies(&payloads), upload)?;
        let operations = indexes.zip(written).map(|(index, payload)| match index {
            TRACE_INDEX => Operation::Append {
                name: TRACE_NAME.into(),
                record_sizes: vec![payload.size],
                initial_offset: None,
                payloads: vec![payload],
            },
            _ => Operation::Put {
                name: index.to_string(),
                kind: if index < BLOB_COUNT { ObjectKind::Blob } else { ObjectKind::State },
                metadata: Default::default(),
                if_absent: false,
                payloads: vec![payload],
                document: None,
                ttl_us: None,
            },
        });
        let request = RequestKey { issue_time_us: number, nonce: [0; 16] };
        let commit = Commit {
            due_time: AgingTime::NEVER,
            ..Commit::new(request, shard.group.clone(), operations.collect())
        };
        let version = match shard.propose(Command::Commit(commit)).await? {
            Outcome::Write(WriteOutcome::Applied { receipt, .. }) => receipt.version,
            other => bail!("commit {number} had the outcome {other:?}"),
        };
        let Some(upload) = upload else { return Ok(()) };
        let start = Slot { version, ordinal: 0 };
        let rows =
            query::list_payloads(&*shard.index.snapshot(), &shard.group, start, payloads.len())?;
        check_relocation(shard.apply_command(build_relocation(shard, rows, upload, None))?)
    }

    /// Reads the states and the trace, and the blobs if `includes_blobs`. It fails unless they are
    /// one version that is not older than the latest acknowledged commit.
    pub async fn verify_group(&self, shard: &LocalShard, includes_blobs: bool) -> Result<()> {
        let min_number = self.acknowledged_number.load(SeqCst);
        let indexes = if includes_blobs { 0 } else { BLOB_COUNT }..TRACE_INDEX;
        let create_read =
            |index: u64| api::ObjectRead { name: index.to_string(), ..Default::default() };
        let request = api::ReadRequest {
            objects: indexes.clone().map(create_read).collect(),
            traces: vec![api::TraceRead { name: TRACE_NAME.into(), ..Default::default() }],
            ..Default::default()
        };
        let plan = query::plan_read(&*shard.index.snapshot(), &shard.group, &request)??;
        let records: Vec<_> = plan.slices.iter().map(|slice| &slice.payload).collect();
        let payloads = shard.read_payloads(&records, Priority::Foreground).await?;
        let actual: Vec<_> =
            payloads.iter().map(|payload| self.codec.identify(&payload.data)).collect();

        let number =
            actual.iter().flatten().map(|write| write.commit).max().unwrap_or(0).max(min_number);
        let get_last_commit =
            |index| if self.list_written_indexes().contains(&index) { number } else { 0 };
        let values = indexes.map(|index| WriteId { commit: get_last_commit(index), index });
        let trace =
            (0..=get_last_commit(TRACE_INDEX)).map(|commit| WriteId { commit, index: TRACE_INDEX });
        ensure!(
            values.chain(trace).map(Some).eq(actual.iter().copied()),
            "wrong answer: expected the group as of commit {number}, but read {actual:?}"
        );
        Ok(())
    }
}
