//! The stored form of search fields: a `SearchFields` message that precedes the value of its object.

use bytes::Bytes;
use prost::Message;
use tiermem_proto::search_limits::MAX_WRITE_TIME_US;
use tiermem_proto::{Error, Result, api};
use tiermem_shard::search::{DocumentShape, NewDocument};

use crate::attributes::parse_attributes;
use crate::json::LargeIntegers;

/// The result of [`encode_document`].
pub struct EncodedDocument {
    /// The bytes that precede the value in its first payload.
    pub data: Bytes,
    /// Their description in the commit.
    pub document: NewDocument,
    /// Whether `data` has a write time. It must not be stored without one.
    pub has_write_time: bool,
}

impl EncodedDocument {
    /// Sets the write time of fields that have none.
    pub fn append_write_time(&mut self, write_time_us: u64, has_disputed_time: bool) {
        // A decoder merges concatenated messages.
        let suffix = Document { write_time_us, has_disputed_time, ..Document::default() };
        self.data = [&self.data[..], &suffix.encode_to_vec()].concat().into();
        let (shape, size) = (&mut self.document.shape, self.data.len() as u32);
        *shape = DocumentShape { size, has_disputed_time, ..*shape };
        self.has_write_time = true;
    }
}

/// Encodes the `fields` of the object `name`, which have passed `limits::validate_commit`. The second
/// result is one JSON text for equal attributes, whatever their key order and spacing.
pub fn encode_document(
    name: &str,
    fields: &api::SearchFields,
) -> Result<(EncodedDocument, String)> {
    let attributes = parse_attributes(&fields.attributes_json, LargeIntegers::Rounded)
        .and_then(|attributes| serde_json::to_string(&attributes))
        .map_err(|error| {
            Error::invalid_argument(format!(
                "the attributes of {name:?} are no JSON object: {error}"
            ))
        })?;
    let stored = api::SearchFields {
        name: name.to_owned(),
        allow_mixed_dimensions: false,
        ..fields.clone()
    };
    let data = Bytes::from(stored.encode_to_vec());
    let dimension_count = fields.embeddings.first().map_or(0, |first| first.values.len() as u32);
    let shape =
        DocumentShape { size: data.len() as u32, dimension_count, has_disputed_time: false };
    let document = NewDocument { shape, allows_mixed_dimensions: fields.allow_mixed_dimensions };
    let has_write_time = fields.write_time_us != 0;
    Ok((EncodedDocument { data, document, has_write_time }, attributes))
}

/// A `SearchFields` message whose embeddings remain slices of the stored bytes.
#[derive(Message)]
pub struct Document {
    #[prost(message, repeated, tag = "1")]
    embeddings: Vec<PackedEmbedding>,
    /// The searchable text.
    #[prost(string, tag = "2")]
    pub text: String,
    /// A JSON object, or empty.
    #[prost(string, tag = "3")]
    pub attributes_json: String,
    /// The Unix time of the commit.
    #[prost(uint64, tag = "4")]
    pub write_time_us: u64,
    /// The name of the object.
    #[prost(string, tag = "6")]
    pub name: String,
    /// As in [`DocumentShape`].
    #[prost(bool, tag = "270")]
    pub has_disputed_time: bool,
}

#[derive(Message)]
struct PackedEmbedding {
    #[prost(bytes = "bytes", tag = "1")]
    values: Bytes,
}

impl Document {
    pub(crate) fn list_embeddings(&self) -> impl Iterator<Item = Vec<f32>> {
        self.embeddings.iter().map(|embedding| decode_floats(&embedding.values))
    }
}

pub fn decode_floats(data: &[u8]) -> Vec<f32> {
    data.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect()
}

/// Decodes the `data` of an [`EncodedDocument`]. It clamps the write time, which an import or an
/// earlier release may have stored above [`MAX_WRITE_TIME_US`].
pub fn decode_document(data: &Bytes) -> Result<Document> {
    let document = Document::decode(data.clone())
        .map_err(|error| Error::internal(format!("stored search fields do not decode: {error}")))?;
    Ok(Document { write_time_us: document.write_time_us.min(MAX_WRITE_TIME_US), ..document })
}
