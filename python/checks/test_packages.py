"""Installs tiermem outside the checkout, from packages and from a git URL, and runs the main job.

`cargo xtask test-packages` runs this file. It tests the commit `HEAD`, and publishes nothing.
"""

import hashlib
import json
import os
import re
import subprocess
import sys
import tarfile
import tempfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import REPOSITORY, run_cluster

README_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7404"


def run_command(directory: Path, *command: str | Path) -> str:
    print("$", *command, flush=True)
    return subprocess.run(
        command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


@pytest.fixture(scope="module")
def directory() -> Iterator[Path]:
    """A temporary directory with a clone in `source`, and one target directory for all builds."""
    with (
        tempfile.TemporaryDirectory(prefix="tiermem-") as name,
        pytest.MonkeyPatch.context() as env,
    ):
        directory = Path(name)
        env.setenv("CARGO_TARGET_DIR", str(directory / "target"))
        # A package lacks the profiles of the workspace. Equal ones compile each dependency once.
        env.setenv("CARGO_PROFILE_RELEASE_DEBUG", "false")
        env.setenv("CARGO_PROFILE_RELEASE_LTO", "false")
        run_command(directory, "git", "clone", "--quiet", REPOSITORY, "source")
        yield directory


@pytest.fixture(scope="module")
def registry_configuration(directory: Path) -> Path:
    """A Cargo configuration that replaces crates.io with our packages and their dependencies."""
    source, registry = directory / "source", directory / "registry"
    # `cargo install` compiles the packages, so `cargo package` need not.
    excluded = [f"--exclude=tiermem-{name}" for name in ("python", "typescript", "fuzz")]
    excluded.append("--exclude=xtask")
    run_command(source, "cargo", "package", "--locked", "--no-verify", "--workspace", *excluded)
    path = directory / "registry.toml"
    path.write_text(run_command(source, "cargo", "vendor", "--locked", registry))
    for package in (directory / "target/package").glob("*.crate"):
        with tarfile.open(package) as archive:
            archive.extractall(registry, filter="data")
        contents = registry / package.stem
        assert (contents / "LICENSE").read_bytes() == (source / "LICENSE").read_bytes()
        assert (contents / "README.md").is_file()
        checksums = {"files": {}, "package": hashlib.sha256(package.read_bytes()).hexdigest()}
        (contents / ".cargo-checksum.json").write_text(json.dumps(checksums))
    return path


def install_binary(configuration: Path, root: Path, *source_arguments: str) -> Path:
    command = ["cargo", "install", "--locked", f"--config={configuration}", f"--root={root}"]
    run_command(root.parent, *command, *source_arguments, "tiermem")
    return root / "bin/tiermem"


@pytest.fixture(scope="module")
def packaged_binary(directory: Path, registry_configuration: Path) -> Path:
    return install_binary(registry_configuration, directory / "from-package")


@pytest.fixture(scope="module")
def git_binary(directory: Path, registry_configuration: Path) -> Path:
    url = (directory / "source").as_uri()
    return install_binary(registry_configuration, directory / "from-git", f"--git={url}")


@pytest.fixture(scope="module")
def requirements(directory: Path) -> dict[str, str]:
    """The argument of `pip install` for each kind of source."""
    source, output_directory = directory / "source", directory / "dist"
    run_command(source, sys.executable, "-m", "build", "--outdir", output_directory, "python")
    (wheel,), (sdist,) = output_directory.glob("*.whl"), output_directory.glob("*.tar.gz")
    with zipfile.ZipFile(wheel) as archive:
        assert {"LICENSE", "py.typed", "_native.pyi"} <= {Path(n).name for n in archive.namelist()}
    return {
        "wheel": str(wheel),
        "sdist": str(sdist),
        "git": f"git+{source.as_uri()}#subdirectory=python",
    }


@pytest.mark.parametrize("binary_fixture", ["packaged_binary", "git_binary"])
def test_installed_binary_runs_the_demo(
    binary_fixture: str, request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    output = run_command(tmp_path, request.getfixturevalue(binary_fixture), "demo")
    print(output)
    assert "archive" in output


@pytest.mark.parametrize("source_kind", ["wheel", "sdist", "git"])
def test_installed_client_runs_the_readme_example(
    source_kind: str,
    requirements: dict[str, str],
    packaged_binary: Path,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    run_command(tmp_path, sys.executable, "-m", "venv", "environment")
    python = tmp_path / "environment/bin/python"
    run_command(
        tmp_path, python, "-m", "pip", "install", "--no-cache-dir", requirements[source_kind]
    )
    example = re.findall(r"```python\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.S)[0]
    assert README_ENDPOINTS in example
    monkeypatch.setenv("TIERMEM_BINARY", os.fspath(packaged_binary))
    with run_cluster() as cluster:
        script = example.replace(README_ENDPOINTS, cluster.endpoints)
        output = run_command(tmp_path, python, "-I", "-c", script)
    assert "Lisbon in May" in output
    assert "search flights" in output
