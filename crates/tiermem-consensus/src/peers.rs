//! What a replica knows about the current instance of another replica.

use std::collections::VecDeque;

use crate::RecoveryState;

/// The highest value that a peer reported, with its recovery state at that moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Report(Option<(RecoveryState, u64)>);

impl Report {
    pub fn raise(&mut self, recovery_state: RecoveryState, value: u64) {
        if self.0.is_none_or(|(_, known)| {
            value > known || value == known && recovery_state == RecoveryState::Active
        }) {
            self.0 = Some((recovery_state, value));
        }
    }

    pub fn get(self) -> Option<(RecoveryState, u64)> {
        self.0
    }
}

/// The attachments that a peer has been sent and has not acknowledged.
#[derive(Debug, Default)]
pub(crate) struct AttachmentsInFlight {
    /// The last index of each append, and the size of its attachments.
    appends: VecDeque<(u64, u64)>,
    total_bytes: u64,
}

impl AttachmentsInFlight {
    pub fn record_append(&mut self, last_index: u64, size_bytes: u64) {
        self.appends.push_back((last_index, size_bytes));
        self.total_bytes += size_bytes;
    }

    /// Forgets the appends up to `acknowledged_index`, and returns the size of the others.
    pub fn acknowledge_appends(&mut self, acknowledged_index: u64) -> u64 {
        while let Some((_, size_bytes)) = self.appends.pop_front_if(|a| a.0 <= acknowledged_index) {
            self.total_bytes -= size_bytes;
        }
        self.total_bytes
    }
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub instance: u64,
    pub recovery_state: RecoveryState,
    pub first_contact_tick: u64,
    /// The tick of its latest response. Other messages do not show that it receives anything.
    pub last_response_tick: Option<u64>,
    /// While it lacks entries of this leader: its acknowledged index, and the tick since which it has it.
    pub stall_start: Option<(u64, u64)>,
    /// The tick of its latest heartbeat response in this term.
    pub heartbeat_tick: Report,
    /// The fsynced log index that it acknowledged in this term, before any clamping.
    pub acknowledged: Report,
    /// The latest read round that it confirmed in this term.
    pub read_round: Report,
    /// 1 if it granted its vote in the running election.
    pub vote: Report,
    pub attachments: AttachmentsInFlight,
    /// The index of the latest `Rejoin` entry that this leader has proposed for it in this term.
    pub rejoin_index: u64,
    /// While it lacks more entries than the log retains: the size in bytes up to which they stay.
    pub max_backlog_bytes: Option<u64>,
}

impl Peer {
    pub fn new(instance: u64, tick: u64) -> Self {
        Self {
            instance,
            recovery_state: RecoveryState::Empty,
            first_contact_tick: tick,
            last_response_tick: None,
            stall_start: None,
            heartbeat_tick: Report::default(),
            acknowledged: Report::default(),
            read_round: Report::default(),
            vote: Report::default(),
            attachments: AttachmentsInFlight::default(),
            rejoin_index: 0,
            max_backlog_bytes: None,
        }
    }

    /// Forgets what belongs to an earlier term or role.
    pub fn reset_reports(&mut self) {
        (self.attachments, self.rejoin_index, self.stall_start) = Default::default();
        (self.acknowledged, self.heartbeat_tick, self.read_round, self.vote) = Default::default();
    }
}
