//! Writes a request body to the staging directory and verifies its length and checksums.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use hyper::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Crc32c, Md5};
use s3s::{S3Result, dto::StreamingBlob, s3_error};
use tiermem_proto::PACK_CONTENT_TYPE;
use tokio::time::{Instant, timeout};

use super::Backend;
use super::aws_chunked::ChunkedDecoder;
use crate::store::direct_writer::DirectWriter;
use crate::store::{Destination, StagedData, Store};

/// The bytes that one blocking task hashes and writes.
const WRITE_BATCH_BYTES: usize = 256 << 10;
/// A sender that has lost its power or its network never closes its connection. S3 has the same limit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between two checks of the precondition of an upload that receives nothing.
const PRECONDITION_INTERVAL: Duration = Duration::from_millis(100);
const CRC32: &str = "x-amz-checksum-crc32";
const CRC32C: &str = "x-amz-checksum-crc32c";
const CRC64NVME: &str = "x-amz-checksum-crc64nvme";
const SHA1: &str = "x-amz-checksum-sha1";
const SHA256: &str = "x-amz-checksum-sha256";
const CONTENT_SHA256: &str = "x-amz-content-sha256";

/// A complete and verified body.
pub(super) struct ReceivedBody {
    pub staged: StagedData,
    /// Of the body or, for a pack, of its CRC-32C.
    pub md5: [u8; 16],
}

