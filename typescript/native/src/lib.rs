//! The addon `tiermem.node`: a thin binding of the Rust client.
//!
//! `src/native.ts` declares its types. The TypeScript sources check all arguments first, so each
//! number that arrives here is a non-negative integer.

mod arguments;
mod call;
mod client;
mod results;
mod transfer;
pub mod validation;
mod watch;
