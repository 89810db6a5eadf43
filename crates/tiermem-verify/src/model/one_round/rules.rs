//! The rules that a run can remove.

/// One rule of the commit in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// An entry travels without its payload only once it is committed.
    PayloadWithEntry,
    /// Such an entry is stored atomically with a commit index that covers it.
    AtomicCommitIndex,
    /// An entry is acknowledged only after its payload is durable.
    AcknowledgementAfterPayload,
    /// A boot appends the entries that only a segment has to the log.
    EntryRecovery,
    /// A boot truncates an entry above the commit index whose payload is missing.
    BootTruncation,
    /// A late entry also goes to the lazy voters, with its payload.
    Hedge,
    /// Recovering voters store and acknowledge payloads.
    RecoveringHolder,
    /// A copy is kept until the payload has its locations, or is deleted.
    PinUntilLocated,
    /// A copy is kept until the log has a commit index that covers its entry.
    PinUntilLogged,
    /// A leader without a copy asks all members by payload ID.
    SearchByPayloadId,
    /// A voter whose segment write fails stores the payload in its log.
    LogFallback,
    /// A replica installs no snapshot while only its log has a payload.
    LogCopyRetention,
    /// A joint configuration ends only after the earlier payloads have their locations.
    LocateBeforeRemoval,
    /// A shard splits only while all payloads have their locations.
    LocateBeforeSplit,
    /// An erasure pass waits for the running segment writes of attached payloads.
    ErasureAfterWrites,
    /// A node that boots from an older disk is recovering, as after any other boot.
    RecoveryAfterRollback,
    /// A voter refuses the appends of a deposed leader once it has stored a later term.
    TermCheck,
}
