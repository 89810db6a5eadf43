//! Finds the connections over which voters are asked to confirm a read.

use std::sync::Arc;

use super::{REFRESH_INTERVAL, Router};
use crate::peer::Connection;
use crate::shard_map::Target;

impl Router {
    pub fn find_shard_id(&self, target: Target<'_>) -> Option<u32> {
        Some(self.state.read().map.find_shard(target)?.shard_id)
    }

    /// The connections to `node_ids`, if all are open. It opens the others in the background.
    pub fn get_connections(self: &Arc<Self>, node_ids: &[u32]) -> Option<Vec<Connection>> {
        let state = self.state.read();
        let get_connection = |node_id| {
            let peer = state.peers_by_node.get(node_id)?;
            let connection = peer.get_connection();
            if connection.is_none() {
                self.start_probe(peer, REFRESH_INTERVAL);
            }
            connection
        };
        let connections: Vec<_> = node_ids.iter().map(get_connection).collect();
        connections.into_iter().collect()
    }
}
