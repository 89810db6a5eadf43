//! The commit builder.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use tiermem_proto::round_up_to_microseconds;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout_at};

use crate::api::commit_part::{End, Part, PutData};
use crate::api::commit_request::Imported;
use crate::api::condition::Expected;
use crate::api::trim::Bound;
use crate::api::{self, Append, CommitRequest, Condition};
use crate::upload::PART_BYTES;
use crate::{Bytes, Client, Error, Kind, NameRange, RequestId, Result};

/// How long the start of a part waits for the rest. A node ends an upload that sends nothing.
const PART_TIMEOUT: Duration = Duration::from_secs(1);

/// Reads up to `PART_BYTES`. The result is empty only at the end of `reader`.
async fn read_chunk(reader: impl AsyncRead + Unpin) -> std::io::Result<Vec<u8>> {
    let (mut reader, mut chunk) = (reader.take(PART_BYTES as u64), Vec::with_capacity(PART_BYTES));
    let mut length = reader.read_buf(&mut chunk).await?;
    let deadline = Instant::now() + PART_TIMEOUT;
    while length > 0 && chunk.len() < PART_BYTES {
        length = timeout_at(deadline, reader.read_buf(&mut chunk)).await.unwrap_or(Ok(0))?;
    }
    // The upload retains its parts, but counts only their lengths.
    chunk.shrink_to_fit();
    Ok(chunk)
}

/// A value to store, with its options.
pub struct Put {
    message: api::Put,
    source: Option<BoxStream<'static, Result<Bytes>>>,
}

impl Put {
    /// A value in memory, of kind `State`.
    pub fn new(data: impl Into<Bytes>) -> Self {
        Self { message: api::Put { data: data.into(), ..api::Put::default() }, source: None }
    }

    /// A value of kind `Blob` that is read from `reader` during the commit, in bounded memory.
    /// A read error fails the commit with `InvalidArgument` and no effect.
    pub fn from_reader(reader: impl AsyncRead + Send + 'static) -> Self {
        Self::from_stream(stream::try_unfold(Box::pin(reader), |mut reader| async {
            match read_chunk(&mut reader).await {
                Ok(chunk) if chunk.is_empty() => Ok(None),
                Ok(chunk) => Ok(Some((chunk.into(), reader))),
                Err(error) => Err(Error::invalid_argument(format!(
                    "cannot read the source of a put: {error}"
                ))),
            }
        }))
    }

    /// A value of kind `Blob` that is the concatenation of `chunks`. An error item fails the
    /// commit with that error and no effect.
    pub fn from_stream(chunks: impl Stream<Item = Result<Bytes>> + Send + 'static) -> Self {
        Self { source: Some(chunks.boxed()), ..Self::new(Bytes::new()).kind(Kind::Blob) }
    }

    /// Sets the kind: `State`, `Vector` or `Blob`.
    pub fn kind(mut self, kind: Kind) -> Self {
        self.message.set_kind(kind);
        self
    }

    /// Adds an entry of user metadata.
    pub fn metadata(mut self, key: impl Into<String>, value: impl Into<String>) -> Self {
        self.message.metadata.insert(key.into(), value.into());
        self
    }

    /// Adds an embedding. A search gives the object the score of its best one.
    pub fn embedding(mut self, values: impl Into<Vec<f32>>) -> Self {
        let embedding = api::Embedding { values: values.into() };
        self.message.search.get_or_insert_default().embeddings.push(embedding);
        self
    }

    /// Sets the text for searches by keywords.
    pub fn text(mut self, text: impl Into<String>) -> Self {
        self.message.search.get_or_insert_default().text = text.into();
        self
    }

    /// Sets the JSON object that filters match, such as a `serde_json::Value`.
    pub fn attributes(mut self, json: impl ToString) -> Self {
        self.message.search.get_or_insert_default().attributes_json = json.to_string();
        self
    }

    /// Replaces the embeddings, the text and the attributes, with their options.
    pub fn search_fields(mut self, fields: api::SearchFields) -> Self {
        self.message.search = Some(api::SearchFields { name: String::new(), ..fields });
        self
    }

