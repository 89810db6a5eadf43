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

/// Runs the program, and fails if it does. It needs `unshare` and `ip`, but no privileges.
pub fn run_program(arguments: &DelayArguments) -> Result<()> {
    // The first process of the new PID namespace is the one that may change routes.
    if std::process::id() != 1 || std::env::var_os(NAMESPACE_VARIABLE).is_none() {
        let error = Command::new("unshare")
            .args(["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"])
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(NAMESPACE_VARIABLE, "1")
            .exec();
        return Err(error).context("cannot run unshare");
    }
    let device = tun_rs::DeviceBuilder::new().name(DEVICE_NAME).mtu(arguments.mtu).build_sync();
    delay_packets(
        Arc::new(device.context("cannot create a TUN device")?),
        arguments.round_trip / 2,
    );
    route_through_device()?;
    let (program, program_arguments) = (&arguments.program[0], &arguments.program[1..]);
    run_command(Command::new(program).args(program_arguments))
}

fn route_through_device() -> Result<()> {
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
        // Packets that a process sends match `iif lo`. Those that the device returns do not.
        "rule add priority 1 iif lo table 100".to_owned(),
        "rule add priority 2 table local".to_owned(),
        "rule delete priority 0".to_owned(),
    ];
    commands.iter().try_for_each(|command| run_command(Command::new("ip").args(command.split(' '))))
}

fn delay_packets(device: Arc<tun_rs::SyncDevice>, delay: Duration) {
    let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_QUEUED_PACKET_COUNT);
    let source = device.clone();
    std::thread::spawn(move || {
        let mut buffer = vec![0; u16::MAX.into()];
        while let Ok(length) = source.recv(&mut buffer) {
            let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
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
