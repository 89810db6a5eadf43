//! The encoding of a [`Command`] as an entry of the log.
//!
//! A commit is [`COMMIT_TAG`] and a *record*. Each of its operations and
//! payloads is a record too. A record has its required fields in a fixed order, then a tag byte and
//! a value for each optional field that differs from its default, and then [`END_TAG`]. Every other
//! entry is the positional encoding of its command.
//!
//! A record gains a field as an optional one, with a new tag and a default that means the old
//! behavior. An unknown tag is an error, because a replica that skipped the field would diverge.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::codec::{self, DecodeError};
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::{AgingTime, Error, GroupKey, Location, PayloadId, TtlTime};

use crate::{Command, Commit, Condition, NewPayload, ObjectKind, Operation, RequestKey, TrimBound};

/// The first byte of any other entry is the index of its variant of [`Command`], which is lower.
const COMMIT_TAG: u8 = 127;
const END_TAG: u8 = 0;

/// Fails if an entry of `version` cannot express `command`. A commit that follows its group to another
/// shard may meet a lower version than that for which it was prepared.
pub fn check_entry_version(command: &Command, version: ClusterVersion) -> Result<(), Error> {
    let Command::Commit(commit) = command else { return Ok(()) };
    if !version.supports(Feature::OBJECT_TTLS) && commit.has_object_ttls() {
        return Err(Error::unavailable(format!(
            "the commit has TTLs of objects, but its shard is still at cluster version {version}"
        )));
    }
    Ok(())
}

/// Encodes `command` for the log of a shard for which [`check_entry_version`] passes.
pub fn encode_entry(command: &Command) -> Vec<u8> {
    match command {
        Command::Commit(commit) => {
            let mut entry = Vec::with_capacity(estimate_entry_bytes(commit));
            entry.push(COMMIT_TAG);
            commit.encode_into(&mut entry);
            entry
        }
        _ => codec::encode(command),
    }
}

/// Decodes an entry of any version. The inline data of a tagged commit shares the buffer of `entry`.
pub fn decode_entry(entry: &Bytes) -> Result<Command, DecodeError> {
    match entry.split_first() {
        Some((&COMMIT_TAG, remaining)) => {
            Commit::decode_from(&mut Reader { entry, remaining }).map(Command::Commit)
        }
        _ => codec::decode(entry),
    }
}

/// A capacity that suffices for short names, so that no reallocation copies the inline data again.
fn estimate_entry_bytes(commit: &Commit) -> usize {
    let payloads = commit.operations.iter().flat_map(Operation::get_payloads);
    let payload_bytes = payloads.map(|payload| {
        32 * (1 + payload.locations.len()) + payload.inline_data.as_ref().map_or(0, Bytes::len)
    });
    128 + commit.group.as_bytes().len()
        + 64 * commit.operations.len()
        + payload_bytes.sum::<usize>()
}

struct Reader<'a> {
    entry: &'a Bytes,
    /// The suffix of `entry` that has not been decoded.
    remaining: &'a [u8],
}

impl Reader<'_> {
    fn read_tag(&mut self) -> Result<u8, DecodeError> {
        self.remaining.split_off_first().copied().ok_or(DecodeError::DeserializeUnexpectedEnd)
    }
}

/// A record, or the type of one of its fields.
trait EntryValue: Sized {
    fn encode_into(&self, entry: &mut Vec<u8>);
    fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError>;
}

/// Implements [`EntryValue`] for a struct as a record, or for an enum as a variant tag and a record.
/// The fields are listed as `{ required, ...; tag => optional, ... }`, and a missing one does not compile.
macro_rules! define_record {
    (struct $name:ident $fields:tt) => {
        impl EntryValue for $name {
            fn encode_into(&self, entry: &mut Vec<u8>) {
                let define_record!(@pattern [Self] $fields) = self;
                define_record!(@encode entry $fields);
            }

            fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                define_record!(@decode reader [Self] $fields)
            }
        }
    };
    (enum $name:ident { $($tag:literal => $variant:ident $fields:tt,)* }) => {
        impl EntryValue for $name {
            fn encode_into(&self, entry: &mut Vec<u8>) {
                match self {
                    $(define_record!(@pattern [Self::$variant] $fields) => {
                        entry.push($tag);
                        define_record!(@encode entry $fields);
                    })*
                }
            }

            fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                match reader.read_tag()? {
                    $($tag => define_record!(@decode reader [Self::$variant] $fields),)*
                    _ => Err(DecodeError::DeserializeBadEnum),
                }
            }
        }
    };
    (@pattern [$($path:tt)*] { $($required:ident),*; $($tag:literal => $optional:ident),* }) => {
        $($path)* { $($required,)* $($optional,)* }
    };
    (@encode $entry:ident { $($required:ident),*; $($tag:literal => $optional:ident),* }) => {
        $($required.encode_into($entry);)*
        $(if !codec::is_default($optional) {
            $entry.push($tag);
            $optional.encode_into($entry);
        })*
        $entry.push(END_TAG);
    };
    (@decode $reader:ident [$($path:tt)*] {
        $($required:ident),*; $($tag:literal => $optional:ident),*
    }) => {{
        $(let $required = EntryValue::decode_from($reader)?;)*
        let next_tag = &mut $reader.read_tag()?;
        $(let $optional = decode_optional_field($reader, $tag, next_tag)?;)*
        match *next_tag {
            END_TAG => Ok($($path)* { $($required,)* $($optional,)* }),
            _ => Err(DecodeError::DeserializeBadEncoding),
        }
    }};
}

