"""The size of the messages of an export."""

from test_export import export_namespace

import tiermem


def list_frame_sizes(data):
    offset, sizes = 0, []
    while offset < len(data):
        sizes.append(int.from_bytes(data[offset : offset + 4], "big"))
        offset += 4 + sizes[-1]
    return sizes


def test_page_has_at_most_100_000_metadata_keys(cluster, group, tmp_path):
    metadata = {f"{index:03}": "" for index in range(1000)}
    for batch in range(4):
        group.commit({f"{batch}-{i}": tiermem.Put(b"", metadata=metadata) for i in range(50)})
    export_namespace(cluster, group.namespace, tmp_path)
    paths = tmp_path.glob("data-*.bin")
    sizes = [size for path in paths for size in list_frame_sizes(path.read_bytes())]
    assert max(sizes) < 0.51 * sum(sizes)
    group.delete()
