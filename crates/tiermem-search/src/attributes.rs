//! A binary form of JSON that a filter reads without parsing or allocation.
//!
//! A value is a tag byte and a body. Strings, arrays and objects have the length of their body
//! before it. The form is canonical, so equal values have equal bytes: keys are sorted, and a float
//! with an integer value is stored as that integer.

use std::cmp::Ordering;

use serde_json::{Map, Number, Value};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const UNSIGNED: u8 = 3;
const NEGATIVE: u8 = 4;
const FLOAT: u8 = 5;
const STRING: u8 = 6;
const ARRAY: u8 = 7;
const OBJECT: u8 = 8;
/// The tag and the length of a string, an array or an object.
const HEADER_BYTES: usize = 5;

/// Parses a JSON object. The empty text is the empty object.
pub fn parse_attributes(json: &str) -> serde_json::Result<Value> {
    Ok(Value::Object(if json.is_empty() { Map::new() } else { crate::json::parse_object(json)? }))
}

pub fn encode_value(value: &Value) -> Vec<u8> {
    let mut output = Vec::new();
    append_value(value, &mut output);
    output
}

fn append_value(value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Null => output.push(NULL),
        Value::Bool(value) => output.push(if *value { TRUE } else { FALSE }),
        Value::Number(number) => append_number(number, output),
        Value::String(text) => append_body(STRING, output, |body| body.extend(text.as_bytes())),
        Value::Array(items) => append_body(ARRAY, output, |body| {
            items.iter().for_each(|item| append_value(item, body));
        }),
        Value::Object(fields) => append_body(OBJECT, output, |body| {
            let mut fields = Vec::from_iter(fields);
            fields.sort_unstable_by_key(|(key, _)| *key);
            for (key, value) in fields {
                append_body(STRING, body, |body| body.extend(key.as_bytes()));
                append_value(value, body);
            }
        }),
    }
}

fn append_number(number: &Number, output: &mut Vec<u8>) {
    let float = number.as_f64().unwrap_or_default();
    let integer = number.as_i128().or((float.fract() == 0.0).then_some(float as i128));
    let (tag, bytes) = match integer.map(|value| (u64::try_from(value), i64::try_from(value))) {
        Some((Ok(value), _)) => (UNSIGNED, value.to_le_bytes()),
        Some((_, Ok(value))) => (NEGATIVE, value.to_le_bytes()),
        _ => (FLOAT, float.to_le_bytes()),
    };
    output.push(tag);
    output.extend(bytes);
}

fn append_body(tag: u8, output: &mut Vec<u8>, append: impl FnOnce(&mut Vec<u8>)) {
    output.extend([tag, 0, 0, 0, 0]);
    let start = output.len();
    append(output);
    let length = (output.len() - start) as u32;
    output[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Exactly one encoded value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Encoded<'a>(pub &'a [u8]);

impl<'a> Encoded<'a> {
    pub const NULL: Self = Self(&[NULL]);

    /// Removes the first value from `values`.
    fn take_first(values: &mut &'a [u8]) -> Option<Self> {
        let length = match **values {
            [NULL..=TRUE, ..] => 1,
            [UNSIGNED..=FLOAT, ..] => 9,
            [_, a, b, c, d, ..] => HEADER_BYTES + u32::from_le_bytes([a, b, c, d]) as usize,
            _ => return None,
        };
        values.split_off(..length).map(Self)
    }

    fn get_body(self, tag: u8) -> Option<&'a [u8]> {
        self.0.get(HEADER_BYTES..).filter(|_| self.0[0] == tag)
    }

    pub fn get_string(self) -> Option<&'a [u8]> {
        self.get_body(STRING)
    }

    pub fn is_object(self) -> bool {
        self.get_body(OBJECT).is_some()
    }

    /// Returns `None` if this is no array.
    pub fn list_items(self) -> Option<impl Iterator<Item = Self>> {
        let mut body = self.get_body(ARRAY)?;
        Some(std::iter::from_fn(move || Self::take_first(&mut body)))
    }

    pub fn get_field(self, name: &str) -> Option<Self> {
        let mut body = self.get_body(OBJECT)?;
        loop {
            let (key, value) = (Self::take_first(&mut body)?, Self::take_first(&mut body)?);
            if key.get_string() == Some(name.as_bytes()) {
                return Some(value);
            }
        }
    }

    /// The nearest float, and the integer part, which orders the integers that round to one float.
    fn get_number(self) -> Option<(f64, i128)> {
        let bytes = *self.0.get(1..)?.first_chunk()?;
        let integer: i128 = match self.0[0] {
            UNSIGNED => u64::from_le_bytes(bytes).into(),
            NEGATIVE => i64::from_le_bytes(bytes).into(),
            FLOAT => return Some((f64::from_le_bytes(bytes), f64::from_le_bytes(bytes) as i128)),
            _ => return None,
        };
        Some((integer as f64, integer))
    }

    /// Orders two numbers or two strings. Other values have no order.
    pub fn compare(self, other: Encoded<'_>) -> Option<Ordering> {
        match self.get_string() {
            Some(text) => Some(text.cmp(other.get_string()?)),
            None => self.get_number()?.partial_cmp(&other.get_number()?),
        }
    }
}