// These lists are the stored format: append to them, and never reorder them or reuse a tag.
define_record!(struct Commit {
    request, group, map_version, time, due_time, ttl_start_time, operations;
    1 => digest, 2 => conditions, 3 => has_tags, 4 => is_import,
    5 => call_id, 6 => cancelled_calls, 7 => observed_version, 8 => disputed_time,
    9 => defers_ttls
});
define_record!(enum Operation {
    0 => DeleteGroup { ; },
    1 => DeleteRange { prefix, start, end; },
    2 => Delete { name; },
    3 => Put { name, kind, payloads; 1 => metadata, 2 => if_absent, 3 => document, 4 => ttl_us },
    4 => Append { name, record_sizes, payloads; 1 => initial_offset },
    5 => Trim { name, bound; },
    6 => SetTtl { name; 1 => ttl_us },
});
define_record!(struct NewPayload {
    id, size, checksum; 1 => locations, 2 => inline_data, 3 => uncompressed_size
});

/// Decodes a value and replaces `next_tag` if that equals `tag`. Otherwise the field has its default.
fn decode_optional_field<T: EntryValue + Default>(
    reader: &mut Reader<'_>,
    tag: u8,
    next_tag: &mut u8,
) -> Result<T, DecodeError> {
    if *next_tag != tag {
        return Ok(T::default());
    }
    let value = T::decode_from(reader)?;
    *next_tag = reader.read_tag()?;
    Ok(value)
}

/// Implements [`EntryValue`] with the positional encoding of [`codec`].
macro_rules! define_positional_values {
    ($($value:ty),*) => {$(
        impl EntryValue for $value {
            fn encode_into(&self, entry: &mut Vec<u8>) {
                codec::append_encoding(self, entry);
            }

            #[inline]
            fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
                let (value, remaining) = codec::decode_prefix(reader.remaining)?;
                reader.remaining = remaining;
                Ok(value)
            }
        }
    )*};
}

define_positional_values!(bool, u32, u64, usize, String, BTreeMap<String, String>);
define_positional_values!(AgingTime, TtlTime, GroupKey, PayloadId, Location, ContentDigest);
define_positional_values!(RequestKey, Condition, ObjectKind, TrimBound, crate::search::NewDocument);
define_positional_values!(Box<tiermem_proto::DisputedTime>);

impl EntryValue for Bytes {
    fn encode_into(&self, entry: &mut Vec<u8>) {
        self.len().encode_into(entry);
        entry.extend_from_slice(self);
    }

    fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let length = usize::decode_from(reader)?;
        let data = reader.remaining.split_off(..length);
        Ok(reader.entry.slice_ref(data.ok_or(DecodeError::DeserializeUnexpectedEnd)?))
    }
}

/// Only for an optional field, whose tag already shows that the value is `Some`.
impl<T: EntryValue> EntryValue for Option<T> {
    fn encode_into(&self, entry: &mut Vec<u8>) {
        self.as_ref().expect("a record omits an optional field that is None").encode_into(entry);
    }

    fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        T::decode_from(reader).map(Some)
    }
}

impl<T: EntryValue> EntryValue for Vec<T> {
    fn encode_into(&self, entry: &mut Vec<u8>) {
        self.len().encode_into(entry);
        self.iter().for_each(|element| element.encode_into(entry));
    }

    fn decode_from(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let element_count = usize::decode_from(reader)?;
        // The limit keeps a damaged `element_count` from causing a large allocation.
        let mut elements = Self::with_capacity(element_count.min(4096));
        for _ in 0..element_count {
            elements.push(T::decode_from(reader)?);
        }
        Ok(elements)
    }
}
