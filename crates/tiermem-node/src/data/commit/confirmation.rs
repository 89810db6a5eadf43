//! Keeps a streamed commit with an outdated `observed_version` until its client confirms it.
//!
//! Only a live client sends a refused commit again. A client that cannot repeat its stream sends only the
//! shard version of the refusal instead, which proves that it has outlived the deletions up to that version.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::{Error, GroupKey, Result, api, limits};
use tokio::sync::Notify;

use crate::data::caller::Caller;
use crate::node::Node;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

struct Waiter {
    group: GroupKey,
    confirmation_id: u64,
    shard_version: u64,
    confirmation: Notify,
}

/// The commits that wait for a confirmation. The attempts of one call share their `confirmation_id`.
#[derive(Default)]
pub(crate) struct UnconfirmedCommits(Mutex<Vec<Arc<Waiter>>>);

/// Removes its waiter when it is dropped.
struct Registration<'a>(&'a UnconfirmedCommits, Arc<Waiter>);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().retain(|waiter| !Arc::ptr_eq(waiter, &self.1));
    }
}

impl UnconfirmedCommits {
    /// Returns once the client has confirmed `shard_version`.
    pub(super) async fn wait_for_confirmation(
        &self,
        group: &GroupKey,
        confirmation_id: u64,
        shard_version: u64,
    ) -> Result<()> {
        let (group, confirmation) = (group.clone(), Notify::new());
        let waiter = Arc::new(Waiter { group, confirmation_id, shard_version, confirmation });
        self.0.lock().push(waiter.clone());
        let registration = Registration(self, waiter);
        let confirmation = registration.1.confirmation.notified();
        tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await.map_err(|_| {
            Error::unavailable(format!(
                "the commit requires an absence, a deletion may follow its observed_version, and \
                 the client has not confirmed it within {CONFIRMATION_TIMEOUT:?}"
            ))
        })
    }

    /// Resumes the commits that wait for at most `observed_version`. Returns the greatest version for
    /// which another one waits, or 0, and `None` if none has `confirmation_id`.
    fn confirm_version(
        &self,
        group: &GroupKey,
        confirmation_id: u64,
        observed_version: u64,
    ) -> Option<u64> {
        let waiters = self.0.lock();
        let confirm_waiter = |waiter: &Arc<Waiter>| {
            if waiter.shard_version > observed_version {
                return waiter.shard_version;
            }
            waiter.confirmation.notify_one();
            0
        };
        (waiters.iter())
            .filter(|waiter| waiter.confirmation_id == confirmation_id && waiter.group == *group)
            .map(confirm_waiter)
            .max()
    }
}

/// Serves a `Memory.Commit` with a `confirmation_id`.
pub(crate) fn confirm_commit(
    node: &Node,
    caller: Caller<'_>,
    request: &api::CommitRequest,
) -> Result<api::CommitResponse> {
    limits::validate_commit(request)?;
    if request.if_version != Some(u64::MAX) {
        return Err(Error::invalid_argument(format!(
            "outside a stream, a commit with a confirmation_id needs if_version {}",
            u64::MAX
        )));
    }
    let group = GroupKey::new(caller.tenant, &request.namespace, &request.group);
    let (id, observed_version) = (request.confirmation_id, request.observed_version.unwrap_or(0));
    let version = match node.unconfirmed_commits.confirm_version(&group, id, observed_version) {
        Some(version) => version,
        // A node that has forwarded the stream forwards its confirmations too.
        None => node.replicas.find_led_shard(&group).map(|_| 0)?,
    };
    Ok(api::CommitResponse { version, ..Default::default() })
}
