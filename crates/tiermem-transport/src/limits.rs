//! Divides the file descriptors among the ports of a node.

use tiermem_security::get_descriptor_limit;

/// The descriptors that clients never get, for files, peers, forwarding and the archive.
const MAX_RESERVED_COUNT: usize = 16_384;
/// Bounds the memory of idle connections under a very high descriptor limit.
pub const MAX_CLIENT_COUNT: usize = 65_536;

/// The most connections on each port.
pub struct ConnectionLimits {
    /// On the gRPC port.
    pub client_count: usize,
    /// On the peer port.
    pub peer_count: usize,
    /// On the HTTP port. It also gets the descriptors that the gRPC port leaves.
    pub http_count: usize,
}

/// Derives the limits from the descriptor limit of this process.
pub fn compute_connection_limits() -> ConnectionLimits {
    let descriptor_limit = get_descriptor_limit();
    let reserved_count = (descriptor_limit / 4 * 3).min(MAX_RESERVED_COUNT);
    let client_count = (descriptor_limit - reserved_count).min(MAX_CLIENT_COUNT);
    let spare_count = descriptor_limit - reserved_count - client_count;
    ConnectionLimits {
        client_count,
        peer_count: reserved_count / 4,
        http_count: (reserved_count / 16 + spare_count).min(MAX_CLIENT_COUNT),
    }
}
