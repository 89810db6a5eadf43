//! The stored results of requests.
//!
//! Results whose issue times lie in one bucket of 16 ms share a row. A busy shard thus rewrites
//! one cached row instead of looking up, adding and later deleting a row for each commit.
//!
//! A bucket row is a sequence of entries: the nonce, the low 16 bits of the issue time, the length
//! of the result in one byte, and the result. A result has a row of its own if its bucket is full,
//! or if it is too long, in which case its entry has length 0.
//!
//! A result is followed by the digest of its request as an `Option`, unless format 3 wrote it.

use bytes::Bytes;
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::{Error, codec};
use tiermem_storage::index::IndexRead;
use tiermem_storage::{Result, StorageError};

use crate::keys::{self, Key};
use crate::writer::Writer;
use crate::{Receipt, RequestKey, WriteOutcome};

/// A bucket of this size takes no further entry.
const FULL_BUCKET_BYTES: usize = 4096;
const REDACTED_MESSAGE: &str = "refused; details erased";
const ID_LENGTH: usize = 18;

/// Splits `entries` of the bucket `key` into the ID and the result of the first, and the others.
fn split_entry<'a>(
    key: &[u8],
    entries: &'a [u8],
) -> Result<(&'a [u8; ID_LENGTH], &'a [u8], &'a [u8])> {
    let entry = entries.split_first_chunk::<{ ID_LENGTH + 1 }>();
    let entry = entry.and_then(|([id @ .., length], rest)| {
        rest.split_at_checked((*length).into()).map(|(result, rest)| (id, result, rest))
    });
    entry.ok_or_else(|| {
        StorageError::undecodable(format!("the request bucket {key:?} is truncated"))
    })
}

/// Returns a row of results with its error messages blanked. Its length stays the same, so a full
/// bucket stays full.
pub(crate) fn redact_row(key: &Bytes, value: &[u8]) -> Result<Vec<u8>> {
    let redact_result = |encoded: &[u8]| -> Result<Vec<u8>> {
        let (mut result, digest) = codec::decode_prefix::<Result<Receipt, Error>>(encoded)?;
        if let Err(Error { message, .. }) = &mut result {
            *message = format!("{REDACTED_MESSAGE:0$.0$}", message.len());
        }
        Ok([&codec::encode(&result), digest].concat())
    };
    if **key != *keys::encode_request_bucket(keys::KeyReader::new(key).read_integer()?) {
        return redact_result(value);
    }
    let (mut redacted, mut remainder) = (Vec::with_capacity(value.len()), value);
    while !remainder.is_empty() {
        let (_, result, rest) = split_entry(key, remainder)?;
        redacted.extend_from_slice(&remainder[..=ID_LENGTH]);
        if !result.is_empty() {
            redacted.extend(redact_result(result)?);
        }
        remainder = rest;
    }
    Ok(redacted)
}

/// The results in the bucket of one request.
pub(crate) struct RequestBucket {
    request: RequestKey,
    digest: Option<ContentDigest>,
    key: Key,
    entries: Bytes,
}

impl RequestBucket {
    pub fn load(
        index: &dyn IndexRead,
        request: RequestKey,
        digest: Option<ContentDigest>,
    ) -> Result<Self> {
        let key = keys::encode_request_bucket(request.issue_time_us);
        Ok(Self { request, digest, entries: index.get(&key)?.unwrap_or_default(), key })
    }

    fn encode_id(&self) -> [u8; ID_LENGTH] {
        let mut id = [0; ID_LENGTH];
        id[..16].copy_from_slice(&self.request.nonce);
        id[16..].copy_from_slice(&(self.request.issue_time_us as u16).to_le_bytes());
        id
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= FULL_BUCKET_BYTES
    }

    /// Returns the encoded result in the entry of the request.
    fn find_entry(&self) -> Result<Option<&[u8]>> {
        let (id, mut remainder) = (self.encode_id(), &self.entries[..]);
        while !remainder.is_empty() {
            let (entry_id, result, rest) = split_entry(&self.key, remainder)?;
            if *entry_id == id {
                return Ok(Some(result));
            }
            remainder = rest;
        }
        Ok(None)
    }

    /// Reads the recorded result of the request: `Duplicate` or `Refused`. It is `Refused` too if the
    /// result belongs to a request with another digest.
    pub fn find_result(&self, index: &dyn IndexRead) -> Result<Option<WriteOutcome>> {
        let encoded = match self.find_entry()? {
            None if !self.is_full() => None,
            None | Some([]) => index.get(&keys::encode_request(self.request))?,
            Some(result) => Some(self.entries.slice_ref(result)),
        };
        let Some(encoded) = encoded else { return Ok(None) };
        let (result, digest) = codec::decode_prefix::<Result<Receipt, Error>>(&encoded)?;
        let digest: Option<ContentDigest> =
            if digest.is_empty() { None } else { codec::decode(digest)? };
        if digest.zip(self.digest).is_some_and(|(stored, requested)| stored != requested) {
            let mut error = Error::invalid_argument(
                "the request ID was already used for a write with other content; this write was \
                 not applied, and needs a new request ID",
            );
            error.detail.recorded = true;
            return Ok(Some(WriteOutcome::Refused(error)));
        }
        Ok(Some(result.map_or_else(WriteOutcome::Refused, WriteOutcome::Duplicate)))
    }

    /// Stores the result of the request. The bucket must not have changed since it was loaded.
    pub fn record_result(self, writer: &mut Writer<'_>, result: Result<&Receipt, &Error>) {
        let mut encoded = codec::encode(&result);
        if self.digest.is_some() {
            codec::append_encoding(&self.digest, &mut encoded);
        }
        let length = u8::try_from(encoded.len()).unwrap_or(0);
        if length == 0 || self.is_full() {
            writer.rows.put(&*keys::encode_request(self.request), &encoded);
        }
        if !self.is_full() {
            writer.rows.put_with(&self.key, |row| {
                for part in [&self.entries[..], &self.encode_id(), &[length]] {
                    row.extend_from_slice(part);
                }
                row.extend_from_slice(&encoded[..length.into()]);
            });
        }
    }
}
