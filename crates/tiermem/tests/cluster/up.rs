//! `tiermem up`, its signals and `cluster.json`.

use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::SemaphorePermit;

use crate::support::command::{
    CommandLine, create_command, expect_failure, run_command, start_server, stop_child,
};
use crate::support::{PortRange, TIMEOUT, acquire_cluster_permit, wait_until};

/// A working directory and ports for several runs of `up`.
struct Environment {
    directory: TempDir,
    ports: PortRange,
    cli: CommandLine,
    _permit: SemaphorePermit<'static>,
}

impl Environment {
    async fn create() -> Self {
        let permit = acquire_cluster_permit().await;
        let ports = PortRange::reserve(6);
        let endpoints: Vec<_> = (0..5).map(|index| ports.format_address(4 * index)).collect();
        let cli = CommandLine { endpoints: endpoints.join(",") };
        Self { directory: tempfile::tempdir().unwrap(), ports, cli, _permit: permit }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("data dir").join(name)
    }

    fn create_up(&self, base_port: u16, arguments: &[&str]) -> Command {
        let mut command = create_command(&["up", "--data-dir", "data dir", "--base-port"]);
        command.arg(base_port.to_string()).args(arguments).current_dir(&self.directory);
        command
    }

    fn spawn_up(&self, arguments: &[&str]) -> Child {
        self.create_up(self.ports.base_port, arguments).stderr(Stdio::inherit()).spawn().unwrap()
    }

    fn read_json(&self, name: &str) -> Option<Value> {
        Some(serde_json::from_slice(&std::fs::read(self.get_path(name)).ok()?).unwrap())
    }

    /// Runs `up` and waits for a `cluster.json` other than that of the previous run.
    async fn start(&self, arguments: &[&str]) -> (Child, Value) {
        let stale = self.read_json("cluster.json");
        let mut up = self.spawn_up(arguments);
        let read_manifest = async || {
            assert_eq!(up.try_wait().unwrap(), None, "up has exited");
            self.read_json("cluster.json")
        };
        let is_new = |manifest: &Option<Value>| manifest.is_some() && *manifest != stale;
        let manifest = wait_until("cluster.json is written", read_manifest, is_new).await;
        (up, manifest.unwrap())
    }

    async fn wait_until_ports_close(&self) {
        let list_open = async || {
            let addresses = [0, 3, 4, 8, 12, 16].map(|offset| self.ports.format_address(offset));
            addresses.into_iter().filter(|address| TcpStream::connect(address).is_ok()).collect()
        };
        wait_until("all children have exited", list_open, Vec::is_empty).await;
    }

    async fn wait_until_healthy(&self) {
        let get_status = async || self.cli.get_json(&["status"]).await;
        wait_until("the cluster is healthy", get_status, |status| status["healthy"] == true).await;
    }
}

fn list_processes(manifest: &Value) -> impl Iterator<Item = &Value> {
    manifest["nodes"].as_array().unwrap().iter().chain([&manifest["archive"]])
}

fn get_pid(process: &Value) -> Pid {
    Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap()
}

fn is_alive(process: &Value) -> bool {
    test_kill_process(get_pid(process)).is_ok()
}

#[tokio::test]
async fn signals_stop_children_and_reopening_keeps_data() {
    let environment = Environment::create().await;
    let Environment { cli, ports, .. } = &environment;
    let config_path = environment.directory.path().join("config.toml");
    std::fs::write(&config_path, "\u{feff}[dram]\r\ncapacity = \"3 MiB\"\r\n").unwrap();
    let (mut up, manifest) = environment.start(&["--config=config.toml"]).await;
    assert_eq!(manifest["endpoints"], Value::from_iter(cli.endpoints.split(',')));
    assert_eq!(manifest["nodes"][4]["name"], "node-5");
    assert_eq!(list_processes(&manifest).filter(|process| is_alive(process)).count(), 6);
    assert_eq!(cli.get_json(&["status"]).await["healthy"], true);
    cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;

    let run_up =
        |base_port, arguments| run_command(environment.create_up(base_port, arguments), b"");
    expect_failure(run_up(ports.base_port, &[]).await, &["data dir", "in use"]);
    assert_eq!(environment.read_json("cluster.json").as_ref(), Some(&manifest));
    assert!(stop_child(&mut up, Signal::INT).await.success());
    assert!(!list_processes(&manifest).any(is_alive));

    let stored_port = ports.base_port.to_string();
    expect_failure(run_up(ports.base_port + 4, &[]).await, &["base port", &stored_port]);
    assert_eq!(environment.read_json("cluster.json"), None);
    let (mut up, manifest) = environment.start(&["--nodes=6"]).await;
    assert_eq!(cli.get_text(&["get", "bela/trip/state"]).await, "Lisbon");
    assert_eq!(cli.get_json(&["node", "list"]).await[5]["dram_capacity_bytes"], 3 << 20);
    assert!(stop_child(&mut up, Signal::TERM).await.success());
    assert!(!list_processes(&manifest).any(is_alive));
    expect_failure(run_up(ports.base_port, &["--nodes=5"]).await, &["is 5", "holds 6 nodes"]);
}

