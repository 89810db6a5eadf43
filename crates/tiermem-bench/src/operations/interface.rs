//! Runs a step through the Rust client, the Python package or the command line.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use serde::Serialize;
use tiermem_client::api::ObjectRead;
use tiermem_client::{Client, Group, NameRange, RangeRead, Tier};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};

use super::step::{Operation, Step, join_lines};

pub const NAMESPACE: &str = "operations";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    Rust,
    Python,
    Cli,
}

/// The clients of one cluster.
pub struct Clients {
    pub client: Client,
    pub endpoints: String,
    pub timeout: Duration,
    pub cli_path: PathBuf,
    pub python_path: Option<PathBuf>,
    /// Starts with its first step.
    pub python_process: Option<(Child, BufReader<ChildStdout>)>,
}

/// A result of the Rust client, which is rendered after its time has been taken.
enum Answer {
    Values(Vec<Bytes>),
    Lines(Vec<Bytes>),
}

impl Clients {
    pub fn list_interfaces(&self) -> Vec<Interface> {
        let python = self.python_path.as_ref().map(|_| Interface::Python);
        [Some(Interface::Rust), python, Some(Interface::Cli)].into_iter().flatten().collect()
    }

    /// Runs `step`, verifies its answer and returns its latency.
    pub async fn run_step(&mut self, interface: Interface, step: &Step) -> Result<Duration> {
        let result = match interface {
            Interface::Rust => self.run_rust(step).await,
            Interface::Python => self.run_python(step).await,
            Interface::Cli => self.run_cli(step).await,
        };
        let describe = || format!("{:?} on {:?} through {interface:?}", step.operation, step.group);
        let (latency, answer) = result.with_context(describe)?;
        ensure!(
            answer == step.expected,
            "wrong answer: {} returned {} bytes that differ from the expected {} bytes",
            describe(),
            answer.len(),
            step.expected.len()
        );
        Ok(latency)
    }

    /// Starts the CLI, or the driver of the Python package, with pipes for its input and output.
    pub fn spawn_process(&self, interface: Interface, arguments: &[String]) -> Result<Child> {
        let timeout = self.timeout.as_secs_f64().to_string();
        let mut command;
        if let (Interface::Python, Some(path)) = (interface, &self.python_path) {
            command = Command::new(path);
            command.args(["-c", include_str!("driver.py"), &self.endpoints, NAMESPACE, &timeout]);
            command.args(arguments);
        } else {
            command = Command::new(&self.cli_path);
            command.args(arguments).args(["--endpoints", &self.endpoints, "--timeout", &timeout]);
        }
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        child.with_context(|| format!("cannot start {:?}", command.as_std().get_program()))
    }

    async fn run_rust(&self, step: &Step) -> Result<(Duration, Bytes)> {
        let start_time = Instant::now();
        let answer = call_client(&self.client, step).await?;
        let latency = start_time.elapsed();
        Ok(match answer {
            Answer::Values(values) => (latency, values.concat().into()),
            Answer::Lines(lines) => (latency, join_lines(lines)),
        })
    }

    async fn run_python(&mut self, step: &Step) -> Result<(Duration, Bytes)> {
        if self.python_process.is_none() {
            let mut child = self.spawn_process(Interface::Python, &[])?;
            let output = BufReader::new(child.stdout.take().expect("the output is piped"));
            self.python_process = Some((child, output));
        }
        let (child, output) = self.python_process.as_mut().expect("the process has been started");
        let input = child.stdin.as_mut().expect("the input is piped");
        let header = format!("{}\n{}\n", serde_json::to_string(step)?, step.input.len());
        input.write_all(header.as_bytes()).await?;
        input.write_all(&step.input).await?;
        let mut line = String::new();
        output.read_line(&mut line).await?;
        let (latency_ns, length) = line.trim().split_once(' ').context("Python has exited")?;
        let mut answer = vec![0; length.parse()?];
        output.read_exact(&mut answer).await?;
        Ok((Duration::from_nanos(latency_ns.parse()?), answer.into()))
    }

    /// The latency includes the start of the process and its connections.
    async fn run_cli(&self, step: &Step) -> Result<(Duration, Bytes)> {
        let (command, output_kind) = build_cli_command(step).context("the CLI has no such call")?;
        let arguments: Vec<_> = command.split(' ').map(str::to_owned).collect();
        let start_time = Instant::now();
        let mut child = self.spawn_process(Interface::Cli, &arguments)?;
        child.stdin.take().expect("the input is piped").write_all(&step.input).await?;
        let output = child.wait_with_output().await?;
        let latency = start_time.elapsed();
        ensure!(output.status.success(), "`tiermem {command}` ended with {}", output.status);
        let answer = match output_kind {
            CliOutput::Answer => output.stdout.into(),
            CliOutput::Ignored => Bytes::new(),
            CliOutput::JsonSum(keys) => {
                let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
                let sum: Option<u64> = keys.iter().map(|key| report[key].as_u64()).sum();
                join_lines([sum.with_context(|| format!("{report} lacks {keys:?}"))?.to_string()])
            }
        };
        Ok((latency, answer))
    }
}

impl Interface {
    pub fn supports_step(self, step: &Step) -> bool {
        self != Self::Cli || build_cli_command(step).is_some()
    }
}

