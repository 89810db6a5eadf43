//! The protocols that the model checks, and the rules that a variant can remove.

/// When the locations of a payload enter the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    /// The entry names three granted extents. Other voters store the payload as substitutes.
    GrantedExtents,
    /// The entry names no location. A later entry names three copies that are already durable.
    DeferredLocations,
}

/// A rule that a variant removes. Those from `ExclusiveGrant` on apply only to granted extents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// No replica stores an uncommitted entry without its payload.
    PayloadWithEntry,
    /// An entry without its payload is stored atomically with a commit index that covers it.
    AtomicCommitIndex,
    /// A replica acknowledges an entry only after the fsync of all payloads up to that entry.
    AcknowledgementAfterPayload,
    /// A boot truncates from the first entry above the commit index whose payload is invalid.
    BootTruncation,
    /// Recovering voters store and acknowledge payloads.
    RecoveringSubstitute,
    /// An entry pins its payload until the flushed applied index passes it.
    EntryPin,
    /// A replica keeps a copy that no location names after it has applied the entry.
    SubstituteRetention,
    /// Repair asks all members for a payload by its ID.
    SearchByPayloadId,
    /// A holder grants an extent once, to one leader.
    ExclusiveGrant,
    /// The leader sends uncommitted entries also to voters that they do not name.
    Hedge,
    /// A substitute proposes a relocation to itself.
    SubstituteRelocation,
    /// A named holder that receives the entry without its payload reports the missing copy.
    MissingCopyReport,
    /// A commit that is proposed again without its payload names only durable copies.
    VerifiedReproposal,
    /// The acknowledgement of an entry does not count as evidence of a durable copy.
    SeparateCopyAcknowledgement,
    /// A substitute replaces a location that may be valid only after it verified the other two.
    VerifiedRelocation,
    /// A drain replaces a location that may be valid only after it verified the other two.
    VerifiedMove,
    /// A substitute deletes its copy of a live payload only after it verified three locations.
    VerifiedRelease,
    /// The obligation to report a missing copy survives a restart.
    DurableReport,
    /// The durable commit index does not pass an entry whose payload write is in flight.
    CommitIndexAfterPayload,
}
