//! One Raft replica with the restart rule, as a synchronous state machine on raft-rs.
//!
//! A node cannot tell whether its disk was rolled back, so every replica starts as
//! [`RecoveryState::Recovering`]. It becomes active once it has fsynced and applied its own
//! committed `Rejoin` entry. A quorum is three active voters, or else all voters that are not
//! declared lost (see [`quorum`]). raft-rs counts every voter, so [`Replica`] decides what raft-rs
//! gets to see:
//!
//! - Votes are withheld until they form a quorum, and a vote must raise the voter's term.
//! - An acknowledgement that needs the second form of quorum is clamped to the quorum's index.
//! - Reads are confirmed by heartbeats, which the same quorum function counts, or by [`TermState`].
//! - While two voters are absent, the other three are a *core*, of which a quorum needs two active ones.
//! - A candidate or a leader that lacks the entry of the commit floor is ignored, and has no quorum.
//! - Each replica object has a random instance number. Progress and replies belong to one
//!   instance, so nothing that an earlier boot said or asked is attributed to a later one.
//!
//! The driver calls the input methods, then [`Replica::poll`], and performs the [`Output`].

mod configuration;
mod memory_log;
mod message;
mod peers;
pub mod quorum;
mod replica;
#[cfg(test)]
mod scripts;
mod state;

pub use message::{Envelope, RecoveryState};
pub use raft::eraftpb::Entry;
pub use replica::{
    AttachmentWrite, CommittedCommand, EarlyCommand, IDLE_TICK_DIVISOR, LeaderState, LogUpdate,
    MAX_WAIT_TICKS, Output, Proposal, ReadId, Replica, ReplicaOptions, TICK_INTERVAL, TermState,
    has_attachment,
};
pub use state::{AppliedState, Tombstone};
pub use tiermem_proto::VOTER_COUNT;
