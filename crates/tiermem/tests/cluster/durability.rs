//! Audits the system calls of the servers and of the commands that write files: a power loss must
//! lose no file content, no directory entry, and no deletion that an erasure has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::process::Signal;
use tokio::process::Command;

use crate::support::command::{CommandLine, expect_success, run_command, stop_child};
use crate::support::{BINARY, PortRange, acquire_cluster_permit, wait_until};

const TRACED_CALLS: &str = "trace=/^(open|openat|mkdir|mkdirat|rename|renameat|renameat2|unlink|\
                            unlinkat|rmdir|write|writev|pwrite64|pwritev|io_submit|fsync|fdatasync)$";

/// What a power loss could undo at the end of a trace.
#[derive(Debug, Default, PartialEq)]
struct UnsyncedChanges {
    contents: BTreeSet<PathBuf>,
    created_entries: BTreeSet<PathBuf>,
    removed_entries: BTreeSet<PathBuf>,
    /// Files that got their name before their content was synced. A later sync does not clear them.
    early_renames: BTreeSet<PathBuf>,
}

impl UnsyncedChanges {
    /// Replays the output of `strace -f -y`, and keeps the changes below `root`.
    fn parse_trace(trace: &str, root: &Path) -> Self {
        let (mut changes, mut unfinished_calls) = (Self::default(), BTreeMap::new());
        for (thread, text) in trace.lines().filter_map(|line| line.split_once(' ')) {
            let text = text.trim_start();
            if let Some(start) = text.strip_suffix(" <unfinished ...>") {
                unfinished_calls.insert(thread, start);
            } else if let Some((_, end)) = text.split_once(" resumed>") {
                changes.apply_call(&[unfinished_calls.remove(thread).unwrap_or(""), end].concat());
            } else {
                changes.apply_call(text);
            }
        }
        let Self { contents, created_entries, removed_entries, early_renames } = &mut changes;
        // An earlier manifest of the index has only the IDs of tables.
        removed_entries.retain(|path| !path.parent().is_some_and(|path| path.ends_with("index")));
        for paths in [contents, created_entries, removed_entries, early_renames] {
            paths.retain(|path| path.strip_prefix(root).is_ok_and(|path| !is_disposable(path)));
        }
        changes
    }

    fn apply_call(&mut self, call: &str) -> Option<()> {
        let (name, arguments) = call.split_once('(')?;
        let (arguments, _) = arguments.rsplit_once(" = ").filter(|(_, r)| !r.starts_with('-'))?;
        let descriptor_path = Path::new(arguments.split(['<', '>']).nth(1).unwrap_or_default());
        let mut paths = arguments.split('"').skip(1).step_by(2).map(|p| descriptor_path.join(p));
        match name {
            "open" | "openat" if !arguments.contains("O_CREAT") => {}
            "open" | "openat" | "mkdir" | "mkdirat" => self.created_entries.extend(paths.next()),
            "rename" | "renameat" | "renameat2" => {
                let (source, target) = (paths.next()?, paths.next()?);
                if self.contents.remove(&source) {
                    self.early_renames.insert(target.clone());
                }
                self.created_entries.remove(&source);
                self.created_entries.insert(target);
            }
            "unlink" | "unlinkat" | "rmdir" => {
                let path = paths.next()?;
                self.contents.remove(&path);
                self.created_entries.remove(&path);
                self.removed_entries.retain(|child| !child.starts_with(&path));
                self.removed_entries.insert(path);
            }
            "fsync" | "fdatasync" => {
                self.contents.remove(descriptor_path);
                self.created_entries.retain(|path| path.parent() != Some(descriptor_path));
                self.removed_entries.retain(|path| path.parent() != Some(descriptor_path));
            }
            "io_submit" if arguments.contains("PREAD") => {}
            _ => drop(self.contents.insert(descriptor_path.to_owned())),
        }
        Some(())
    }
}

