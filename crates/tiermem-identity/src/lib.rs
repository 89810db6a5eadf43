//! Decides which nodes and which archive claims belong to a cluster, and which to a copy of it.
//!
//! A copy of the data directories has the cluster ID, the node IDs and the packs of its original. This
//! crate has the rules that keep the two apart. It does no I/O, reads no clock and draws no random number.
//!
//! | State | Scope | Decides |
//! |---|---|---|
//! | [`ArchiveOwnership`] | Replicated in the cluster map | Whether the cluster is a copy, and whether it may delete packs |
//! | [`BootIdentity`] | One boot of a node | Which peers and addresses it accepts, and when its data shards may run |
//! | [`FingerprintComparison`] | The control leader | Whether all nodes have restarted, and whether they run on copies |
//! | [`ClaimPlanner`], [`ClaimChallenge`] | The control leader | Which claims to write, adopt and delete |
//!
//! The drivers are `tiermem_member::DirectoryHistory` and `tiermem_ownership`.

mod boot;
mod claims;
mod directory;
mod dropped_claims;
mod fingerprints;
mod lineage;
mod ownership;
mod retired_claims;
mod starts;

pub use boot::{
    BootIdentity, CopyStatus, FlushPlan, Registration, SeedVotes, SenderVerdict, StoredIdentity,
};
pub use claims::{ClaimClasses, ClaimListing, ClaimPlanner, ForgetRefusal};
pub use directory::DirectoryIdentity;
pub use dropped_claims::{AcceptedLoss, ChallengeVerdict, ClaimChallenge, ClaimOrigin};
pub use fingerprints::{ComparisonPlan, Fingerprint, FingerprintComparison};
pub use lineage::{HistoryPosition, Lineage, NodeHistory};
pub use ownership::{ArchiveOwnership, OwnershipCommand, OwnershipExtension};
pub use retired_claims::RetiredClaims;
pub use starts::{StartHistory, StartPosition, StartReport};
