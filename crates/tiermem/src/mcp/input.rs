//! Decodes one JSON-RPC message from each line of the input, in bounded memory.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use rmcp::ErrorData;
use rmcp::model::{ClientJsonRpcMessage, RequestId, ServerJsonRpcMessage};
use rmcp::transport::async_rw::{
    DEFAULT_MAX_LINE_LENGTH, JsonRpcMessageCodec, JsonRpcMessageCodecError,
};
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use tokio_util::codec::Decoder;

use super::arguments::attach_arguments;

/// The meaning of one line.
pub enum InputLine {
    Message(Box<ClientJsonRpcMessage>),
    /// The reply to a request that cannot be decoded.
    Refusal(Box<ServerJsonRpcMessage>),
    Ignored,
}

/// Returns `None` at the end of `input`.
pub fn read_line(input: &mut impl BufRead) -> Option<InputLine> {
    let (mut line, max_length) = (Vec::new(), DEFAULT_MAX_LINE_LENGTH as u64 + 1);
    input.take(max_length).read_until(b'\n', &mut line).ok()?;
    let is_complete = *line.last()? == b'\n';
    let mut codec = JsonRpcMessageCodec::new_with_max_length(DEFAULT_MAX_LINE_LENGTH);
    let error = match codec.decode(&mut line[..].into()) {
        Ok(Some(mut message)) => {
            attach_arguments(&mut message, &line);
            return Some(InputLine::Message(message.into()));
        }
        Ok(None) => return Some(InputLine::Ignored),
        Err(error) => error,
    };
    // The ID may follow the parameters, and so the limit.
    let mut whole_line = BufReader::new(line.chain(LineRemainder { input, is_complete }));
    let mut header = MessageHeader::default();
    // After a syntax error, `header` has the fields that precede it.
    let _ = serde_json::Deserializer::from_reader(&mut whole_line).deserialize_map(&mut header);
    io::copy(&mut whole_line, &mut io::sink()).ok()?;
    let reply = create_error_reply(header, &error);
    Some(reply.map_or(InputLine::Ignored, |reply| InputLine::Refusal(reply.into())))
}

/// Reads `input` through its next line break, unless the line `is_complete`.
struct LineRemainder<Input> {
    input: Input,
    is_complete: bool,
}

impl<Input: BufRead> Read for LineRemainder<Input> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut part = Vec::new();
        if !self.is_complete {
            self.input.by_ref().take(buffer.len() as u64).read_until(b'\n', &mut part)?;
            self.is_complete = part.ends_with(b"\n");
        }
        part.as_slice().read(buffer)
    }
}

/// Returns `None` if the line is neither JSON nor a request, since a host could echo such a reply forever.
fn create_error_reply(
    header: MessageHeader,
    error: &JsonRpcMessageCodecError,
) -> Option<ServerJsonRpcMessage> {
    let id = header.id.filter(|_| header.has_method);
    let (error, id) = match error {
        JsonRpcMessageCodecError::Serde(error) if error.is_data() => {
            (ErrorData::invalid_request(format!("invalid request: {error}"), None), id)
        }
        JsonRpcMessageCodecError::Serde(error) => {
            let message = format!(
                "the request must be JSON without unpaired surrogates, and with fewer than 128 \
                 levels of nesting: {error}"
            );
            (ErrorData::parse_error(message, None), Some(id?))
        }
        _ => {
            let message = format!("the request exceeds {DEFAULT_MAX_LINE_LENGTH} bytes");
            (ErrorData::invalid_request(message, None), Some(id?))
        }
    };
    Some(ServerJsonRpcMessage::error(error, id))
}

/// It skips all other fields, which checks neither their surrogates nor their depth.
#[derive(Default)]
struct MessageHeader {
    id: Option<RequestId>,
    has_method: bool,
}

impl<'de> Visitor<'de> for &mut MessageHeader {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON-RPC message")
    }

    fn visit_map<Fields: MapAccess<'de>>(self, mut fields: Fields) -> Result<(), Fields::Error> {
        while let Some(key) = fields.next_key::<String>()? {
            self.has_method |= key == "method";
            if key == "id" {
                self.id = fields.next_value()?;
            } else {
                fields.next_value::<IgnoredAny>()?;
            }
        }
        Ok(())
    }
}
