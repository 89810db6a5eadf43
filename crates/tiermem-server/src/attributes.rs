//! Attributes and filters as JSON text, for the interfaces that speak JSON.
//!
//! A `serde_json::Value` rounds an integer beyond 64 bits, and takes up to 100 times the memory of
//! its text.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use serde_json::{Error, Map, Result, Value};

/// The limit of `serde_json`, with which the leader parses the text.
const MAX_DEPTH: usize = 127;

/// A JSON object, which may be nested.
#[derive(Clone, Serialize, JsonSchema)]
pub struct Attributes(#[schemars(with = "Map<String, Value>")] Box<RawValue>);

impl Attributes {
    /// Wraps the `json` that a commit has validated. It is empty for an object without attributes.
    pub fn from_stored_json(json: String) -> Self {
        // A line break can only be white space, and would end a message of MCP.
        RawValue::from_string(json.replace(['\r', '\n'], " ")).map(Self).unwrap_or_default()
    }

    /// The JSON text. After deserialization, it has sorted keys and no white space.
    pub fn into_json(self) -> String {
        Box::<str>::from(self.0).into()
    }
}

impl Default for Attributes {
    fn default() -> Self {
        Self(RawValue::from_string("{}".into()).expect("the text is JSON"))
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let (value, mut json) = (Box::<RawValue>::deserialize(deserializer)?, String::new());
        if !value.get().starts_with('{') {
            return Err(D::Error::custom("expected an object"));
        }
        let result = append_value(&value, 0, &mut json).and_then(|()| RawValue::from_string(json));
        result.map(Self).map_err(D::Error::custom)
    }
}

/// Appends `value` as `Value` would print it, except that an integer keeps all its digits.
fn append_value(value: &RawValue, depth: usize, output: &mut String) -> Result<()> {
    let text = value.get();
    if text.starts_with(['{', '[']) && depth == MAX_DEPTH {
        return Err(Error::custom(format_args!("the nesting exceeds {MAX_DEPTH} levels")));
    }
    if text.starts_with('{') {
        output.push('{');
        let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
        for (index, (key, field)) in fields.into_iter().enumerate() {
            output.extend((index > 0).then_some(','));
            output.extend([&serde_json::to_string(&key)?, ":"]);
            append_value(field, depth + 1, output)?;
        }
        output.push('}');
    } else if text.starts_with('[') {
        output.push('[');
        for (index, item) in serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().enumerate() {
            output.extend((index > 0).then_some(','));
            append_value(item, depth + 1, output)?;
        }
        output.push(']');
    } else if text != "-0" && text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-') {
        output.push_str(text);
    } else {
        output.push_str(&serde_json::from_str::<Value>(text)?.to_string());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn normalize_json(text: &str) -> Result<String> {
        serde_json::from_str(text).map(Attributes::into_json)
    }

    /// The default name of an MCP memory is a hash of this text.
    #[test]
    fn text_equals_that_of_a_value_except_for_large_integers() {
        let text = r#" {"b": [1e2, -0, 0.10, {}, [ ], null], "\u00e9": "\/\n", "a": 1, "a": -2} "#;
        let expected = serde_json::from_str::<Value>(text).unwrap().to_string();
        assert_eq!(normalize_json(text).unwrap(), expected);
        let text = r#"{"a":[-18446744073709551617,147690556243789633115424602885701732779]}"#;
        assert_eq!(normalize_json(text).unwrap(), text);
    }

    #[test]
    fn text_that_the_leader_cannot_parse_is_refused() {
        let nest = |depth| format!(r#"{{"a":{}{}}}"#, "[".repeat(depth), "]".repeat(depth));
        for text in ["[]", r#"{"a": "\ud83d"}"#, r#"{"a": 1e999}"#, &nest(127), &nest(100_000)] {
            assert!(normalize_json(text).is_err(), "{text}");
        }
        serde_json::from_str::<Value>(&normalize_json(&nest(126)).unwrap()).unwrap();
    }
}
