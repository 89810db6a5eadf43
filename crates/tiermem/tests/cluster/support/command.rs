//! Runs the command line.

use std::process::{ExitStatus, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::{BINARY, TIMEOUT, assert_contains};

/// Prepares `tiermem` with piped streams.
pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("TIERMEM_ENDPOINTS").kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Runs `command` to its end with `input` on standard input.
pub async fn run_command(mut command: Command, input: &[u8]) -> Output {
    let mut child = command.spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    // A command that fails early does not read its input.
    let write_input = async move { drop(stdin.write_all(input).await) };
    let run = async { tokio::join!(write_input, child.wait_with_output()).1 };
    timeout(2 * TIMEOUT, run).await.expect("the command ends").unwrap()
}

/// Asserts success and returns standard output.
#[track_caller]
pub fn expect_success(output: Output) -> Vec<u8> {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{}: {stderr}", output.status);
    output.stdout
}

/// Asserts a failure whose message includes `expected_parts`, without data or a panic.
#[track_caller]
pub fn expect_failure(output: Output, expected_parts: &[&str]) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{}: {stderr}", output.status);
    assert!(output.stdout.is_empty(), "stdout: {:?}", String::from_utf8_lossy(&output.stdout));
    assert_contains(&stderr, expected_parts);
}

/// Starts a server and waits until it listens.
pub async fn start_server(mut command: Command) -> Child {
    let mut child =
        command.kill_on_drop(true).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
    assert_contains(&line.expect("the server starts"), &["listening on"]);
    child
}

/// Sends `signal` to `child` and waits for its exit.
pub async fn stop_child(child: &mut Child, signal: Signal) -> ExitStatus {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
    timeout(TIMEOUT, child.wait()).await.expect("the process exits").unwrap()
}

/// Runs client commands against one cluster.
pub struct CommandLine {
    pub endpoints: String,
}

impl CommandLine {
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("TIERMEM_ENDPOINTS", &self.endpoints);
        command.arg(format!("--timeout={}", TIMEOUT.as_secs()));
        command
    }

    pub async fn run(&self, arguments: &[&str], input: &[u8]) -> Output {
        run_command(self.create_command(arguments), input).await
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub async fn get_text(&self, arguments: &[&str]) -> String {
        String::from_utf8(expect_success(self.run(arguments, b"").await)).unwrap()
    }

    pub async fn get_json(&self, arguments: &[&str]) -> serde_json::Value {
        serde_json::from_str(&self.get_text(&[arguments, &["--json"]].concat()).await).unwrap()
    }
}
