//! Receives reads, whole or as a stream.
//!
//! Invariant: the bytes that a caller receives belong to one version. A read restarts as a whole
//! until its first byte has been handed over; a [`Download`] then resumes only at the same version.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::BytesMut;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;
use tonic::Streaming;

use crate::api::read_part::Part;
use crate::api::{ObjectRead, ReadPart, ReadRequest, ReadResponse};
use crate::call::Attempt;
use crate::requirement::Requirement;
use crate::retry::{Failure, RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Bytes, Client, Error, Kind, Object, Result, limits};
use futures::future::BoxFuture;

/// The data of a streamed read, split at arbitrary positions.
pub type DataStream = BoxStream<'static, Result<Bytes>>;

/// The data parts of one attempt.
struct PartReader {
    attempt: Attempt,
    parts: Streaming<ReadPart>,
    remaining_bytes: u64,
}

fn report_protocol_violation(problem: &str) -> Failure {
    Failure::Rejected(Error::internal(format!("the read stream {problem}")))
}

impl PartReader {
    async fn open(
        attempt: Attempt,
        request: &ReadRequest,
    ) -> Result<(ReadResponse, Self), Failure> {
        let mut stub = attempt.create_memory_stub();
        let response = stub.read_stream(attempt.wrap_message(request.clone())).await;
        let parts = attempt.extract_message(response)?;
        let mut reader = Self { attempt, parts, remaining_bytes: 0 };
        let Some(Part::Header(header)) = reader.read_part().await? else {
            return Err(report_protocol_violation("does not start with a header"));
        };
        if header.streamed {
            let ranges = header.ranges.iter().flat_map(|range| &range.objects);
            let objects = header.objects.iter().chain(ranges).map(|object| object.data_length);
            let records = header.traces.iter().flat_map(|trace| &trace.record_sizes);
            reader.remaining_bytes = objects.chain(records.map(|size| u64::from(*size))).sum();
        }
        Ok((header, reader))
    }

    async fn read_part(&mut self) -> Result<Option<Part>, Failure> {
        let message = self.parts.message().await;
        Ok(message.map_err(|status| self.attempt.classify_status(status))?.and_then(|m| m.part))
    }

    /// Returns `None` at the end of the stream, once all announced bytes have arrived.
    async fn read_data(&mut self) -> Result<Option<Bytes>, Failure> {
        match self.read_part().await? {
            Some(Part::Data(data)) if data.len() as u64 <= self.remaining_bytes => {
                self.remaining_bytes -= data.len() as u64;
                self.attempt.record_progress();
                Ok(Some(data))
            }
            None if self.remaining_bytes == 0 => Ok(None),
            None => Err(report_protocol_violation("is shorter than its header announces")),
            Some(_) => Err(report_protocol_violation("is longer than its header announces")),
        }
    }

    /// Returns the next `length` bytes. `buffer` holds the bytes that were read ahead.
    async fn read_value(&mut self, buffer: &mut Bytes, length: usize) -> Result<Bytes, Failure> {
        if buffer.is_empty() && length > 0 {
            *buffer = self.read_data().await?.unwrap_or_default();
        }
        if length <= buffer.len() {
            return Ok(buffer.split_to(length));
        }
        let mut value = BytesMut::with_capacity(length.min(limits::MAX_OBJECT_BYTES as usize));
        loop {
            value.extend_from_slice(&buffer.split_to(buffer.len().min(length - value.len())));
            if value.len() == length {
                return Ok(value.freeze());
            }
            *buffer = self.read_data().await?.expect("the header announces `length` more bytes");
        }
    }
}

