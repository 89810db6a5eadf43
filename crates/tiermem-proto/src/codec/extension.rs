//! A self-describing last field, through which a positionally encoded type gains fields.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

const DEFAULT_TAG: u8 = 0;
const MESSAGE_PACK_TAG: u8 = 1;

/// The last field of an encoded type. `T` is a struct with `#[serde(default)]`.
///
/// The default value is one zero byte, and the end of the input also decodes as the default. Any
/// other value is the byte 1, a length, and MessagePack with field names. A reader skips unknown
/// fields. The structs and enum variants inside `T` are stored by name too, so renaming a field or
/// a variant changes the format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Extension<T>(pub T);

/// Whether `value` is the default. `#[serde(skip_serializing_if = "is_default")]` on a field of an
/// extension omits its name and its value.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl<T> From<T> for Extension<T> {
    fn from(fields: T) -> Self {
        Self(fields)
    }
}

impl<T> Deref for Extension<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Extension<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Default + PartialEq + Serialize> Serialize for Extension<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if is_default(&self.0) {
            return (DEFAULT_TAG,).serialize(serializer);
        }
        let fields = rmp_serde::to_vec_named(&self.0).map_err(ser::Error::custom)?;
        (MESSAGE_PACK_TAG, Bytes::from(fields)).serialize(serializer)
    }
}

impl<'de, T: Default + DeserializeOwned> Deserialize<'de> for Extension<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, ExtensionVisitor(PhantomData)).map(Self)
    }
}

struct ExtensionVisitor<T>(PhantomData<T>);

impl<'de, T: Default + DeserializeOwned> Visitor<'de> for ExtensionVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an extension tag of 0, or a tag of 1 and MessagePack bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<T, A::Error> {
        // In postcard, reading one byte fails only at the end of the input, which is where a record
        // from before the extension ends.
        match elements.next_element::<u8>().unwrap_or_default() {
            None | Some(DEFAULT_TAG) => Ok(T::default()),
            Some(MESSAGE_PACK_TAG) => {
                let fields: Option<&[u8]> = elements.next_element()?;
                let fields = fields.ok_or_else(|| de::Error::invalid_length(1, &self))?;
                rmp_serde::from_slice(fields).map_err(de::Error::custom)
            }
            Some(tag) => Err(de::Error::invalid_value(de::Unexpected::Unsigned(tag.into()), &self)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct OldFields {
        count: u64,
    }

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct NewFields {
        names: Vec<String>,
        nested: Extension<OldFields>,
        count: u64,
    }

    #[test]
    fn default_is_one_byte_or_absent() {
        let record = (7u8, Extension::<NewFields>::default());
        assert_eq!(encode(&record), [7, 0]);
        assert_eq!(decode(&[7, 0]).as_ref(), Ok(&record));
        assert_eq!(decode(&[7]), Ok(record));
    }

    #[test]
    fn unknown_fields_are_skipped_and_missing_fields_are_default() {
        let nested = Extension(OldFields { count: 1 });
        let new = (Extension(NewFields { names: vec!["a".into()], nested, count: 5 }), 9u8);
        let old = (Extension(OldFields { count: 5 }), 9u8);
        assert_eq!(decode(&encode(&new)).as_ref(), Ok(&new));
        assert_eq!(decode(&encode(&new)).as_ref(), Ok(&old));
        let expected = (Extension(NewFields { count: 5, ..NewFields::default() }), 9u8);
        assert_eq!(decode(&encode(&old)).as_ref(), Ok(&expected));
        assert_eq!(decode(&encode(&expected)), Ok(expected));
    }

    #[test]
    fn truncated_fields_and_unknown_tag_are_errors() {
        let encoded = encode(&Extension(OldFields { count: 5 }));
        for length in 1..encoded.len() {
            assert!(decode::<Extension<OldFields>>(&encoded[..length]).is_err());
        }
        assert!(decode::<Extension<OldFields>>(&[2, 0]).is_err());
    }
}
