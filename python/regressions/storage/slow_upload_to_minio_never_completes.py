"""On MinIO, every upload that takes more than 5 s is cancelled, so large data is never archived or
backed up.

Promise: X1 (each write is in a backup), P1 and P3, and archive.md: "A long PUT checks liveness with
HEAD requests".

Trigger: all nodes share a link of 2.5 MB/s (20 Mbit/s) to a healthy MinIO, so a full pack of 16 MiB
takes about 7 s. The client is designed for rates down to 512 KiB/s. MinIO locks the key during a
conditional PUT, so the HEAD of that key gets no answer until the PUT ends. The settings are the
defaults.

Expected: `tiermem backup` and `tiermem move` each complete within 45 s.

With --control, the bundled service is behind the same link. The script needs MinIO; see _minio.py.
"""

import os
import socket
import subprocess
import threading
import time

from _minio import BUCKET, MINIO_PORT, format_archive_config, start_minio

import tiermem
from harness import Cluster, run_main
from harness.disks import create_tmpfs_directory

ARCHIVE_ADDRESS = "127.0.0.1:7399"
PROXY_PORT, BYTES_PER_SECOND, TIMEOUT_S = 9200, 2_500_000, 45
link_lock, link_free_time = threading.Lock(), 0.0


def wait_for_link(byte_count):
    global link_free_time
    with link_lock:
        link_free_time = end_time = (
            max(link_free_time, time.monotonic() - 0.05) + byte_count / BYTES_PER_SECOND
        )
    time.sleep(max(0, end_time - time.monotonic()))


def forward_bytes(source, target, is_limited):
    try:
        while data := source.recv(32 << 10):
            if is_limited:
                wait_for_link(len(data))
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        target.close()


def run_proxy(target_port):
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    while True:
        client, _ = listener.accept()
        server = socket.create_connection(("127.0.0.1", target_port))
        threading.Thread(target=forward_bytes, args=(client, server, True), daemon=True).start()
        threading.Thread(target=forward_bytes, args=(server, client, False), daemon=True).start()


def run_timed_command(cluster, *arguments):
    start_time = time.monotonic()
    try:
        result = cluster.run_command(*arguments, timeout_s=TIMEOUT_S)
        outcome = "ok" if result.returncode == 0 else result.stderr.strip()[-200:]
    except subprocess.TimeoutExpired:
        outcome = "not complete"
    print(f"{arguments[0]}: {outcome} after {time.monotonic() - start_time:.0f} s")
    return outcome


def main(is_control):
    start_minio()
    with Cluster(
        config=format_archive_config(PROXY_PORT, "tiermem" if is_control else BUCKET),
        directory=create_tmpfs_directory(),
    ) as cluster:
        if is_control:
            cluster.add_archive()
            time.sleep(1)
        target_port = int(ARCHIVE_ADDRESS.split(":")[1]) if is_control else MINIO_PORT
        threading.Thread(target=run_proxy, args=(target_port,), daemon=True).start()
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        client.group("bela", "note").commit(puts={"text": b"small"})
        assert cluster.run_command("move", "bela/note", "archive").returncode == 0, (
            "a small upload failed"
        )
        client.group("bela", "video").commit(puts={"clip": os.urandom(16 << 20)})
        outcomes = [
            run_timed_command(cluster, "backup"),
            run_timed_command(cluster, "move", "bela/video", "archive"),
        ]
        failures = [
            line for node in cluster.nodes for line in node.list_log_lines("cannot upload a pack")
        ]
        print(f"{len(failures)} failed uploads", *[line[-230:] for line in failures[:1]])
        print("expected: ['ok', 'ok']")
        print(f"actual:   {outcomes}")
        return outcomes != ["ok", "ok"]


run_main(main)
