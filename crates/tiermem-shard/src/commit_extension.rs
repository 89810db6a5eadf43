//! The fields that a commit has gained since format 3.

use serde::{Deserialize, Serialize};

/// Stored in an [`Extension`](tiermem_proto::codec::Extension). The default of each field must
/// mean the behavior of format 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CommitExtension {}
