//! The data path of a shard leader.

mod caller;
mod commit;
mod copy_batch;
mod fetch;
mod group;
mod load;
mod overrides;
mod payloads;
mod pins;
mod read;
mod relay;
mod replicate;
mod upload;

pub use caller::Caller;
pub(crate) use commit::delete_namespace;
pub(crate) use copy_batch::CopyBatches;
pub(crate) use group::{
    create_absent_group_error, describe_group, explain, list_groups, list_namespaces, move_group,
    prefetch, stat,
};
pub(crate) use load::LoadLimiter;
pub(crate) use overrides::{get_overrides, set_overrides};
pub(crate) use payloads::{is_cacheable, is_only_in_archive, split_by_size};
pub(crate) use pins::{HOLD_PERIOD, PackPins, Pin};
pub use read::DataStream;
pub use read::export::ExportStream;
pub(crate) use read::export::export_group;
pub(crate) use read::{read_inline, read_small, read_stream};
pub use upload::CommitUpload;

use std::time::Duration;

use tiermem_storage::scheduler::Priority;

/// The timeout of a peer call that moves `bytes` of payloads.
fn compute_transfer_timeout(bytes: u64, priority: Priority) -> Duration {
    let base = Duration::from_secs(if priority == Priority::Foreground { 5 } else { 30 });
    base + Duration::from_micros(bytes)
}

/// The time after which a transfer of `bytes` is also tried elsewhere: `base` plus 10 ms a MB.
fn compute_hedge_delay(base: Duration, bytes: u64) -> Duration {
    base + Duration::from_micros(bytes / 100)
}
