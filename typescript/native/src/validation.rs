//! The checks of a commit, for a caller that must know their result before its first commit.

use std::fmt;

use napi_derive::napi;
use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use tiermem_client::{Error, Result, api, limits};

use crate::arguments::SearchFields;
use crate::call::Failure;

/// Returns the error that a commit gets for the address or the search fields of an object.
#[napi]
pub fn validate_object(
    address: (String, String),
    name: String,
    search_fields: Option<SearchFields>,
) -> Option<Failure> {
    let put = api::Put {
        name,
        kind: api::Kind::State.into(),
        search: search_fields.map(Into::into),
        ..Default::default()
    };
    let (namespace, group) = address;
    let request = api::CommitRequest { namespace, group, puts: vec![put], ..Default::default() };
    let result = limits::validate_commit(&request);
    result.and_then(|()| validate_attributes(&request.puts[0])).err().map(Into::into)
}

/// A node parses the attributes with this library, which limits their depth.
fn validate_attributes(put: &api::Put) -> Result<()> {
    let Some(fields) = &put.search else { return Ok(()) };
    serde_json::from_str::<DiscardedValue>(&fields.attributes_json).map(drop).map_err(|error| {
        Error::invalid_argument(format!("the attributes of {:?} are invalid: {error}", put.name))
    })
}

/// Any JSON value. `serde_json::Value` reserves a key, and `IgnoredAny` has no depth limit.
struct DiscardedValue;

impl<'de> Deserialize<'de> for DiscardedValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for DiscardedValue {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> std::result::Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> std::result::Result<Self, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> std::result::Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> std::result::Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> std::result::Result<Self, E> {
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> std::result::Result<Self, E> {
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> std::result::Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> std::result::Result<Self, A::Error> {
        while fields.next_entry::<Self, Self>()?.is_some() {}
        Ok(self)
    }
}