#[tokio::test]
async fn manifest_commands_restart_killed_processes() {
    let environment = Environment::create().await;
    let cli = &environment.cli;
    let (mut up, manifest) = environment.start(&[]).await;
    cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;
    cli.get_text(&["move", "bela/trip", "archive"]).await;
    let killed = [&manifest["archive"], &manifest["nodes"][0], &manifest["nodes"][1]];
    for process in killed {
        kill_process(get_pid(process), Signal::KILL).unwrap();
        wait_until("up has reaped the child", async || is_alive(process), |alive| !alive).await;
    }
    std::fs::remove_dir_all(manifest["nodes"][0]["data_dir"].as_str().unwrap()).unwrap();
    let mut restarted = Vec::new();
    for process in killed {
        let words: Vec<String> = serde_json::from_value(process["command"].clone()).unwrap();
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).current_dir("/").env_clear().stdin(Stdio::null());
        restarted.push(start_server(command).await);
    }
    environment.wait_until_healthy().await;
    assert_eq!(cli.get_text(&["get", "bela/trip/state"]).await, "Lisbon");
    assert_eq!(up.try_wait().unwrap(), None);
    assert!(stop_child(&mut up, Signal::TERM).await.success());
}

#[tokio::test]
async fn killed_up_leaves_no_orphans() {
    let environment = Environment::create().await;
    let (mut up, manifest) = environment.start(&[]).await;
    kill_process(get_pid(&manifest["nodes"][0]), Signal::STOP).unwrap();
    stop_child(&mut up, Signal::KILL).await;
    environment.wait_until_ports_close().await;
}

#[tokio::test]
async fn first_start_can_be_interrupted() {
    // The files appear before `Init`, while it reaches the first node, and after it.
    let has_phase = |environment: &Environment, phase: &str| {
        environment.read_json("layout.json").is_some_and(|layout| layout["phase"] == phase)
    };
    let is_ready: [&dyn Fn(&Environment) -> bool; 3] = [
        &|environment| environment.get_path("node-1").exists(),
        &|environment| {
            environment.get_path("layout.json").exists() && !has_phase(environment, "created")
        },
        &|environment| has_phase(environment, "initialized"),
    ];
    for is_ready in is_ready {
        let environment = Environment::create().await;
        let mut up = environment.spawn_up(&[]);
        let poll = async {
            while !is_ready(&environment) {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, poll).await.unwrap();
        stop_child(&mut up, Signal::KILL).await;
        environment.wait_until_ports_close().await;
        let (mut up, _) = environment.start(&[]).await;
        environment.cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;
        assert!(stop_child(&mut up, Signal::TERM).await.success());
    }
}

/// Recreates the directories that an `Init` leaves when it is killed after `member_count` nodes.
#[tokio::test]
async fn partial_init_is_completed_or_repeated() {
    for member_count in [1, 2, 3, 5] {
        let environment = Environment::create().await;
        let cli = &environment.cli;
        let (mut up, _) = environment.start(&[]).await;
        let cluster_id = cli.get_json(&["status"]).await["cluster_id"].clone();
        stop_child(&mut up, Signal::TERM).await;
        for number in member_count + 1..=5 {
            std::fs::remove_dir_all(environment.get_path(&format!("node-{number}"))).unwrap();
        }
        let mut layout = environment.read_json("layout.json").unwrap();
        layout["phase"] = "initializing".into();
        std::fs::write(environment.get_path("layout.json"), layout.to_string()).unwrap();

        let (mut up, _) = environment.start(&[]).await;
        let is_same_cluster = cli.get_json(&["status"]).await["cluster_id"] == cluster_id;
        assert_eq!(is_same_cluster, member_count >= 3, "member_count: {member_count}");
        cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;
        stop_child(&mut up, Signal::TERM).await;
    }
}

#[tokio::test]
async fn failed_first_start_does_not_fix_the_ports() {
    let environment = Environment::create().await;
    let other_ports = PortRange::reserve(5);
    let _listener = TcpListener::bind(other_ports.format_address(8)).unwrap();
    let up = environment.create_up(other_ports.base_port, &[]);
    expect_failure(run_command(up, b"").await, &["node-3", "in use"]);
    let (mut up, _) = environment.start(&[]).await;
    assert!(stop_child(&mut up, Signal::TERM).await.success());
}