enum CliOutput {
    Answer,
    Ignored,
    JsonSum(&'static [&'static str]),
}

/// Returns the arguments, separated by spaces, unless the CLI has no such call.
fn build_cli_command(step: &Step) -> Option<(String, CliOutput)> {
    use CliOutput::{Answer, Ignored, JsonSum};
    let group = format!("{NAMESPACE}/{}", step.group);
    Some(match &step.operation {
        Operation::Put { name } => (format!("put {group}/{name}"), Ignored),
        Operation::Append { name } => (format!("append {group}/{name} --whole"), Ignored),
        Operation::Get { name, offset, length } => {
            let length = length.map(|length| format!(" --length={length}")).unwrap_or_default();
            (format!("get {group}/{name} --offset={offset}{length}"), Answer)
        }
        Operation::Tail { name, count } => (format!("tail {group}/{name} -n {count}"), Answer),
        Operation::ReadTrace { name, offset, limit: None } => {
            (format!("tail {group}/{name} --from={offset}"), Answer)
        }
        Operation::ListObjects { prefix } => (format!("ls {group} --prefix={prefix}"), Answer),
        Operation::ListGroups { prefix } => (format!("ls {NAMESPACE} --prefix={prefix}"), Answer),
        Operation::StatObject { name } => {
            (format!("stat {group}/{name} --json"), JsonSum(&["size"]))
        }
        Operation::StatGroup => (format!("stat {group} --json"), JsonSum(&["object_count"])),
        Operation::Explain => (
            format!("explain {group} --json"),
            JsonSum(&["fresh_bytes", "warm_bytes", "cold_bytes"]),
        ),
        Operation::Delete { name } => (format!("rm {group}/{name}"), Ignored),
        Operation::DeleteGroup => (format!("rm {group}"), Ignored),
        Operation::Move { tier } => (format!("move {group} {tier}"), Ignored),
        Operation::ReadRange { .. }
        | Operation::ReadTrace { .. }
        | Operation::DeleteRange { .. } => return None,
    })
}

async fn call_client(client: &Client, step: &Step) -> Result<Answer> {
    let (group, input) = (client.group(NAMESPACE, &step.group), step.input.clone());
    let render_number = |number: u64| Answer::Lines(vec![number.to_string().into()]);
    let commit = match step.operation.clone() {
        Operation::Put { name } => group.commit().put(name, input),
        Operation::Append { name } => group.commit().append(name, [input]),
        Operation::Delete { name } => group.commit().delete(name),
        Operation::DeleteRange { end } => {
            group.commit().delete_range(NameRange { end, ..NameRange::default() })
        }
        Operation::DeleteGroup => group.commit().delete_group(),
        Operation::Get { name, offset, length } => {
            let selection = ObjectRead { name, offset, length, ..Default::default() };
            let objects = group.read().object_with(selection).await?.objects.into_values();
            return Ok(Answer::Values(objects.map(|object| object.data).collect()));
        }
        Operation::ReadRange { prefix } => {
            let objects = group.read().prefix(prefix).await?.ranges.remove(0).objects;
            return Ok(Answer::Values(objects.into_iter().map(|object| object.data).collect()));
        }
        Operation::Tail { name, count } => {
            return read_records(group.read().trace_tail(name, count)).await;
        }
        Operation::ReadTrace { name, offset, limit } => {
            return read_records(group.read().trace_from(name, offset, limit)).await;
        }
        Operation::ListObjects { prefix } => return list_objects(&group, prefix).await,
        Operation::ListGroups { prefix } => {
            let names = client.list_groups(NAMESPACE, &prefix).map_ok(Bytes::from);
            return Ok(Answer::Lines(names.try_collect().await?));
        }
        Operation::StatObject { name } => {
            let snapshot = group.read().metadata(&name).no_touch().await?;
            return Ok(render_number(snapshot.objects.get(&name).context("it is absent")?.size));
        }
        Operation::StatGroup => return Ok(render_number(group.stat().await?.object_count)),
        Operation::Explain => {
            let stat = group.explain().await?.stat.unwrap_or_default();
            return Ok(render_number(stat.fresh_bytes + stat.warm_bytes + stat.cold_bytes));
        }
        Operation::Move { tier } => {
            let tier = Tier::from_str_name(&format!("TIER_{}", tier.to_uppercase()));
            group.move_to(tier.context("the tier is unknown")?).await?;
            return Ok(Answer::Values(Vec::new()));
        }
    };
    commit.await?;
    Ok(Answer::Values(Vec::new()))
}

async fn read_records(read: tiermem_client::ReadBuilder) -> Result<Answer> {
    let (_, trace) = read.await?.traces.pop_first().context("the trace is absent")?;
    Ok(Answer::Lines(trace.records))
}

async fn list_objects(group: &Group, prefix: String) -> Result<Answer> {
    let range = Some(NameRange { prefix, ..NameRange::default() });
    let mut selection = RangeRead { range, metadata_only: true, ..RangeRead::default() };
    let mut names = Vec::new();
    loop {
        let page = group.read().range(selection.clone()).no_touch().await?.ranges.remove(0);
        names.extend(page.objects.into_iter().map(|object| Bytes::from(object.name)));
        if page.next_cursor.is_empty() {
            return Ok(Answer::Lines(names));
        }
        selection.cursor = page.next_cursor;
    }
}
