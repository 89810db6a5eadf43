//! Serves the messages and calls of other nodes.

use std::sync::Arc;

use futures::future::BoxFuture;
use tiermem_control::ClusterMap;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, Result, ShardId};

use crate::node::Node;
use crate::peer::{MemberRequest, PeerRequest, PeerResponse, RaftBatch, Request, Response};
use crate::raft_host::Input;
use crate::{NodeService, cluster};

impl NodeService {
    /// Hands Raft messages to the replicas, or drops them if too many wait. It does not block.
    pub fn receive_raft(&self, batch: RaftBatch) {
        if let Some(node) = self.node.get()
            && (batch.cluster_id, batch.to) == (node.cluster.cluster_id, node.id)
            && node.accept_sender(batch.from)
        {
            let is_idle = batch.messages.iter().all(|(_, envelope)| envelope.is_idle());
            node.record_contact(batch.from.id, batch.available_bytes, is_idle);
            if let Some(permit) = node.inbox_budget.admit_messages(&batch.messages) {
                let _ = node.inbox.send(Input::Messages(batch.from.id, batch.messages, permit));
            }
        }
    }

    /// Serves a call of another node.
    pub async fn handle_peer_request(&self, request: PeerRequest) -> Result<PeerResponse> {
        let response = match request.0 {
            Request::Describe => Response::Description(Box::new(self.describe())),
            Request::Bootstrap(genesis) => {
                self.bootstrap(genesis).await.map(|()| Response::Done)?
            }
            Request::Join(info) => {
                let command = tiermem_control::Command::Register(info);
                Response::Map(cluster::submit(self.get_node()?, command).await?)
            }
            Request::ExchangeAddresses(report) => Response::Addresses(
                cluster::answer_address_exchange(self.get_node()?, report).await?,
            ),
            Request::Member { cluster_id, from, to, request } => {
                if let (None, MemberRequest::Heartbeat { info, .. }) = (self.node.get(), &request) {
                    *self.heartbeat_sender.lock() = Some(info.peer_address.clone());
                }
                let node = self.get_node()?;
                if (cluster_id, to) != (node.cluster.cluster_id, node.id) {
                    return Err(Error::unavailable(format!(
                        "{} is not node {to} of cluster {cluster_id}",
                        node.info.peer_address
                    )));
                }
                if !node.accept_sender(from) {
                    return Err(cluster::create_sender_error(node, from));
                }
                node.handle_member_request(request).await?
            }
        };
        Ok(PeerResponse(response))
    }
}

impl Node {
    /// Boxed, because serving a call can make further calls.
    pub(crate) fn handle_member_request(
        self: &Arc<Self>,
        request: MemberRequest,
    ) -> BoxFuture<'_, Result<Response>> {
        Box::pin(async move {
            Ok(match request {
                MemberRequest::Heartbeat { from, info, map_version, reports } => {
                    self.failure_detector.record_reports(reports);
                    Response::Heartbeat(cluster::answer_heartbeat(self, from, info, map_version))
                }
                MemberRequest::Control(command) => {
                    self.get_led_shard(ShardId::CONTROL)?.propose_control(&command).await?;
                    Response::Map(ClusterMap::clone(&self.get_map()))
                }
                MemberRequest::ReadMap => Response::Map(cluster::read_current_map(self).await?),
                MemberRequest::VotePolicy { from, values } => {
                    self.policy.record_vote(from, values);
                    Response::Done
                }
                MemberRequest::AdoptMap(map) => {
                    let has_issued_tokens = map.access.last_token_id > 0;
                    self.cluster.adopt_map(map);
                    if has_issued_tokens {
                        // A crash must not bring a revoked token back.
                        self.environment.index.flush().await?;
                    }
                    Response::Done
                }
                MemberRequest::DeclareLost(lost) => {
                    self.cluster.add_lost_nodes(lost).await?;
                    Response::Done
                }
                MemberRequest::ExchangeUsage(report) => {
                    Response::Usage(crate::quota::answer_exchange(self, report)?)
                }
                MemberRequest::Propose(shard, command) => {
                    Response::Outcome(self.get_led_shard(shard)?.propose(&command).await?)
                }
                MemberRequest::CallOwner { key, call } => {
                    Response::Owner(self.serve_split_call(&key, call).await?)
                }
                MemberRequest::Evacuate { shard, file, groups } => {
                    self.get_led_shard(shard)?.get_leadership()?.evacuate(file, groups);
                    Response::Done
                }
                MemberRequest::WritePayloads { writes, priority } => {
                    let locations = self.segments.write(writes, priority).await?;
                    reach_failpoint(self.id, "Holder.after_write").await;
                    Response::Locations(locations)
                }
                MemberRequest::CopyPayloads { payloads, priority } => {
                    let locations = self.store_copies(payloads, priority).await?;
                    reach_failpoint(self.id, "Holder.after_copy").await;
                    Response::Locations(locations)
                }
                MemberRequest::ReadPayloads { reads, priority } => {
                    let reads = (reads.iter())
                        .map(|(segment, extents)| self.segments.read(*segment, extents, priority));
                    Response::Payloads(futures::future::join_all(reads).await)
                }
                MemberRequest::CountActiveVoters(shard) => {
                    Response::Count(self.get_led_shard(shard)?.get_view().active_voter_count)
                }
                MemberRequest::Erase { token } => {
                    Response::Pending(crate::erasure::poll_node(self, token)?)
                }
                MemberRequest::ReadClocks => Response::Clocks(self.clock.read_clocks()),
                MemberRequest::GetVersions => Response::Versions(cluster::report_versions(self)?),
                MemberRequest::Ownership(call) => {
                    Response::Ownership(crate::ownership::serve_call(self, call).await?)
                }
                MemberRequest::GetFingerprint => {
                    Response::Fingerprint(crate::ownership::compute_fingerprint(self))
                }
                MemberRequest::SweepForeignPacks(shard) => {
                    self.get_led_shard(shard)?.get_leadership()?.sweep_foreign_packs().await?;
                    Response::Done
                }
                MemberRequest::Hold(segments) => {
                    self.segments.hold(&segments);
                    Response::Done
                }
                MemberRequest::FetchSnapshot { shard, session, cursor } => {
                    Response::SnapshotChunk(self.serve_snapshot_chunk(shard, session, cursor)?)
                }
            })
        })
    }
}
