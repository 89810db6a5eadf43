//! The commands that read and write data.

mod explain;
mod group;
mod object;
mod output_file;
mod overrides;
mod prefetch;
mod search;
mod trace;
mod ttl;
mod wait;

pub use explain::ExplainArguments;
pub use group::{ListArguments, MoveArguments, RemoveArguments, StatArguments, delete_address};
pub use object::{GetArguments, PutArguments};
pub use overrides::OverrideArguments;
pub use prefetch::PrefetchArguments;
pub use search::SearchArguments;
pub use trace::{AppendArguments, TailArguments, TrimArguments};
pub use ttl::ExpireArguments;
pub use wait::WaitArguments;
