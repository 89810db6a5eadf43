//! Delays or drops the packets that one process sends, in the network namespace of the benchmark.
//!
//! One routing rule for each TCP port of the process selects the TUN device of `crate::delay`. All
//! other traffic stays on the loopback device.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Case;
use crate::delay::{self, Impairment};

const MTU: u16 = 9000;
/// A new connection of the process is unimpaired for at most this time.
const PORT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Creates the device, to which no packet is routed yet.
pub fn prepare_device(case: Case) -> Result<()> {
    let impairment = match case {
        Case::PacketLoss => Impairment { delay: Duration::ZERO, loss_probability: 0.05 },
        _ => Impairment { delay: Duration::from_millis(50), loss_probability: 0.0 },
    };
    delay::create_device(MTU, impairment)?;
    // A connection keeps its segment size when its route changes to the device.
    delay::run_ip_command(&format!("link set lo mtu {MTU}"))
}

/// Routes the packets of the process `pid` through the device until `end_time`. It blocks.
pub fn impair_process(pid: u32, end_time: Instant) -> Result<()> {
    let mut routed_ports = BTreeSet::new();
    let format_rule = |port| format!("{} ipproto tcp sport {port}", delay::DEVICE_RULE);
    while Instant::now() < end_time {
        for port in list_local_ports(pid)? {
            if routed_ports.insert(port) {
                delay::run_ip_command(&format!("rule add {}", format_rule(port)))?;
            }
        }
        std::thread::sleep(PORT_POLL_INTERVAL);
    }
    let delete_rule = |port| delay::run_ip_command(&format!("rule delete {}", format_rule(port)));
    routed_ports.into_iter().try_for_each(delete_rule)
}

/// Lists the local ports of the IPv4 TCP sockets of the process `pid`.
fn list_local_ports(pid: u32) -> Result<BTreeSet<u16>> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd"))?;
    let targets: BTreeSet<_> =
        descriptors.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok()).collect();
    let parse_port = |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let (address, inode) = (fields.get(1)?, fields.get(9)?);
        targets.get(std::path::Path::new(&format!("socket:[{inode}]")))?;
        u16::from_str_radix(address.split_once(':')?.1, 16).ok()
    };
    Ok(fs::read_to_string("/proc/net/tcp")?.lines().filter_map(parse_port).collect())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn local_ports_include_listeners_and_outgoing_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let ports = super::list_local_ports(std::process::id()).unwrap();
        for address in [listener.local_addr(), stream.local_addr()] {
            assert!(ports.contains(&address.unwrap().port()), "ports: {ports:?}");
        }
    }
}
