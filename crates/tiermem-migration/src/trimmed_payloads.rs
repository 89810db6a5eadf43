//! Rewrites payloads without the trimmed records with which they begin, for erasure.

use std::sync::Arc;

use bytes::Bytes;
use tiermem_holder::{RewriteTrimmedPayloads, get_copy_count};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, PayloadId, Result};
use tiermem_shard::trimmed_payloads::{
    PayloadReplacement, TraceAddress, TrimmedPayload, create_replacement_command,
    find_trimmed_payload,
};
use tiermem_shard::{NewPayload, get_inline_data, query};
use tiermem_storage::index::Keyspace;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentWrite};
use tiermem_storage::{Payload, StorageError};
use tiermem_transport::split_by_size;

use crate::migrator::Migrator;
use crate::pack_erasure::PackEraser;
use crate::payload_write::PayloadWrite;

/// The payload bytes of one entry.
const WRITE_BYTES: u64 = 1 << 20;

pub(crate) fn register_calls(migrator: &Arc<Migrator>) {
    migrator.replicas.register_owner_call(
        migrator,
        |migrator, shard, RewriteTrimmedPayloads(traces)| async move {
            let leadership = migrator.get_leadership(&shard)?;
            let rewrite =
                leadership.tasks.bind(leadership.components.pack_eraser.rewrite_payloads(&traces));
            rewrite.await.unwrap_or_else(|| Err(Error::not_leader(None)))
        },
    );
}

/// The remaining records of the payload `old_id`.
struct Suffix {
    trace: TraceAddress,
    old_id: PayloadId,
    /// The version of its slot, which each replacement keeps.
    version: u64,
    payload: Payload,
    uncompressed_size: Option<u32>,
}

impl PackEraser {
    async fn rewrite_payloads(&self, traces: &[TraceAddress]) -> Result<()> {
        let _lock = self.payload_rewrite.lock().await;
        let rows = self.engine.shard.take_linearizable_snapshot().await?.rows;
        if self.find_trimmed_payloads(&rows, traces)?.is_empty() {
            return Ok(());
        }
        drop(rows);
        let _attempt = PayloadWrite::begin(&*self.engine).await?;
        let (suffixes, result) = self.read_suffixes(traces).await?;
        // After `Unavailable`, the caller would look for another leader and report none.
        let mut result = result.map_err(|error| Error::internal(error.message));
        reach_failpoint(self.engine.member.id, "TrimmedPayloads.after_read").await;
        for run in split_by_size(suffixes, WRITE_BYTES, |suffix| suffix.payload.data.len() as u32) {
            result = result.and(self.store_suffixes(&run).await);
        }
        result
    }

    /// Fails if a split has taken one of `traces` away.
    fn find_trimmed_payloads(
        &self,
        rows: &Keyspace,
        traces: &[TraceAddress],
    ) -> Result<Vec<(TraceAddress, TrimmedPayload)>> {
        let (range, mut payloads) =
            (self.engine.member.check_index(query::get_shard(rows))?.range, Vec::new());
        for trace in traces {
            if !range.contains(trace.0.as_bytes()) {
                return Err(Error::unavailable(format!(
                    "shard {} has split",
                    self.engine.shard.id
                )));
            }
            let payload = self.engine.member.check_index(find_trimmed_payload(rows, trace))?;
            payloads.extend(payload.map(|payload| (trace.clone(), payload)));
        }
        Ok(payloads)
    }

