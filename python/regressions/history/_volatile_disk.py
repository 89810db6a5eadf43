"""An ext4 file system that loses its page cache and its unflushed device writes. It needs `cc` and FUSE."""

import mmap
import os
import subprocess
from pathlib import Path

from harness import SetupError, poll_until

IMAGE_BYTES = 1 << 30
FLUSH_DELAY_MS = 2
# The states of `struct control` in _volatile_disk.c.
POWERED, BLOCKED, DISCARDING = range(3)


class VolatileDisk:
    def __init__(self, directory: Path) -> None:
        self.directory, self.mount_path = directory, directory / "mount"
        self.image_path, self.device_path = directory / "image", directory / "device"
        self.mount_path.mkdir(parents=True)
        self.device_path.touch()
        self.image_path.touch()
        os.truncate(self.image_path, IMAGE_BYTES)
        with open(directory / "control", "w+b") as file:
            file.truncate(4)
            self.control = mmap.mmap(file.fileno(), 0)
        source_path = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-o", directory / "server", source_path], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-b4096", "-N8192", self.image_path], check=True)
        self.mount_file_system()

    def mount_file_system(self) -> None:
        self.control[:2] = bytes([POWERED, FLUSH_DELAY_MS])
        command = ["./server", self.image_path, self.device_path, "control", "0"]
        self.server = subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE)
        self.server.stdout.read()  # The server closes it after its mount.
        subprocess.run(["mount", "-o", "loop", self.device_path, self.mount_path], check=True)

    def cut_power(self) -> None:
        """No later flush completes. Kill all users of the disk before `restore_power`."""
        self.control[0] = BLOCKED

    def restore_power(self, loss_percent: int) -> None:
        """Mounts the disk without `loss_percent` of the blocks that were in its write cache."""
        self.control[:3] = bytes([DISCARDING, 0, loss_percent])
        subprocess.run(["umount", "--lazy", self.mount_path], check=True)
        command = ["umount", self.device_path]
        if not poll_until(
            lambda: not subprocess.run(command, capture_output=True).returncode, 60, interval_s=0.3
        ):
            raise SetupError(f"{self.device_path} is still in use after 60 s")
        self.server.wait()
        self.mount_file_system()
