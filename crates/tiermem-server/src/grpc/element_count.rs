//! Counts the elements of the repeated fields of a request before it is decoded. An empty element
//! has 2 bytes, and about 100 once decoded. The exact limits are checked after decoding.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tiermem_proto::limits::{
    MAX_METADATA_BYTES, MAX_OPERATION_COUNT, MAX_TOTAL_EMBEDDING_COUNT, check_metadata_key_count,
};
use tiermem_proto::{Error, ErrorKind, Result};

use super::method::DataMethod;

/// One operation can be an append, its record and its initial offset.
const MAX_ELEMENT_COUNT: u64 = 3 * MAX_OPERATION_COUNT;

/// The messages that have repeated fields, or contain such messages.
#[derive(Clone, Copy)]
enum MessageType {
    PipelineRequest,
    CommitPart,
    CommitRequest,
    Put,
    SearchFields,
    /// `Append` and `CommitPart.AppendRecords`.
    Append,
    ReadRequest,
    SignTokenRequest,
}

#[derive(Default)]
struct Totals {
    element_count: u64,
    embedding_count: u64,
    metadata_key_count: u64,
}

/// Fails with `LimitExceeded` if `message` has more elements than any valid request of `method`.
/// Returns the number of its metadata keys.
pub(super) fn check_element_count(method: DataMethod, message: &[u8]) -> Result<u64> {
    let message_type = match method {
        DataMethod::Commit => MessageType::CommitRequest,
        DataMethod::CommitStream => MessageType::CommitPart,
        DataMethod::Read => MessageType::ReadRequest,
        DataMethod::Pipeline => MessageType::PipelineRequest,
        DataMethod::SignToken => MessageType::SignTokenRequest,
        DataMethod::Watch | DataMethod::GetRouting | DataMethod::Other => return Ok(0),
    };
    let mut totals = Totals::default();
    count_elements(message_type, message, &mut totals)?;
    check_metadata_key_count(totals.metadata_key_count).map(|()| totals.metadata_key_count)
}

fn count_elements(
    message_type: MessageType,
    mut message: &[u8],
    totals: &mut Totals,
) -> Result<()> {
    use MessageType::*;
    let mut metadata_key_count = 0;
    while let Some((field_number, value)) = read_field(&mut message) {
        let (is_element, value_type) = match (message_type, field_number) {
            (PipelineRequest, 2) | (CommitPart, 1) => (false, Some(CommitRequest)),
            (PipelineRequest, 3) => (false, Some(ReadRequest)),
            (CommitPart, 3) | (CommitRequest, 10) => (true, Some(Append)),
            (CommitRequest, 9) => (true, Some(Put)),
            (CommitRequest, 5 | 7 | 8 | 13 | 14 | 15 | 131)
            | (Append | SignTokenRequest, 2)
            | (ReadRequest, 3..=5) => (true, None),
            (Put, 4) => {
                metadata_key_count += 1;
                (false, None)
            }
            (Put, 6) => (false, Some(SearchFields)),
            (SearchFields, 1) => {
                totals.embedding_count += 1;
                (false, None)
            }
            _ => continue,
        };
        totals.element_count += u64::from(is_element);
        let exceeded_limit = if totals.element_count > MAX_ELEMENT_COUNT {
            format!("{MAX_OPERATION_COUNT} operations or selections")
        } else if metadata_key_count > MAX_METADATA_BYTES {
            format!("{MAX_METADATA_BYTES} bytes of metadata for an object")
        } else if totals.embedding_count > MAX_TOTAL_EMBEDDING_COUNT {
            format!("{MAX_TOTAL_EMBEDDING_COUNT} embeddings")
        } else {
            value_type.map_or(Ok(()), |value_type| count_elements(value_type, value, totals))?;
            continue;
        };
        let message = format!("the request exceeds the limit of {exceeded_limit}");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    totals.metadata_key_count += metadata_key_count;
    Ok(())
}

/// Returns the next length-delimited field. It stops where the decoder will report malformed bytes.
fn read_field<'a>(message: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    while !message.is_empty() {
        let (field_number, wire_type) = decode_key(message).ok()?;
        if wire_type == WireType::LengthDelimited {
            let length = decode_varint(message).ok()? as usize;
            return Some((field_number, message.split_off(..length)?));
        }
        skip_field(wire_type, field_number, message, DecodeContext::default()).ok()?;
    }
    None
}
