//! Group commit into one open segment.
//!
//! Invariants:
//! - Batches are acknowledged in file order, so acknowledged batches are a prefix of the segment.
//! - After a failed batch, no later batch of that segment is acknowledged, and it is closed.
//! - No batch starts while a padded one is in flight, whose zeros could overwrite it.
//! - The writer task owns all I/O, so a caller that is cancelled leaves at most unreferenced bytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{FileId, Location, SegmentId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::Lifetime;
use super::files::{Reservation, SegmentFiles};
use super::format::{self, FrameKind, Header};
use super::padding::{MAX_PADDED_BATCH_BYTES, create_padding};
use super::part::Part;
use super::pins::SegmentPin;
use crate::disk::{Durability, FileName};
use crate::scheduler::{DELETION_STEP_BYTES, Priority};
use crate::{Result, StorageError};

/// The batches of one segment that may be in flight.
const PIPELINE_DEPTH: usize = 2;
/// Behind a smaller foreground batch, requests wait for its completion and then share one sync.
const MIN_PIPELINED_BYTES: u64 = 256 << 10;
/// A batch takes no further part once it has this size.
const BATCH_BYTES: u64 = 1 << 20;
/// The time without a write after which a segment is closed, so that it can be collected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The age at which a segment is closed even if it is neither full nor idle.
const MAX_OPEN_DURATION: Duration = Duration::from_secs(600);
/// The garbage in an open segment cannot be reclaimed. So a segment that is older than `IDLE_TIMEOUT`
/// is closed at this fraction of the used bytes, but not below `MIN_EARLY_CLOSE_BYTES`.
const EARLY_CLOSE_DIVISOR: u64 = 64;
const MIN_EARLY_CLOSE_BYTES: u64 = 4 << 20;

/// Receives the location of the first payload of a part.
type WriteReply = oneshot::Sender<Result<(Location, SegmentPin)>>;

pub(super) struct WriteRequest {
    pub part: Part,
    pub priority: Priority,
    pub allows_padding: bool,
    pub reservation: Reservation,
    pub reply: WriteReply,
}

pub(super) enum Message {
    Write(WriteRequest),
    /// Answered once every segment that this writer has opened is closed.
    Seal(oneshot::Sender<()>),
}

struct OpenSegment {
    id: SegmentId,
    creation_time: Instant,
    /// The end of the last submitted batch.
    end_offset: u64,
    /// The length of the spare file that the segment reuses, or 0.
    spare_length: u64,
    /// The end of the last submitted padding, or 0.
    padding_end_offset: u64,
    /// The end of the last acknowledged batch.
    durable_offset: u64,
    /// The header and entries of every submitted batch.
    directory: Vec<u8>,
    /// The prefix of `directory` that describes acknowledged batches.
    durable_directory_length: usize,
    failure: Option<StorageError>,
}

struct CompletedBatch {
    result: Result<()>,
    end_offset: u64,
    directory_length: usize,
    replies: Vec<(WriteReply, u64)>,
}

pub(super) struct Writer {
    files: Arc<SegmentFiles>,
    segment_bytes: u64,
    lifetime: Option<Lifetime>,
    segment: Option<OpenSegment>,
    queue: VecDeque<WriteRequest>,
    in_flight: FuturesOrdered<BoxFuture<'static, CompletedBatch>>,
    /// The next batch starts once fewer batches than this are in flight.
    in_flight_limit: usize,
    /// Completes when the last closed segment, and so every earlier one, has its directory.
    last_close: Option<oneshot::Receiver<()>>,
    last_write_time: Instant,
}

