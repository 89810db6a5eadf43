//! The admission control of a node: it decides when work may use the CPU, the disk, memory or the
//! archive. `journal/design/admission.md` has the reasons and the measurements.
//!
//! | Module | Job |
//! |---|---|
//! | `resource` | The table of resources and their limits |
//! | `queue` | The fair queue of one resource, without I/O or a clock |
//! | `throttle` | Lowers a capacity while its work delays small calls, without I/O or a clock |
//! | `controller` | Connects the queues with the throttle, without I/O or a clock |
//! | `driver` | Futures and permits, on Tokio time |
//! | `deadline` | The deadline of the current call |
//!
//! Invariant: a permit of [`Resource::Bulk`] is never held, or waited for, by a future whose polling
//! depends on a client. A client that stops reading would otherwise stall the streams of all tenants.

mod controller;
mod deadline;
mod driver;
mod queue;
mod rejection;
mod resource;
mod throttle;

pub use deadline::{get_deadline, run_with_deadline};
pub use driver::{Admission, Permit};
pub use queue::{FlowId, QueueStatus};
pub use rejection::{Rejection, RejectionReason};
pub use resource::{BULK_STEP_BYTES, Resource, SMALL_CALL_BYTES, compute_call_cost};
pub use throttle::CallKind;
