//! Forces the erasure of deleted data.

use std::time::Duration;

use tiermem_proto::boundary::get_divided_scope;

use crate::api::{EraseRequest, EraseResponse};
use crate::request_id::generate_nonce;
use crate::retry::Semantics;
use crate::shard_map::Target;
use crate::{Client, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns a warning if a shard boundary keeps, or may keep, the start of an erased group name.
pub fn format_boundary_warning(response: &EraseResponse) -> Option<String> {
    if !response.retaining_shard_ids.is_empty() {
        Some(format!(
            "the lower boundaries of the shards {:?} keep the start of a group name that no \
             remaining group has; `tiermem erase ADDRESS` checks one address, and only an export \
             and import into a new cluster removes such a name",
            response.retaining_shard_ids
        ))
    } else if !response.unchecked_shard_ids.is_empty() {
        Some(format!(
            "cannot check the lower boundaries of the shards {:?}, because their nodes are not \
             upgraded or did not answer; repeat the erasure later",
            response.unchecked_shard_ids
        ))
    } else {
        None
    }
}

impl Client {
    /// Erases every object, group and namespace that was deleted before the call from all files
    /// and from DRAM, and waits for that. It needs the admin role.
    ///
    /// Each poll that is not the last passes what remains to `report_progress`. The timeout of the
    /// client applies to one poll, so the wait has no limit while a node or the archive is down.
    /// Dropping the future ends only the wait.
    pub async fn erase(&self, mut report_progress: impl FnMut(&[String])) -> Result<EraseResponse> {
        let request = EraseRequest { token: (generate_nonce() as u64).max(1) };
        loop {
            let poll = self.call_admin(
                Target::AnyNode,
                Semantics::Read,
                request,
                |mut stub, request| async move { stub.erase(request).await },
            );
            let mut response: EraseResponse = poll.await?;
            if response.pending.is_empty() {
                if !response.reports_boundaries {
                    let shards = self.get_routing().await?.shards.into_iter();
                    let named =
                        shards.filter(|shard| get_divided_scope(&shard.start_key).is_some());
                    response.unchecked_shard_ids = named.map(|shard| shard.shard_id).collect();
                }
                return Ok(response);
            }
            report_progress(&response.pending);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// As [`Self::erase`], but after `max_wait` it fails with `Unavailable`, naming what remains.
    pub async fn erase_within(
        &self,
        max_wait: Duration,
        mut report_progress: impl FnMut(&[String]),
    ) -> Result<EraseResponse> {
        let mut remaining = String::from("no node has answered");
        let erase = self.erase(|pending| {
            remaining = tiermem_proto::join_abbreviated(pending, "; ");
            report_progress(pending);
        });
        let result = tokio::time::timeout(max_wait, erase).await;
        result.unwrap_or_else(|_| {
            Err(crate::Error::unavailable(format!(
                "the erasure is not complete after {max_wait:?}, and continues: {remaining}"
            )))
        })
    }
}
