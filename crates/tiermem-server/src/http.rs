//! The HTTP port, and the HTTP and JSON transport of the `DataService` below `/v1/`. Invariants:
//! - A request is authenticated before its body is read, and no web page can make one.
//! - No response can be rendered as a page or run as a script.
//! - A field, query parameter, precondition or digest that the node does not support is refused, never ignored.
//! - The OpenAPI document is generated from the routes and types that serve the requests.

mod call;
mod commit;
pub(crate) mod digest;
mod error;
mod groups;
mod json;
pub(crate) mod listener;
mod objects;
mod openapi;
mod placement;
mod preconditions;
mod read;
mod request_body;
mod routes;
mod search;
mod tokens;
mod types;
mod watch;
