//! The accepted connections over which this node answers messages.
//!
//! TCP acknowledges each message on a connection without traffic in the other direction with a packet of its
//! own. A reply over the connection of its request carries that acknowledgement instead.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;

use super::frame_writer::WriterSlot;
use crate::messages::Lane;

/// The connection over which a peer sends the messages of one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MessageOrigin {
    /// The result of `hash_address` for the address that the peer advertises.
    pub address_hash: u64,
    /// The lane.
    pub lane: Lane,
}

/// For each origin, the connection of the latest message that the handler has accepted.
#[derive(Default)]
pub(super) struct ReplyPaths(RwLock<HashMap<MessageOrigin, Arc<WriterSlot>>>);

impl ReplyPaths {
    pub fn record_message(&self, origin: MessageOrigin, slot: &Arc<WriterSlot>) {
        if !self.0.read().get(&origin).is_some_and(|known| Arc::ptr_eq(known, slot)) {
            let mut slots = self.0.write();
            // Only this map refers to the slot of a connection that has ended.
            slots.retain(|_, slot| Arc::strong_count(slot) > 1);
            slots.insert(origin, slot.clone());
        }
    }

    pub fn get_writer_slot(&self, origin: MessageOrigin) -> Option<Arc<WriterSlot>> {
        self.0.read().get(&origin).cloned()
    }
}
