//! The calls whose request or response is a stream of parts. `memory.proto` describes their behavior.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message as _;
use tiermem_admission::{BULK_STEP_BYTES, Resource};
use tiermem_client::Client;
use tiermem_node::{Caller, CommitUpload, NodeService};
use tiermem_proto::api::{self, commit_part, read_part};
use tiermem_proto::{Error, Result};

use super::forwarded_upload::forward_upload;
use super::{CallOptions, DataService, attach_request_id};
use crate::access::Metering;
use crate::account::{Charge, StreamAccount};
use crate::gateway::{Effect, run_until_stopped};
use crate::monitoring::Operation;

/// A download holds two parts ahead of the one that is being sent.
const DOWNLOAD_BYTES: usize = 2 * BULK_STEP_BYTES as usize;

impl DataService {
    pub async fn commit_stream(
        &self,
        options: CallOptions,
        account: &StreamAccount,
        mut parts: impl Stream<Item = Result<commit_part::Part>> + Unpin + Send + 'static,
    ) -> Result<api::CommitResponse> {
        let call = Operation::CommitStream.get_label();
        let caller = self.authorize(call, None, Metering::Exempt).await?;
        let Some(commit_part::Part::Header(header)) = parts.try_next().await? else {
            return Err(Error::invalid_argument("the commit stream must begin with `header`"));
        };
        let mut timer = self.gateway.request_metrics.start_timer(Operation::CommitStream);
        timer.may_forward = options.may_forward;
        let metering = Metering::for_commit(&header);
        timer.check(self.check_write(call, Some(&header.namespace)))?;
        timer.check(self.authorize(call, Some(&header.namespace), metering).await)?;
        let (namespace, group) = (header.namespace.clone(), header.group.clone());
        let trace = self.begin_trace(Operation::CommitStream, &namespace, &group);
        let parts = self.check_each_part(parts);
        let request_id = Arc::new(parking_lot::Mutex::new(header.request_id));
        let latest_id = request_id.clone();
        let parts = parts.inspect_ok(move |part| {
            if let commit_part::Part::NewRequestId(id) = part {
                *latest_id.lock() = Some(*id);
            }
        });
        let commit = async {
            let upload = timer.check(self.service.begin_commit(caller, &header).await);
            trace.finish(&upload);
            if options.requires_forwarding(&upload) {
                let forwarder =
                    self.gateway.get_caller_forwarder(caller)?.with_forwarded_deadline(None);
                let admission = self.service.get_admission()?.clone();
                return forward_upload(forwarder, admission, account, header, parts).await;
            }
            let result = timer.record(receive_upload(upload?, parts).await);
            if options.requires_forwarding(&result) {
                return Err(Error::unavailable("the leader changed during the commit stream"));
            }
            result
        };
        let result = run_until_stopped(&self.service, Effect::Possible, commit).await;
        attach_request_id(result, *request_id.lock())
    }

    pub async fn read_stream(
        &self,
        options: CallOptions,
        account: &StreamAccount,
        request: api::ReadRequest,
    ) -> Result<BoxStream<'static, Result<api::ReadPart>>> {
        let read = async |service: &NodeService, caller: Caller<'_>, request: &api::ReadRequest| {
            service.read_stream(caller.tenant, request).await
        };
        let forward = async |client: Client, request| {
            let (header, data) = client.read_stream(request).await?;
            Ok((header, Some(data)))
        };
        let (header, data) = self
            .dispatch(options, request, Effect::None, Metering::StreamedRead, read, forward)
            .await?;
        // The encoder keeps the capacity of its buffer until the stream ends.
        let stream_bytes = header.encoded_len() + DOWNLOAD_BYTES;
        let make_part = |part| api::ReadPart { part: Some(part) };
        let header = stream::iter([Ok(make_part(read_part::Part::Header(header)))]);
        let Some(data) = data else { return Ok(header.boxed()) };
        let charge = account.try_charge(Resource::ResponseMemory, stream_bytes)?;
        let data = self.check_each_part(stream_until_stopped(self.service.clone(), data, charge));
        Ok(header.chain(data.map_ok(read_part::Part::Data).map_ok(make_part)).boxed())
    }

    /// Exempts the next `read_stream` from the request rate, because it repeats a counted one.
    pub fn defer_read(&self) {
        self.gateway.access.defer_read(&self.principal);
    }

    pub async fn export_group(
        &self,
        options: CallOptions,
        account: &StreamAccount,
        request: api::ExportGroupRequest,
    ) -> Result<BoxStream<'static, Result<api::ExportPart>>> {
        let export =
            async |service: &NodeService, caller: Caller<'_>, request: &api::ExportGroupRequest| {
                service.export_group(caller.tenant, request).await
            };
        let forward = async |client: Client, request| client.export_group(request).await;
        let charge = account.try_charge(Resource::ResponseMemory, DOWNLOAD_BYTES)?;
        let parts = self
            .dispatch(options, request, Effect::None, Metering::Counted, export, forward)
            .await?;
        let parts = self.check_each_part(stream_until_stopped(self.service.clone(), parts, charge));
        Ok(parts.map_ok(|part| api::ExportPart { part: Some(part) }).boxed())
    }

    /// Fails the parts of a stream from the moment that the token of the principal is revoked or expires.
    fn check_each_part<T, Parts: Stream<Item = Result<T>>>(
        &self,
        parts: Parts,
    ) -> impl Stream<Item = Result<T>> + use<T, Parts> {
        let data_service = self.clone();
        parts.map(move |part| data_service.check_stream_access().and(part))
    }
}

/// Feeds the parts after the header to `upload`, and commits at `End`.
async fn receive_upload(
    mut upload: CommitUpload,
    mut parts: impl Stream<Item = Result<commit_part::Part>> + Unpin,
) -> Result<api::CommitResponse> {
    use commit_part::Part;
    loop {
        match parts.try_next().await? {
            Some(Part::PutData(part)) => upload.add_put_data(part.put_index, part.data).await?,
            Some(Part::AppendRecords(part)) => {
                upload.add_records(part.append_index, part.records).await?
            }
            Some(Part::NewRequestId(id)) => upload.replace_request_id(id)?,
            Some(Part::End(_)) => return upload.finish().await,
            Some(Part::Header(_)) => {
                return Err(Error::invalid_argument("the commit stream has a second header"));
            }
            None => return Err(Error::invalid_argument("the commit stream has no `end` part")),
        }
    }
}

/// Ends `data` with an error if `service` stops first. The stream holds `charge` until it ends.
fn stream_until_stopped<T>(
    service: Arc<NodeService>,
    data: BoxStream<'static, Result<T>>,
    charge: Charge,
) -> impl Stream<Item = Result<T>> {
    stream::try_unfold((service, data, charge), |(service, mut data, charge)| async move {
        let next = run_until_stopped(&service, Effect::None, data.try_next()).await?;
        Ok(next.map(|next| (next, (service, data, charge))))
    })
}
