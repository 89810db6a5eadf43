//! The admission control of a node: it decides when work may use the CPU, the disk, memory or the
//! archive. `journal/design/admission.md` has the reasons and the measurements.
//!
//! | Module | Job |
//! |---|---|
//! | `resource` | The table of resources and their limits |
//! | `queue` | The fair queue of one resource, without I/O or a clock |
//! | `throttle` | Lowers a capacity while its work delays small calls, without I/O or a clock |
//! | `backlog` | Finds the tenants that send more small calls than the node serves, without I/O or a clock |
//! | `controller` | Connects the queues with the throttles, without I/O or a clock |
//! | `driver` | Futures and permits, on Tokio time |
//! | `deadline` | The deadline of the current call |
//! | `archive_wait` | Notices that admitted work has begun to wait for the archive |
//! | `task_group` | The tasks of a connection, which are charged to one tenant |
//! | `usage` | The counters of a tenant, to which its connections are charged |
//! | `stages` | The stage times of the current call |
//!
//! Invariant: a permit of [`Resource::Bulk`] is never held, or waited for, by a future whose polling
//! depends on a client. A client that stops reading would otherwise stall the streams of all tenants.

mod archive_wait;
mod backlog;
mod controller;
mod deadline;
mod driver;
mod queue;
mod rejection;
mod resource;
mod stages;
mod task_group;
mod throttle;
mod usage;

pub use archive_wait::{record_archive_wait, run_until_archive_wait};
pub use deadline::{get_deadline, run_with_deadline};
pub use driver::{Admission, Permit};
pub use queue::{FlowId, QueueStatus};
pub use rejection::{Rejection, RejectionReason};
pub use resource::{
    BULK_STEP_BYTES, Resource, SEARCH_STEP_COST, SMALL_CALL_BYTES, compute_call_cost,
    compute_connection_capacity,
};
pub use stages::{Stage, StageTimer, StageTimes, begin_stage};
pub use task_group::{TaskGroup, record_usage, select_usage_account};
pub use throttle::CallKind;
pub use usage::{UsageAccount, UsageKind};
