"""R2: while the archive is down, commits and reads of local data continue.

The archive is MinIO under a DNS name, and nodes and clients use IP addresses. The service and both name
servers become unreachable together, as after the loss of an uplink, while 20 clients read archived
groups. With `--control`, only the service is down.
"""

import os
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _dns import count_lookups, start_name_servers

import tiermem
from harness import Cluster, run_main, wait_until

S3_PORT = 9000
CONFIG = f'[archive]\nurl = "s3://bucket/prefix"\nendpoint = "http://s3.example.test:{S3_PORT}"\n'
COLD_READER_COUNT = 20
OUTAGE_S = 45
VALUE_BYTES = 200 << 10


def start_minio(directory):
    (directory / "bucket").mkdir(parents=True)
    os.environ |= {"AWS_ACCESS_KEY_ID": "tiermem", "AWS_SECRET_ACCESS_KEY": "tiermem-secret"}
    variables = {"MINIO_ROOT_USER": "tiermem", "MINIO_ROOT_PASSWORD": "tiermem-secret"}
    variables |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(directory.parent)}
    command = ["minio", "server", "--quiet", "--address", f"127.0.0.1:{S3_PORT}", str(directory)]
    process = subprocess.Popen(
        command, env=os.environ | variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", S3_PORT)) == 0

    wait_until(is_listening, 30, "MinIO listens")
    return process


def reproduce_bug(is_control):
    with Cluster(config=CONFIG) as cluster:
        name_servers = start_name_servers(cluster.directory, 2)
        minio = start_minio(cluster.directory / "minio")
        cluster.start()
        client = tiermem.Client(cluster.endpoints)
        cold_groups = [client.group(f"cold-{n}", "group") for n in range(COLD_READER_COUNT)]
        local_groups = [client.group(f"local-{n}", "group") for n in range(10)]
        for group in cold_groups + local_groups:
            group.commit(puts={"object": os.urandom(VALUE_BYTES)})
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda group: group.move("archive"), cold_groups))
        for group in local_groups:
            group.move("nvme")

        minio.kill()
        for server in name_servers:
            server.is_down = not is_control
        end_time = time.monotonic() + OUTAGE_S
        results = {"commit": [], "local read": [], "cold read": []}

        def repeat_call(kind, call):
            while time.monotonic() < end_time:
                start_time, error = time.monotonic(), None
                try:
                    call()
                except tiermem.TiermemError as cause:
                    error = f"{type(cause).__name__}: {cause}"[:200]
                results[kind].append((time.monotonic() - start_time, error))
                time.sleep(0.5)

        calls = [("cold read", lambda g=g: g.read(["object"])) for g in cold_groups]
        for index, group in enumerate(local_groups):
            new_group = client.group(f"new-{index}", "group")
            calls.append(("local read", lambda g=group: g.read(["object"], touch=False)))
            calls.append(
                ("commit", lambda g=new_group: g.commit(puts={"a": os.urandom(VALUE_BYTES)}))
            )
        threads = [threading.Thread(target=repeat_call, args=call) for call in calls]
        for thread in threads:
            thread.start()
        time.sleep(OUTAGE_S - 10)
        print("pending lookups of each node:", [count_lookups(node) for node in cluster.nodes])
        for thread in threads:
            thread.join()

        print("expected: no commit or local read fails, or takes over 3 s")
        is_broken = False
        for kind, samples in results.items():
            errors = [error for _, error in samples if error]
            slow_count = sum(duration_s > 3 for duration_s, _ in samples)
            print(f"actual: {kind}: {len(samples)} calls, {len(errors)} errors, ", end="")
            print(f"{slow_count} over 3 s, at most {max(samples, key=lambda s: s[0])[0]:.2f} s")
            if kind != "cold read" and (errors or slow_count):
                is_broken = True
                print(*errors[:1])
        return is_broken


run_main(reproduce_bug)