async fn read_streamed(attempt: Attempt, request: &ReadRequest) -> Result<ReadResponse, Failure> {
    let (mut response, mut reader) = PartReader::open(attempt, request).await?;
    if std::mem::take(&mut response.streamed) {
        let mut buffer = Bytes::new();
        let ranges = response.ranges.iter_mut().map(|range| &mut range.objects);
        let lists: Vec<_> = std::iter::once(&mut response.objects).chain(ranges).collect();
        for objects in lists {
            for object in objects {
                object.data = reader.read_value(&mut buffer, object.data_length as usize).await?;
            }
        }
        for trace in &mut response.traces {
            for size in &trace.record_sizes {
                trace.records.push(reader.read_value(&mut buffer, *size as usize).await?);
            }
        }
    }
    // Dropping the stream before its trailers would send a reset frame.
    while reader.read_data().await?.is_some() {}
    Ok(response)
}

impl Client {
    /// One attempt of a read of the group `target`.
    pub(crate) async fn read_whole(
        &self,
        attempt: Attempt,
        target: Target<'_>,
        request: &ReadRequest,
    ) -> Result<ReadResponse, Failure> {
        if attempt.can_use_pipeline()
            && let Some(response) =
                self.send_pipelined_read(&attempt, target, request.clone()).await?
        {
            return Ok(response);
        }
        Box::pin(read_streamed(attempt, request)).await
    }

    /// Reads one version of a group into memory. The response is never `streamed`.
    pub fn read(&self, request: ReadRequest) -> BoxFuture<'_, Result<ReadResponse>> {
        Box::pin(async move {
            limits::validate_read(&request)?;
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            let (request, target) = (&request, Target::Key(key.as_bytes()));
            let requirement = Requirement::find_for_read(request);
            let state = RetryState::new(Semantics::Read, None).with_requirement(requirement);
            if !self.options.forwarding {
                let response = if requirement.is_none()
                    && let Some(route) = self.router.open_first_route()
                {
                    Box::pin(self.read_through_seed(route, target, request)).await?
                } else {
                    self.call(target, state, |attempt| self.read_whole(attempt, target, request))
                        .await?
                };
                self.write_history.lock().observe_version(&key, response.version);
                return Ok(response);
            }
            self.call_unary(target, state, |attempt| async move {
                attempt.create_memory_stub().read(attempt.wrap_message(request.clone())).await
            })
            .await
        })
    }

    /// Awaits the next part of a stream. Its snapshot is taken, so a change of leader is no reason
    /// to abandon it.
    pub(crate) async fn continue_stream<T>(
        &self,
        attempt: &Attempt,
        next_part: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T> {
        let deadline = Instant::now() + self.options.timeout;
        let result = self.supervise(Target::AnyNode, attempt, deadline, next_part).await;
        result.map_err(|failure| match failure {
            Failure::NotSent(reason) | Failure::NoReply(reason) => {
                Error::unavailable(format!("the read stream was interrupted: {reason}"))
            }
            Failure::Rejected(error) | Failure::Aborted(error) => error,
        })
    }

    /// Reads one version of a group in bounded memory. Returns the header and the data parts of
    /// `ReadStream`; there are none unless `header.streamed` is set. A failure after the first data
    /// part is an item of the stream.
    pub fn read_stream(
        &self,
        request: ReadRequest,
    ) -> BoxFuture<'_, Result<(ReadResponse, DataStream)>> {
        Box::pin(async move {
            limits::validate_read(&request)?;
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            let state = state.with_requirement(Requirement::find_for_read(request));
            let open_stream = |attempt| async move {
                let (header, mut reader) = PartReader::open(attempt, request).await?;
                Ok((header, reader.read_data().await?, reader))
            };
            let (header, first_data, reader) =
                self.call(Target::Key(key.as_bytes()), state, open_stream).await?;
            let Some(first_data) = first_data else { return Ok((header, stream::empty().boxed())) };
            let remainder =
                stream::try_unfold((self.clone(), reader), |(client, mut reader)| async {
                    let attempt = reader.attempt.clone();
                    let data = client.continue_stream(&attempt, reader.read_data()).await?;
                    Ok(data.map(|data| (data, (client, reader))))
                });
            Ok((header, stream::iter([Ok(first_data)]).chain(remainder).boxed()))
        })
    }
}

