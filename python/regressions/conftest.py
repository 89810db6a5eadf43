"""Selects the scripts to run."""

import re
from pathlib import Path

import pytest
import tomllib

DIRECTORY = Path(__file__).resolve().parent
CHECKOUT = DIRECTORY.parents[1]


def pytest_addoption(parser):
    parser.addoption("--fixed", action="store_true", help="run the scripts of the fixed bugs")


def read_open_bug_ids():
    """Returns the IDs under "Known issues" in the README."""
    readme = (CHECKOUT / "README.md").read_text()
    return set(re.findall(r"^\| ([A-Z]+-\d+) \|", readme, re.MULTILINE))


def pytest_generate_tests(metafunc):
    if "script" not in metafunc.fixturenames:
        return
    bugs, open_ids = tomllib.loads((DIRECTORY / "bugs.toml").read_text()), read_open_bug_ids()
    open_ids |= set(bugs["limits"])
    is_fixed = metafunc.config.getoption("--fixed")
    cases = [
        pytest.param(
            DIRECTORY / f"{name}.py",
            is_fixed,
            bug_id in bugs["deterministic"],
            id=f"{bug_id}-{name}",
        )
        for bug_id, names in bugs["scripts"].items()
        if (bug_id not in open_ids) == is_fixed
        for name in names
    ]
    metafunc.parametrize(("script", "is_fixed", "is_deterministic"), cases)


@pytest.fixture
def checkout():
    return CHECKOUT
