//! Makes a node follow the cluster policy, and reports its own file to the control leader as a vote.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_config::{Config, PolicyValues, UNSET_VALUE};
use tiermem_control::{ClusterPolicy, Command, PolicyCommand};
use tiermem_member::{Warning, Warnings};
use tiermem_proto::{Error, ErrorKind, NodeId, Result, ShardId, api};
use tiermem_transport::PeerCall;
use tokio::time::Instant;

use super::changes::submit_change;
use super::heartbeat::compute_heartbeat_interval;
use crate::node::Node;
use crate::service::NodeService;

/// A vote counts for this long, which covers several of the longest heartbeat intervals.
const VOTE_TTL: Duration = Duration::from_secs(8);
/// A change that conflicts is checked again, once the map of this node has the other change.
const CONFLICT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);
const MISMATCH_CODE: &str = "policy_mismatch";
const LIMITED_CODE: &str = "policy_limited";
const UNDECIDED_CODE: &str = "policy_undecided";

/// On the control leader: the files that differ from the policy, with their arrival times.
#[derive(Default)]
pub(crate) struct PolicyVotes(Mutex<BTreeMap<NodeId, (Instant, PolicyValues)>>);

/// Tells the control leader the policy in the file of `from`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct VotePolicy {
    from: NodeId,
    values: PolicyValues,
}

impl PeerCall for VotePolicy {
    const NAME: &str = "VotePolicy";
    type Reply = ();
}

pub(super) fn register_calls(node: &Arc<Node>) {
    node.member.calls.register(node, |node, VotePolicy { from, values }| async move {
        node.policy_votes.0.lock().insert(from, (Instant::now(), values));
        Ok(())
    });
}

/// Compares the `file` of a node with `policy`. A file that only lacks an override is no mismatch.
fn update_warnings(warnings: &Warnings, file: &PolicyValues, policy: &ClusterPolicy) {
    if !policy.is_decided() {
        return warnings.set(Warning::new(
            UNDECIDED_CODE,
            "the configuration files have not agreed on a first cluster policy, so uploads, \
             demotions and garbage collection are paused",
            "start a majority of the nodes with the same file",
        ));
    }
    warnings.clear(UNDECIDED_CODE);
    let effective_values = policy.compute_effective_values();
    let describe_difference = |(key, value): (&String, &String)| {
        let effective = effective_values.get(key)?;
        (value != effective && policy.file_values.get(key) != Some(value))
            .then(|| format!("{key} is {value} in its file, but {effective} in the cluster"))
    };
    let differences: Vec<_> = file.iter().filter_map(describe_difference).collect();
    if differences.is_empty() {
        return warnings.clear(MISMATCH_CODE);
    }
    warnings.set(Warning::new(
        MISMATCH_CODE,
        format!("{}, and the node follows the cluster", differences.join(", ")),
        "correct the file and restart the node, or change the cluster: restart all nodes with the \
         new value, or run `tiermem policy set`",
    ));
}

/// Warns of a chosen value that another key limits. The files, or an earlier release, can store one.
fn update_limit_warning(warnings: &Warnings, config: &Config) {
    match config.list_limited_values().into_iter().find(|value| !value.is_default) {
        Some(value) => warnings.set(Warning::new(
            LIMITED_CODE,
            value.to_string(),
            "change one of the two keys, in the files or with `tiermem policy set`",
        )),
        None => warnings.clear(LIMITED_CODE),
    }
}

pub(super) async fn run(node: Arc<Node>) {
    tokio::join!(biased; follow_policy(&node), send_votes(&node));
}

/// The policy in the file of a node. The default of `archive.durable` depends on the archive service,
/// which the cluster identifies only after its start.
#[derive(Default)]
struct FileValues {
    values: PolicyValues,
    is_bundled_service: Option<bool>,
}

impl FileValues {
    /// Returns whether `values` was computed again.
    fn refresh(&mut self, node: &Node) -> bool {
        let is_bundled = tiermem_member::get_ownership(&node.member.get_map()).is_bundled_service;
        let has_changed = self.is_bundled_service.replace(is_bundled) != Some(is_bundled);
        if has_changed {
            let mut config = node.member.config.clone();
            config.archive.durable.get_or_insert(!is_bundled);
            self.values = config.extract_policy();
        }
        has_changed
    }
}

/// It makes no call, so an unreachable control group cannot delay it.
async fn follow_policy(node: &Node) {
    let (mut file, mut adopted) = (FileValues::default(), None);
    loop {
        let (has_changed, policy) =
            (file.refresh(node), node.member.get_map().extension.policy.clone());
        if has_changed || adopted.as_ref() != Some(&policy) {
            node.member.policy.adopt_policy(&node.member.config, &policy);
            update_warnings(&node.member.warnings, &file.values, &policy);
            update_limit_warning(&node.member.warnings, &node.member.policy.get_config());
        }
        adopted = Some(policy);
        node.member.activity.sleep_until_change(compute_heartbeat_interval(node)).await;
    }
}

async fn send_votes(node: &Arc<Node>) {
    let mut file = FileValues::default();
    loop {
        file.refresh(node);
        if node.member.get_map().extension.policy.file_values != file.values {
            let vote = VotePolicy { from: node.member.id, values: file.values.clone() };
            let _ = node.replicas.call_leader(ShardId::CONTROL, vote).await;
        }
        if let Err(error) = count_votes(node).await {
            tracing::debug!(%error, "cannot change the cluster policy");
        }
        node.member.activity.sleep_until_tick(compute_heartbeat_interval(node)).await;
    }
}

