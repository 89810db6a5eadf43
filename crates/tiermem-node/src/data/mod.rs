//! The data path of a shard leader.

mod caller;
mod commit;
mod group;
mod listing;
mod name_ranges;
mod object_ttls;
mod overrides;
mod read;
mod relay;
mod subtask;
mod upload;
mod watch;
mod write;

pub use caller::Caller;
pub(crate) use commit::{PendingCommit, UnconfirmedCommits, confirm_commit};
pub(crate) use group::{explain, list_groups, list_namespaces, move_group, prefetch, stat};
pub(crate) use overrides::{get_overrides, set_overrides};
pub use read::DataStream;
pub(crate) use read::archive_fetch::ArchiveFetches;
pub use read::export::ExportStream;
pub(crate) use read::export::export_group;
pub(crate) use read::read_inline;
pub use read::read_small;
pub(crate) use read::read_stream;
pub use read::search::{PageWriter, SendToShard};
pub(crate) use read::search::{
    list_shard_cursors, register_calls as register_search_calls, search,
};
pub use read::unconfirmed::report_term;
pub use upload::CommitUpload;
pub(crate) use watch::{read_changes, wait_for_changes};
pub(crate) use write::delete_namespace;