/// Whether no later start reads `path`: it is a lock, the output of a process or a partial upload.
fn is_disposable(path: &Path) -> bool {
    let names = ["lock", "LOCK", "ARCHIVE_LOCK", "logs", "staging"];
    path.iter().any(|component| names.iter().any(|name| component == *name))
}

/// Prepares `tiermem` under `strace`, which runs as a grandchild so that signals reach `tiermem`.
fn create_traced_command(trace_path: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new("strace");
    command.args(["-D", "-f", "-y", "-qq", "-s0", "--seccomp-bpf", "-e", TRACED_CALLS, "-o"]);
    command.arg(trace_path).arg(BINARY).args(arguments).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn read_changes(trace_path: &Path, root: &Path) -> UnsyncedChanges {
    let trace = std::fs::read_to_string(trace_path).unwrap();
    assert!(trace.contains(root.to_str().unwrap()), "the trace has no call below {root:?}");
    UnsyncedChanges::parse_trace(&trace, root)
}

/// Lists `path` and everything below it. A server may delete an entry during the listing.
fn list_paths(path: &Path) -> Vec<PathBuf> {
    let children = std::fs::read_dir(path).into_iter().flatten().flatten();
    children.flat_map(|child| list_paths(&child.path())).chain([path.to_owned()]).collect()
}

#[tokio::test]
async fn every_file_and_directory_is_synced() {
    let (_permit, ports) = (acquire_cluster_permit().await, PortRange::reserve(5));
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().canonicalize().unwrap();
    let format_path = |name: &str| root.join(name).to_str().unwrap().to_owned();
    let (server_trace, command_trace) = (root.join("server.trace"), root.join("command.trace"));
    let (data_path, base_port) = (format_path("new/data"), ports.base_port.to_string());
    let arguments = ["up", "--data-dir", &data_path, "--base-port", &base_port];
    let mut up = create_traced_command(&server_trace, &arguments).spawn().expect("strace starts");
    let has_started = async || {
        assert_eq!(up.try_wait().unwrap(), None, "up has exited");
        root.join("new/data/cluster.json").exists()
    };
    wait_until("cluster.json is written", has_started, |has_started| *has_started).await;

    // The servers keep running, because a clean exit syncs what a power loss would lose.
    let wait_until_synced = async |condition, erased_paths: &[PathBuf]| {
        let get_changes = async || {
            let mut changes = read_changes(&server_trace, &root);
            changes.removed_entries.retain(|path| erased_paths.contains(path));
            changes
        };
        wait_until(condition, get_changes, |changes| *changes == UnsyncedChanges::default()).await;
    };
    let cli = CommandLine { endpoints: ports.format_address(0) };
    for group in ["user/kept", "user/erased"] {
        cli.get_text(&["put", &format!("{group}/state"), "--value", "value"]).await;
        cli.get_text(&["move", group, "archive"]).await;
    }
    wait_until_synced("the files of the first start are synced", &[]).await;
    std::fs::create_dir_all(root.join("new/data/node-1/quarantine/log")).unwrap();
    let earlier_paths = list_paths(&root);
    cli.get_text(&["erase", "user/erased"]).await;
    wait_until_synced("the deletions of an erasure are synced", &earlier_paths).await;

    let commands: [&[&str]; 4] = [
        &["init", "--credentials", &format_path("secrets/credentials")],
        &["export", &format_path("exports/first")],
        &["get", "user/kept/state", "--output", &format_path("state")],
        &["token", "create", "--admin", "--output", &format_path("token")],
    ];
    for arguments in commands {
        let mut command = create_traced_command(&command_trace, arguments);
        command.env("TIERMEM_ENDPOINTS", &cli.endpoints);
        expect_success(run_command(command, b"").await);
        assert_eq!(
            read_changes(&command_trace, &root),
            UnsyncedChanges::default(),
            "{arguments:?}"
        );
    }
    stop_child(&mut up, Signal::TERM).await;
}
