//! The replicated state machine of a shard: a deterministic function over a private keyspace.
//!
//! The payload table of a group is ordered by the version that wrote each payload, so it is also
//! the version log from which a migration catches up. Objects refer to it by [`Slot`], and only
//! the payload table holds locations. A migration therefore never changes an object.
//!
//! Invariants that [`apply`] enforces:
//! - Versions and epochs come from one counter and are never reused.
//! - No change leaves a payload with fewer than three local copies on distinct nodes, unless it
//!   has an archive copy.
//! - A new reference to a segment needs a holder that has rejoined with the segment's boot and has
//!   not fenced it. A new reference to a pack needs the open attempt that wrote it. A fenced file
//!   without references is thus released for ever.
#![allow(unused_variables)]

mod command;
pub mod query;
mod record;

pub use command::*;
pub use record::*;
use tiermem_proto::{KeyRange, Membership};
use tiermem_storage::{Result, index::Transaction};

/// Writes the state of a new shard that owns `range`.
pub fn initialize(transaction: &mut Transaction<'_>, range: KeyRange) {
    todo!()
}

/// Applies one committed command. An error means that the index is damaged.
pub fn apply(
    transaction: &mut Transaction<'_>,
    membership: &Membership,
    command: Command,
) -> Result<Outcome> {
    todo!()
}
