//! One supervised server process.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{Instant, sleep, timeout};

use crate::error::{LaunchError, Result, describe_io};
use crate::ports::{HTTP_OFFSET, PEER_OFFSET, format_address};

/// If this environment variable is set, a server exits when its standard input closes. The
/// launcher holds the other end, so no server outlives it. On Linux, the server also requests
/// SIGKILL at the exit of its parent, which reaches it even while it is paused.
pub const SUPERVISED_VARIABLE: &str = "TIERMEM_SUPERVISED";

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_BYTES: u64 = 2048;

#[derive(Debug)]
pub(crate) struct Specification {
    pub name: String,
    pub port: u16,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
    pub command: Vec<String>,
    pub environment: Vec<(String, String)>,
    pub timeout: Duration,
}

/// A node or the archive service. Dropping it kills the process.
#[derive(Debug)]
pub struct Process {
    specification: Specification,
    child: Option<Child>,
    is_paused: bool,
    /// The size of the log when the latest run began.
    log_offset: u64,
}

impl Process {
    pub(crate) fn new(specification: Specification) -> Self {
        Self { specification, child: None, is_paused: false, log_offset: 0 }
    }

    /// `node-1`, `node-2` and so on, or `archive`.
    pub fn name(&self) -> &str {
        &self.specification.name
    }

    /// The `HOST:PORT` of the gRPC API of a node, or of the HTTP API of the archive.
    pub fn endpoint(&self) -> String {
        format_address(self.specification.port)
    }

    /// The `HOST:PORT` on which a node accepts connections from other nodes.
    pub fn peer_address(&self) -> String {
        format_address(self.specification.port + PEER_OFFSET)
    }

    /// The `HOST:PORT` on which a node serves HTTP.
    pub fn http_address(&self) -> String {
        format_address(self.specification.port + HTTP_OFFSET)
    }

    /// The directory that holds all state of the server.
    pub fn data_directory(&self) -> &Path {
        &self.specification.data_directory
    }

    /// The file to which every run appends its standard error.
    pub fn log_path(&self) -> &Path {
        &self.specification.log_path
    }

    /// The program and its arguments.
    pub fn command(&self) -> &[String] {
        &self.specification.command
    }

    /// Selects the executable of the next start.
    pub fn set_program(&mut self, program: &Path) {
        self.specification.command[0] = program.to_string_lossy().into_owned();
    }

    /// Sets or removes the environment variable `name` for the next start.
    pub fn set_variable(&mut self, name: &str, value: Option<&str>) {
        let environment = &mut self.specification.environment;
        environment.retain(|(other, _)| other != name);
        environment.extend(value.map(|value| (name.to_owned(), value.to_owned())));
    }

    /// The process ID, or `None` after an exit that the launcher caused or has reported.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Whether the process has been started and is neither stopped nor paused.
    pub fn is_running(&self) -> bool {
        self.child.is_some() && !self.is_paused
    }

    /// Sends SIGKILL and waits for the exit. It does nothing if the process is stopped.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // Both calls can fail only if the child has been reaped already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends SIGTERM and waits for the exit. After five seconds it sends SIGKILL.
    pub async fn terminate(&mut self) {
        if self.send_signal(Signal::TERM).and_then(|()| self.resume()).is_ok() {
            let deadline = Instant::now() + TERMINATION_TIMEOUT;
            while self.reap().is_none() && Instant::now() < deadline {
                sleep(EXIT_POLL_INTERVAL).await;
            }
        }
        self.kill();
    }

    /// Sends SIGSTOP.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP).map(|()| self.is_paused = true)
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        self.send_signal(Signal::CONT).map(|()| self.is_paused = false)
    }

    /// Kills the process and deletes the content of its data directory.
    pub fn erase(&mut self) -> Result<()> {
        self.kill();
        let path = self.data_directory();
        fs::remove_dir_all(path)
            .and_then(|()| fs::create_dir(path))
            .map_err(describe_io("empty", path))
    }

    /// Kills the process if it runs, starts it, and waits until it listens. A server signals
    /// that with one line on its standard output.
    pub async fn restart(&mut self) -> Result<()> {
        self.kill();
        let stdout = self.spawn()?;
        let mut line = String::new();
        let limit = self.specification.timeout;
        match timeout(limit, BufReader::new(stdout).read_line(&mut line)).await {
            Ok(Ok(1..)) => Ok(()),
            Ok(_) => loop {
                self.check_alive()?;
                sleep(EXIT_POLL_INTERVAL).await;
            },
            Err(_) => Err(LaunchError::Timeout {
                condition: format!("{} to listen", self.name()),
                timeout: limit,
                detail: format!("see {:?}", self.log_path()),
            }),
        }
    }

    /// Fails, once, if the process has exited by itself or by a signal from another process.
    pub fn check_alive(&mut self) -> Result<()> {
        let Some(status) = self.reap() else { return Ok(()) };
        Err(LaunchError::Exited {
            name: self.name().to_owned(),
            status,
            log_path: self.log_path().to_owned(),
            log_tail: self.read_log_tail().unwrap_or_else(|error| format!("({error})")),
        })
    }

    /// Returns the last lines that the latest run has logged.
    pub fn read_log_tail(&self) -> io::Result<String> {
        let mut file = File::open(self.log_path())?;
        let start = file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES).max(self.log_offset);
        file.seek(SeekFrom::Start(start))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let whole_lines = match text.trim_end().split_once('\n') {
            Some((_, rest)) if start > self.log_offset => rest,
            _ => text.trim_end(),
        };
        Ok(whole_lines.to_owned())
    }

    fn spawn(&mut self) -> Result<tokio::process::ChildStdout> {
        let Specification { command, environment, log_path, .. } = &self.specification;
        let mut log = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .map_err(describe_io("open", log_path))?;
        self.log_offset = log.seek(SeekFrom::End(0)).map_err(describe_io("seek in", log_path))?;
        let program = Path::new(&command[0]);
        let mut invocation = Command::new(program);
        invocation
            .args(&command[1..])
            .env_remove(tiermem_security::DIRECTORY_VARIABLE)
            .envs(environment.iter().cloned())
            .env(SUPERVISED_VARIABLE, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            // Ctrl-C then reaches only the launcher, which stops its children in order.
            .process_group(0);
        let mut child = spawn_child(invocation).map_err(describe_io("run", program))?;
        let stdout = child.stdout.take().expect("stdout is piped");
        self.child = Some(child);
        self.is_paused = false;
        tokio::process::ChildStdout::from_std(stdout).map_err(describe_io("read from", program))
    }

    fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// The child is not reaped while `self.child` is set, so its ID cannot have been reused.
    fn send_signal(&self, signal: Signal) -> Result<()> {
        let pid = self.child.as_ref().map(Pid::from_child);
        pid.and_then(|pid| kill_process(pid, signal).ok())
            .ok_or_else(|| LaunchError::NotRunning(self.name().to_owned()))
    }
}

/// Spawns on a thread that lives as long as this process, because Linux sends the parent-death
/// signal when the spawning thread exits.
fn spawn_child(command: Command) -> io::Result<Child> {
    type Request = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<Request>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                reply.send(command.spawn()).expect("the caller blocks until the reply");
            }
        });
        sender
    });
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never exits");
    result.recv().expect("the spawner thread replies to every request")
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Raises the soft limit of open files to the hard limit, for this process and its later children.
pub fn raise_file_limit() -> std::io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
