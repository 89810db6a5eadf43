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