    /// Deletes the object once `ttl` has passed since the commit. A put without a TTL removes an earlier one.
    pub fn ttl(mut self, ttl: Duration) -> Self {
        self.message.ttl_us = Some(round_up_to_microseconds(ttl));
        self
    }

    /// Skips this put, without a conflict, if the object exists.
    pub fn if_absent(mut self) -> Self {
        self.message.if_absent = true;
        self
    }
}

/// The result of an applied commit.
#[derive(Clone, Debug, PartialEq)]
pub struct CommitResult {
    /// The new group version; 0 if the group is absent.
    pub version: u64,
    /// For each trace of the commit, the offset of its first appended record.
    pub first_offsets: BTreeMap<String, u64>,
    /// The names of the `if_absent` puts that were skipped.
    pub skipped: Vec<String>,
}

/// Collects the operations of one atomic commit. Awaiting it sends the commit.
#[must_use = "the commit is sent when the builder is awaited"]
pub struct CommitBuilder {
    client: Client,
    request: CommitRequest,
    sources: Vec<(u32, BoxStream<'static, Result<Bytes>>)>,
}

impl CommitBuilder {
    pub(crate) fn new(client: Client, request: CommitRequest) -> Self {
        Self { client, request, sources: Vec::new() }
    }

    /// Stores `data` as an object of kind `State`.
    pub fn put(self, name: impl Into<String>, data: impl Into<Bytes>) -> Self {
        self.put_with(name, Put::new(data))
    }

    /// Stores a value with options, or from a stream.
    pub fn put_with(mut self, name: impl Into<String>, put: Put) -> Self {
        let put_index = self.request.puts.len() as u32;
        self.sources.extend(put.source.map(|source| (put_index, source)));
        self.request.puts.push(api::Put { name: name.into(), ..put.message });
        self
    }

    /// Appends `records` to a trace, which is created if it is absent.
    pub fn append(
        mut self,
        name: impl Into<String>,
        records: impl IntoIterator<Item = impl Into<Bytes>>,
    ) -> Self {
        let records = records.into_iter().map(Into::into).collect();
        self.request.appends.push(Append { name: name.into(), records });
        self
    }

    /// If the append to `name` creates the trace, its first record gets `offset` instead of 0.
    pub fn initial_offset(mut self, name: impl Into<String>, offset: u64) -> Self {
        self.request.initial_offsets.insert(name.into(), offset);
        self
    }

    /// Removes the records of a trace below `offset`, after the appends of this commit. The other
    /// records keep their offsets.
    pub fn trim_before(self, name: impl Into<String>, offset: u64) -> Self {
        self.add_trim(name.into(), Bound::BeforeOffset(offset))
    }

    /// As [`Self::trim_before`], for all but the newest `record_count` records.
    pub fn trim_to_last(self, name: impl Into<String>, record_count: u64) -> Self {
        self.add_trim(name.into(), Bound::KeepLast(record_count))
    }

    /// Restarts the TTL of a value or a trace, or removes it with `None`, after the other operations of
    /// this commit. The object keeps its data and its version. An absent one is left absent.
    pub fn set_ttl(mut self, name: impl Into<String>, ttl: Option<Duration>) -> Self {
        let change = api::TtlChange { ttl_us: ttl.map(round_up_to_microseconds) };
        self.request.ttls.insert(name.into(), change);
        self
    }

    /// Starts the TTLs that this commit sets only after the next commit of the group without this option.
    /// No expiry then changes the version of a new group between the commits of its import.
    pub fn defer_ttls(mut self) -> Self {
        self.request.defers_ttls = true;
        self
    }

    /// Deletes an object or a trace.
    pub fn delete(mut self, name: impl Into<String>) -> Self {
        self.request.deletes.push(name.into());
        self
    }

    /// Deletes all objects in `range`.
    pub fn delete_range(mut self, range: NameRange) -> Self {
        self.request.delete_ranges.push(range);
        self
    }

    /// Deletes the group first. Puts and appends of this commit create it again.
    pub fn delete_group(mut self) -> Self {
        self.request.delete_group = true;
        self
    }

