//! Passes results around the SDK, which rounds an integer beyond 64 bits.

use std::collections::BTreeMap;

use rmcp::ErrorData;
use rmcp::handler::server::tool::IntoCallToolResult;
use rmcp::model::{
    CallToolResponse, CallToolResult, ContentBlock, ServerJsonRpcMessage, ServerResult,
};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Result, json};

/// The result of a tool. The SDK derives the output schema from a type with this name.
pub struct Json<T>(pub T);

impl<T: Serialize> IntoCallToolResult for Json<T> {
    /// [`encode_message`] fills the structured content in.
    fn into_call_tool_result(self) -> std::result::Result<CallToolResponse, ErrorData> {
        let mut result = CallToolResult::structured(json!({}));
        let text = serde_json::to_string(&self.0).expect("all keys are strings");
        result.content = vec![ContentBlock::text(text)];
        Ok(result.into())
    }
}

/// Encodes `message`, with the text of a [`Json`] as its structured content.
pub fn encode_message(message: &ServerJsonRpcMessage) -> Result<String> {
    let line = serde_json::to_string(message)?;
    let Some(text) = find_json_text(message) else { return Ok(line) };
    let mut fields: BTreeMap<&str, &RawValue> = serde_json::from_str(&line)?;
    let mut result: BTreeMap<&str, &RawValue> = serde_json::from_str(fields["result"].get())?;
    result.insert("structuredContent", serde_json::from_str(text)?);
    let result = to_raw_value(&result)?;
    fields.insert("result", &result);
    serde_json::to_string(&fields)
}

fn find_json_text(message: &ServerJsonRpcMessage) -> Option<&str> {
    let ServerJsonRpcMessage::Response(response) = message else { return None };
    let ServerResult::CallToolResult(result) = &response.result else { return None };
    result.structured_content.as_ref()?;
    Some(&result.content.first()?.as_text()?.text)
}
