//! Five replicas with a driver whose disks sync at once, and whose network keeps the order.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft::eraftpb::{Entry, HardState};
use tiermem_proto::{BootId, NodeId};

use crate::message::{Body, RaftMessage};
use crate::{AppliedState, Envelope, Proposal, Replica, ReplicaOptions, Tombstone, has_attachment};

pub const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

#[derive(Clone, Default)]
struct Disk {
    applied: AppliedState,
    hard_state: HardState,
    entries: Vec<Entry>,
}

struct Member {
    replica: Replica,
    disk: Disk,
    /// The tokens of the running writes of attachments.
    attachment_writes: Vec<(u64, u64)>,
}

impl Member {
    fn start(node: NodeId, boot_number: u8, disk: Disk) -> Self {
        let (boot, seed) = (BootId([boot_number; 16]), u64::from(boot_number) << 8 | node.0 as u64);
        let options = ReplicaOptions { node, boot, seed, tombstone: Tombstone::default() };
        let Disk { applied, hard_state, entries } = disk.clone();
        let replica = Replica::new(options, applied, hard_state, entries);
        Self { replica, disk, attachment_writes: Vec::new() }
    }
}

#[derive(Default)]
pub struct Group {
    members: BTreeMap<NodeId, Member>,
    saved_disks: BTreeMap<NodeId, Disk>,
    restart_count: u8,
    pub cut_nodes: Vec<NodeId>,
    pub drops_appends: bool,
    pub is_tracing: bool,
    /// The output of the current command.
    pub lines: Vec<String>,
}

impl Group {
    pub fn new() -> Self {
        let applied = AppliedState::create_initial(NODES.map(|node| (node, BootId([0; 16]))));
        let disk = Disk { applied, ..Disk::default() };
        let members = NODES.map(|node| (node, Member::start(node, 0, disk.clone())));
        Self { members: members.into(), ..Self::default() }
    }

    fn get_member(&mut self, node: NodeId) -> &mut Member {
        self.members.get_mut(&node).unwrap()
    }

    pub fn get_replica(&mut self, node: NodeId) -> &mut Replica {
        &mut self.get_member(node).replica
    }

    pub fn propose_command(&mut self, node: NodeId, attachment: &'static [u8]) {
        let proposal =
            Proposal { data: Bytes::from_static(b"command"), attachment: attachment.into() };
        if self.get_replica(node).propose([proposal]).is_none() {
            self.lines.push(format!("n{node} refuses the proposal"));
        }
    }

    pub fn finish_attachment_writes(&mut self, node: NodeId, is_stored: bool) {
        let Member { replica, attachment_writes, .. } = self.get_member(node);
        for token in attachment_writes.drain(..) {
            replica.finish_attachment_write(token, is_stored);
        }
    }

    pub fn print_log(&mut self, node: NodeId) {
        let Disk { entries, hard_state, .. } = &self.members[&node].disk;
        let (last, commit) = (entries.last().map_or(0, |entry| entry.index), hard_state.commit);
        let attached =
            Vec::from_iter(entries.iter().filter(|e| has_attachment(e)).map(|e| e.index));
        self.lines
            .push(format!("n{node} log last={last} commit={commit} attachments={attached:?}"));
    }

    pub fn begin_read(&mut self, node: NodeId) {
        if self.get_replica(node).request_read().is_none() {
            self.lines.push(format!("n{node} refuses the read"));
        }
    }

    pub fn save_disk(&mut self, node: NodeId) {
        self.saved_disks.insert(node, self.members[&node].disk.clone());
    }

    pub fn restart_node(&mut self, node: NodeId, disk: Option<&str>) -> Result<(), String> {
        let disk = match disk {
            None => self.members[&node].disk.clone(),
            Some("saved") => self.saved_disks[&node].clone(),
            Some("empty") => Disk::default(),
            Some(other) => return Err(format!("unknown disk {other:?}")),
        };
        self.restart_count += 1;
        self.members.insert(node, Member::start(node, self.restart_count, disk));
        Ok(())
    }

    pub fn print_status(&mut self, node: NodeId) {
        let replica = &self.members[&node].replica;
        let (term, applied, recovery_state) =
            (replica.term(), replica.applied().index, replica.recovery_state());
        let leader = replica.leader().map_or("none".into(), |leader| format!("n{leader}"));
        self.lines.push(format!(
            "n{node} {recovery_state:?} term={term} leader={leader} applied={applied}"
        ));
    }

    pub fn deliver_messages(&mut self) {
        loop {
            let messages = NODES.map(|node| (node, self.poll_replica(node)));
            if messages.iter().all(|(_, messages)| messages.is_empty()) {
                return;
            }
            for (from, messages) in messages {
                for (to, envelope) in messages {
                    self.deliver_message(from, to, envelope);
                }
            }
        }
    }

    fn deliver_message(&mut self, from: NodeId, to: NodeId, envelope: Envelope) {
        let is_lost = self.cut_nodes.contains(&from) != self.cut_nodes.contains(&to)
            || (self.drops_appends && envelope.is_append());
        if self.is_tracing {
            let content = match &envelope.body {
                Body::Raft(message) if message.entries.is_empty() => format!("{:?}", message.kind),
                Body::Raft(RaftMessage { entries, .. }) => {
                    let attached = entries.iter().filter(|entry| entry.context == "attachment");
                    format!(
                        "Append entry_count={}{}",
                        entries.len(),
                        " +attachment".repeat(attached.count())
                    )
                }
                other => format!("{other:?}"),
            };
            let suffix = if is_lost { " (lost)" } else { "" };
            self.lines.push(format!("n{from} -> n{to} {content}{suffix}"));
        }
        if !is_lost {
            self.get_replica(to).receive(from, envelope);
        }
    }

    /// Performs the output of a replica, and returns its messages in the order of their recipients.
    fn poll_replica(&mut self, node: NodeId) -> Vec<(NodeId, Envelope)> {
        let mut messages = Vec::new();
        loop {
            let Member { replica, disk, attachment_writes } = self.members.get_mut(&node).unwrap();
            let output = replica.poll().unwrap();
            messages.extend(output.messages);
            attachment_writes.extend(output.attachment_write.map(|write| write.token));
            disk.applied = replica.applied().clone();
            for command in output.commands.iter().filter(|_| replica.is_leader()) {
                self.lines.push(format!("n{node} commits entry {}", command.index));
            }
            for _ in output.completed_reads {
                self.lines.push(format!("n{node} answers a read at entry {}", disk.applied.index));
            }
            let has_more_output = output.log_update.is_some() || replica.has_output();
            if let Some(update) = output.log_update {
                let end_index = update.entries.first().map_or(u64::MAX, |entry| entry.index);
                disk.entries.retain(|entry| !update.clears_entries && entry.index < end_index);
                disk.entries.extend(update.entries);
                disk.hard_state = update.hard_state;
                replica.confirm_update(update.token);
            }
            if let Some(source) = output.snapshot_source {
                let state = self.members[&source].disk.applied.clone();
                if self.get_replica(node).install_snapshot(state) {
                    self.lines.push(format!("n{node} installs a snapshot of n{source}"));
                }
            } else if !has_more_output {
                messages.sort_by_key(|(to, _)| *to);
                return messages;
            }
        }
    }
}