/// Only a control leader receives votes.
async fn count_votes(node: &Node) -> Result<()> {
    let command = {
        let (map, mut votes) = (node.member.get_map(), node.policy_votes.0.lock());
        votes.retain(|id, (time, _)| map.is_up(*id) && time.elapsed() < VOTE_TTL);
        let files: Vec<_> = votes.values().map(|(_, values)| values).collect();
        let node_count = map.nodes.keys().filter(|id| map.is_up(**id)).count();
        map.extension.policy.plan_adoption(&files, node_count)
    };
    if let Some(command) = command {
        let control = node.replicas.get_led_shard(ShardId::CONTROL)?;
        tracing::info!(?command, "changing the cluster policy");
        control.propose_control(&Command::Policy(command)).await?;
    }
    Ok(())
}

fn build_config(values: &PolicyValues) -> Result<Config> {
    Config::default()
        .apply_policy(values)
        .map_err(|error| Error::invalid_argument(error.to_string()))
}

/// Refuses `command` if it would keep a value that an operator has chosen from taking effect.
fn check_contradictions(
    mut policy: ClusterPolicy,
    command: PolicyCommand,
    request: &api::UpdatePolicyRequest,
) -> Result<()> {
    let previous = build_config(&policy.compute_effective_values())?;
    policy.apply(command);
    let config = build_config(&policy.compute_effective_values())?;
    match config.find_contradiction(&previous, |key| request.values.contains_key(key)) {
        Some(value) => Err(Error::invalid_argument(format!(
            "after this change, {value}; set both keys in one command"
        ))),
        None => Ok(()),
    }
}

/// Validates `request`, and brings its values into their canonical form.
fn convert_update(request: &api::UpdatePolicyRequest) -> Result<PolicyCommand> {
    let values = build_config(&request.values)?.extract_policy();
    let mut overrides = BTreeMap::new();
    for key in request.reset_keys.iter().chain(request.values.keys()) {
        let value = values.get(key).ok_or_else(|| {
            Error::invalid_argument(format!(
                "the cluster policy has no key {key:?}; `tiermem policy show` lists its keys"
            ))
        })?;
        if request.values.get(key).is_some_and(|text| text == UNSET_VALUE) && value != UNSET_VALUE {
            return Err(Error::invalid_argument(format!(
                "{key} cannot be {UNSET_VALUE:?}; `tiermem policy reset {key}` restores its value in the files"
            )));
        }
        overrides.insert(key.clone(), request.values.contains_key(key).then(|| value.clone()));
    }
    Ok(PolicyCommand::Override(overrides))
}

fn describe_policy(policy: &ClusterPolicy) -> api::Policy {
    let (mut values, mut limited_values) = (policy.compute_effective_values(), BTreeMap::new());
    // A value that only another build accepts must still be shown, so that it can be corrected.
    for value in build_config(&values).iter().flat_map(Config::list_limited_values) {
        if let Some(shown) = values.get_mut(value.key) {
            *shown = value.effective;
            limited_values.insert(value.key.to_owned(), value.configured);
        }
    }
    api::Policy { values, file_values: policy.file_values.clone(), limited_values }
}

impl NodeService {
    /// The file of this node, with the values of the cluster policy once it belongs to a cluster.
    pub fn get_effective_config(&self) -> Arc<Config> {
        let node = self.node.get();
        node.map_or_else(|| Arc::new(self.config().clone()), |node| node.member.policy.get_config())
    }

    /// Serves `Admin.GetPolicy`.
    pub fn get_policy(&self) -> Result<api::Policy> {
        Ok(describe_policy(&self.get_node()?.member.get_map().extension.policy))
    }

    /// Serves `Admin.UpdatePolicy`.
    pub async fn update_policy(&self, request: &api::UpdatePolicyRequest) -> Result<api::Policy> {
        self.update_policy_once(request, None).await
    }

    /// As [`Self::update_policy`], without an effect if `request_id` has been applied.
    pub async fn update_policy_once(
        &self,
        request: &api::UpdatePolicyRequest,
        request_id: Option<api::RequestId>,
    ) -> Result<api::Policy> {
        let (node, command) = (self.get_node()?, convert_update(request)?);
        let deadline = Instant::now() + CONFLICT_TIMEOUT;
        loop {
            let map = node.member.get_map();
            let policy = map.extension.policy.clone();
            check_contradictions(policy.clone(), command.clone(), request)?;
            let change = Command::ChangePolicyIf(policy.into(), command.clone());
            match submit_change(node, change, request_id).await {
                Err(error) if error.kind() == ErrorKind::Conflict && Instant::now() < deadline => {
                    tokio::time::sleep(CONFLICT_RETRY_INTERVAL).await
                }
                result => return Ok(describe_policy(&result?.extension.policy)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contradiction_is_refused_and_a_stored_one_shows_its_effective_value() {
        let values = [("backup.retention".to_owned(), "7d".to_owned())].into();
        let request = api::UpdatePolicyRequest { values, ..Default::default() };
        let command = convert_update(&request).unwrap();
        let file_values = Config::default().extract_policy();
        let mut policy = ClusterPolicy { file_values, ..Default::default() };
        let error = check_contradictions(policy.clone(), command.clone(), &request).unwrap_err();
        assert!(error.message.contains("backup.retention=7days has the effect of 3h"), "{error}");

        policy.apply(command);
        let shown = describe_policy(&policy);
        assert_eq!(shown.values["backup.retention"], "3h");
        assert_eq!(shown.limited_values, [("backup.retention".into(), "7days".into())].into());
    }

    #[test]
    fn only_a_target_can_be_none() {
        for key in Config::default().extract_policy().into_keys() {
            let values = [(key.clone(), UNSET_VALUE.to_owned())].into();
            let result = convert_update(&api::UpdatePolicyRequest { values, ..Default::default() });
            assert_eq!(result.is_ok(), key.starts_with("policy.targets."), "{key}: {result:?}");
        }
    }
}
