//! A binary form of JSON that a filter reads without parsing or allocation.
//!
//! A value is a tag byte and a body. A body of variable size has its length before it.
//! The form is canonical, so equal values have equal bytes: keys are sorted, and a float
//! with an integer value is stored as that integer.

use std::cmp::Ordering;

use serde_json::Number;

use crate::json::{Fields, Json, LargeIntegers, parse_object};

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const UNSIGNED: u8 = 3;
const NEGATIVE: u8 = 4;
const FLOAT: u8 = 5;
const STRING: u8 = 6;
const ARRAY: u8 = 7;
const OBJECT: u8 = 8;
/// Its body is the nearest float, and then the literal.
const LARGE_INTEGER: u8 = 9;
/// The tag and the length of a body of variable size.
const HEADER_BYTES: usize = 5;

/// Parses a JSON object. The empty text is the empty object.
pub fn parse_attributes(json: &str, large_integers: LargeIntegers) -> serde_json::Result<Json> {
    let fields = if json.is_empty() { Fields::new() } else { parse_object(json, large_integers)? };
    Ok(Json::Object(fields))
}

pub fn encode_value(value: &Json) -> Vec<u8> {
    let mut output = Vec::new();
    append_value(value, &mut output);
    output
}

fn append_value(value: &Json, output: &mut Vec<u8>) {
    match value {
        Json::Null => output.push(NULL),
        Json::Bool(value) => output.push(if *value { TRUE } else { FALSE }),
        Json::Number(number) => append_number(number, output),
        Json::LargeInteger(nearest, literal) => append_body(LARGE_INTEGER, output, |body| {
            body.extend(nearest.to_le_bytes().iter().chain(literal.as_bytes()));
        }),
        Json::String(text) => append_body(STRING, output, |body| body.extend(text.as_bytes())),
        Json::Array(items) => append_body(ARRAY, output, |body| {
            items.iter().for_each(|item| append_value(item, body));
        }),
        Json::Object(fields) => append_body(OBJECT, output, |body| {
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

    /// The nearest float of a number, and its value if it is an integer of 64 bits.
    fn get_number(self) -> Option<(f64, Option<i128>)> {
        let bytes = *self.get_body(LARGE_INTEGER).or(self.0.get(1..))?.first_chunk()?;
        let integer: i128 = match self.0[0] {
            UNSIGNED => u64::from_le_bytes(bytes).into(),
            NEGATIVE => i64::from_le_bytes(bytes).into(),
            FLOAT | LARGE_INTEGER => return Some((f64::from_le_bytes(bytes), None)),
            _ => return None,
        };
        Some((integer as f64, Some(integer)))
    }

    /// The exact decimal literal of a number with an integer value.
    fn format_integer(self) -> Option<Vec<u8>> {
        Some(match (self.get_body(LARGE_INTEGER), self.get_number()?) {
            (Some(body), _) => body.get(size_of::<f64>()..)?.to_vec(),
            (_, (_, Some(integer))) => integer.to_string().into_bytes(),
            (_, (float, None)) => format!("{float:.0}").into_bytes(),
        })
    }

    /// Orders two numbers or two strings. Other values have no order.
    pub fn compare(self, other: Encoded<'_>) -> Option<Ordering> {
        if let Some(text) = self.get_string() {
            return Some(text.cmp(other.get_string()?));
        }
        match (self.get_number()?, other.get_number()?) {
            ((_, Some(left)), (_, Some(right))) => Some(left.cmp(&right)),
            ((left, _), (right, _)) if left != right || self == other => left.partial_cmp(&right),
            // Different numbers with one nearest float are integers of one sign.
            ((nearest, _), _) => {
                let (left, right) = (self.format_integer()?, other.format_integer()?);
                let by_magnitude = (left.len(), &left).cmp(&(right.len(), &right));
                Some(if nearest < 0.0 { by_magnitude.reverse() } else { by_magnitude })
            }
        }
    }
}
