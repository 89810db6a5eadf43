//! The fields of a commit that keep delayed attempts from taking effect after later writes.

use tiermem_proto::{GroupKey, Result, api, limits};
use tiermem_shard::{
    Commit, Condition, RequestKey, create_outdated_error, may_depend_on_later_deletion,
    may_violate_absence, query,
};

use super::entry::convert_conditions;
use super::{CommitTarget, RequestIdentity};
use crate::data::write::resolve_request_id;

/// As the fields of [`tiermem_shard::Commit`], and `api::CommitRequest::confirmation_id`.
#[derive(Default)]
pub(super) struct Fences {
    pub call_id: u64,
    pub cancelled_calls: Vec<RequestKey>,
    pub observed_version: Option<u64>,
    pub confirmation_id: u64,
}

impl Fences {
    /// Removes the fields from `header`, whose digest must not depend on them. An outdated
    /// `observed_version` is refused here too, before the commit writes anything, unless the client can
    /// confirm the commit later.
    pub fn take_from_request(
        CommitTarget { node, shard, group, scope }: &CommitTarget,
        header: &mut api::CommitRequest,
    ) -> Result<Self> {
        let call_id = std::mem::take(&mut header.call_id);
        let calls = std::mem::take(&mut header.cancelled_calls);
        let observed_version = header.observed_version.take();
        let confirmation_id = std::mem::take(&mut header.confirmation_id);
        if let Some(observed_version) = observed_version.filter(|_| confirmation_id == 0) {
            let (rows, conditions) = (shard.take_snapshot().rows, convert_conditions(header));
            let result = may_depend_on_later_deletion(&rows, group, &conditions, observed_version);
            // The shard answers a condition that does not hold with a recorded conflict.
            if node.member.check_index(result)?
                && !node.member.check_index(may_violate_absence(&rows, group, &conditions))?
            {
                let shard_version = node.member.check_index(query::get_shard(&rows))?.counter;
                return Err(create_outdated_error(observed_version, shard_version));
            }
        }
        // An ID whose issue time is far in the future is never applied, and its row would never expire.
        let convert_call = |call: api::WriteCall| {
            let id = match resolve_request_id(node, shard, call.request_id) {
                Err(error) if error.detail.cluster_time_us != 0 => return None,
                result => result,
            };
            let target = match call.covers_namespace {
                true => GroupKey::encode_prefix(&group.decode_names()[0], &header.namespace, ""),
                false => group.as_bytes().to_vec(),
            };
            let key = id.map(|id| scope.convert_request_id(id, &target));
            Some(key.map(|key| key.derive_call_key(call.call_id)))
        };
        let cancelled_calls = calls.into_iter().filter_map(convert_call).collect::<Result<_>>()?;
        Ok(Self { call_id, cancelled_calls, observed_version, confirmation_id })
    }

    /// Returns the commit that repeats the cancellations in the later shards of the namespace, if the
    /// target is its first group. Its condition never holds.
    pub fn create_namespace_cancellation(
        &self,
        CommitTarget { group, scope, .. }: &CommitTarget,
        identity: RequestIdentity,
    ) -> Option<Box<Commit>> {
        if self.cancelled_calls.is_empty() || group.decode_names()[2] != limits::FIRST_GROUP_NAME {
            return None;
        }
        let request = scope.convert_request_id(identity.id, group.as_bytes());
        let guard = scope.create_guard(identity.digest);
        Some(Box::new(Commit {
            conditions: vec![Condition::GroupVersion(u64::MAX)],
            digest: guard.digest,
            map_version: guard.map_version,
            cancelled_calls: self.cancelled_calls.clone(),
            ..Commit::new(request, group.clone(), Vec::new())
        }))
    }
}