impl Writer {
    /// Starts a writer, which runs until the node stops or the sender is dropped. The channel is
    /// bounded by the callers, each of which queues a few parts.
    pub fn spawn(
        files: &Arc<SegmentFiles>,
        segment_bytes: u64,
        lifetime: Option<Lifetime>,
    ) -> mpsc::UnboundedSender<Message> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let writer = Self {
            files: files.clone(),
            segment_bytes,
            lifetime,
            segment: None,
            queue: VecDeque::new(),
            in_flight: FuturesOrdered::new(),
            in_flight_limit: 1,
            last_close: None,
            last_write_time: Instant::now(),
        };
        match lifetime.is_none() {
            true => files.tasks.spawn_background(writer.run(receiver)),
            false => files.tasks.spawn(writer.run(receiver)),
        }
        sender
    }

    async fn run(mut self, mut receiver: mpsc::UnboundedReceiver<Message>) {
        let mut messages = Vec::new();
        let idle_timer = tokio::time::sleep(IDLE_TIMEOUT);
        tokio::pin!(idle_timer);
        loop {
            let can_submit = self.in_flight.len() < self.in_flight_limit;
            tokio::select! {
                biased;
                Some(batch) = self.in_flight.next() => self.complete_batch(batch),
                count = receiver.recv_many(&mut messages, usize::MAX), if can_submit => {
                    if count == 0 {
                        return;
                    }
                    for message in messages.drain(..) {
                        match message {
                            Message::Write(request) => self.queue.push_back(request),
                            Message::Seal(reply) => self.close_segment(Some(reply)).await,
                        }
                    }
                    self.submit_batch().await;
                }
                () = std::future::ready(()), if can_submit && !self.queue.is_empty() => {
                    self.submit_batch().await;
                }
                () = &mut idle_timer, if self.segment.is_some() && self.in_flight.is_empty() => {
                    let deadline = self.last_write_time + IDLE_TIMEOUT;
                    if deadline <= Instant::now() {
                        self.close_segment(None).await;
                    } else {
                        idle_timer.as_mut().reset(deadline);
                    }
                }
            }
            if self.segment.as_ref().is_some_and(|segment| self.is_finished(segment)) {
                self.close_segment(None).await;
            }
        }
    }

    fn is_finished(&self, segment: &OpenSegment) -> bool {
        let age = self.last_write_time - segment.creation_time;
        let is_large_share = || {
            let used_bytes = self.files.catalog.lock().get_used_bytes();
            segment.end_offset >= MIN_EARLY_CLOSE_BYTES.max(used_bytes / EARLY_CLOSE_DIVISOR)
        };
        segment.failure.is_some()
            || segment.end_offset >= self.segment_bytes
            || age >= MAX_OPEN_DURATION
            || (age >= IDLE_TIMEOUT && is_large_share())
    }

    /// Starts to write the first queued requests.
    async fn submit_batch(&mut self) {
        // The batch inherits the priority of the requests that wait behind it.
        let Some(priority) = self.queue.iter().map(|request| request.priority).min() else {
            return;
        };
        let mut requests = Vec::new();
        let mut batch_bytes = 0;
        while batch_bytes < BATCH_BYTES.min(self.segment_bytes / 2)
            && let Some(request) = self.queue.pop_front()
        {
            if !request.reply.is_closed() {
                batch_bytes += request.part.get_size();
                requests.push(request);
            }
        }
        if requests.is_empty() {
            return;
        }
        if self.segment.is_none() {
            match self.files.create_segment(priority, self.lifetime).await {
                Ok((id, spare_length)) => self.segment = Some(OpenSegment::new(id, spare_length)),
                Err(error) => {
                    let error = self.files.stop_if_fatal(Err(error));
                    for request in requests {
                        let _ = request.reply.send(error.clone());
                    }
                    return;
                }
            }
        }
        let segment = self.segment.as_mut().expect("a segment was created");
        let (header, descriptor) = segment.append_batch(&requests);
        let directory_length = segment.directory.len();
        let is_foreground = priority == Priority::Foreground;
        let is_overwrite =
            segment.end_offset <= segment.spare_length.max(segment.padding_end_offset);
        let mut padding = Bytes::new();
        {
            let mut catalog = self.files.catalog.lock();
            let allows_padding = is_foreground && requests.iter().any(|r| r.allows_padding);
            if allows_padding && batch_bytes <= MAX_PADDED_BATCH_BYTES {
                catalog.record_small_batch();
            }
            // The batch is still reserved, so the padding takes only unreserved space.
            if allows_padding && !is_overwrite {
                let available_bytes = catalog.get_available_bytes(priority);
                let batch_range = header.offset..segment.end_offset;
                padding = create_padding(batch_range, self.segment_bytes, available_bytes);
                segment.padding_end_offset = segment.end_offset + padding.len() as u64;
            }
            requests.iter_mut().for_each(|request| request.reservation.release(&mut catalog));
            catalog.update_segment(segment.id, segment.compute_physical_bytes(), true);
        }
        let is_small = is_foreground && batch_bytes < MIN_PIPELINED_BYTES;
        self.in_flight_limit = if is_small || !padding.is_empty() { 1 } else { PIPELINE_DEPTH };

        let mut buffers = vec![descriptor];
        let mut replies = Vec::with_capacity(requests.len());
        let mut offset = header.get_payload_offset();
        for WriteRequest { part, reply, .. } in requests {
            replies.push((reply, offset));
            offset += part.payload_bytes;
            buffers.extend(part.payloads);
        }
        buffers.push(padding);
        let files = self.files.clone();
        let write = async move {
            let result = files
                .write_frame(header.segment, header.offset, buffers, priority, is_overwrite)
                .await;
            let result = files.stop_if_fatal(result);
            CompletedBatch {
                result,
                end_offset: header.get_end_offset(),
                directory_length,
                replies,
            }
        };
        self.in_flight.push_back(write.boxed());
    }

    fn complete_batch(&mut self, batch: CompletedBatch) {
        let segment = self.segment.as_mut().expect("a segment is closed after its last batch");
        self.last_write_time = Instant::now();
        segment.failure = segment.failure.take().or(batch.result.err());
        if segment.failure.is_none() {
            segment.durable_offset = batch.end_offset;
            segment.durable_directory_length = batch.directory_length;
            self.files.catalog.lock().hold_segment(segment.id);
        }
        let pin = self.files.catalog.lock().pins.pin_segment(segment.id);
        for (reply, offset) in batch.replies {
            let location = Location { file: FileId::Segment(segment.id), offset };
            let _ = reply.send(segment.failure.clone().map_or(Ok((location, pin.clone())), Err));
        }
    }

    /// Completes the batches in flight. Another task writes the directory, so that the next
    /// batch does not wait for it.
    async fn close_segment(&mut self, reply: Option<oneshot::Sender<()>>) {
        while let Some(batch) = self.in_flight.next().await {
            self.complete_batch(batch);
        }
        let (close_sender, close_receiver) = oneshot::channel();
        let previous_close = self.last_close.replace(close_receiver);
        let (files, segment) = (self.files.clone(), self.segment.take());
        self.files.tasks.spawn(async move {
            if let Some(segment) = segment {
                segment.close(&files).await;
            }
            if let Some(previous_close) = previous_close {
                let _ = previous_close.await;
            }
            for sender in [Some(close_sender), reply].into_iter().flatten() {
                let _ = sender.send(());
            }
        });
    }
}

