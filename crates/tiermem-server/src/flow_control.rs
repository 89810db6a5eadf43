//! Limits the connections and the memory that slow clients hold, for gRPC and HTTP alike.

pub(crate) mod client_socket;
pub(crate) mod connections;
pub(crate) mod response_body;
pub(crate) mod stall;
