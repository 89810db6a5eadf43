//! Parses the JSON of a user, in which no key is special and no integer is rounded.
//!
//! `serde_json::Value` takes an object with one reserved key for a `RawValue`, and converts an integer
//! beyond 64 bits to a float.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde::{Serialize, Serializer};

/// 2^63. Below this magnitude, every integer is parsed exactly.
pub const MIN_LARGE_MAGNITUDE: f64 = -(i64::MIN as f64);

pub type Fields = BTreeMap<String, Json>;

/// A JSON value. It serializes as `serde_json::Value` does, with sorted keys.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Json {
    Null,
    Bool(bool),
    Number(serde_json::Number),
    /// An integer beyond 64 bits that equals no float: the nearest float, and its literal.
    #[serde(serialize_with = "serialize_nearest_float")]
    LargeInteger(f64, Box<str>),
    String(String),
    Array(Vec<Self>),
    Object(Fields),
}

fn serialize_nearest_float<Output: Serializer>(
    nearest: &f64,
    _literal: &str,
    output: Output,
) -> Result<Output::Ok, Output::Error> {
    output.serialize_f64(*nearest)
}

impl Json {
    /// Whether it has a number that a rounded [`Json::LargeInteger`] could equal.
    pub fn has_large_number(&self) -> bool {
        match self {
            Self::Number(number) => {
                !number.is_u64()
                    && number.as_f64().is_some_and(|float| float.abs() >= MIN_LARGE_MAGNITUDE)
            }
            Self::LargeInteger(..) => true,
            Self::Array(items) => items.iter().any(Self::has_large_number),
            Self::Object(fields) => fields.values().any(Self::has_large_number),
            _ => false,
        }
    }
}

/// What [`parse_object`] does with an integer beyond 64 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LargeIntegers {
    /// It keeps all digits.
    Exact,
    /// It takes the nearest float.
    Rounded,
}

/// Parses one JSON object.
pub fn parse_object(json: &str, large_integers: LargeIntegers) -> serde_json::Result<Fields> {
    let parser = Parser { json, large_integers, number_count: 0.into(), literals: OnceCell::new() };
    let mut deserializer = serde_json::Deserializer::from_str(json);
    let value = (&parser).deserialize(&mut deserializer)?;
    deserializer.end()?;
    match value {
        Json::Object(fields) => Ok(fields),
        _ => Err(Error::custom("expected a map")),
    }
}

/// The number literals of `json` in their order, as far as it is valid.
fn list_number_literals(json: &str) -> Vec<&str> {
    let (mut literals, mut bytes) = (Vec::new(), json.bytes().enumerate().peekable());
    while let Some((start, byte)) = bytes.next() {
        if byte == b'"' {
            while let Some((_, byte)) = bytes.next().filter(|(_, byte)| *byte != b'"') {
                bytes.next_if(|_| byte == b'\\');
            }
        } else if matches!(byte, b'-' | b'0'..=b'9') {
            let is_in_number = |(_, byte): &(usize, u8)| b"0123456789+-.eE".contains(byte);
            let length = 1 + std::iter::from_fn(|| bytes.next_if(is_in_number)).count();
            literals.push(&json[start..start + length]);
        }
    }
    literals
}

struct Parser<'a> {
    json: &'a str,
    large_integers: LargeIntegers,
    /// The numbers that have been visited.
    number_count: Cell<usize>,
    /// A visitor gets no literals, so the first large number lists them.
    literals: OnceCell<Vec<&'a str>>,
}

impl Parser<'_> {
    fn take_number_index(&self) -> usize {
        self.number_count.replace(self.number_count.get() + 1)
    }
}

impl<'de> DeserializeSeed<'de> for &Parser<'_> {
    type Value = Json;

    fn deserialize<Input: Deserializer<'de>>(self, input: Input) -> Result<Json, Input::Error> {
        input.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &Parser<'_> {
    type Value = Json;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Json, E> {
        Ok(Json::Bool(value))
    }

    fn visit_str<E>(self, value: &str) -> Result<Json, E> {
        Ok(Json::String(value.into()))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Json, E> {
        self.take_number_index();
        Ok(Json::Number(value.into()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Json, E> {
        self.take_number_index();
        Ok(Json::Number(value.into()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Json, E> {
        let index = self.take_number_index();
        if self.large_integers == LargeIntegers::Exact && value.abs() >= MIN_LARGE_MAGNITUDE {
            let literal = self.literals.get_or_init(|| list_number_literals(self.json))[index];
            if !literal.contains(['.', 'e', 'E']) && literal != format!("{value:.0}") {
                return Ok(Json::LargeInteger(value, literal.into()));
            }
        }
        Ok(serde_json::Number::from_f64(value).map_or(Json::Null, Json::Number))
    }

    fn visit_seq<Items: SeqAccess<'de>>(self, mut items: Items) -> Result<Json, Items::Error> {
        let items = std::iter::from_fn(|| items.next_element_seed(self).transpose());
        items.collect::<Result<_, _>>().map(Json::Array)
    }

    fn visit_map<Map: MapAccess<'de>>(self, mut map: Map) -> Result<Json, Map::Error> {
        let mut fields = Fields::new();
        while let Some(key) = map.next_key()? {
            fields.insert(key, map.next_value_seed(self)?);
        }
        Ok(Json::Object(fields))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_key_of_serde_json_is_an_ordinary_key() {
        let json = r#"{"a":[{"$serde_json::private::RawValue":"x"},-1,2,0.5,true,null]}"#;
        let fields = parse_object(json, LargeIntegers::Exact).unwrap();
        assert_eq!(serde_json::to_string(&fields).unwrap(), json);
    }

    #[test]
    fn strings_and_keywords_have_no_number_literals() {
        let json = r#"{"1\"2\\":[true,-0,"é3",1.5E+3,false],"4":18446744073709551617}"#;
        assert_eq!(list_number_literals(json), ["-0", "1.5E+3", "18446744073709551617"]);
    }
}
