"""The tutorial runs, and every link of the manual has a target."""

import re

import pytest
from cluster import REPOSITORY

PAGES = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/**/*.md")]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.S)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page):
    links = re.findall(r"\]\((?!https?://)([^)#\s]*)#?([^)\s]*)\)", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


@pytest.mark.parametrize("page", sorted(PAGES), ids=lambda page: str(page.relative_to(REPOSITORY)))
def test_links_have_targets(page):
    broken_links = [
        (target, anchor)
        for target, anchor in list_links(page)
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ]
    assert broken_links == []


def test_every_page_is_linked():
    targets = {target for page in PAGES for target, _ in list_links(page) if target != page}
    assert set(PAGES) - targets <= {REPOSITORY / "README.md"}


def test_tutorial_runs(cluster, namespace, monkeypatch):
    monkeypatch.setenv("TIERMEM_ENDPOINTS", cluster.endpoints)
    text = (REPOSITORY / "docs/guide/tutorial.md").read_text()
    examples = re.findall(r"```python\n(.*?)```", text, re.S)
    assert examples
    exec("\n".join(examples).replace('"bela"', repr(namespace)), {})
