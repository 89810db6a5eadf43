//! The read builder and its result.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use crate::api::trace_read::Start;
use crate::api::{ObjectRead, RangeResult, ReadRequest, ReadResponse, TraceRead};
use crate::{Bytes, Client, Error, ErrorKind, NameRange, Object, RangeRead, Result, Tier, Trace};

impl Client {
    /// Reads one version of each of many groups, and returns the responses in the same order. Small
    /// reads share one stream to each node. The first error fails the whole call. The timeout covers all reads.
    pub async fn read_many(&self, requests: Vec<ReadRequest>) -> Result<Vec<ReadResponse>> {
        requests.iter().try_for_each(crate::limits::validate_read)?;
        let mut responses = vec![ReadResponse::default(); requests.len()];
        let (timeout, read_count) = (self.options.timeout, requests.len());
        let deadline = Instant::now() + timeout;
        let read = |(index, request)| async move {
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            if remaining_time.is_zero() {
                return Err(Error::unavailable(format!(
                    "only {index} of {read_count} reads have started within the timeout of \
                     {timeout:?}; read fewer groups in one call"
                )));
            }
            let result = self.with_timeout(remaining_time).read(request).await;
            result.map(|response| (index, response)).map_err(|mut error| {
                if error.kind() == ErrorKind::Unavailable {
                    error.message +=
                        &format!(" (all {read_count} reads share a timeout of {timeout:?})");
                }
                error
            })
        };
        let mut reads =
            stream::iter(requests).enumerate().map(read).buffer_unordered(crate::window::MAX_LIMIT);
        while let Some((index, response)) = reads.try_next().await? {
            responses[index] = response;
        }
        Ok(responses)
    }
}

/// Collects the selections of one consistent read. Awaiting it sends the read.
#[must_use = "the read is sent when the builder is awaited"]
#[derive(Clone, Debug)]
pub struct ReadBuilder {
    client: Client,
    request: ReadRequest,
}

impl ReadBuilder {
    pub(crate) fn new(client: Client, request: ReadRequest) -> Self {
        Self { client, request }
    }

    /// Selects a whole object.
    pub fn object(self, name: impl Into<String>) -> Self {
        self.object_with(ObjectRead { name: name.into(), ..ObjectRead::default() })
    }

    /// Selects several whole objects.
    pub fn objects(self, names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        names.into_iter().fold(self, Self::object)
    }

    /// Selects `length` bytes of an object from `offset`, clamped to its size.
    pub fn byte_range(self, name: impl Into<String>, offset: u64, length: u64) -> Self {
        let (name, length) = (name.into(), Some(length));
        self.object_with(ObjectRead { name, offset, length, ..Default::default() })
    }

    /// Selects the description of an object without its data.
    pub fn metadata(self, name: impl Into<String>) -> Self {
        self.object_with(ObjectRead {
            name: name.into(),
            metadata_only: true,
            ..Default::default()
        })
    }

    /// Adds any selection of one object.
    pub fn object_with(mut self, selection: ObjectRead) -> Self {
        self.request.objects.push(selection);
        self
    }

    /// Selects the first page of the objects whose name starts with `prefix`.
    pub fn prefix(self, prefix: impl Into<String>) -> Self {
        let range = Some(NameRange { prefix: prefix.into(), ..NameRange::default() });
        self.range(RangeRead { range, ..RangeRead::default() })
    }

    /// Selects one page of a name range.
    pub fn range(mut self, selection: RangeRead) -> Self {
        self.request.ranges.push(selection);
        self
    }

    /// Selects all records of a trace.
    pub fn trace(self, name: impl Into<String>) -> Self {
        self.trace_with(TraceRead { name: name.into(), start: None, limit: None })
    }

    /// Selects the newest `count` records of a trace.
    pub fn trace_tail(self, name: impl Into<String>, count: u64) -> Self {
        self.trace_with(TraceRead {
            name: name.into(),
            start: Some(Start::Last(count)),
            limit: None,
        })
    }

    /// Selects at most `limit` records of a trace from `offset`.
    pub fn trace_from(self, name: impl Into<String>, offset: u64, limit: Option<u64>) -> Self {
        self.trace_with(TraceRead { name: name.into(), start: Some(Start::Offset(offset)), limit })
    }

    /// Adds any selection of one trace.
    pub fn trace_with(mut self, selection: TraceRead) -> Self {
        self.request.traces.push(selection);
        self
    }

    /// Leaves the idle time and the placement of the group unchanged.
    pub fn no_touch(mut self) -> Self {
        self.request.no_touch = true;
        self
    }

    /// Sends the read, as awaiting the builder does.
    pub async fn send(self) -> Result<Snapshot> {
        self.client.read(self.request).await.map(Snapshot::from)
    }

    /// Sends the read, and returns `None`, without a transfer of data, if the group still has `version`.
    pub async fn if_changed_since(mut self, version: u64) -> Result<Option<Snapshot>> {
        self.request.if_changed_since = Some(version);
        Ok(Some(self.send().await?).filter(|snapshot| snapshot.version != version))
    }
}

impl IntoFuture for ReadBuilder {
    type Output = Result<Snapshot>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.send())
    }
}

/// The selected parts of one version of a group. Absent objects and traces are left out.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    /// 0 if the group is absent.
    pub version: u64,
    /// The serving tier when the read began.
    pub tier: Tier,
    /// The objects that were selected by name. Of several selections of a name, the last is kept.
    pub objects: BTreeMap<String, Object>,
    /// One page for each selected range, in the order of selection.
    pub ranges: Vec<RangeResult>,
    /// The selected traces.
    pub traces: BTreeMap<String, Trace>,
}

impl Snapshot {
    /// The data of a value that was selected by name, or `None` if no value has that name. A trace
    /// has [`Self::records`] instead.
    pub fn data(&self, name: &str) -> Option<&Bytes> {
        let value = self.objects.get(name).filter(|object| object.kind() != crate::Kind::Trace);
        value.map(|object| &object.data)
    }

    /// The selected records of a trace, oldest first; empty if it is absent.
    pub fn records(&self, name: &str) -> &[Bytes] {
        self.traces.get(name).map_or(&[], |trace| &trace.records)
    }
}

impl From<ReadResponse> for Snapshot {
    fn from(response: ReadResponse) -> Self {
        Self {
            version: response.version,
            tier: response.tier(),
            objects: response.objects.into_iter().map(|o| (o.name.clone(), o)).collect(),
            ranges: response.ranges,
            traces: response.traces.into_iter().map(|trace| (trace.name.clone(), trace)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trace_is_not_an_empty_value() {
        let objects =
            [("trace", crate::Kind::Trace), ("empty", crate::Kind::State)].map(|(name, kind)| {
                Object { name: name.into(), kind: kind.into(), ..Default::default() }
            });
        let snapshot =
            Snapshot::from(ReadResponse { objects: objects.into(), ..Default::default() });
        assert_eq!([snapshot.data("trace"), snapshot.data("empty")], [None, Some(&Bytes::new())]);
    }
}
