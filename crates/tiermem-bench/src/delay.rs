//! `tiermem-bench delay`: runs a program in a network namespace whose loopback has a round trip.
//!
//! Many kernels lack netem. A routing rule therefore sends all local traffic to a TUN device, and
//! this process hands each packet back after half of the round trip. Unlike a proxy, this delays
//! handshakes and acknowledgements too, so TCP slow start behaves as on a real network.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::cluster::parse_positive_duration;

const NAMESPACE_VARIABLE: &str = "TIERMEM_BENCH_IN_NAMESPACE";
const DEVICE_NAME: &str = "delay";
/// Packets that a process sends match `iif lo`. Those that the device returns do not.
pub const DEVICE_RULE: &str = "priority 1 iif lo table 100";
/// Further packets wait in the kernel, which drops them as a full switch would.
const MAX_QUEUED_PACKET_COUNT: usize = 16_384;

/// The options of `delay`.
#[derive(Debug, clap::Args)]
pub struct DelayArguments {
    /// The time from a packet to its answer
    #[arg(long, value_name = "DURATION", default_value = "2ms", value_parser = parse_positive_duration)]
    round_trip: Duration,
    /// The largest packet in bytes
    #[arg(long, default_value = "9000")]
    mtu: u16,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    program: Vec<OsString>,
}

/// What the device does to each packet.
#[derive(Clone, Copy)]
pub struct Impairment {
    pub delay: Duration,
    pub loss_probability: f64,
}

/// Runs the program, and fails if it does. It needs `unshare` and `ip`, but no privileges.
pub fn run_program(arguments: &DelayArguments) -> Result<()> {
    if !is_in_namespace() {
        return Err(create_namespace_command()?.exec()).context("cannot run unshare");
    }
    create_device(
        arguments.mtu,
        Impairment { delay: arguments.round_trip / 2, loss_probability: 0.0 },
    )?;
    run_ip_command(&format!("rule add {DEVICE_RULE}"))?;
    let (program, program_arguments) = (&arguments.program[0], &arguments.program[1..]);
    run_command(Command::new(program).args(program_arguments))
}

/// Whether [`create_namespace_command`] has started this process. Only that process, which is the
/// first one of its PID namespace, may change routes.
pub fn is_in_namespace() -> bool {
    std::process::id() == 1 && std::env::var_os(NAMESPACE_VARIABLE).is_some()
}

/// Creates a command that repeats the command line of this process in a new network namespace.
pub fn create_namespace_command() -> Result<Command> {
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(NAMESPACE_VARIABLE, "1");
    Ok(command)
}

/// Creates the device. It receives the packets that match a rule with [`DEVICE_RULE`].
pub fn create_device(mtu: u16, impairment: Impairment) -> Result<()> {
    assert!(is_in_namespace(), "the routes of the machine must not change");
    let device = tun_rs::DeviceBuilder::new().name(DEVICE_NAME).mtu(mtu).build_sync();
    forward_packets(Arc::new(device.context("cannot create a TUN device")?), impairment);
    for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
        for device in ["all", DEVICE_NAME] {
            let path = format!("/proc/sys/net/ipv4/conf/{device}/{setting}");
            std::fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
        }
    }
    let commands = [
        "link set lo up".to_owned(),
        format!("link set {DEVICE_NAME} txqueuelen {MAX_QUEUED_PACKET_COUNT}"),
        format!("route add 127.0.0.1 dev {DEVICE_NAME} src 127.0.0.1 table 100"),
        "rule add priority 2 table local".to_owned(),
        "rule delete priority 0".to_owned(),
    ];
    commands.iter().try_for_each(|command| run_ip_command(command))
}

/// Runs `ip` with `arguments`, which are separated by spaces.
pub fn run_ip_command(arguments: &str) -> Result<()> {
    run_command(Command::new("ip").args(arguments.split(' ')))
}

fn forward_packets(device: Arc<tun_rs::SyncDevice>, impairment: Impairment) {
    let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_QUEUED_PACKET_COUNT);
    let source = device.clone();
    std::thread::spawn(move || {
        let mut buffer = vec![0; u16::MAX.into()];
        while let Ok(length) = source.recv(&mut buffer) {
            if !rand::random_bool(impairment.loss_probability) {
                let _ = sender.send((Instant::now() + impairment.delay, buffer[..length].to_vec()));
            }
        }
    });
    std::thread::spawn(move || {
        for (delivery_time, packet) in receiver {
            std::thread::sleep(delivery_time.saturating_duration_since(Instant::now()));
            // TCP retransmits a packet that the kernel refuses.
            let _ = device.send(&packet);
        }
    });
}

fn run_command(command: &mut Command) -> Result<()> {
    let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed with {status}");
    Ok(())
}
