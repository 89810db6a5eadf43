//! Routing, failover and streaming against mock gRPC servers.

mod failover;
mod mock;
mod proxy;
mod streaming;
