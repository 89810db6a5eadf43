//! Decodes and encodes JSON bodies, with bounded memory and without blocking other requests.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tiermem_admission::Resource;
use tiermem_proto::limits::check_limit;
use tiermem_proto::{Error, Result};

use super::call::Call;
use super::error::{HttpError, HttpResult};
use super::request_body::RequestBody;
use super::types::Fields;
use crate::account::{Charge, StreamAccount, UNCOUNTED_MESSAGE_BYTES};

pub(super) const JSON_TYPE: &str = "application/json";
/// A larger body is converted on a blocking thread, because the thread of requests also runs Raft.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// An empty string or object has 2 bytes in JSON, and about 100 once decoded.
const MAX_ELEMENT_COUNT: u64 = 1_000_000;
/// A number has at least 2 bytes in JSON, and up to 32 while it is decoded.
const MAX_VALUE_COUNT: u64 = 4_000_000;
/// It fits the largest read, unless control characters in metadata take six bytes each.
const MAX_RESPONSE_BYTES: u64 = 384 << 20;

/// A response that is small, or that reports a write. It is never refused for its size.
pub(super) struct Json<T>(pub T);

/// The JSON form of a `T`, from [`Call::encode_response`].
pub(super) struct EncodedJson<T>(Response, PhantomData<T>);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        create_response(serde_json::to_vec(&self.0).expect("all keys are strings"))
    }
}

fn create_response(body: Vec<u8>) -> Response {
    ([(CONTENT_TYPE, HeaderValue::from_static(JSON_TYPE))], body).into_response()
}

impl<T> IntoResponse for EncodedJson<T> {
    fn into_response(self) -> Response {
        self.0
    }
}

impl Call {
    /// Reads the body of `request` as a JSON object, whatever its `Content-Type`.
    pub async fn decode_body<T: DeserializeOwned + Send + 'static>(
        &self,
        request: Request,
    ) -> HttpResult<T> {
        let account = self.account.clone();
        let content = RequestBody::new(request, account.clone())?.read_to_end().await;
        let content = content.map_err(HttpError::from_body_error)?;
        let conversion = run_conversion(content.len(), move || {
            let (element_count, value_count) = count_elements(&content);
            let quantity = "the number of strings, arrays and objects in the JSON body";
            check_limit(quantity, element_count, MAX_ELEMENT_COUNT)?;
            check_limit("the number of values in the JSON body", value_count, MAX_VALUE_COUNT)?;
            // A metadata key takes as much memory as two strings or five numbers.
            account.admit_metadata(element_count / 2 + value_count / 5)?;
            parse_json(&content)
        });
        conversion.await?.map_err(HttpError::from_body_error)
    }

    /// Encodes the `message` of a query as a `T`, unless the tenant has used up its response memory.
    pub async fn encode_response<
        Message: prost::Message + 'static,
        T: From<Message> + Serialize,
    >(
        &self,
        message: Message,
    ) -> HttpResult<EncodedJson<T>> {
        let estimated_bytes = message.encoded_len() / 3 * 4;
        let mut buffer =
            ResponseBuffer { body: Vec::new(), account: self.account.clone(), charge: None };
        buffer.reserve_bytes(estimated_bytes)?;
        let conversion = run_conversion(estimated_bytes, move || {
            serde_json::to_writer(&mut buffer, &T::from(message)).map_err(|error| {
                io::Error::from(error).downcast::<Error>().expect("only the buffer can fail")
            })?;
            Result::<_>::Ok(create_response(buffer.body))
        });
        Ok(EncodedJson(conversion.await??, PhantomData))
    }
}

/// A response that is being encoded, and the charge of its capacity.
struct ResponseBuffer {
    body: Vec<u8>,
    account: Arc<StreamAccount>,
    charge: Option<Charge>,
}

impl ResponseBuffer {
    fn reserve_bytes(&mut self, total_bytes: usize) -> Result<()> {
        let total_bytes = total_bytes.min(MAX_RESPONSE_BYTES as usize);
        if total_bytes > UNCOUNTED_MESSAGE_BYTES {
            self.charge = None;
            self.charge = Some(self.account.try_charge(Resource::ResponseMemory, total_bytes)?);
        }
        self.body.reserve_exact(total_bytes - self.body.len());
        Ok(())
    }
}

impl io::Write for ResponseBuffer {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let total_bytes = self.body.len() + data.len();
        if total_bytes > self.body.capacity() {
            let quantity = "the size of the JSON response in bytes (select fewer objects)";
            check_limit(quantity, total_bytes as u64, MAX_RESPONSE_BYTES)
                .and_then(|()| self.reserve_bytes(total_bytes + total_bytes / 4))
                .map_err(io::Error::other)?;
        }
        self.body.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) async fn run_conversion<T: Send + 'static>(
    body_bytes: usize,
    convert: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    if body_bytes <= MAX_INLINE_BYTES {
        return Ok(convert());
    }
    let result = tokio::task::spawn_blocking(convert).await;
    result.map_err(|error| Error::unavailable(format!("cannot convert the body: {error}")))
}

fn parse_json<T: DeserializeOwned>(content: &[u8]) -> Result<T> {
    serde_json::from_slice(content).map(|Fields(value)| value).map_err(|error| {
        // Tracking the path allocates for each key, so only a second attempt does it.
        let deserializer = &mut serde_json::Deserializer::from_slice(content);
        let result = serde_path_to_error::deserialize::<_, Fields<T>>(deserializer);
        let cause = result.err().map_or_else(|| error.to_string(), |error| error.to_string());
        Error::invalid_argument(format!("the JSON body is malformed: {cause}"))
    })
}

/// Counts the strings, arrays and objects in `content`, and the commas outside of strings, without
/// decoding it. The commas bound the number of all other values.
fn count_elements(mut content: &[u8]) -> (u64, u64) {
    let count_commas = |text: &[u8]| memchr::memchr_iter(b',', text).count() as u64;
    let (mut element_count, mut comma_count) = (0, 0);
    while let Some(index) = memchr::memchr3(b'"', b'[', b'{', content) {
        element_count += 1;
        comma_count += count_commas(&content[..index]);
        let mut is_in_string = content[index] == b'"';
        content = &content[index + 1..];
        while is_in_string && let Some(index) = memchr::memchr2(b'"', b'\\', content) {
            is_in_string = content[index] == b'\\';
            content = content.get(index + 1 + usize::from(is_in_string)..).unwrap_or_default();
        }
    }
    (element_count, comma_count + count_commas(content))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elements_are_counted_outside_of_strings() {
        let cases = [
            ("", (0, 0)),
            ("[1, 2.5, null]", (1, 2)),
            (r#"{"a": ["", {}]}"#, (5, 1)),
            (r#"["{[,\"{", "\\", {}]"#, (4, 2)),
            (r#""unterminated\"#, (1, 0)),
        ];
        for (content, expected) in cases {
            assert_eq!(count_elements(content.as_bytes()), expected, "content: {content}");
        }
    }
}
