"""Runs the pods of rendered Kubernetes manifests as local processes.

It must itself run as root in new network, mount and PID namespaces. A pod gets its own IP address,
its DNS name, its volumes and its user. Its cgroup is a mock, so its memory limit is not enforced.
"""

import itertools
import os
import re
import shlex
import shutil
import ssl
import subprocess
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

ISOLATION_COMMAND = [
    "unshare",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]
HOST_ADDRESS = "192.0.2.1"


def run_script(script: str) -> None:
    subprocess.run(["bash", "-ec", script], check=True)


class LocalPods:
    """`objects` has the files of each Secret and ConfigMap by its name."""

    def __init__(self, directory: Path, objects: dict[str, dict[str, bytes]]) -> None:
        self.directory, self.objects = directory, objects
        self.addresses: dict[str, str] = {}
        self.pod_numbers = itertools.count(2)
        shutil.copytree("/etc/ssl/certs", directory / "etc/ssl/certs", symlinks=True)
        run_script(f"""
            mount --bind {directory}/etc /etc; echo 'hosts: files' > /etc/nsswitch.conf
            mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /var/lib
            touch /run/tiermem; mount --bind "$TIERMEM_BINARY" /run/tiermem
            ip link set lo up; ip link add pods up type bridge
            ip address add {HOST_ADDRESS}/24 dev pods
        """)

    def register_name(self, name: str, address: str) -> None:
        self.addresses[name] = address
        Path("/etc/hosts.new").write_text(
            "".join(f"{ip} {n}\n" for n, ip in self.addresses.items())
        )
        os.rename("/etc/hosts.new", "/etc/hosts")

    def start_pod(self, spec: Any, host_name: str, zone: str = "") -> "subprocess.Popen[bytes]":
        """Start the container of `spec` at a new IP address, and pipe its standard output."""
        (container,), name = spec["containers"], host_name.split(".")[0]
        number, security = next(self.pod_numbers), spec["securityContext"]
        run_script(f"""
            ip netns add pod{number}
            ip link add pod{number} up master pods type veth peer name eth0 netns pod{number}
            ip -n pod{number} address add 192.0.2.{number}/24 dev eth0
            ip -n pod{number} link set eth0 up; ip -n pod{number} link set lo up
        """)
        self.register_name(host_name, f"192.0.2.{number}")
        fields = {"metadata.name": name, "metadata.labels['topology.kubernetes.io/zone']": zone}
        variables = {}
        for source in container.get("envFrom", []):
            variables |= {
                k: v.decode() for k, v in self.objects[source["secretRef"]["name"]].items()
            }
        for variable in container["env"]:
            field_path = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            variables[variable["name"]] = fields[field_path] if field_path else variable["value"]
        arguments = [
            re.sub(r"\$\((\w+)\)", lambda m: variables[m[1]], a) for a in container["args"]
        ]
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        script = []
        for mount in container["volumeMounts"]:
            source, target = self.directory / name / mount["name"], mount["mountPath"]
            source.mkdir(parents=True, exist_ok=True)
            script.append(f"mkdir -p {target}; chgrp -R {security['fsGroup']} {source}")
            if volume := volumes.get(mount["name"]):
                self.write_volume(volume, source)
                script.append(f"mount -t tmpfs tmpfs {target}; cp -p {source}/* {target}")
                script.append(f"mount -o remount,ro {target}")
            else:
                script.append(f"chmod g+rwxs {source}; mount --bind {source} {target}")
        user = f"--reuid={security['runAsUser']} --regid={security['runAsGroup']}"
        script.append(f"""
            mkdir /run/cgroup{number}; cd /run/cgroup{number}
            numfmt --from=auto {container["resources"]["limits"]["memory"]} > memory.max
            echo 0 > memory.current; echo anon 0 > memory.stat; echo 0::/ > cgroup
            echo "1 1 0:1 / $PWD rw - cgroup2 cgroup2 rw" > mountinfo
            mount --bind cgroup /proc/$$/cgroup; mount --bind mountinfo /proc/$$/mountinfo
            exec setpriv {user} --groups={security["fsGroup"]} /run/tiermem {shlex.join(arguments)}
        """)
        command = ["ip", "netns", "exec", f"pod{number}", "bash", "-ec", "\n".join(script)]
        environment = variables | {"PATH": os.environ["PATH"]}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE)

    def write_volume(self, volume: Any, directory: Path) -> None:
        projection = volume.get("projected", {"sources": [volume]})
        for source in projection["sources"]:
            reference = source.get("secret") or source["configMap"]
            files = self.objects[reference["name"]]
            for item in reference.get("items", [{"key": key, "path": key} for key in files]):
                (directory / item["path"]).write_bytes(files[item["key"]])
                (directory / item["path"]).chmod(projection.get("defaultMode", 0o644))


def run_probe(spec: Any, host_name: str, probe_name: str) -> bool:
    """As the kubelet does, send the request without verifying the certificate."""
    (container,) = spec["containers"]
    request = container[probe_name]["httpGet"]
    (port,) = [p["containerPort"] for p in container["ports"] if p["name"] == request["port"]]
    assert request["scheme"] == "HTTPS"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = HTTPSConnection(host_name, port, timeout=10, context=context)
    try:
        connection.request("GET", request["path"])
        return connection.getresponse().status == 200
    except OSError:
        return False
