//! What a replica knows about the current instance of another replica.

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

#[derive(Debug)]
pub(crate) struct Peer {
    pub instance: u64,
    pub recovery_state: RecoveryState,
    pub first_contact_tick: u64,
    pub last_contact_tick: u64,
    /// The tick of its latest heartbeat response in this term.
    pub heartbeat_tick: Report,
    /// The fsynced log index that it acknowledged in this term, before any clamping.
    pub acknowledged: Report,
    /// The latest read round that it confirmed in this term.
    pub read_round: Report,
    /// 1 if it granted its vote in the running election.
    pub vote: Report,
}

impl Peer {
    pub fn new(instance: u64, tick: u64) -> Self {
        Self {
            instance,
            recovery_state: RecoveryState::Empty,
            first_contact_tick: tick,
            last_contact_tick: tick,
            heartbeat_tick: Report::default(),
            acknowledged: Report::default(),
            read_round: Report::default(),
            vote: Report::default(),
        }
    }

    /// Forgets what belongs to an earlier term or role.
    pub fn reset_reports(&mut self) {
        (self.acknowledged, self.heartbeat_tick, self.read_round, self.vote) = Default::default();
    }
}
