//! The processes and the data directory of one peer. Invariants:
//! - Dropping a [`ServerSet`] stops and reaps its processes, then deletes its directory.
//! - The kernel stops the processes if the thread that started them dies.

use std::fs::{self, File, Permissions};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

use crate::host;
use crate::turn::usage::Usage;

/// The only address on which a peer listens.
pub const HOST: &str = "127.0.0.1";
/// The user and group ID of `nobody`.
const UNPRIVILEGED_ID: u32 = 65534;
const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// A signal that ends a process without flushing its data, and its name for `setpriv`.
#[derive(Clone, Copy)]
pub struct StopSignal(Signal, &'static str);

impl StopSignal {
    /// The immediate shutdown of PostgreSQL, which ends its backends and frees shared memory.
    pub const QUIT: Self = Self(Signal::QUIT, "QUIT");
    pub const KILL: Self = Self(Signal::KILL, "KILL");
    const TERM: Self = Self(Signal::TERM, "TERM");
}

struct Process {
    name: String,
    child: Child,
    stop_signal: StopSignal,
    log_path: PathBuf,
}

impl Process {
    fn describe_exit(&self, status: ExitStatus) -> String {
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        format!("{} ended with {status}; its log ends with:\n{tail}", self.name)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // The ID of a reaped process may already belong to another one.
        if let Ok(None) = self.child.try_wait() {
            let _ = kill_process_group(Pid::from_child(&self.child), self.stop_signal.0);
            let _ = self.child.wait();
        }
    }
}

/// The servers of one peer, in a private temporary directory that is their working directory.
pub struct ServerSet {
    /// Declared before `directory`, so that they stop before it is deleted.
    servers: Vec<Process>,
    directory: TempDir,
    cpu_list: String,
    is_unprivileged: bool,
    /// Keeps other local users out of the servers.
    pub password: String,
}

impl ServerSet {
    /// Creates the directory in `parent_directory`. The processes will run on `cpus`.
    pub fn new(parent_directory: &Path, cpus: &[usize]) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("tiermem-peer-")
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent_directory)?;
        Ok(Self {
            servers: Vec::new(),
            directory,
            cpu_list: cpus.iter().map(usize::to_string).collect::<Vec<_>>().join(","),
            is_unprivileged: false,
            password: format!("{:032x}", rand::random::<u128>()),
        })
    }

    /// If this process is root, gives the directory and all later processes to `nobody`.
    pub async fn drop_privileges(&mut self) -> Result<()> {
        if !rustix::process::geteuid().is_root() {
            return Ok(());
        }
        let directory = self.directory.path();
        std::os::unix::fs::chown(directory, Some(UNPRIVILEGED_ID), Some(UNPRIVILEGED_ID))?;
        self.is_unprivileged = true;
        self.run_tool(Command::new("test").arg("-w").arg(directory)).await.ok().with_context(|| {
            format!(
                "the user nobody cannot enter {}; choose another --data-dir or TMPDIR",
                directory.display()
            )
        })
    }

    /// The absolute path of the directory.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// The number of started servers.
    pub fn get_server_count(&self) -> usize {
        self.servers.len()
    }

    /// Writes a file that belongs to the user of the servers.
    pub fn write_file(&self, relative_path: &str, content: &str) -> Result<()> {
        let path = self.get_directory().join(relative_path);
        let owner = self.is_unprivileged.then_some(UNPRIVILEGED_ID);
        fs::write(&path, content)
            .and_then(|()| std::os::unix::fs::chown(&path, owner, owner))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Starts the program and arguments of `command` as a server.
    pub fn start_server(
        &mut self,
        name: &str,
        command: &Command,
        stop_signal: StopSignal,
    ) -> Result<()> {
        self.servers.push(self.spawn_process(name, command, stop_signal)?);
        Ok(())
    }

    /// Runs the program and arguments of `command` to a successful exit.
    pub async fn run_tool(&self, command: &Command) -> Result<()> {
        let name = Path::new(command.get_program()).file_name().unwrap_or_default();
        let mut process = self.spawn_process(&name.to_string_lossy(), command, StopSignal::TERM)?;
        loop {
            if let Some(status) = process.child.try_wait()? {
                ensure!(status.success(), process.describe_exit(status));
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn spawn_process(
        &self,
        name: &str,
        command: &Command,
        stop_signal: StopSignal,
    ) -> Result<Process> {
        let log_path = self.get_directory().join(format!("{name}.log"));
        let log = File::create(&log_path)?;
        let mut wrapper = Command::new("setpriv");
        if self.is_unprivileged {
            let id = UNPRIVILEGED_ID.to_string();
            wrapper.args(["--reuid", &id, "--regid", &id, "--clear-groups"]);
        }
        let child = wrapper
            .args(["--pdeathsig", stop_signal.1, "taskset", "--cpu-list", &self.cpu_list])
            .arg(command.get_program())
            .args(command.get_args())
            .current_dir(self.get_directory())
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {name} through setpriv"))?;
        Ok(Process { name: name.to_owned(), child, stop_signal, log_path })
    }

    /// Fails with the end of its log if a server has exited.
    pub fn check_alive(&mut self) -> Result<()> {
        for server in &mut self.servers {
            if let Some(status) = server.child.try_wait()? {
                bail!(server.describe_exit(status));
            }
        }
        Ok(())
    }

    /// Repeats `attempt` until it succeeds, a server exits or the startup timeout expires.
    pub async fn wait_until_ready<T>(&mut self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        loop {
            self.check_alive()?;
            match tokio::time::timeout(STARTUP_TIMEOUT, attempt())
                .await
                .unwrap_or_else(|error| Err(error.into()))
            {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
                result => {
                    return result.with_context(|| format!("not ready after {STARTUP_TIMEOUT:?}"));
                }
            }
        }
    }

    /// Reads the counters of the servers and their children. The kernel adds those of a child
    /// that has exited, such as an autovacuum worker, to its parent.
    pub fn read_usage(&self) -> Usage {
        let server_pids: Vec<_> = self.servers.iter().map(|server| server.child.id()).collect();
        let child_pids = host::list_child_pids(&server_pids);
        let sum_counters = |read_counter: fn(u32) -> Option<u64>| {
            let child_total: u64 = child_pids.iter().copied().filter_map(read_counter).sum();
            Some(child_total + server_pids.iter().copied().map(read_counter).sum::<Option<u64>>()?)
        };
        Usage {
            server_cpu_time_us: sum_counters(host::read_cpu_time_us),
            server_written_bytes: sum_counters(host::read_process_written_bytes),
            device_written_bytes: host::read_device_written_bytes(self.get_directory()),
            generator_cpu_time_us: host::read_cpu_time_us(std::process::id()),
        }
    }
}

/// Returns distinct loopback ports that are free now.
pub fn find_free_ports(port_count: usize) -> Result<Vec<u16>> {
    let listeners = (0..port_count).map(|_| TcpListener::bind((HOST, 0)));
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    listeners.iter().map(|listener| Ok(listener.local_addr()?.port())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::affinity::list_allowed_cpus;

    fn create_servers() -> ServerSet {
        ServerSet::new(&std::env::temp_dir(), &list_allowed_cpus().unwrap()).unwrap()
    }

    #[test]
    fn drop_removes_the_processes_and_the_directory() {
        let mut servers = create_servers();
        servers.start_server("sleep", Command::new("sleep").arg("600"), StopSignal::KILL).unwrap();
        let (pid, directory) = (servers.servers[0].child.id(), servers.get_directory().to_owned());
        let is_running = || host::list_child_pids(&[std::process::id()]).contains(&pid);
        assert!(is_running() && directory.exists());
        drop(servers);
        assert!(!is_running() && !directory.exists());
    }

    #[tokio::test]
    async fn wait_until_ready_reports_the_log_of_an_exited_server() {
        let mut servers = create_servers();
        let mut command = Command::new("sh");
        command.args(["-c", "echo invalid setting; exit 3"]);
        servers.start_server("primary", &command, StopSignal::KILL).unwrap();
        let error = servers.wait_until_ready::<()>(async || bail!("refused")).await.unwrap_err();
        let expected = "primary ended with exit status: 3; its log ends with:\ninvalid setting";
        assert_eq!(error.to_string(), expected);
    }
}
