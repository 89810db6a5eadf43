//! Sends commits, as one message or as a stream.
//!
//! Invariant: an attempt sends `End` only after the whole source has been read without an error,
//! and never after the attempt loop has classified the attempt as not sent.

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use prost::Message;
use tiermem_proto::GroupKey;
use tiermem_proto::codec::version::Feature;
use tokio::sync::{Mutex, mpsc};

use crate::RequestId;
use crate::api::commit_part::{AppendRecords, End, Part, PutData};
use crate::api::{CommitPart, CommitRequest, CommitResponse};
use crate::call::Attempt;
use crate::late_commits::{create_confirmation, requires_absence, send_confirmations};
use crate::request_id::{generate_nonce, generate_request_id};
use crate::requirement::Requirement;
use crate::retry::Failure;
use crate::router::Router;
use crate::shard_map::Target;
use crate::{Bytes, Client, Error, Result, limits};

/// A larger commit would delay the other calls of the pipeline.
const MAX_PIPELINED_BYTES: usize = 256 << 10;
/// Larger commits are streamed.
const MAX_UNARY_BYTES: usize = 2 << 20;
/// The size of a data part.
pub(crate) const PART_BYTES: usize = limits::MAX_PAYLOAD_BYTES;
/// How much of a source is kept in memory so that a failed attempt can be repeated.
pub const REPLAY_LIMIT_BYTES: usize = 64 << 20;

/// The data parts of a commit, repeatable from the start while they fit the replay limit.
struct Upload {
    /// `None` once the source has exceeded the replay limit.
    retained: Option<Vec<Part>>,
    source: BoxStream<'static, Result<Part>>,
    source_bytes: usize,
    /// The latest `NewRequestId` of the source. The client never replaces it.
    source_request_id: Option<RequestId>,
    /// Takes `source_bytes`, and returns whether they are within the replay limit.
    may_retain: Box<dyn FnMut(usize) -> bool + Send>,
}

impl Upload {
    /// Returns the part at `index`; indexes ascend from 0 in each attempt. It is cancel-safe.
    async fn read_part(&mut self, index: usize) -> Result<Option<Part>> {
        if let Some(part) = self.retained.as_ref().and_then(|parts| parts.get(index)) {
            return Ok(Some(part.clone()));
        }
        let Some(part) = self.source.next().await.transpose()? else { return Ok(None) };
        self.source_bytes += part.encoded_len();
        if let Part::NewRequestId(id) = part {
            self.source_request_id = Some(id);
        }
        if self.retained.is_some() && !(self.may_retain)(self.source_bytes) {
            self.retained = None;
        }
        if let Some(parts) = &mut self.retained {
            parts.push(part.clone());
        }
        Ok(Some(part))
    }
}

