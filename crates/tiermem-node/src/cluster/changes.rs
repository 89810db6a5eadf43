//! Commits the changes that operators make to the cluster map.

use futures::future::join_all;
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::{AccessCommand, ClusterMap, Command, NodeState, Revocation};
use tiermem_proto::{Error, ErrorKind, Result, api};
use tiermem_replica::{broadcast_map, submit, submit_with_permit};

use crate::node::Node;
use crate::service::NodeService;

const MAX_ISSUE_TIME_LEAD_US: u64 = 60_000_000;

/// Replaces `Unavailable`, which means "not applied", in the result of a call that may have reached
/// a leader or may have been committed.
pub fn convert_to_unknown_outcome(error: Error) -> Error {
    match error.kind() {
        ErrorKind::Unavailable | ErrorKind::NotLeader => {
            Error::new(ErrorKind::OutcomeUnknown, error.message)
        }
        _ => error,
    }
}

/// Refuses an `id` from the future, which would stay in the request log and could raise its floor.
fn check_issue_time(node: &Node, id: api::RequestId) -> Result<()> {
    let Ok(bounds) = node.member.clock.estimate_bounds() else { return Ok(()) };
    let map = node.member.get_map();
    let now_us =
        map.convert_to_request_time(bounds.latest_us).max(map.extension.request_log.floor_us);
    if id.issue_time_us.saturating_sub(now_us) <= MAX_ISSUE_TIME_LEAD_US {
        return Ok(());
    }
    let message =
        format!("issue_time_us={} is ahead of cluster_time_us={now_us}", id.issue_time_us);
    let mut error = Error::invalid_argument(message);
    error.detail.cluster_time_us = now_us;
    Err(error)
}

/// Applies `command` at most once for `request_id`. Returns a map with it that the reachable nodes have.
pub(super) async fn submit_change(
    node: &Node,
    command: Command,
    request_id: Option<api::RequestId>,
) -> Result<ClusterMap> {
    submit_change_with_permit(node, command, request_id, ()).await
}

async fn submit_change_with_permit(
    node: &Node,
    command: Command,
    request_id: Option<api::RequestId>,
    permit: impl Send,
) -> Result<ClusterMap> {
    let command = match request_id {
        Some(id) => {
            check_issue_time(node, id)?;
            Command::ApplyOnce(id.into(), Box::new(command))
        }
        None => command,
    };
    submit_with_permit(&node.replicas, command, permit).await.map_err(|mut error| {
        // The client issues its next ID at this time. At the floor, it would expire with the next change.
        if error.kind() == ErrorKind::RequestExpired
            && let Ok(bounds) = node.member.clock.estimate_bounds()
        {
            let now_us = node.member.get_map().convert_to_request_time(bounds.earliest_us);
            error.detail.cluster_time_us = error.detail.cluster_time_us.max(now_us);
        }
        error
    })
}

impl NodeService {
    /// Changes a tenant or a token, and returns a map with the change once the reachable nodes have it.
    pub async fn change_access(&self, command: AccessCommand) -> Result<ClusterMap> {
        self.change_access_once(command, None).await
    }

    /// As [`Self::change_access`], without an effect if `request_id` has been applied.
    pub async fn change_access_once(
        &self,
        command: AccessCommand,
        request_id: Option<api::RequestId>,
    ) -> Result<ClusterMap> {
        self.change_access_with_permit(command, request_id, ()).await
    }

    /// As [`Self::change_access_once`]. It drops `permit` once most nodes have the change.
    pub async fn change_access_with_permit(
        &self,
        command: AccessCommand,
        request_id: Option<api::RequestId>,
        permit: impl Send,
    ) -> Result<ClusterMap> {
        let node = self.get_node()?;
        submit_change_with_permit(node, Command::Access(command), request_id, permit).await
    }

    /// Returns once the reachable nodes have `map`.
    pub async fn broadcast_map(&self, map: &ClusterMap) -> Result<()> {
        broadcast_map(&self.get_node()?.replicas, map).await.map(drop)
    }

    /// Revokes the token `id`, and returns the names of the nodes that have not confirmed it. It fails
    /// if those nodes may serve a shard on their own.
    pub async fn revoke_token(&self, id: u64) -> Result<Vec<String>> {
        let command = Command::Access(AccessCommand::RevokeToken(id));
        self.submit_revocation(command, &format!("token {id}"), ()).await
    }

    /// As [`Self::revoke_token`], for signed tokens. It drops `permit` once the control group has the change.
    pub async fn revoke_signed_tokens(
        &self,
        revocation: Revocation,
        permit: impl Send,
    ) -> Result<Vec<String>> {
        let command = Command::RevokeSignedTokens(revocation);
        self.submit_revocation(command, "each signed token of the namespace", permit).await
    }

    async fn submit_revocation(
        &self,
        command: Command,
        subject: &str,
        permit: impl Send,
    ) -> Result<Vec<String>> {
        let replicas = &self.get_node()?.replicas;
        let map = submit(replicas, command).await?;
        drop(permit);
        let reached = broadcast_map(replicas, &map).await?;
        let unreached = map.nodes.iter().filter(|(id, node)| {
            !reached.contains(id) && !matches!(node.state, NodeState::Lost { .. })
        });
        let names = Vec::from_iter(unreached.map(|(_, node)| node.info.name.clone()));
        if names.len() > MAX_MISSING_VOTERS {
            let shards = Vec::from_iter(map.data_shards().map(|(id, _)| id));
            // This entry has no effect, but needs a reachable leader with a quorum.
            let probe =
                |id| replicas.propose(id, tiermem_shard::Command::CloseAttempts(Vec::new()));
            let replies = join_all(shards.into_iter().map(probe));
            if replies.await.iter().any(Result::is_err) {
                let message = format!(
                    "{subject} is revoked, but the unreachable nodes {} may lead a shard and accept \
                     it there; reconnect or stop them",
                    tiermem_proto::join_abbreviated(&names, ", ")
                );
                let mut error = Error::new(ErrorKind::OutcomeUnknown, message);
                // A retry would replace this message with that of its timeout.
                error.detail.recorded = true;
                return Err(error);
            }
        }
        Ok(names)
    }
}
