"""`tiermem up` turns authentication and TLS off when it reopens a cluster without `--credentials`.

Promises: docs/reference/cli.md says "When `up` reopens a directory, omitted options keep their previous
values"; S1 (with credentials, every call needs a token).

Trigger: `tiermem up --credentials DIR`, a stop, and `tiermem up` on the same data directory.

Expected: the reopened cluster refuses a client without a token, or `up` refuses to start. With
`--control`, the second `up` also gets `--credentials`.
"""

import tempfile
from pathlib import Path

from _launcher import check_command, run_command

from harness import run_main
from harness.launcher import run_launcher


def reproduce_bug(is_control: bool) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        data_directory, credentials = (
            Path(directory, "data"),
            ["--credentials", str(Path(directory, "credentials"))],
        )
        check_command("init", *credentials)
        with run_launcher(data_directory, *credentials) as start_error:
            if start_error:
                raise RuntimeError(start_error)
            check_command("tenant", "create", "acme", *credentials)
            check_command(
                "put", "bela/trip/state", "--value", "secret", "--tenant", "acme", *credentials
            )

        print(
            "expected: a client without a token can neither read the data of a tenant nor create an admin token"
        )
        with run_launcher(data_directory, *(credentials if is_control else [])) as start_error:
            if start_error:
                print(f"actual:   up refuses to start: {start_error}")
                return False
            read = run_command("get", "bela/trip/state", "--tenant", "acme", "--timeout", "3s")
            creation = run_command("token", "create", "--admin", "--timeout", "3s")
        print(
            f"actual:   get printed {read.stdout!r}; token create --admin exited with {creation.returncode}"
        )
        return read.returncode == 0 or creation.returncode == 0


run_main(reproduce_bug)