impl Client {
    /// Applies a commit of any size.
    ///
    /// Without `request_id` the client issues one. With one, the call is a retry: an error that is
    /// not the recorded result of the ID ends as `OutcomeUnknown`.
    ///
    /// An import first waits while earlier imports to its shard are slow. Its timeout starts afterwards.
    pub fn commit(&self, request: CommitRequest) -> BoxFuture<'_, Result<CommitResponse>> {
        match request.imported.is_some() && !self.options.forwarding {
            true => Box::pin(self.commit_import(request)),
            false => self.send_commit(request),
        }
    }

    pub(crate) fn send_commit(
        &self,
        request: CommitRequest,
    ) -> BoxFuture<'_, Result<CommitResponse>> {
        Box::pin(async move {
            let request_bytes = request.encoded_len();
            if request_bytes > MAX_UNARY_BYTES {
                let parts = stream::iter([Ok(Part::End(End {}))]);
                return self
                    .send_commit_stream(request, parts.boxed(), Box::new(|_| true), true)
                    .await;
            }
            limits::validate_commit(&request)?;
            if request.confirmation_id != 0
                && let Some(response) = Box::pin(self.forward_confirmation(&request)).await
            {
                return Ok(response);
            }
            let (request, state) = (&request, self.begin_write(request.request_id));
            let state = state.with_requirement(Requirement::find_for_commit(request));
            self.run_commit(request, state, true, |attempt, request| async move {
                if attempt.can_use_pipeline() && request_bytes <= MAX_PIPELINED_BYTES {
                    return attempt.send_pipelined_commit(request).await;
                }
                let response =
                    attempt.create_memory_stub().commit(attempt.wrap_message(request)).await;
                attempt.extract_message(response)
            })
            .await
        })
    }

    /// Applies a commit whose data continues in `parts`, which are the parts of `CommitStream`
    /// after the header, up to and including `End`. If `parts` fails or stops before `End`, the
    /// commit has no effect. Attempts are repeated only until 64 MiB of `parts` have been consumed.
    pub async fn commit_stream(
        &self,
        mut header: CommitRequest,
        parts: impl Stream<Item = Result<Part>> + Send + 'static,
    ) -> Result<CommitResponse> {
        let (mut parts, mut buffered, mut is_repeatable) =
            (parts.fuse().boxed(), Vec::new(), false);
        // The header already states how the call answers a refusal of its `observed_version`.
        if requires_absence(&header) && !self.options.forwarding {
            limits::validate_commit(&header)?;
            (buffered, is_repeatable) = buffer_parts(&mut parts).await;
            if !is_repeatable && header.observed_version.is_none() {
                let state = self.begin_write(header.request_id);
                let is_supported = self.supports_feature(Feature::LATE_COMMIT_FENCES).await;
                if is_supported.map_err(|error| state.qualify_error(error))? {
                    header.confirmation_id = (generate_nonce() as u64).max(1);
                }
            }
        }
        let parts = stream::iter(buffered).chain(parts).boxed();
        let may_retain = Box::new(|bytes| bytes <= REPLAY_LIMIT_BYTES);
        self.send_commit_stream(header, parts, may_retain, is_repeatable).await
    }

    /// As [`Self::commit_stream`]. `may_retain` gets the total size of the consumed parts after each
    /// one. Once it returns false, those parts are dropped and no attempt is repeated.
    pub async fn commit_stream_with_replay_limit(
        &self,
        header: CommitRequest,
        parts: impl Stream<Item = Result<Part>> + Send + 'static,
        may_retain: impl FnMut(usize) -> bool + Send + 'static,
    ) -> Result<CommitResponse> {
        self.send_commit_stream(header, parts.boxed(), Box::new(may_retain), false).await
    }

    /// `is_repeatable` states that `may_retain` never returns false.
    fn send_commit_stream(
        &self,
        header: CommitRequest,
        parts: BoxStream<'static, Result<Part>>,
        may_retain: Box<dyn FnMut(usize) -> bool + Send>,
        is_repeatable: bool,
    ) -> BoxFuture<'_, Result<CommitResponse>> {
        Box::pin(self.run_commit_stream(header, parts, may_retain, is_repeatable))
    }

    async fn run_commit_stream(
        &self,
        mut header: CommitRequest,
        parts: BoxStream<'static, Result<Part>>,
        may_retain: Box<dyn FnMut(usize) -> bool + Send>,
        is_repeatable: bool,
    ) -> Result<CommitResponse> {
        limits::validate_commit(&header)?;
        let mut validator = PartValidator::new(&header);
        let source = parts.map(move |part| part.and_then(|part| validator.validate_part(part)));
        let retained = Some(extract_parts(&mut header));
        let quantity = "the size of the names and metadata of the commit in bytes";
        let header_limit = limits::MAX_MESSAGE_BYTES as u64 - 1024;
        limits::check_limit(quantity, header.encoded_len() as u64, header_limit)?;
        let source = source.fuse().boxed();
        let upload =
            Upload { retained, source, source_bytes: 0, source_request_id: None, may_retain };
        let upload = Mutex::new(upload);
        let state = self.begin_write(header.request_id);
        let state = state.with_requirement(Requirement::find_for_commit(&header));
        self.run_commit(&header, state, is_repeatable, |attempt, header| {
            attempt.progress.lock().is_incomplete = true;
            let (mut confirmation, mut registration) = (None, None);
            if header.confirmation_id != 0 {
                let group = GroupKey::new(self.get_tenant(), &header.namespace, &header.group);
                let shard_id = self.router.find_shard_id(Target::Key(group.as_bytes()));
                attempt.progress.lock().initial_shard_id = shard_id;
                if self.options.forwarding {
                    let (id, route) = (header.confirmation_id, attempt.route.clone());
                    registration = Some(self.forwarded_streams.register_stream(group, id, route));
                } else {
                    confirmation = Some(create_confirmation(&header));
                }
            }
            send_upload(&self.router, attempt, header, confirmation, &upload)
                .inspect(move |_| drop(registration))
        })
        .await
    }
}

/// Reads `parts` up to `End`, an error or the replay limit. The flag states that the limit is not exceeded.
async fn buffer_parts(parts: &mut BoxStream<'static, Result<Part>>) -> (Vec<Result<Part>>, bool) {
    let (mut buffered, mut total_bytes) = (Vec::new(), 0);
    while let Some(part) = parts.next().await {
        total_bytes += part.as_ref().map_or(0, Part::encoded_len);
        let is_last = matches!(part, Ok(Part::End(_)) | Err(_));
        buffered.push(part);
        if is_last || total_bytes > REPLAY_LIMIT_BYTES {
            break;
        }
    }
    (buffered, total_bytes <= REPLAY_LIMIT_BYTES)
}

/// Replaces the ID of `attempt` if that is safe, and a tenth of the deduplication window has passed.
fn renew_request_id(router: &Router, attempt: &Attempt) -> Option<RequestId> {
    let id = attempt.request_id.filter(|_| attempt.may_replace_request_id)?;
    let (now_us, window_us) = (router.get_cluster_time_us()?, router.get_deduplication_window_us());
    let is_old = window_us > 0 && now_us.saturating_sub(id.issue_time_us) > window_us / 10;
    let new_id = is_old.then(|| generate_request_id(now_us));
    attempt.progress.lock().new_request_id = new_id;
    new_id
}