pub(super) fn format_etag(md5: &[u8; 16]) -> String {
    hex::encode(md5)
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// The source of an ETag.
enum TagHasher {
    Md5(Md5),
    /// No node compares the ETag of a pack, and its MD5 would take more CPU time than the rest of a
    /// demotion. S3 also has opaque ETags, for encrypted objects.
    Opaque(Box<Crc32c>),
}

impl TagHasher {
    fn new(headers: &HeaderMap) -> Self {
        let is_pack = get_header(headers, "content-type") == Some(PACK_CONTENT_TYPE);
        match is_pack && !headers.contains_key("content-md5") {
            true => Self::Opaque(Box::new(Checksum::new())),
            false => Self::Md5(Checksum::new()),
        }
    }

    fn update(&mut self, data: &[u8]) {
        match self {
            Self::Md5(hasher) => hasher.update(data),
            Self::Opaque(hasher) => hasher.update(data),
        }
    }

    fn finalize(self) -> [u8; 16] {
        match self {
            Self::Md5(hasher) => hasher.finalize(),
            Self::Opaque(hasher) => Md5::checksum(&hasher.finalize()),
        }
    }
}

struct BodyWriter {
    file: DirectWriter,
    md5: TagHasher,
    hasher: ChecksumHasher,
}

impl BodyWriter {
    fn write_batch(&mut self, batch: &[Bytes]) -> std::io::Result<()> {
        for data in batch {
            self.md5.update(data);
            self.hasher.update(data);
            self.file.append_data(data)?;
        }
        Ok(())
    }
}

/// The SHA-256 that the signature covers, in base64, unless the body is unsigned or chunked.
fn get_signed_sha256(headers: &HeaderMap) -> Option<String> {
    let digest = hex::decode(get_header(headers, CONTENT_SHA256)?).ok()?;
    Some(base64_simd::STANDARD.encode_to_string(digest))
}

fn create_hasher(headers: &HeaderMap) -> ChecksumHasher {
    let trailer_name = get_header(headers, "x-amz-trailer").unwrap_or_default();
    let is_sent = |name| headers.contains_key(name) || trailer_name.eq_ignore_ascii_case(name);
    ChecksumHasher {
        crc32: is_sent(CRC32).then(Checksum::new),
        crc32c: is_sent(CRC32C).then(Checksum::new),
        crc64nvme: is_sent(CRC64NVME).then(Checksum::new),
        sha1: is_sent(SHA1).then(Checksum::new),
        sha256: (is_sent(SHA256) || get_signed_sha256(headers).is_some()).then(Checksum::new),
    }
}

fn verify_checksums(
    headers: &HeaderMap,
    trailers: &[(String, String)],
    md5: &[u8; 16],
    hasher: ChecksumHasher,
) -> S3Result<()> {
    let computed = hasher.finalize();
    for (name, actual) in [
        ("content-md5", Some(base64_simd::STANDARD.encode_to_string(md5))),
        (CRC32, computed.checksum_crc32),
        (CRC32C, computed.checksum_crc32c),
        (CRC64NVME, computed.checksum_crc64nvme),
        (SHA1, computed.checksum_sha1),
        (SHA256, computed.checksum_sha256.clone()),
        (CONTENT_SHA256, computed.checksum_sha256),
    ] {
        let trailer = trailers.iter().find(|(trailer_name, _)| trailer_name == name);
        let expected = match (name, trailer) {
            (CONTENT_SHA256, _) => get_signed_sha256(headers),
            (_, Some((_, value))) => Some(value.clone()),
            (_, None) => get_header(headers, name).map(str::to_owned),
        };
        if let Some((actual, expected)) = actual.zip(expected)
            && actual != expected
        {
            return Err(s3_error!(
                BadDigest,
                "{name} of the body is {actual}, expected {expected}"
            ));
        }
    }
    Ok(())
}

impl Backend {
    /// Fails once the precondition of `destination` does, so a tombstone removes a stalled upload of its key.
    async fn receive_frame<S: Stream + Unpin>(
        &self,
        frames: &mut S,
        destination: Option<&Destination>,
    ) -> S3Result<Option<S::Item>> {
        let start_time = Instant::now();
        while start_time.elapsed() < IDLE_TIMEOUT {
            if let Ok(frame) = timeout(PRECONDITION_INTERVAL, frames.next()).await {
                return Ok(frame);
            }
            if let Some(destination) = destination.cloned() {
                self.call_store(move |store| store.check_destination(&destination)).await?;
            }
        }
        Err(s3_error!(RequestTimeout, "the body had no data for {IDLE_TIMEOUT:?}"))
    }

    pub(super) async fn receive_body(
        &self,
        headers: &HeaderMap,
        body: Option<StreamingBlob>,
        destination: Option<&Destination>,
    ) -> S3Result<ReceivedBody> {
        let is_chunked = get_header(headers, CONTENT_SHA256)
            .is_some_and(|value| value.starts_with("STREAMING-"));
        let length_name =
            if is_chunked { "x-amz-decoded-content-length" } else { "content-length" };
        let size: u64 =
            get_header(headers, length_name).and_then(|length| length.parse().ok()).ok_or_else(
                || s3_error!(MissingContentLength, "{length_name} is missing or invalid"),
            )?;
        let create_file = move |store: &Store| {
            let (file, staged) = store.stage_data(size, 0)?;
            Ok((DirectWriter::new(file, size)?, staged))
        };
        let (file, staged) = self.call_store(create_file).await?;
        let mut writer =
            BodyWriter { file, md5: TagHasher::new(headers), hasher: create_hasher(headers) };

        let mut frames = futures::stream::iter(body).flatten();
        let mut decoder = ChunkedDecoder::default();
        let mut received_bytes = 0;
        let mut is_complete = false;
        while !is_complete {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while batch_bytes < WRITE_BATCH_BYTES.min(*crate::store::direct_writer::SWITCHED_BYTES) {
                let Some(frame) = self.receive_frame(&mut frames, destination).await? else {
                    is_complete = true;
                    break;
                };
                let frame = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
                batch_bytes += frame.len();
                if is_chunked {
                    decoder.decode(frame, &mut batch)?;
                } else {
                    batch.push(frame);
                }
            }
            received_bytes += batch.iter().map(|data| data.len() as u64).sum::<u64>();
            if received_bytes > size || (is_complete && received_bytes < size) {
                return Err(s3_error!(
                    IncompleteBody,
                    "received {received_bytes} bytes, but {length_name} is {size}"
                ));
            }
            writer =
                self.call_store(move |_| Ok(writer.write_batch(&batch).map(|()| writer)?)).await?;
        }
        self.call_store(move |_| Ok(writer.file.finish()?)).await?;
        let md5 = writer.md5.finalize();
        verify_checksums(headers, &decoder.trailers, &md5, writer.hasher)?;
        Ok(ReceivedBody { staged, md5 })
    }
}