/// One object, or a byte range of it, as a stream of chunks.
///
/// An interrupted download resumes by itself. It fails with `Unavailable` if the object has
/// changed in the meantime.
pub struct Download {
    /// The description of the object; its `data` is empty.
    pub object: Object,
    data: DataStream,
    /// The error with which `data` has ended.
    error: Option<Error>,
}

/// A selection of objects returns a trace without its records, so it would look like an empty value.
pub(crate) fn check_value_kind(object: &Object) -> Result<()> {
    if object.kind() == Kind::Trace {
        let message = format!("object {:?} is a trace; use `read().trace`", object.name);
        return Err(Error::invalid_argument(message));
    }
    Ok(())
}

/// Opens the only object selection of `request`.
async fn open_object(
    client: &Client,
    request: &ReadRequest,
) -> Result<Option<(Object, DataStream)>> {
    let (mut header, data) = client.read_stream(request.clone()).await?;
    let Some(mut object) = header.objects.pop() else { return Ok(None) };
    let inline_data = Some(std::mem::take(&mut object.data)).filter(|data| !data.is_empty());
    Ok(Some((object, stream::iter(inline_data.map(Ok)).chain(data).boxed())))
}

struct ResumableDownload {
    client: Client,
    /// Selects the bytes that have not been handed over.
    request: ReadRequest,
    version: u64,
    data: DataStream,
}

impl ResumableDownload {
    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let chunk = match self.data.next().await.transpose() {
            Ok(chunk) => chunk,
            Err(error) => match open_object(&self.client, &self.request).await? {
                Some((object, data)) if object.version == self.version => {
                    self.data = data;
                    self.data.next().await.transpose()?
                }
                _ => {
                    let name = &self.request.objects[0].name;
                    let message = format!("{error}; object {name:?} has changed since");
                    return Err(Error::unavailable(message));
                }
            },
        };
        let chunk_length = chunk.as_ref().map_or(0, Bytes::len) as u64;
        let ObjectRead { offset, length, .. } = &mut self.request.objects[0];
        *offset = offset.saturating_add(chunk_length);
        *length = length.map(|length| length.saturating_sub(chunk_length));
        Ok(chunk)
    }
}

impl Download {
    /// `request` must select exactly one object.
    pub(crate) async fn open(client: Client, request: ReadRequest) -> Result<Option<Self>> {
        let Some((object, data)) = open_object(&client, &request).await? else { return Ok(None) };
        let kind_error = stream::iter(check_value_kind(&object).err().map(Err));
        let download = ResumableDownload { client, request, version: object.version, data };
        let data = stream::try_unfold(download, |mut download| async {
            Ok(download.read_chunk().await?.map(|chunk| (chunk, download)))
        });
        Ok(Some(Self { object, data: kind_error.chain(data).fuse().boxed(), error: None }))
    }

    /// Writes the remaining data to `writer`, flushes it, and returns the byte count. An error of
    /// the cluster is the source of the returned error, also if the stream has yielded it before.
    pub async fn write_to(mut self, mut writer: impl AsyncWrite + Unpin) -> std::io::Result<u64> {
        self.error.take().map_or(Ok(()), Err).map_err(std::io::Error::other)?;
        let mut byte_count = 0;
        while let Some(chunk) = self.next().await.transpose().map_err(std::io::Error::other)? {
            writer.write_all(&chunk).await?;
            byte_count += chunk.len() as u64;
        }
        writer.flush().await?;
        Ok(byte_count)
    }
}

impl Stream for Download {
    type Item = Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let item = std::task::ready!(self.data.poll_next_unpin(context));
        if let Some(Err(error)) = &item {
            self.error = Some(error.clone());
        }
        Poll::Ready(item)
    }
}
