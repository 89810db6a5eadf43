//! Decodes the arguments of a tool call as hosts and models send them.
//!
//! They fill an unused argument with a placeholder, and quote numbers, lists and objects. The arguments
//! are taken from the line of the request, because the SDK rounds an integer beyond 64 bits.

use std::borrow::Cow;
use std::collections::BTreeMap;

use rmcp::ErrorData;
use rmcp::handler::server::common::FromContextPart;
use rmcp::handler::server::tool::ToolCallContext;
use rmcp::model::{ClientJsonRpcMessage, ClientRequest};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::tools::ToolError;

/// The arguments whose type is a string.
const TEXT_ARGUMENTS: [&str; 5] = ["cursor", "name", "prefix", "query", "text"];

/// The normalized arguments as a JSON object, or why there are none. It is an extension of the request.
#[derive(Clone)]
struct ArgumentsJson(Result<String, String>);

#[derive(Deserialize)]
struct ToolCall {
    params: ToolParameters,
}

#[derive(Deserialize)]
struct ToolParameters {
    arguments: Option<BTreeMap<String, Box<RawValue>>>,
}

/// Returns `None` for a placeholder.
fn normalize_argument(name: &str, mut value: Box<RawValue>) -> Option<Box<RawValue>> {
    if !TEXT_ARGUMENTS.contains(&name) {
        value = serde_json::from_str(value.get()).and_then(RawValue::from_string).unwrap_or(value);
        if let Some(integer) = value.get().strip_suffix(".0") {
            value = RawValue::from_string(integer.into()).unwrap_or(value);
        }
    }
    let is_placeholder = matches!(value.get(), "null" | r#""""#)
        || serde_json::from_str::<[(); 0]>(value.get()).is_ok();
    (!is_placeholder).then_some(value)
}

/// Gives a tool call the arguments in its `line`.
pub fn attach_arguments(message: &mut ClientJsonRpcMessage, line: &[u8]) {
    if let ClientJsonRpcMessage::Request(envelope) = message
        && let ClientRequest::CallToolRequest(request) = &mut envelope.request
    {
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        let json = serde_json::from_slice::<ToolCall>(line).and_then(|call| {
            let arguments = call.params.arguments.into_iter().flatten();
            let normalized = arguments
                .filter_map(|(name, value)| normalize_argument(&name, value).map(|v| (name, v)));
            serde_json::to_string(&BTreeMap::from_iter(normalized))
        });
        request.extensions.insert(ArgumentsJson(json.map_err(|error| error.to_string())));
    }
}

/// The arguments of a tool. The SDK derives the input schema from a type with this name.
pub struct Parameters<T>(pub Result<T, ToolError>);

impl<T: JsonSchema> JsonSchema for Parameters<T> {
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        T::json_schema(generator)
    }
}

fn decode_arguments<T: DeserializeOwned>(json: &str) -> Result<T, String> {
    let mut deserializer = serde_json::Deserializer::from_str(json);
    serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
        // The position is that in the normalized text.
        let message = error.to_string();
        message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause).to_owned()
    })
}

impl<Service, T: DeserializeOwned> FromContextPart<ToolCallContext<'_, Service>> for Parameters<T> {
    fn from_context_part(context: &mut ToolCallContext<'_, Service>) -> Result<Self, ErrorData> {
        let ArgumentsJson(json) = (context.request_context.extensions.remove())
            .ok_or_else(|| ErrorData::internal_error("the call has no arguments", None))?;
        let arguments = json.and_then(|json| decode_arguments(&json));
        Ok(Self(arguments.map_err(|cause| ToolError(format!("invalid arguments: {cause}")))))
    }
}