async fn send_upload(
    router: &Router,
    attempt: Attempt,
    header: CommitRequest,
    confirmation: Option<CommitRequest>,
    upload: &Mutex<Upload>,
) -> Result<CommitResponse, Failure> {
    let mut upload = upload.lock().await;
    if upload.retained.is_none() {
        return Err(Failure::Aborted(Error::unavailable(format!(
            "the upload was interrupted after {} bytes, and a streamed source can be repeated \
             only while it is in memory, at most up to {REPLAY_LIMIT_BYTES} bytes",
            upload.source_bytes
        ))));
    }
    let (sender, mut receiver) = mpsc::channel(1);
    let feed_parts = async {
        let mut part = Part::Header(header);
        for index in 0.. {
            let is_end = matches!(part, Part::End(_));
            if is_end
                && upload.source_request_id.is_none()
                && let Some(id) = renew_request_id(router, &attempt)
            {
                let Ok(()) = sender.send(CommitPart { part: Some(Part::NewRequestId(id)) }).await
                else {
                    break;
                };
            }
            let Ok(permit) = sender.reserve().await else { break };
            attempt.progress.lock().is_incomplete = !is_end;
            permit.send(CommitPart { part: Some(part) });
            if is_end {
                break;
            }
            attempt.progress.lock().is_waiting_for_source = true;
            let source_bytes = upload.source_bytes;
            let next_part = upload.read_part(index).await;
            attempt.progress.lock().has_read_source |= upload.source_bytes > source_bytes;
            attempt.progress.lock().source_request_id = upload.source_request_id;
            attempt.progress.lock().is_waiting_for_source = false;
            attempt.record_progress();
            part = match next_part {
                Ok(Some(part)) => part,
                Ok(None) => {
                    return Error::invalid_argument("the commit stream has no `end` part");
                }
                Err(error) => return error,
            };
        }
        drop(sender);
        if let Some(confirmation) = confirmation {
            Box::pin(send_confirmations(&attempt, confirmation)).await;
        }
        std::future::pending().await
    };
    let request = attempt.wrap_message(stream::poll_fn(move |context| receiver.poll_recv(context)));
    let mut stub = attempt.create_memory_stub();
    tokio::select! {
        biased;
        response = stub.commit_stream(request) => {
            response.map(tonic::Response::into_inner).map_err(|s| attempt.classify_status(s))
        }
        error = feed_parts => Err(Failure::Aborted(error)),
    }
}

/// Moves the data of `request` into parts, without copying it.
fn extract_parts(request: &mut CommitRequest) -> Vec<Part> {
    let mut parts = Vec::new();
    let mut inline_bytes = 0;
    for (put_index, put) in (0..).zip(&mut request.puts) {
        if inline_bytes + put.data.len() <= PART_BYTES {
            inline_bytes += put.data.len();
            continue;
        }
        while !put.data.is_empty() {
            let data = put.data.split_to(put.data.len().min(PART_BYTES));
            parts.push(Part::PutData(PutData { put_index, data }));
        }
    }
    for (append_index, append) in (0..).zip(&mut request.appends) {
        let mut remaining = std::mem::take(&mut append.records).into_iter().peekable();
        while let Some(first) = remaining.next() {
            let mut size = first.len();
            let mut records: Vec<Bytes> = vec![first];
            while let Some(record) = remaining.next_if(|record| size + record.len() <= PART_BYTES) {
                size += record.len();
                records.push(record);
            }
            parts.push(Part::AppendRecords(AppendRecords { append_index, records }));
        }
    }
    parts
}

/// Applies the limits to data whose size is not known in advance.
struct PartValidator {
    put_sizes: Vec<(String, u64)>,
    append_names: Vec<String>,
}

impl PartValidator {
    fn new(header: &CommitRequest) -> Self {
        Self {
            put_sizes: header.puts.iter().map(|p| (p.name.clone(), p.data.len() as u64)).collect(),
            append_names: header.appends.iter().map(|append| append.name.clone()).collect(),
        }
    }

    fn validate_part(&mut self, part: Part) -> Result<Part> {
        let describe_index = |field: &str, index: u32| {
            Error::invalid_argument(format!("{field} {index} is not in the header of the commit"))
        };
        match &part {
            Part::Header(_) => {
                return Err(Error::invalid_argument("the commit stream has a second header"));
            }
            Part::PutData(PutData { put_index, data }) => {
                let put = self.put_sizes.get_mut(*put_index as usize);
                let (name, size) = put.ok_or_else(|| describe_index("put_index", *put_index))?;
                *size += data.len() as u64;
                limits::validate_object_size(name, *size)?;
            }
            Part::AppendRecords(AppendRecords { append_index, records }) => {
                let name = self.append_names.get(*append_index as usize);
                let name = name.ok_or_else(|| describe_index("append_index", *append_index))?;
                for record in records {
                    limits::validate_record_size(name, record.len() as u64)?;
                }
            }
            Part::NewRequestId(_) | Part::End(_) => {}
        }
        Ok(part)
    }
}
