//! Runs the golden scripts in `scripts/`. `UPDATE_GOLDENFILES=1 cargo test` rewrites their output.
//!
//! | Command | Effect |
//! |---|---|
//! | `campaign NODE` | Starts an election |
//! | `propose NODE` | Proposes a command |
//! | `attach NODE` | Proposes a command with an attachment |
//! | `store NODE...` | Completes the running writes of attachments |
//! | `fail NODE...` | Makes those writes fail |
//! | `log NODE...` | Describes the stored logs |
//! | `read NODE` | Begins a linearizable read |
//! | `prefer NODE` | Makes the node prefer the voters with the lowest IDs |
//! | `narrow NODE` | Makes the node confirm reads with three peers |
//! | `hedge NODE` | Reports that its proposals and reads are late |
//! | `tick NODE... [count=N]` | Advances the clock of these nodes, or of all |
//! | `cut NODE...` | Separates these nodes from the others |
//! | `drop_appends` | Loses all appends |
//! | `heal` | Ends both of these faults |
//! | `save NODE...` | Copies the disks for a later `restart disk=saved` |
//! | `restart NODE... [disk=saved\|empty]` | Starts a new boot |
//! | `status` | Describes all replicas |
//!
//! After each command, messages are delivered until none remains. The tag `[trace]` prints them.

mod group;

use std::error::Error;

use goldenscript::{Command, Runner};
use tiermem_proto::NodeId;

use crate::TermState;
use group::{Group, NODES};

impl Runner for Group {
    fn run(&mut self, command: &Command) -> Result<String, Box<dyn Error>> {
        let mut arguments = command.consume_args();
        let count = arguments.lookup_parse("count")?.unwrap_or(1);
        let disk = arguments.lookup("disk").map(|argument| argument.value.as_str());
        let nodes = arguments.rest_pos().into_iter().map(|argument| argument.parse().map(NodeId));
        let mut nodes = nodes.collect::<Result<Vec<_>, _>>()?;
        arguments.reject_rest()?;
        if nodes.is_empty() {
            nodes = NODES.to_vec();
        }
        self.is_tracing = command.tags.contains("trace");
        for _ in 0..count {
            for &node in &nodes {
                match command.name.as_str() {
                    "campaign" => self.get_replica(node).campaign(),
                    "propose" => self.propose_command(node, b""),
                    "attach" => self.propose_command(node, b"attachment"),
                    "store" => self.finish_attachment_writes(node, true),
                    "fail" => self.finish_attachment_writes(node, false),
                    "log" => self.print_log(node),
                    "read" => self.begin_read(node),
                    "prefer" => self
                        .get_replica(node)
                        .set_ranked_peers(NODES.into_iter().filter(|peer| *peer != node).collect()),
                    "narrow" => self.get_replica(node).set_narrow_read_rounds(true),
                    "hedge" => {
                        self.get_replica(node).hedge_proposals();
                        self.get_replica(node).hedge_reads();
                    }
                    // Without desired voters, a leader neither changes members nor becomes idle.
                    "tick" => self.get_replica(node).tick(&[], &|_| 0),
                    "cut" => self.cut_nodes.push(node),
                    "drop_appends" => self.drops_appends = true,
                    "heal" => (self.cut_nodes, self.drops_appends) = Default::default(),
                    "save" => self.save_disk(node),
                    "restart" => self.restart_node(node, disk)?,
                    "status" => self.print_status(node),
                    name => return Err(format!("unknown command {name:?}").into()),
                }
            }
            self.deliver_messages();
        }
        Ok(std::mem::take(&mut self.lines).join("\n"))
    }
}

#[test]
fn scripts_have_their_golden_output() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/scripts");
    let paths: Vec<_> = std::fs::read_dir(directory).unwrap().map(|e| e.unwrap().path()).collect();
    assert!(!paths.is_empty(), "{directory} has no script");
    for path in paths {
        goldenscript::run(&mut Group::new(), &path).unwrap();
    }
}