    /// Requires the group version `version`; 0 requires that the group is absent.
    pub fn if_version(mut self, version: u64) -> Self {
        self.request.if_version = Some(version);
        self
    }

    /// Requires that an object has `version`; 0 requires that it is absent.
    pub fn if_object_version(self, name: impl Into<String>, version: u64) -> Self {
        self.add_condition(name.into(), Expected::Version(version))
    }

    /// Requires that a trace has `length` records, trimmed ones included; an absent trace has 0.
    pub fn if_trace_length(self, name: impl Into<String>, length: u64) -> Self {
        self.add_condition(name.into(), Expected::TraceLength(length))
    }

    /// Imports data that was last accessed at `time`. The commit is not a touch.
    pub fn last_access_time(mut self, time: SystemTime) -> Self {
        let since_epoch = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.request.imported = Some(Imported::LastAccessTimeUs(to_microseconds(since_epoch)));
        self
    }

    /// Imports data that has been idle for `duration`. The commit is not a touch.
    pub fn idle_time(mut self, duration: Duration) -> Self {
        self.request.imported = Some(Imported::IdleTimeUs(to_microseconds(duration)));
        self
    }

    /// Retries the commit that had `request_id`, which an `OutcomeUnknown` error carries.
    pub fn request_id(mut self, request_id: RequestId) -> Self {
        self.request.request_id = Some(request_id);
        self
    }

    /// Checks the names and the limits as [`Self::send`] does, without a request.
    pub fn validate(&self) -> Result<()> {
        crate::limits::validate_commit(&self.request)
    }

    /// Sends the commit, as awaiting the builder does.
    pub async fn send(self) -> Result<CommitResult> {
        let Self { client, request, sources } = self;
        let trace_names: Vec<_> = request.appends.iter().map(|a| a.name.clone()).collect();
        let mut skippable_names: BTreeMap<u32, String> = (0..)
            .zip(&request.puts)
            .filter(|(_, put)| put.if_absent)
            .map(|(put_index, put)| (put_index, put.name.clone()))
            .collect();
        let response = if sources.is_empty() {
            client.commit(request).await?
        } else {
            client.commit_stream(request, concatenate_sources(sources)).await?
        };
        let skipped = response.skipped_puts.iter().filter_map(|i| skippable_names.remove(i));
        Ok(CommitResult {
            version: response.version,
            skipped: skipped.collect(),
            first_offsets: trace_names.into_iter().zip(response.first_offsets).collect(),
        })
    }

    fn add_trim(mut self, name: String, bound: Bound) -> Self {
        self.request.trims.push(api::Trim { name, bound: Some(bound) });
        self
    }

    fn add_condition(mut self, name: String, expected: Expected) -> Self {
        self.request.conditions.push(Condition { name, expected: Some(expected) });
        self
    }
}

impl IntoFuture for CommitBuilder {
    type Output = Result<CommitResult>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.send())
    }
}

fn concatenate_sources(
    sources: Vec<(u32, BoxStream<'static, Result<Bytes>>)>,
) -> BoxStream<'static, Result<Part>> {
    let parts = stream::iter(sources).flat_map(|(put_index, source)| {
        let split_chunk = move |chunk: Bytes| {
            stream::iter((0..chunk.len()).step_by(PART_BYTES).map(move |start| {
                let data = chunk.slice(start..chunk.len().min(start + PART_BYTES));
                Ok(Part::PutData(PutData { put_index, data }))
            }))
        };
        source.map_ok(split_chunk).try_flatten()
    });
    parts.chain(stream::iter([Ok(Part::End(End {}))])).boxed()
}

pub(crate) fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn slow_reader_yields_partial_chunks() {
        let (mut writer, reader) = tokio::io::duplex(100);
        let mut source = Put::from_reader(reader).source.unwrap();
        for data in ["first", "second"] {
            writer.write_all(data.as_bytes()).await.unwrap();
            let chunk = tokio::time::timeout(Duration::from_secs(20), source.next()).await;
            assert_eq!(chunk.unwrap().unwrap().unwrap(), data);
        }
        drop(writer);
        assert!(source.next().await.is_none());
    }
}
