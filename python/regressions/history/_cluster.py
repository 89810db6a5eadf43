"""Runs tiermem processes on distinct loopback addresses. It requires a private network namespace.

Each process has its own group ID, which SNAT maps to a source address, so iptables can select
links.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

BINARY = os.environ["TIERMEM_BINARY"]
ARCHIVE_HOST = "127.0.0.9"
ARCHIVE_ENDPOINT = f"{ARCHIVE_HOST}:7403"


class SetupError(Exception):
    pass


def run_iptables(arguments):
    subprocess.run(["iptables", "-w", *arguments.split()], check=True)


def map_source_address(group_id, host):
    run_iptables(
        f"-t nat -A POSTROUTING -m owner --gid-owner {group_id} -j SNAT --to-source {host}"
    )


def wait_until(predicate, timeout_s, interval_s=0.3):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


class Node:
    def __init__(self, directory, number):
        self.number, self.name, self.host = number, f"node-{number}", f"127.0.0.{10 + number}"
        self.endpoint = f"{self.host}:7400"
        self.data_directory, self.log_path = directory / self.name, directory / f"{self.name}.log"
        self.image_directory = directory / f"image-{number}"
        self.process, self.is_member = None, True
        map_source_address(5000 + number, self.host)


class Cluster:
    def __init__(self, directory, node_count=5, config="", shard_count=None):
        if b"run_isolated" not in Path("/proc/1/cmdline").read_bytes():
            raise SetupError(
                "this program changes iptables rules, so it must run under test_scripts.py"
            )
        self.directory = Path(directory)
        self.config_path = self.directory / "config.toml"
        self.config_path.write_text(config)
        self.lock = threading.RLock()
        self.nodes = [Node(self.directory, number) for number in range(1, node_count + 1)]
        self.start_archive()
        for node in self.nodes:
            self.start_node(node)
        options = ["--shards", str(shard_count)] if shard_count else []
        if not wait_until(lambda: self.run_command("init", *options).returncode == 0, 40):
            raise SetupError("tiermem init failed for 40 s")
        if not self.wait_until_healthy(60):
            raise SetupError("the new cluster is not healthy after 60 s")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for node in self.nodes:
            self.kill_node(node)
        self.kill_archive()

    @property
    def members(self):
        return [node for node in self.nodes if node.is_member]

    @property
    def endpoints(self):
        return ",".join(node.endpoint for node in self.members)

    def start_archive(self):
        command = [
            BINARY,
            "archive",
            "run",
            "--data-dir",
            self.directory / "archive",
            "--listen",
            ARCHIVE_ENDPOINT,
        ]
        with open(self.directory / "archive.log", "ab") as log:
            self.archive = subprocess.Popen(
                [*command, "--config", self.config_path, "--worker-threads", "2"],
                stdout=log,
                stderr=log,
            )

    def kill_archive(self):
        self.archive.kill()
        self.archive.wait()

    def set_archive_faults(self, faults):
        request = urllib.request.Request(
            f"http://{ARCHIVE_ENDPOINT}/_tiermem/faults", json.dumps(faults).encode(), method="PUT"
        )
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=5
            ).read()
        except OSError:
            return False
        return True

    def add_node(self):
        node = Node(self.directory, len(self.nodes) + 1)
        self.start_node(node)
        self.nodes.append(node)
        return node

    def start_node(self, node):
        with self.lock, open(node.log_path, "ab") as log:
            if node.process is None and node.is_member:
                peers = ",".join(peer.endpoint for peer in self.members if peer is not node)
                command = [
                    BINARY,
                    "node",
                    "run",
                    "--name",
                    node.name,
                    "--data-dir",
                    node.data_directory,
                ]
                command += [
                    "--listen",
                    node.endpoint,
                    "--config",
                    self.config_path,
                    "--worker-threads",
                    "2",
                ]
                command += ["--join", peers, "--archive", ARCHIVE_ENDPOINT]
                node.process = subprocess.Popen(
                    command, stdout=log, stderr=log, group=5000 + node.number
                )

    def kill_node(self, node, signal_number=signal.SIGKILL):
        """Returns False if the process outlived `signal_number` by 60 s."""
        with self.lock:
            process, node.process = node.process, None
        if process:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
                return False
        return True

    def kill_nodes(self, nodes):
        with self.lock:
            for node in nodes:
                self.send_signal(node, signal.SIGKILL)
            for node in nodes:
                self.kill_node(node)

    def send_signal(self, node, signal_number):
        if process := node.process:
            process.send_signal(signal_number)

    def collect_exits(self):
        """Returns the node, exit code and log tail of each process that exited by itself."""
        exits = []
        with self.lock:
            for node in self.nodes:
                if node.process and node.process.poll() is not None:
                    exits.append((node, node.process.returncode, node.log_path.read_text()[-700:]))
                    node.process = None
        return exits

    def copy_disk(self, node):
        """Stores a crash-consistent image of the data directory."""
        shutil.rmtree(node.image_directory, ignore_errors=True)
        if not (process := node.process):
            return
        self.send_signal(node, signal.SIGSTOP)

        def is_stopped():
            paths = Path(f"/proc/{process.pid}/task").glob("*/stat")
            return all(path.read_text().rpartition(")")[2].split()[0] in "TZ" for path in paths)

        try:
            if wait_until(is_stopped, 10, 0.02):
                shutil.copytree(node.data_directory, node.image_directory)
        except OSError:
            shutil.rmtree(node.image_directory, ignore_errors=True)
        self.send_signal(node, signal.SIGCONT)

    def wipe_disk(self, node):
        shutil.rmtree(node.data_directory, ignore_errors=True)

    def roll_back_disk(self, node):
        self.wipe_disk(node)
        node.image_directory.rename(node.data_directory)

    def run_command(self, *arguments, timeout_s=60):
        environment = {**os.environ, "TIERMEM_ENDPOINTS": self.endpoints}
        try:
            return subprocess.run(
                [BINARY, *map(str, arguments)],
                env=environment,
                capture_output=True,
                text=True,
                timeout=timeout_s,
            )
        except subprocess.TimeoutExpired as error:
            return subprocess.CompletedProcess(
                arguments, 124, "", f"timeout_s={timeout_s}: {error.stderr}"
            )

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def wait_until_healthy(self, timeout_s):
        return wait_until(lambda: self.get_status().get("healthy"), timeout_s)

    def drop_connections(self, source_host, destination_host, action="DROP"):
        """Blocks the connections that `source_host` opens. Those of the other direction still work."""
        run_iptables(
            f"-A INPUT -p tcp -s {source_host} -d {destination_host} --dport 7400:7403 -j {action}"
        )

    def drop_replies(self, source_host, destination_host):
        """Delivers the requests of `source_host` on open connections, but not the replies to them."""
        run_iptables(
            f"-A OUTPUT -p tcp -s {destination_host} -d {source_host} --sport 7400:7403 -m length --length 80: -j DROP"
        )

    def partition_hosts(self, left_hosts, right_hosts, action="DROP"):
        left, right = ",".join(left_hosts), ",".join(right_hosts)
        for source, destination in ((left, right), (right, left)):
            self.drop_connections(source, destination, action)
            if action == "DROP":
                self.drop_replies(source, destination)

    def restore_network(self):
        run_iptables("-F")
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True)


def run_main(run_case):
    """Calls `run_case(directory, is_control)`, and exits with 1 if it returns true, or with 2 if it raises."""
    try:
        with tempfile.TemporaryDirectory() as directory:
            has_bug = run_case(directory, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("result:", "the bug shows" if has_bug else "the bug does not show")
    sys.exit(int(bool(has_bug)))
