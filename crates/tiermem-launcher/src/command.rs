//! The command lines of the servers. Each works from any working directory and refers to no file
//! in the directory of its own server.

use std::num::NonZero;
use std::path::Path;

use crate::directory::{CONFIG_FILE, LOG_DIRECTORY, Layout};
use crate::options::ClusterOptions;
use crate::ports::{ARCHIVE_OFFSET, format_address};
use crate::process::{Process, Specification};

/// More workers than this only add wakeups when several nodes share a machine.
const MAX_WORKER_THREADS: usize = 4;

pub(crate) fn get_node_name(index: usize) -> String {
    format!("node-{}", index + 1)
}

/// Builds the stopped processes of a cluster.
pub(crate) struct CommandBuilder<'a> {
    pub options: &'a ClusterOptions,
    pub layout: &'a Layout,
    pub directory: &'a Path,
}

impl CommandBuilder<'_> {
    /// Returns `None` if the cluster uses an external archive.
    pub fn build_archive(&self) -> Option<Process> {
        let port = self.get_archive_port()?;
        Some(Process::new(self.build_server("archive", "archive".into(), port)))
    }

    pub fn build_node(&self, index: usize) -> Process {
        let ports = &self.layout.node_ports;
        let name = get_node_name(index);
        let mut server = self.build_server("node", name.clone(), ports[index]);
        let node = self.options.nodes.get(&index).cloned().unwrap_or_default();
        let seed_ports = ports.iter().copied().filter(|&port| port != ports[index]);
        let seeds: Vec<_> = seed_ports.map(format_address).collect();
        let archive_address = self.get_archive_port().map(format_address);
        let flags = [
            ("--name", Some(name)),
            ("--join", Some(seeds.join(","))),
            ("--archive", archive_address),
            ("--advertise-peer-address", node.advertise_peer_address),
        ];
        for (flag, value) in flags {
            server.command.extend(value.into_iter().flat_map(|value| [flag.to_owned(), value]));
        }
        server.command.extend(node.arguments);
        server.environment.extend(node.environment);
        Process::new(server)
    }

    fn get_archive_port(&self) -> Option<u16> {
        self.layout.archive_url.is_none().then(|| self.layout.node_ports[0] + ARCHIVE_OFFSET)
    }

    fn get_worker_threads(&self) -> usize {
        let cpu_count = match self.options.cpus.len() {
            0 => std::thread::available_parallelism().map_or(1, NonZero::get),
            count => count,
        };
        let share = cpu_count.div_ceil(self.layout.node_ports.len()).clamp(2, MAX_WORKER_THREADS);
        self.options.worker_threads.unwrap_or(std::env::var("WORKERS").map_or(share, |v| v.parse().unwrap()))
    }

    fn build_server(&self, subcommand: &str, name: String, port: u16) -> Specification {
        let data_directory = self.directory.join(&name);
        let mut command = Vec::new();
        if !self.options.cpus.is_empty() {
            let cpus: Vec<_> = self.options.cpus.iter().map(usize::to_string).collect();
            command.extend(["taskset".into(), "--cpu-list".into(), cpus.join(",")]);
        }
        command.extend([
            self.options.binary.display().to_string(),
            subcommand.into(),
            "run".into(),
        ]);
        let flags = [
            ("--data-dir", data_directory.display().to_string()),
            ("--listen", format_address(port)),
            ("--config", self.directory.join(CONFIG_FILE).display().to_string()),
            ("--worker-threads", self.get_worker_threads().to_string()),
        ];
        command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]));
        if let Some(directory) = &self.options.credentials_directory {
            command.extend(["--credentials".into(), directory.display().to_string()]);
        }
        Specification {
            log_path: self.directory.join(LOG_DIRECTORY).join(format!("{name}.log")),
            name,
            port,
            data_directory,
            command,
            environment: self.options.environment.clone(),
            timeout: self.options.timeout,
        }
    }
}
