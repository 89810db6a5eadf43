"""Makes reads of segment files fail with EIO. It changes no stored byte, and needs `cc`."""

from pathlib import Path

import harness
from harness import run_checked

BLOCK_BYTES = 4096


def get_list_path(node):
    return node.cluster.directory / f"{node.name}.bad_sectors"


def preload_library(cluster):
    """It must precede the start of the nodes."""
    path = cluster.directory / "bad_sectors.so"
    sources = [Path(__file__).with_suffix(".c"), Path(harness.__file__).with_name("disable_aio.c")]
    run_checked("cc", "-shared", "-fPIC", "-o", path, *sources)
    for node in cluster.nodes:
        node.environment = {"LD_PRELOAD": str(path), "BAD_SECTOR_PATH": str(get_list_path(node))}


def find_copies(node, value):
    """Returns the inode and the offset of a block in the middle of each copy of `value`."""
    copies = []
    for path in node.data_directory.rglob("*.segment"):
        try:
            offset = path.read_bytes().find(value)
            if offset >= 0:
                middle = offset + len(value) // 2
                copies.append((path.stat().st_ino, middle - middle % BLOCK_BYTES))
        except FileNotFoundError:
            pass
    return copies


def add_bad_sectors(node, value):
    lines = [f"{inode} {offset}\n" for inode, offset in find_copies(node, value)]
    with get_list_path(node).open("a") as file:
        file.writelines(lines)


def fail_all_reads(node):
    get_list_path(node).write_text("0 0\n")


def end_read_errors(node):
    get_list_path(node).unlink(missing_ok=True)


def corrupt_copies(node, value):
    """Overwrites a part of each copy of `value`, so that it fails its checksum."""
    for path in node.data_directory.rglob("*.segment"):
        if (offset := path.read_bytes().find(value)) >= 0:
            with path.open("r+b") as file:
                file.seek(offset + len(value) // 2)
                file.write(bytes(64))
