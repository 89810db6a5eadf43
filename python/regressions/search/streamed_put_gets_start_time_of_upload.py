"""search.md: "The write time of an object is the cluster time of its commit."

Trigger: a searchable value is streamed from a source that takes 12 s. After 8 s, another client
puts the same name, and a search returns that first value. The upload then replaces it.

Expected: the write time of the upload is not before that of the value which it has replaced, so a
search for the objects written since the first one finds it. With --control, the client reads the
source before its commit.
"""

import io
import os
import time
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness import SetupError, run_main, start_cluster

CHUNK_COUNT, CHUNK_BYTES = 12, 1 << 20


class SlowSource(io.RawIOBase):
    """Returns one chunk each second."""

    def __init__(self) -> None:
        self.remaining_count = CHUNK_COUNT

    def read(self, size: int = -1) -> bytes:
        if self.remaining_count == 0:
            return b""
        self.remaining_count -= 1
        time.sleep(1)
        return os.urandom(min(size, CHUNK_BYTES))


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster, ThreadPoolExecutor(1) as pool:
        group = cluster.client.group("bela", "files")

        def upload_value() -> None:
            source = SlowSource()
            data = io.BytesIO(source.readall()) if is_control else source
            value = tiermem.Put(data, text="final")
            cluster.create_client().group("bela", "files").commit(puts={"report": value})

        upload = pool.submit(upload_value)
        time.sleep(8)
        group.commit(puts={"report": tiermem.Put(b"", text="draft")})
        [first] = group.search(metadata_only=True).hits
        upload.result()
        [second] = group.search(metadata_only=True).hits
        if (first.text, second.text) != ("draft", "final"):
            raise SetupError(f"the texts are {first.text!r} and {second.text!r}")
        difference_s = (second.write_time - first.write_time).total_seconds()
        hits = group.search(written_after=first.write_time, metadata_only=True).hits
        print(f"the write time has changed by {difference_s:+.1f} s")
        print(f"expected: 1 hit since the time of the first version\nactual:   {len(hits)} hits")
        return not hits


run_main(reproduce_bug)
