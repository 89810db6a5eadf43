//! Planted bugs and failpoints, with which the simulation proves that its checks can fail.
//!
//! Both are per thread, and exist only in builds with debug assertions. In a release build,
//! [`is_planted`] is the constant `false` and [`reach_failpoint`] is empty.

use crate::NodeId;

/// A defect that the checks must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A commit is acknowledged with two payload copies.
    TwoCopies,
    /// Segment writes are not synced.
    SkippedFsync,
    /// A cutover is applied without the epoch check.
    UncheckedEpoch,
    /// The old copies are deleted before the cutover has committed.
    EarlyRelease,
    /// A leader reads without confirming its leadership.
    UnconfirmedRead,
    /// DRAM copies are keyed by the name of the object.
    DramKeyedByName,
    /// A replica counts as active right after a restart.
    VoteAfterRestart,
    /// A retry is applied again.
    NoDeduplication,
}

/// Receives the node and the name of each failpoint that is reached.
pub type FailpointHandler = Box<dyn Fn(NodeId, &'static str)>;

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
    static HANDLER: std::cell::RefCell<Option<FailpointHandler>> =
        const { std::cell::RefCell::new(None) };
}

/// Whether this build has planted bugs and failpoints.
pub const IS_AVAILABLE: bool = cfg!(debug_assertions);

/// Plants `bug`, or none, on this thread.
#[allow(unused_variables)]
pub fn plant(bug: Option<Bug>) {
    #[cfg(debug_assertions)]
    PLANTED.set(bug);
}

/// Whether `bug` is planted on this thread.
#[inline]
#[allow(unused_variables)]
pub fn is_planted(bug: Bug) -> bool {
    #[cfg(debug_assertions)]
    return PLANTED.get() == Some(bug);
    #[cfg(not(debug_assertions))]
    false
}

/// Replaces the failpoint handler of this thread.
#[allow(unused_variables)]
pub fn set_failpoint_handler(handler: Option<FailpointHandler>) {
    #[cfg(debug_assertions)]
    HANDLER.set(handler);
}

/// Marks a step of a protocol at which a test may crash `node`.
#[inline]
#[allow(unused_variables)]
pub fn reach_failpoint(node: NodeId, name: &'static str) {
    #[cfg(debug_assertions)]
    HANDLER.with_borrow(|handler| handler.iter().for_each(|handler| handler(node, name)));
}