    /// Returns the suffixes of the readable payloads, and the error of the first other one.
    async fn read_suffixes(&self, traces: &[TraceAddress]) -> Result<(Vec<Suffix>, Result<()>)> {
        let rows = self.engine.shard.take_snapshot().rows;
        let (mut inline, mut stored, mut values) = (Vec::new(), Vec::new(), Vec::new());
        for (trace, old) in self.find_trimmed_payloads(&rows, traces)? {
            let data = self.engine.member.check_index(get_inline_data(&rows, old.slot))?;
            if data.is_some() { &mut inline } else { &mut stored }.push((trace, old));
            values.extend(data.map(Ok));
        }
        drop(rows);
        let (cold, local): (Vec<_>, Vec<_>) =
            stored.into_iter().partition(|(_, old)| old.record.is_cold());
        let [cold_reads, local_reads] = [&cold, &local]
            .map(|list| Vec::from_iter(list.iter().map(|(trace, old)| (&trace.0, &old.record))));
        values.extend(self.engine.store.fetch_payloads(&local_reads, Priority::Promotion).await);
        values.extend(self.attempt_runner.salvage_payloads(&cold_reads, Priority::Promotion).await);

        let (mut suffixes, mut result) = (Vec::new(), Ok(()));
        let rows = self.engine.shard.take_snapshot().rows;
        for ((trace, old), value) in inline.into_iter().chain(local).chain(cold).zip(values) {
            match value {
                Ok(data) if compute_checksum(&data) == old.record.checksum => {
                    suffixes.push(self.create_suffix(trace, old, data).await?);
                }
                Ok(_) => {
                    return Err(Error::internal(format!(
                        "{:?} failed its checksum",
                        old.record.id
                    )));
                }
                // A lost pack has no bytes to erase.
                Err(StorageError::NotFound(_))
                    if old.record.is_cold()
                        && find_trimmed_payload(&rows, &trace)
                            .is_ok_and(|new| new.as_ref() == Some(&old)) => {}
                Err(error) => result = result.and(Err(error.into())),
            }
        }
        Ok((suffixes, result))
    }

    /// Cuts the trimmed records from `data`, the stored bytes of `old`, and compresses the others again.
    async fn create_suffix(
        &self,
        trace: TraceAddress,
        old: TrimmedPayload,
        data: Bytes,
    ) -> Result<Suffix> {
        let (old_id, range) =
            (old.record.id, old.trimmed_bytes as u32..old.record.get_logical_size());
        let slices = vec![query::Slice { slot: old.slot, payload: old.record, range }];
        let data = Bytes::from(
            self.engine.store.extract_slices(slices, [data].into_iter()).await?.concat(),
        );
        let (id, checksum) = (self.engine.store.allocate_payload_id(), compute_checksum(&data));
        let mut payload = Payload { id, checksum, data };
        let uncompressed_size = self.engine.store.compress_payloads(vec![&mut payload]).await?[0];
        Ok(Suffix { trace, old_id, version: old.slot.version, payload, uncompressed_size })
    }

    async fn store_suffixes(&self, suffixes: &[Suffix]) -> Result<()> {
        let writes =
            Vec::from_iter(suffixes.iter().map(|Suffix { trace, payload, .. }| SegmentWrite {
                group: trace.0.clone(),
                lifetime: Lifetime::Long,
                payload: payload.clone(),
            }));
        let copies =
            self.engine.store.replicate(&self.engine.shard, &writes, get_copy_count(), &[]).await?;
        let replacements =
            Vec::from_iter(suffixes.iter().zip(copies).map(|(suffix, locations)| {
                let Payload { id, checksum, ref data } = suffix.payload;
                PayloadReplacement {
                    trace: suffix.trace.clone(),
                    old_id: suffix.old_id,
                    suffix: NewPayload {
                        id,
                        size: data.len() as u32,
                        checksum,
                        locations,
                        inline_data: None,
                        uncompressed_size: suffix.uncompressed_size,
                    },
                }
            }));
        let time = self.engine.member.get_aging_time();
        self.engine.shard.propose(&create_replacement_command(replacements, time)).await?;

        let (rows, dram, mut result) =
            (self.engine.shard.take_snapshot().rows, &self.engine.store.dram, Ok(()));
        for Suffix { trace, old_id, version, payload, .. } in suffixes {
            // A later trim may leave trimmed records again, which this call need not remove. The
            // replacement of an interrupted call may have earlier ones, unlike a merged payload of a later version.
            let has_earlier_records = |(_, new): &(_, TrimmedPayload)| {
                let replaces_old = new.is_replacement() && new.slot.version == *version;
                new.record.id == *old_id || replaces_old && new.record.id != payload.id
            };
            let remaining = self.find_trimmed_payloads(&rows, std::slice::from_ref(trace))?;
            if remaining.iter().any(has_earlier_records) {
                result = Err(Error::unavailable("the shard has refused the new copies"));
            } else if let Some(use_time) = dram.get_last_use_time(&trace.0)
                && dram.get(&trace.0, &[*old_id], None)[0].is_some()
            {
                dram.insert(&trace.0, vec![(payload.id, payload.data.clone())], use_time);
                dram.remove_payloads(&trace.0, &[*old_id]);
            }
        }
        result
    }
}
