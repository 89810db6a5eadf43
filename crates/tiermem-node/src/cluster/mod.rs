//! Membership of this node in its cluster.

mod address_exchange;
mod admin;
mod attachment_reports;
mod changes;
mod control_leader;
mod damage_reports;
mod declarations;
mod endpoints;
mod foreign_directory;
mod heartbeat;
mod join;
mod peer_ports;
mod policy;
mod prepared_losses;
mod refresh;
mod seeds;
mod shutdown;
mod stored_files;
mod tenant_deletion;
mod unknown_nodes;
mod versions;

use std::sync::Arc;

use tiermem_member::NodeOptions;

use crate::node::Node;

pub(crate) use address_exchange::create_sender_error;
pub(crate) use admin::{drain, plan_stop, set_time_scale};
pub use changes::convert_to_unknown_outcome;
pub(crate) use control_leader::FailureDetector;
pub(crate) use declarations::{RunningDeclarations, collect_replica_reports, declare_lost};
pub(crate) use endpoints::hide_foreign_endpoints;
pub(crate) use heartbeat::Heartbeat;
pub(crate) use heartbeat::PeerContact;
pub(crate) use join::{
    ADMISSION_TIMEOUT, Describe, Description, create_membership_error, describe_founders,
};
pub(crate) use peer_ports::PeerPortChecks;
pub(crate) use policy::PolicyVotes;
pub use refresh::refresh_map;
pub use stored_files::can_catch_up;
pub(crate) use stored_files::can_catch_up_with_cores;
pub use versions::check_peer_versions;

/// Serves the membership calls of other nodes, and starts the tasks that follow the control group.
pub(crate) fn start(node: &Arc<Node>, options: &NodeOptions) {
    declarations::register_calls(node);
    policy::register_calls(node);
    refresh::register_calls(node);
    tenant_deletion::register_calls(node);
    versions::register_calls(node);
    heartbeat::start(node);
    prepared_losses::start(node);
    foreign_directory::start(node);
    let (tasks, NodeOptions { seed_addresses, stored_addresses, .. }) =
        (&node.member.tasks, options.clone());
    tasks.spawn(policy::run(node.clone()));
    tasks.spawn(control_leader::run(node.clone()));
    tasks.spawn(tenant_deletion::resume_tenant_deletions(node.clone()));
    tasks.spawn(address_exchange::run_address_exchanges(
        node.clone(),
        seed_addresses,
        stored_addresses,
    ));
    tasks.spawn(unknown_nodes::run_sender_checks(node.clone()));
    tasks.spawn(versions::run_activations(node.clone()));
}