#[test]
fn appends_replace_heartbeats_without_a_longer_gap() {
    const TICK_COUNT: usize = 40;
    let (leader, preferred, lazy) = (NODES[0], NODES[1], NODES[4]);
    // (name, ticks between two commands, loses appends, heartbeats to a preferred and to a lazy voter)
    let cases = [
        ("no commands", usize::MAX, false, [20, 20]),
        ("a command in each tick", 1, false, [4, 4]),
        ("a command in three ticks", 3, false, [13, 13]),
        ("appends are lost", 1, true, [20, 19]),
    ];
    for (case_name, command_ticks, drops_appends, expected) in cases {
        let mut group = Group::new();
        group.get_replica(leader).campaign();
        group.get_replica(leader).set_ranked_peers(NODES[1..].to_vec());
        group.deliver_messages();
        (group.is_tracing, group.drops_appends) = (true, drops_appends);
        let (mut heartbeat_counts, mut contact_ticks) = ([0; 2], [0; 2]);
        for tick in 1..=TICK_COUNT {
            group.get_replica(leader).tick(&[], &|_| 0);
            group.deliver_messages();
            if tick % command_ticks == 0 {
                group.propose_command(leader, b"");
                group.deliver_messages();
            }
            let lines = std::mem::take(&mut group.lines);
            for (index, node) in [preferred, lazy].into_iter().enumerate() {
                let prefix = format!("n{leader} -> n{node} ");
                let messages = lines.iter().filter_map(|line| line.strip_prefix(&prefix));
                for message in messages.filter(|message| !message.ends_with("(lost)")) {
                    heartbeat_counts[index] += usize::from(message == "Heartbeat");
                    contact_ticks[index] = tick;
                }
                let max_gap_ticks = 2 + usize::from(drops_appends && node == lazy);
                assert!(
                    tick - contact_ticks[index] < max_gap_ticks,
                    "case: {case_name}, tick={tick}"
                );
            }
        }
        assert_eq!(heartbeat_counts, expected, "case: {case_name}");
    }
}

#[test]
fn term_state_answers_only_the_read_rounds_of_its_leader() {
    let ([leader, follower, other, ..], mut group) = (NODES, Group::new());
    group.get_replica(leader).campaign();
    group.deliver_messages();
    let take_heartbeats = |group: &mut Group| group.get_replica(leader).poll().unwrap().messages;
    let get_state = |group: &mut Group, node| group.get_replica(node).get_term_state().unwrap();
    group.get_replica(leader).broadcast_commit_index();
    let (_, broadcast) = take_heartbeats(&mut group).remove(0);
    let read_id = group.get_replica(leader).request_read().unwrap();
    let heartbeats = take_heartbeats(&mut group);
    let (state, heartbeat) = (get_state(&mut group, follower), &heartbeats[0].1);
    assert_eq!(state.answer_heartbeat(leader, &broadcast), None);
    assert_eq!(state.answer_heartbeat(other, heartbeat), None);
    assert_eq!(
        TermState { term: state.term + 1, ..state }.answer_heartbeat(leader, heartbeat),
        None
    );
    assert_eq!(get_state(&mut group, other).answer_heartbeat(leader, heartbeat), None);
    for ((node, heartbeat), expected) in heartbeats.iter().zip([vec![], vec![read_id]]) {
        let response = get_state(&mut group, *node).answer_heartbeat(leader, heartbeat).unwrap();
        assert!(response.is_term_state_response());
        group.get_replica(leader).receive(*node, response);
        assert_eq!(group.get_replica(leader).poll().unwrap().completed_reads, expected);
    }
    // NETWORK-13: only such a response may use the connection of the leader.
    group.get_replica(follower).receive(leader, heartbeat.clone());
    let (_, response) = group.get_replica(follower).poll().unwrap().messages.remove(0);
    assert!(!response.is_term_state_response() && !response.is_append_response());
    assert!(group.get_replica(follower).has_current_contact());
    group.get_replica(follower).tick(&[], &|_| 0);
    assert!(!group.get_replica(follower).has_current_contact());
}

#[test]
fn leader_keeps_the_backlog_of_a_responsive_member_until_it_has_doubled() {
    const RETAINED_BYTES: u64 = 1000;
    let (leader, lagging) = (NODES[0], NODES[4]);
    let propose_commands = |group: &mut Group, count| {
        for _ in 0..count {
            group.propose_command(leader, b"");
            group.deliver_messages();
        }
    };
    // (name, further entries, ticks without a response, retained bytes, keeps the backlog)
    let cases = [
        ("it catches up", 50, 0, RETAINED_BYTES, true),
        ("it falls behind", 101, 0, RETAINED_BYTES, false),
        ("it has failed", 0, 101, RETAINED_BYTES, false),
        ("an erasure needs the truncation", 0, 0, 0, false),
    ];
    for (case_name, entry_count, tick_count, retained_bytes, expected) in cases {
        let mut group = Group::new();
        group.get_replica(leader).campaign();
        group.deliver_messages();
        group.cut_nodes.push(lagging);
        let next_index = group.get_replica(leader).get_acknowledged_index(lagging) + 1;
        propose_commands(&mut group, 100);
        group.get_replica(leader).truncate_log(u64::MAX, RETAINED_BYTES);
        propose_commands(&mut group, entry_count);
        for _ in 0..tick_count {
            group.get_replica(leader).tick(&[], &|_| 0);
            group.deliver_messages();
        }
        let replica = group.get_replica(leader);
        replica.truncate_log(u64::MAX, retained_bytes);
        assert_eq!(replica.first_index() <= next_index, expected, "case: {case_name}");
    }
}
