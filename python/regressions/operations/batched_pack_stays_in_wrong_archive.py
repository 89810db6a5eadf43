"""A pack that a wave has sent to an unmounted volume stays there, so its data survives an erasure.

Promise: R3.

Trigger: during a wave of uploads, the endpoint of the archive leads to an empty service for 15 s. That happens three times.

Expected: the empty service keeps no pack.
With `--control`, the endpoint does not change.
"""

import itertools
import socket
import threading
import time

from _archive_proxy import ArchiveProxy
from _stalled_attempts import list_pack_sizes

from harness import ArchiveService, Cluster, run_main
from harness.values import write_groups

CONFIG = '[policy]\nupload_delay = "1s"\n[backup]\nenabled = false\n'


class SwitchingProxy(ArchiveProxy):
    """Closes a connection before it would forward a request to the previous port."""

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        port = self.archive_port
        try:
            while (data := source.recv(65536)) and port == self.archive_port:
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                continue


def reproduce_bug(is_control: bool) -> bool:
    with Cluster(5, CONFIG) as cluster:
        real, empty = cluster.add_archive(), ArchiveService(cluster.directory, "empty", 7390)
        empty.start()
        proxy = SwitchingProxy(7391, real.port)
        cluster.get_archive_addresses = lambda: "127.0.0.1:7391"
        cluster.start(16)
        client = cluster.create_client()

        def write_forever() -> None:
            for index in itertools.count():
                write_groups(client, f"user-{index}", 16, 5000)
                time.sleep(0.3)

        threading.Thread(target=write_forever, daemon=True).start()
        for _ in range(3):
            time.sleep(12)
            proxy.archive_port = real.port if is_control else empty.port
            time.sleep(15)
            proxy.archive_port = real.port
        time.sleep(10)
        empty.stop()
        stray_count = len(list_pack_sizes(empty))
        print(f"the archive has {len(list_pack_sizes(real))} packs")
        print(f"expected: 0 packs in the empty service\nactual:   {stray_count}")
        return stray_count > 0


run_main(reproduce_bug)
