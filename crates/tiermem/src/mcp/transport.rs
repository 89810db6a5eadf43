//! JSON-RPC over standard input and output, with one message on each line.
//!
//! The transport of the SDK ignores a line that it cannot decode, so the host would wait for its own
//! timeout. This one replies with an error if the line has the ID of a request.

use std::{fmt, io};

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt};
use rmcp::model::{ClientJsonRpcMessage, RequestId, ServerJsonRpcMessage};
use rmcp::transport::Transport;
use rmcp::transport::async_rw::{
    AsyncRwTransport, DEFAULT_MAX_LINE_LENGTH, JsonRpcMessageCodec, JsonRpcMessageCodecError,
};
use rmcp::{ErrorData, RoleServer};
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, Empty, Stdin, Stdout};
use tokio_util::codec::Decoder;

pub struct StdioTransport {
    lines: BoxStream<'static, Vec<u8>>,
    output: AsyncRwTransport<RoleServer, Empty, Stdout>,
    /// It outlives a cancelled `receive`, so that the next one completes it.
    pending_reply: Option<BoxFuture<'static, io::Result<()>>>,
}

impl StdioTransport {
    pub fn new() -> Self {
        let lines = stream::unfold(BufReader::new(tokio::io::stdin()), |mut input| async {
            Some((read_line(&mut input).await?, input))
        });
        let output = AsyncRwTransport::new(tokio::io::empty(), tokio::io::stdout());
        Self { lines: lines.fuse().boxed(), output, pending_reply: None }
    }
}

impl Transport<RoleServer> for StdioTransport {
    type Error = io::Error;

    fn send(
        &mut self,
        message: ServerJsonRpcMessage,
    ) -> impl Future<Output = io::Result<()>> + Send + 'static {
        self.output.send(message)
    }

    async fn receive(&mut self) -> Option<ClientJsonRpcMessage> {
        loop {
            if let Some(reply) = &mut self.pending_reply {
                let result = reply.await;
                self.pending_reply = None;
                result.ok()?;
            }
            let line = self.lines.next().await?;
            let mut codec = JsonRpcMessageCodec::new_with_max_length(DEFAULT_MAX_LINE_LENGTH);
            match codec.decode(&mut line[..].into()) {
                Ok(Some(message)) => return Some(message),
                Ok(None) => {}
                Err(error) => {
                    self.pending_reply =
                        create_error_reply(&line, &error).map(|reply| self.send(reply).boxed());
                }
            }
        }
    }

    async fn close(&mut self) -> io::Result<()> {
        self.output.close().await
    }
}

/// Truncates the line one byte above `DEFAULT_MAX_LINE_LENGTH`. Returns `None` at the end of `input`.
async fn read_line(input: &mut BufReader<Stdin>) -> Option<Vec<u8>> {
    let mut line = None;
    loop {
        let (mut part, max_length) = (Vec::new(), DEFAULT_MAX_LINE_LENGTH as u64 + 1);
        input.take(max_length).read_until(b'\n', &mut part).await.ok()?;
        let is_last_part = *part.last()? == b'\n';
        line.get_or_insert(part);
        if is_last_part {
            return line;
        }
    }
}

/// Returns `None` if `line` is neither JSON nor a request, since a host could echo such a reply forever.
fn create_error_reply(
    line: &[u8],
    error: &JsonRpcMessageCodecError,
) -> Option<ServerJsonRpcMessage> {
    let mut header = MessageHeader::default();
    // After a syntax error, `header` has the fields that precede it.
    let _ = serde_json::Deserializer::from_slice(line).deserialize_map(&mut header);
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
