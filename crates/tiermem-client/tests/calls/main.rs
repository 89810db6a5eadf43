//! Routing, failover and streaming against mock gRPC servers.

mod degraded_nodes;
mod erasure;
mod failover;
mod first_read;
mod identity;
mod late_commits;
mod mock;
mod proxy;
mod requirements;
mod streaming;
mod wrong_node;
