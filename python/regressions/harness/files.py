"""Searches stored files for a value. A search of the plain bytes would miss compressed payloads."""

import contextlib
import re
from pathlib import Path

import zstandard


def decode_content(content: bytes) -> bytes:
    """Returns `content`, followed by the decompressed data of each zstd frame in it."""
    parts = [content]
    for match in re.finditer(re.escape(zstandard.FRAME_HEADER), content):
        # A payload has at most 1 MiB.
        frame = content[match.start() : match.start() + (1 << 20)]
        with contextlib.suppress(zstandard.ZstdError):
            parts.append(zstandard.ZstdDecompressor().decompressobj().decompress(frame))
    return b"".join(parts)


def read_decoded_bytes(path: Path) -> bytes:
    return decode_content(path.read_bytes())


def find_files(directory: Path, marker: bytes) -> list[Path]:
    """Lists the files below `directory` that contain `marker`, except the logs of `tiermem up`."""
    paths = []
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):
            if path.parent.name != "logs" and path.is_file() and marker in read_decoded_bytes(path):
                paths.append(path)
    return paths
