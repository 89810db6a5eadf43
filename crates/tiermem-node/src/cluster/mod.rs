//! Membership of this node in its cluster.

mod activity;
mod addresses;
mod admin;
mod admission;
mod control_leader;
mod heartbeat;
mod history;
mod policy;
mod refresh;
mod shutdown;
mod tenant_deletion;
mod versions;
mod view;

pub(crate) use activity::Activity;
pub(crate) use addresses::{AddressReport, Sender, answer_address_exchange, create_sender_error};
pub(crate) use admin::{declare_lost, drain, set_time_scale, submit, submit_and_broadcast};
pub(crate) use control_leader::FailureDetector;
pub(crate) use heartbeat::{answer_heartbeat, start};
pub(crate) use history::DirectoryHistory;
pub(crate) use policy::PolicyState;
pub(crate) use refresh::{read_current_map, refresh_map};
pub(crate) use tenant_deletion::resume_tenant_deletions;
pub(crate) use versions::{VersionReport, report_versions};
pub(crate) use view::{ClusterRecord, ClusterView};
