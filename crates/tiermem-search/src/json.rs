//! Parses the JSON of a user, in which no key is special.
//!
//! The `Deserialize` of `Value` takes an object with one reserved key for a `RawValue`.

use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

/// Parses one JSON object.
pub fn parse_object(json: &str) -> serde_json::Result<Map<String, Value>> {
    match serde_json::from_str(json)? {
        PlainValue(Value::Object(fields)) => Ok(fields),
        _ => Err(Error::custom("expected a map")),
    }
}

struct PlainValue(Value);

impl<'de> Deserialize<'de> for PlainValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PlainVisitor).map(Self)
    }
}

struct PlainVisitor;

macro_rules! visit_scalars {
    ($($method:ident: $type:ty),*) => {$(
        fn $method<E>(self, value: $type) -> Result<Value, E> {
            Ok(value.into())
        }
    )*};
}

impl<'de> Visitor<'de> for PlainVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<Items: SeqAccess<'de>>(self, mut items: Items) -> Result<Value, Items::Error> {
        let items = std::iter::from_fn(|| items.next_element().transpose());
        items.map(|item| item.map(|PlainValue(value)| value)).collect()
    }

    fn visit_map<Fields: MapAccess<'de>>(self, mut fields: Fields) -> Result<Value, Fields::Error> {
        let fields = std::iter::from_fn(|| fields.next_entry::<String, _>().transpose());
        fields.map(|field| field.map(|(key, PlainValue(value))| (key, value))).collect()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn reserved_key_of_serde_json_is_an_ordinary_key() {
        let json = r#"{"a":[{"$serde_json::private::RawValue":"x"},-1,2,0.5,true,null]}"#;
        assert_eq!(crate::attributes::parse_attributes(json).unwrap().to_string(), json);
    }
}
