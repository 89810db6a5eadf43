"""`get --output /dev/fd/N` does not advance the descriptor, so its next write damages the value.

Promise: O5 ("Writes the exact bytes"). The rest of CLI-4, which is fixed only for descriptor 1.

Trigger: `{ echo header >&3; tiermem get ADDRESS --output /dev/fd/3; echo footer >&3; } 3> FILE`,
and the same with /dev/stderr.

Expected: the file has the header, the value and the footer.

With --control, the descriptor is 1.
"""

import subprocess

from harness import BINARY, run_main, start_cluster

VALUE = "Lisbon in May\n"


def run(is_control):
    with start_cluster() as cluster:
        cluster.run_checked_command("put", "bela/trip/state", "--value", VALUE)
        path, contents = cluster.directory / "output", []
        targets = [(1, "/dev/fd/1")] if is_control else [(3, "/dev/fd/3"), (2, "/dev/stderr")]
        for descriptor, output in targets:
            get = f'"$0" get bela/trip/state --endpoints {cluster.endpoints} --output {output}'
            steps = f"echo header >&{descriptor} && {get} && echo footer >&{descriptor}"
            script = f'{{ {steps}; }} {descriptor}> "$1"'
            subprocess.run(["sh", "-c", script, BINARY, path], check=True, timeout=60)
            contents.append(path.read_text())
        expected = f"header\n{VALUE}footer\n"
        print(f"expected: {expected!r}")
        print(f"actual:   {contents}")
        return any(content != expected for content in contents)


run_main(run)
