//! The JSON types that several routes share. Their doc comments are part of the OpenAPI document.

use std::fmt;
use std::marker::PhantomData;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use schemars::JsonSchema;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tiermem_proto::api;
use tiermem_proto::limits::MAX_OBJECT_TTL_US;

use crate::Attributes;

const BASE64_PATTERN: &str =
    "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$";

/// No fields.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Empty {}

/// 1 to 1,024 bytes of UTF-8. No character is special.
#[derive(Deserialize, JsonSchema)]
#[schemars(inline)]
pub(super) struct Name(#[schemars(length(min = 1, max = 1024))] pub String);

/// The microseconds from the commit to the deletion of the object; at most 1,000 years.
#[derive(Deserialize, JsonSchema)]
#[schemars(inline)]
pub(super) struct ObjectTtl(#[schemars(range(min = 1, max = MAX_OBJECT_TTL_US))] pub u64);

#[derive(Deserialize)]
pub(super) struct NamespacePath {
    pub namespace: String,
}

#[derive(Deserialize)]
pub(super) struct GroupPath {
    pub namespace: String,
    pub group: String,
}

/// The path of a call that applies to a namespace or to one of its groups.
#[derive(Deserialize)]
pub(super) struct ScopePath {
    pub namespace: String,
    pub group: Option<String>,
}

/// The names that have `prefix` and lie in [`start`, `end`). An empty field does not restrict.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct NameRange {
    prefix: String,
    start: String,
    end: String,
}

impl From<NameRange> for api::NameRange {
    fn from(NameRange { prefix, start, end }: NameRange) -> Self {
        Self { prefix, start, end }
    }
}

/// The kind of a value, which selects its default latency target.
#[derive(Clone, Copy, Default, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(inline)]
pub(super) enum ValueKind {
    #[default]
    State = api::Kind::State as isize,
    Vector = api::Kind::Vector as isize,
    Blob = api::Kind::Blob as isize,
}

/// A storage tier.
#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Tier {
    Dram = api::Tier::Dram as isize,
    Nvme = api::Tier::Nvme as isize,
    Archive = api::Tier::Archive as isize,
}

impl Tier {
    /// Converts the `number` of an `api::Tier`, unless it is unspecified.
    pub fn from_number(number: i32) -> Option<Self> {
        [Self::Dram, Self::Nvme, Self::Archive].into_iter().find(|tier| *tier as i32 == number)
    }
}

/// 1 to 16,384 finite numbers.
#[derive(JsonSchema)]
pub(super) struct Vector(#[schemars(length(min = 1, max = 16_384))] pub Vec<f32>);

impl<'de> Deserialize<'de> for Vector {
    /// Refuses an empty array, which gRPC would take for an absent vector.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let values = Some(Vec::deserialize(deserializer)?).filter(|values| !values.is_empty());
        values.map(Self).ok_or_else(|| de::Error::invalid_length(0, &"at least one number"))
    }
}

/// The gRPC form of optional attributes or of a filter.
pub(super) fn encode_attributes(attributes: Option<Attributes>) -> String {
    attributes.map_or_else(String::new, Attributes::into_json)
}

/// Bytes in standard Base64, with padding.
#[derive(Default, JsonSchema)]
#[schemars(extend("contentEncoding" = "base64", "pattern" = BASE64_PATTERN))]
pub(super) struct Base64(#[schemars(with = "String")] pub Bytes);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(Base64Visitor)
    }
}

struct Base64Visitor;

impl Visitor<'_> for Base64Visitor {
    type Value = Base64;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a Base64 string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Base64, E> {
        match BASE64_STANDARD.decode(text) {
            Ok(data) => Ok(Base64(data.into())),
            Err(error) => Err(E::custom(format_args!("expected padded Base64 ({error})"))),
        }
    }
}

// A struct that must be a JSON object. Serde alone would also fill its fields from an array, and so
// read `"delete_ranges": [[]]` as the range of all names.
#[derive(JsonSchema)]
#[schemars(transparent)]
pub(super) struct Fields<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Fields<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FieldsVisitor(PhantomData)).map(Self)
    }
}

struct FieldsVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for FieldsVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<Map: MapAccess<'de>>(self, map: Map) -> Result<T, Map::Error> {
        T::deserialize(MapAccessDeserializer::new(map))
    }
}

/// Converts the `items` of a request to their gRPC messages.
pub(super) fn convert_items<T: Into<Message>, Message>(items: Vec<Fields<T>>) -> Vec<Message> {
    items.into_iter().map(|Fields(item)| item.into()).collect()
}

/// Converts the cursor of a page. gRPC marks the last page with an empty one.
pub(super) fn convert_cursor(cursor: String) -> Option<String> {
    Some(cursor).filter(|cursor| !cursor.is_empty())
}
