"""Selects the scripts to run, and finds the earlier releases that they need."""

import os
import re
import shutil
from pathlib import Path

import pytest
import tomllib

DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = DIRECTORY.parents[1]
BUGS = tomllib.loads((DIRECTORY / "bugs.toml").read_text())
# The value of each variable is this path in the directory of a cached release.
RELEASE_PATHS = {"TIERMEM_RELEASED_BINARY": "tiermem", "TIERMEM_RELEASED_PYTHONPATH": "python"}


def pytest_addoption(parser):
    parser.addoption("--all", action="store_true", help="run the scripts of all bugs")


def read_open_bug_ids():
    """Returns the IDs in the table of known issues."""
    page = (CHECKOUT / "docs/reference/known-issues.md").read_text()
    return set(re.findall(r"^\| ([A-Z]+-\d+) \|", page, re.MULTILINE))


def pytest_generate_tests(metafunc):
    if "script" not in metafunc.fixturenames:
        return
    open_ids = read_open_bug_ids() - set(BUGS["remainders"])
    runs_all = metafunc.config.getoption("--all")
    bugs = [(bug_id, names, bug_id not in open_ids) for bug_id, names in BUGS["scripts"].items()]
    bugs += [(bug_id, names, False) for bug_id, names in BUGS["remainders"].items()]
    cases = [
        pytest.param(
            DIRECTORY / f"{name}.py",
            is_fixed,
            bug_id in BUGS["deterministic"],
            id=f"{bug_id}-{name}",
        )
        for bug_id, names, is_fixed in bugs
        if runs_all or (not is_fixed and bug_id in BUGS["deterministic"])
        for name in names
    ]
    metafunc.parametrize(("script", "is_fixed", "is_deterministic"), cases)


@pytest.fixture
def checkout():
    return CHECKOUT


@pytest.fixture
def log_directory(request):
    """Returns an empty directory that is named after the bug and the script."""
    directory = CHECKOUT / "target/regression-logs" / request.node.callspec.id.replace("/", "-")
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    return directory


@pytest.fixture
def node_project(tmp_path):
    """Returns a Node.js project with the package in `typescript/` and its dependencies."""
    package_directory, modules_directory = CHECKOUT / "typescript", tmp_path / "node_modules"
    modules_directory.mkdir()
    for path in package_directory.glob("node_modules/*"):
        (modules_directory / path.name).symlink_to(path)
    (modules_directory / "tiermem").symlink_to(package_directory)
    return tmp_path


@pytest.fixture
def release_environment(script):
    """Returns the variables that name the release which `script` needs, or skips the test.

    A variable that is already set takes precedence over the cached build.
    """
    script_name = str(script.relative_to(DIRECTORY).with_suffix(""))
    commit = next((key for key, names in BUGS["releases"].items() if script_name in names), None)
    needs_release = commit or any(name in script.read_text() for name in RELEASE_PATHS)
    variables = [name for name in RELEASE_PATHS if needs_release and name not in os.environ]
    if not variables:
        return {}
    assert commit, f"{script_name} uses a release, so bugs.toml must list it under [releases]"
    directory = CHECKOUT / "target/releases" / commit
    if not (directory / "tiermem").exists():
        pytest.skip(f"{script_name} needs a build of {commit}; run `cargo xtask regressions`")
    return {name: str(directory / RELEASE_PATHS[name]) for name in variables}
