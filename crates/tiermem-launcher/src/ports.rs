//! Port assignment. Each node owns a block of four ports: gRPC, peers, HTTP, and in the first
//! block the archive service.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

use crate::error::{LaunchError, Result};

const BLOCK_LENGTH: u16 = 4;
pub(crate) const PEER_OFFSET: u16 = 1;
pub(crate) const HTTP_OFFSET: u16 = 2;
pub(crate) const ARCHIVE_OFFSET: u16 = 3;
/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const RANDOM_BLOCKS: std::ops::Range<u16> = 10_000 / BLOCK_LENGTH..30_000 / BLOCK_LENGTH;
const MAX_ATTEMPT_COUNT: usize = 1000;

pub(crate) fn format_address(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

fn bind_port(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

/// Returns the first port of the block with `index` above `base_port`.
pub(crate) fn get_block(base_port: u16, index: usize) -> Result<u16> {
    let length = usize::from(BLOCK_LENGTH);
    let last_port = usize::from(base_port) + length * (index + 1) - 1;
    match u16::try_from(last_port) {
        Ok(last_port) if base_port != 0 => Ok(last_port - (BLOCK_LENGTH - 1)),
        _ => Err(LaunchError::InvalidOptions(format!(
            "the base port is {base_port}, but the ports {base_port} to {last_port} must lie \
             between 1 and 65535"
        ))),
    }
}

/// Returns `first_port`, unless a node could not bind its ports in that block.
pub(crate) fn require_free_block(first_port: u16) -> Result<u16> {
    match (first_port..=first_port + HTTP_OFFSET).find(|port| bind_port(*port).is_none()) {
        Some(port) => Err(LaunchError::InvalidOptions(format!(
            "a new node needs {}, which is in use",
            format_address(port)
        ))),
        None => Ok(first_port),
    }
}

/// While the returned UDP socket holds `first_port`, no other launcher selects that block, even if its
/// node is stopped. `None` if another launcher has reserved it.
pub(crate) fn reserve_block(first_port: u16) -> Option<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port)).ok()
}

/// Finds and reserves a free block.
pub(crate) fn reserve_random_block() -> Result<(u16, UdpSocket)> {
    let try_block = |_| {
        let port = rand::random_range(RANDOM_BLOCKS) * BLOCK_LENGTH;
        let reservation = reserve_block(port)?;
        let is_free = |offset| bind_port(port + offset).is_some();
        (0..BLOCK_LENGTH).all(is_free).then_some((port, reservation))
    };
    (0..MAX_ATTEMPT_COUNT).find_map(try_block).ok_or_else(|| {
        LaunchError::InvalidOptions(format!("found no free ports in {MAX_ATTEMPT_COUNT} attempts"))
    })
}
