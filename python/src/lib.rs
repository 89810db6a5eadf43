//! The native module `tiermem._native`: a thin binding of the Rust client.
//!
//! Arguments and results are tuples. The Python sources check the former and wrap the latter, and
//! `_native.pyi` documents both. Tokio threads never acquire the GIL, so they cannot block the
//! interpreter or crash it at exit.

mod call;
mod client;
mod convert;
mod process;
mod search;
mod transfer;
mod watch;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::call::{Call, CompletionQueue};
    #[pymodule_export]
    use crate::client::{Client, prepare_fork};
    #[pymodule_export]
    use crate::transfer::{Download, Upload};
    #[pymodule_export]
    use crate::watch::{Appender, Follower};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
