//! The commit in one round: a small payload is attached to its Raft entry, and gets its locations later.
//!
//! The entry is committed once three replicas have fsynced it with its payloads, so each has three
//! copies when the client is answered. The leader then commits the locations of many such payloads
//! with one entry. A payload that is overwritten before that never gets any.
//!
//! | Module | Job |
//! |---|---|
//! | `admission` | Decides which commits attach their payloads |
//! | `backlog` | Bounds the attached payloads of the shards that a node leads |
//! | `earlier_boots` | Keeps and finds the copies that a restarted holder does not list |
//! | `search` | Finds and reads copies by payload ID |
//! | `schedule` | Decides when a leader commits locations |
//! | `locator` | Collects and commits the locations of a led shard |
//! | `collection` | Reports the locations on one holder |
//! | `unreadable` | Commits the locations of payloads whose remaining copies are unreadable |
//! | `write_back` | Writes a missing copy on one holder |

mod admission;
mod backlog;
mod collection;
mod earlier_boots;
mod locator;
mod schedule;
mod search;
mod unreadable;
mod write_back;

use std::sync::Arc;

pub use admission::AttachmentReservation;
pub(crate) use backlog::NodeBacklog;
pub(crate) use earlier_boots::{EarlierPayloads, may_have_earlier_payloads};
pub use locator::{request_locations, run_locator};
pub(crate) use write_back::RunningWriteBacks;

use crate::store::PayloadStore;

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    collection::register_calls(store);
    earlier_boots::register_calls(store);
    search::register_calls(store);
    write_back::register_calls(store);
}
