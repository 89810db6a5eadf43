//! Stands for the gRPC server: passes one attempt of a client to a node, in one of the ways that the
//! server has, and drops some handlers as the server does when a client disconnects.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::bail;
use bytes::Bytes;
use futures::TryStreamExt;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};
use tiermem_admission::Resource;
use tiermem_node::{CommitUpload, NodeService, read_small};
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind, Result, api};
use tokio::time::{Instant, sleep};

use super::{CallMix, Cluster, CoveragePoint};

/// The longest time between two parts of a stream.
const MAX_PART_DELAY: Duration = Duration::from_millis(10);
/// Exceeds the longest delay of a message, and the timeouts of a node.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub(super) struct Gateway {
    pub cluster: Arc<Cluster>,
    pub call_mix: CallMix,
}

impl Gateway {
    fn draw_bool(&self, probability: f64) -> bool {
        self.cluster.random.lock().random_bool(probability)
    }

    fn draw_value<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.cluster.random.lock().random_range(range)
    }

    pub async fn serve_commit(
        &self,
        service: &NodeService,
        request: api::CommitRequest,
    ) -> Result<api::CommitResponse> {
        let is_streamed = self.draw_bool(self.call_mix.stream_rate);
        let mut is_complete = !is_streamed;
        let handler = async {
            if !is_streamed {
                return service.commit(DEFAULT_TENANT, &request).await;
            }
            let upload = self.upload_parts(service, request).await?;
            is_complete = true;
            let response = upload.finish().await?;
            self.cluster.record_coverage(CoveragePoint::StreamedCommit);
            Ok(response)
        };
        let (point, kind) = match self.run_handler(handler).await {
            Some(result) => return result,
            None if is_complete => (CoveragePoint::CancelledCommit, ErrorKind::OutcomeUnknown),
            // The client does not retry this kind, so the history checks that the stream had no effect.
            None => (CoveragePoint::AbortedUpload, ErrorKind::InvalidArgument),
        };
        self.cluster.record_coverage(point);
        Err(Error::new(kind, "the commit was cancelled"))
    }

    /// Sends the data of `request` in parts of random sizes, with those of all values interleaved.
    async fn upload_parts(
        &self,
        service: &NodeService,
        mut header: api::CommitRequest,
    ) -> Result<CommitUpload> {
        let draw_length = |length: usize| match self.draw_value(0..3) {
            0 => length.min(MAX_PAYLOAD_BYTES),
            _ => self.draw_value(0..=length.min(2 * MAX_PAYLOAD_BYTES)),
        };
        let puts = header.puts.iter_mut().map(|put| &mut put.data);
        let mut puts = Vec::from_iter((0..).zip(puts.map(|d| d.split_off(draw_length(d.len())))));
        let appends = header.appends.iter_mut().map(|append| &mut append.records);
        let mut appends =
            Vec::from_iter((0..).zip(appends.map(|r| r.split_off(draw_length(r.len())))));
        let mut upload = service.begin_commit(DEFAULT_TENANT, &header).await?;
        loop {
            sleep(self.draw_value(Duration::ZERO..MAX_PART_DELAY)).await;
            puts.retain(|(_, data)| !data.is_empty());
            appends.retain(|(_, records)| !records.is_empty());
            let (put_count, value_count) = (puts.len(), puts.len() + appends.len());
            if value_count == 0 {
                return Ok(upload);
            }
            let index = self.draw_value(0..value_count);
            if let Some((put_index, data)) = puts.get_mut(index) {
                upload.add_put_data(*put_index, data.split_to(draw_length(data.len()))).await?;
            } else {
                let (append_index, records) = &mut appends[index - put_count];
                let part = records.drain(..draw_length(records.len())).collect();
                upload.add_records(*append_index, part).await?;
            }
        }
    }

    pub async fn serve_read(
        &self,
        service: &NodeService,
        request: &api::ReadRequest,
    ) -> Result<api::ReadResponse> {
        let handler = async {
            if self.draw_bool(self.call_mix.pipeline_rate) {
                let response =
                    read_small(service.get_node()?, DEFAULT_TENANT, request, None).await?;
                if !response.streamed {
                    self.cluster.record_coverage(CoveragePoint::PipelinedRead);
                    return Ok(response);
                }
                self.cluster.record_coverage(CoveragePoint::DeferredPipelinedRead);
            } else if !self.draw_bool(self.call_mix.stream_rate) {
                return service.read(DEFAULT_TENANT, request).await;
            }
            self.download_parts(service, request).await
        };
        let Some(result) = self.run_handler(handler).await else {
            self.cluster.record_coverage(CoveragePoint::CancelledRead);
            return Err(Error::unavailable("the read was cancelled"));
        };
        result.inspect(|response| self.record_range_coverage(request, response))
    }

    /// Receives a `ReadStream`, and puts its data into its header.
    async fn download_parts(
        &self,
        service: &NodeService,
        request: &api::ReadRequest,
    ) -> Result<api::ReadResponse> {
        let (mut response, parts) = service.read_stream(DEFAULT_TENANT, request).await?;
        if std::mem::take(&mut response.streamed) != parts.is_some() {
            return Err(Error::internal("`streamed` does not tell whether data parts follow"));
        }
        let Some(mut parts) = parts else { return Ok(response) };
        let mut received = Vec::new();
        while let Some(part) = parts.try_next().await? {
            received.push(part);
            sleep(self.draw_value(Duration::ZERO..MAX_PART_DELAY)).await;
        }
        let mut data = Bytes::from(received.concat());
        let mut take_value = |length: usize| match length <= data.len() {
            true => Ok(data.split_to(length)),
            false => Err(Error::internal("the read stream is shorter than its header announces")),
        };
        let range_objects = response.ranges.iter_mut().flat_map(|range| &mut range.objects);
        for object in response.objects.iter_mut().chain(range_objects) {
            object.data = take_value(object.data_length as usize)?;
        }
        for trace in &mut response.traces {
            let records = trace.record_sizes.iter().map(|size| take_value(*size as usize));
            trace.records = records.collect::<Result<_>>()?;
        }
        if !data.is_empty() {
            return Err(Error::internal("the read stream is longer than its header announces"));
        }
        self.cluster.record_coverage(CoveragePoint::StreamedRead);
        Ok(response)
    }

    fn record_range_coverage(&self, request: &api::ReadRequest, response: &api::ReadResponse) {
        for selection in request.objects.iter().filter(|selection| selection.offset > 0) {
            let object = response.objects.iter().find(|object| object.name == selection.name);
            let size = object.map_or(0, |object| object.size as usize);
            let range = crate::workload::clamp_range(selection, size);
            if !range.is_empty() {
                self.cluster.record_coverage(CoveragePoint::RangeRead);
                if range.start / MAX_PAYLOAD_BYTES != (range.end - 1) / MAX_PAYLOAD_BYTES {
                    self.cluster.record_coverage(CoveragePoint::PayloadBoundaryRead);
                }
            }
        }
    }

    /// Returns `None` if it has dropped `handler`. It does that either as soon as the handler waits, or
    /// when the handler is woken and has not yet seen why. An error that no fault explains fails the run.
    async fn run_handler<T>(&self, handler: impl Future<Output = Result<T>>) -> Option<Result<T>> {
        let max_step_count = match self.draw_bool(self.call_mix.cancellation_rate) {
            true => self.draw_value(1..=2_u32 << self.draw_value(0..5_u32)),
            false => u32::MAX,
        };
        let (mut handler, mut steps) = (pin!(handler), 0..max_step_count);
        let poll_handler =
            poll_fn(|context| match steps.next().map(|_| handler.as_mut().poll(context)) {
                Some(Poll::Ready(result)) => Poll::Ready(Some(result)),
                Some(Poll::Pending) if steps.next().is_some() => Poll::Pending,
                _ => Poll::Ready(None),
            });
        Some(poll_handler.await?.inspect_err(|error| {
            use ErrorKind::{
                Conflict, NotLeader, OutcomeUnknown, RequestExpired, TierFull, Unavailable,
            };
            let kinds =
                [Conflict, NotLeader, OutcomeUnknown, RequestExpired, TierFull, Unavailable];
            if !kinds.contains(&error.kind()) {
                self.cluster.fail(format!("a valid request failed with {error:?}"));
            }
        }))
    }
}

impl Cluster {
    /// Checks that the nodes release the permits of all calls, once no client is left.
    pub(super) async fn audit_permits(&self) -> anyhow::Result<()> {
        use Resource::{ArchiveReads, CallMemory, Calls, StreamBuffers};
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        for machine in self.list_machines() {
            let Some(service) = machine.get_service() else { continue };
            let Ok(admission) = service.get_admission() else { continue };
            for resource in [Calls, CallMemory, StreamBuffers, ArchiveReads] {
                while let used_cost @ 1.. = admission.get_status(resource).used_cost {
                    if Instant::now() > deadline {
                        let name = machine.name();
                        bail!("{name} has leaked permits of {resource:?}: used_cost={used_cost}");
                    }
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
        Ok(())
    }
}