impl OpenSegment {
    fn new(id: SegmentId, spare_length: u64) -> Self {
        Self {
            id,
            creation_time: Instant::now(),
            end_offset: 0,
            spare_length,
            padding_end_offset: 0,
            durable_offset: 0,
            directory: Vec::new(),
            durable_directory_length: 0,
            failure: None,
        }
    }

    /// The space of the submitted batches, and of the padding or the directory that follows them.
    fn compute_physical_bytes(&self) -> u64 {
        let directory_bytes = format::compute_directory_bytes(self.directory.len() as u64);
        self.padding_end_offset.max(self.end_offset + directory_bytes)
    }

    /// Assigns the next offset to a batch, and returns its header, and the encoding of its header
    /// and entries.
    fn append_batch(&mut self, requests: &[WriteRequest]) -> (Header, Bytes) {
        let entries: Vec<_> = requests.iter().map(|request| &request.part.entries[..]).collect();
        let body = entries.concat();
        let header = Header {
            kind: FrameKind::Batch,
            segment: self.id,
            offset: self.end_offset,
            durable_offset: self.durable_offset,
            body_length: body.len() as u32,
            body_checksum: compute_checksum(&body),
            payload_length: requests.iter().map(|request| request.part.payload_bytes as u32).sum(),
        };
        let descriptor = header.encode(&body);
        self.directory.extend_from_slice(&descriptor);
        self.end_offset = header.get_end_offset();
        (header, descriptor.into())
    }

    /// Replaces everything after the acknowledged batches by the directory. If that fails, the
    /// segment is read by scanning, as after a crash.
    async fn close(self, files: &SegmentFiles) {
        let Self { id, durable_offset, .. } = self;
        let name = FileName::Segment(id);
        if durable_offset == 0 && files.stop_if_fatal(files.delete_segment(id).await).is_ok() {
            return;
        }
        let body = &self.directory[..self.durable_directory_length];
        let frame = format::encode_directory(id, durable_offset, body);
        let mut length = durable_offset + frame.len() as u64;
        let result =
            files.disk.write(name, durable_offset, vec![frame], Durability::Deferred).await;
        if let Err(error) = files.stop_if_fatal(result) {
            tracing::warn!(%name, %error, "closing a segment without its directory");
            length = durable_offset;
        }
        let mut file_length = self.spare_length;
        while files.free_last_blocks(name, file_length, length).await {
            file_length -= DELETION_STEP_BYTES;
        }
        if let Err(error) = files.stop_if_fatal(files.disk.truncate(name, length).await) {
            tracing::warn!(%name, %error, "cannot truncate a closed segment");
        }
        if durable_offset > 0 || files.catalog.lock().get_summary(id).is_some() {
            files.catalog.lock().close_segment(id, length);
        }
    }
}
