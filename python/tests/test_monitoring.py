"""Metrics, health checks, logs and the dashboard, on real processes and in Chromium."""

import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest
from cluster import Cluster, find_base_port, run_cluster, run_command, wait_until
from playwright.sync_api import Browser, Page, Route, expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families

import tiermem

TIMEOUT_SECONDS = 120
TIERS = ("dram", "nvme", "archive")
MARKUP = '<img/src=x/onerror="document.title=1">&amp;'
DATA_PATHS = ("metrics", "api/overview", "api/node", "api/explain?namespace=tiers&group=dram")
CHROMIUM_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


def send_request(
    url: str, headers: dict[str, str] | None = None, method: str = "GET", ca: Path | None = None
) -> tuple[int, str]:
    """Return the status and the body, or the status 0 if the port does not answer in HTTP."""
    parts = urlsplit(url)
    connection = HTTPConnection(parts.netloc, timeout=TIMEOUT_SECONDS)
    if ca:
        context = ssl.create_default_context(cafile=ca)
        connection = HTTPSConnection(parts.netloc, timeout=TIMEOUT_SECONDS, context=context)
    try:
        connection.request(method, f"{parts.path}?{parts.query}", headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def sum_metric(cluster: Cluster, name: str, /, **labels: str) -> float:
    texts = (send_request(f"{url}metrics")[1] for url in cluster.dashboard_urls)
    families = (family for text in texts for family in text_string_to_metric_families(text))
    return sum(
        sample.value
        for family in families
        for sample in family.samples
        if sample.name == f"tiermem_{name}" and labels.items() <= sample.labels.items()
    )


def explain_group(page: Page, namespace: str, group: str) -> None:
    page.get_by_label("Namespace").fill(namespace)
    page.get_by_label("Group", exact=True).fill(group)
    page.get_by_role("button", name="Explain").click()


@pytest.fixture(scope="module")
def tiered() -> Iterator[Cluster]:
    """A cluster in which one group on each tier has been read three times."""
    with run_cluster() as cluster, tiermem.Client(cluster.endpoints, timeout=60) as client:
        for tier in TIERS:
            group = client.group("tiers", tier)
            group.commit(puts={"state": os.urandom(100_000)})
            group.move(tier)  # type: ignore[arg-type]
            for _ in range(3):
                group.read(["state"], touch=False)
        client.group(MARKUP, f"{MARKUP}\u202e").commit(puts={"state": b"value"})
        yield cluster


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    path = os.environ.get("TIERMEM_CHROMIUM") or shutil.which("chromium")
    assert path, "install Chromium (Debian: chromium), or set TIERMEM_CHROMIUM to its path"
    expect.set_options(timeout=TIMEOUT_SECONDS * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=CHROMIUM_ARGUMENTS)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    # `send_request` verifies the certificates. Chromium cannot take a CA for one run.
    with browser.new_context(ignore_https_errors=True) as context:
        context.set_default_timeout(TIMEOUT_SECONDS * 1000)
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def test_metrics_count_requests_and_match_the_status(tiered: Cluster) -> None:
    for tier in TIERS:
        labels = {"operation": "read", "tier": tier}
        assert sum_metric(tiered, "request_duration_seconds_count", **labels) == 3
        assert sum_metric(tiered, "tier_bytes", tier=tier) >= 100_000
        assert sum_metric(tiered, "tier_monthly_cost_dollars", tier=tier) > 0
    assert sum_metric(tiered, "migrated_bytes_total", target="archive") >= 100_000
    with tiermem.Client(tiered.endpoints, timeout=60) as client:
        with pytest.raises(tiermem.ConflictError):
            client.group("tiers", "dram").commit(puts={"state": b""}, if_version=0)
        assert sum_metric(tiered, "request_errors_total", operation="commit", kind="conflict") == 1
    status = json.loads(run_command("status", "--json", "--endpoints", tiered.endpoints))
    wait_until(lambda: sum_metric(tiered, "groups") == status["group_count"] == 4)
    wait_until(lambda: sum_metric(tiered, "raft_led_shards") == status["shard_count"] + 1)
    for url in tiered.dashboard_urls:
        text = send_request(f"{url}metrics")[1]
        assert "tiers" not in text
        assert "onerror" not in text
    assert tiered.dashboard_urls[0] in (tiered.directory / "up.log").read_text()


@pytest.mark.parametrize(
    ("method", "path", "headers", "expected_status", "expected_text"),
    [
        ("GET", "health/live", {}, 200, "live"),
        ("GET", "health/ready", {}, 200, "ready"),
        ("GET", "health/archive", {}, 200, "no request has failed"),
        ("POST", "api/overview", {}, 405, "read-only"),
        ("GET", "../Cargo.toml", {}, 404, "does not exist"),
        ("GET", "api/overview?range=1y", {}, 400, '"1y"'),
        ("GET", "api/node?start_time=-1", {}, 400, "query"),
        ("GET", "api/explain?namespace=a", {}, 400, "group"),
        ("GET", "api/explain?namespace=&group=a", {}, 400, "namespace"),
        ("GET", "api/explain?tenant=%0A&namespace=a&group=a", {}, 400, "tenant"),
        ("GET", "api/explain?namespace=a&group=a", {}, 404, "does not exist"),
        ("GET", "metrics", {"Host": "page.example"}, 403, "Host"),
        ("GET", "metrics", {"Origin": "http://localhost:1"}, 403, "Origin"),
    ],
)
def test_request_gets_expected_status(
    tiered: Cluster,
    method: str,
    path: str,
    headers: dict[str, str],
    expected_status: int,
    expected_text: str,
) -> None:
    status, text = send_request(tiered.dashboard_urls[1] + path, headers, method)
    assert (status, expected_text in text) == (expected_status, True), text


def test_dashboard_shows_tiers_and_explains_groups(tiered: Cluster, page: Page) -> None:
    url, requested_urls, messages = tiered.dashboard_urls[2], [], []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    page.goto(url)
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#nodes .badge")).to_have_text(["up"] * 5)
    expect(page.locator("#latency td:nth-child(2)")).to_contain_text(["3", "3", "3"])
    expect(page.locator("#bytes-chart .legend b")).to_contain_text(["iB"] * 3)
    page.get_by_role("button", name="24 h").click()
    wait_until(lambda: page.title() and any("range=24h" in url for url in requested_urls))
    expect(page.locator("#cost-chart polygon").first).to_be_attached()

    explain_group(page, "tiers", "archive")
    expect(page.locator("#explanation .key")).to_have_text("Archive")
    explain_group(page, MARKUP, f"{MARKUP}\u202e")
    expect(page.locator("#explanation")).to_contain_text(f"{MARKUP}/{MARKUP}\\u{{202e}}Tier")
    assert messages == []
    explain_group(page, MARKUP, "absent")
    expect(page.locator("#explanation .bad")).to_contain_text("does not exist")
    assert (page.locator("main img").count(), page.title()) == (0, "tiermem")
    assert all(requested.startswith(url) for requested in requested_urls)
    with tiermem.Client(tiered.endpoints, timeout=60) as client:
        assert client.group("tiers", "archive").stat().tier == "archive"


def test_dashboard_refuses_a_changed_response(tiered: Cluster, page: Page) -> None:
    def change_response(route: Route) -> None:
        response = route.fetch()
        route.fulfill(response=response, body=response.body().replace(b'"archive"', b'"nvme"   '))

    page.route("**/api/explain?*", change_response)
    page.goto(tiered.dashboard_urls[2])
    explain_group(page, "tiers", "archive")
    expect(page.locator("#explanation")).to_contain_text("Content-Digest mismatch")


def test_usage_and_slow_requests_name_a_group_only_on_the_dashboard(page: Page) -> None:
    config = '[monitoring]\nslow_request_threshold = "0s"\n'
    with run_cluster(config) as cluster, tiermem.Client(cluster.endpoints, timeout=60) as client:
        group = client.group(MARKUP, "busy")
        group.commit(puts={"state": os.urandom(100_000)})
        group.move("archive")
        page.goto(cluster.dashboard_urls[0])

        def has_busiest_group() -> bool:
            group.read(["state"], touch=False)
            return f"default/{MARKUP}/busy" in page.locator("#busiest-groups").inner_text()

        wait_until(has_busiest_group)
        expect(page.locator("#tenants td").first).to_have_text("default")
        expect(page.locator("#slow-requests td").first).to_have_text(f"default/{MARKUP}/busy")
        group_id = int(page.locator("#slow-requests td").nth(1).inner_text())
        assert (page.locator("main img").count(), page.title()) == (0, "tiermem")

        for name in ("received", "sent", "archive_read"):
            assert sum_metric(cluster, f"tenant_{name}_bytes_total", tenant="default") >= 100_000
        assert sum_metric(cluster, "tenant_cpu_seconds_total", tenant="default") > 0
        assert sum_metric(cluster, "slow_requests_total") >= 2
        metrics = "".join(send_request(f"{url}metrics")[1] for url in cluster.dashboard_urls)
        assert f'tiermem_busiest_group_id{{rank="1"}} {group_id}' in metrics
        logs = "".join(path.read_text() for path in (cluster.directory / "data/logs").iterdir())
        assert "onerror" not in metrics + logs
        for operation, stage in [("commit", "replicate"), ("read", "confirm"), ("read", "archive")]:
            pattern = rf'operation="{operation}".* group_id={group_id} .* {stage}_ms=([\d.]+)'
            assert max(map(float, re.findall(pattern, logs))) > 0, stage


@pytest.fixture
def other_origin_port(tmp_path: Path) -> Iterator[int]:
    """The port of a server with an empty page."""
    (tmp_path / "index.html").write_text("<!doctype html><body></body>")

    def create_handler(*arguments: Any) -> SimpleHTTPRequestHandler:
        return SimpleHTTPRequestHandler(*arguments, directory=str(tmp_path))

    with ThreadingHTTPServer(("127.0.0.1", 0), create_handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()


READ_RESPONSE = """async ([url, options]) => {
    try { return await (await fetch(url, options)).text(); } catch { return ""; }
}"""
LOAD_ELEMENT = """([tag, src]) => new Promise((resolve) => {
    const handlers = { onload: () => resolve(true), onerror: () => resolve(false) };
    document.body.append(Object.assign(document.createElement(tag), { src, ...handlers }));
})"""


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_page_of_another_origin_reads_and_changes_nothing(
    tiered: Cluster, page: Page, other_origin_port: int, host: str
) -> None:
    dashboard, bucket = tiered.dashboard_urls[0], f"http://{tiered.archive_endpoint}/tiermem"
    grpc = f"http://{tiered.endpoints.split(',')[0]}/tiermem.v1.Admin/GetStatus"
    readable_urls = [dashboard, f"{bucket}?list-type=2", *(dashboard + p for p in DATA_PATHS)]
    assert {send_request(url)[0] for url in readable_urls} == {200}
    page.goto(f"http://{host}:{other_origin_port}/")
    assert "doctype" in page.evaluate(READ_RESPONSE, ["/", {}])

    variants: list[dict[str, Any]] = [
        {},
        {"mode": "no-cors"},
        {"mode": "no-cors", "method": "POST", "body": "\0" * 5},
        {"method": "POST", "headers": {"content-type": "application/grpc"}, "body": "\0" * 5},
        {"method": "PUT", "body": "value"},
    ]
    for url in [*readable_urls, grpc, f"{bucket}/from-page"]:
        for options in variants:
            assert page.evaluate(READ_RESPONSE, [url, options]) == "", (url, options)
    assert send_request(f"{bucket}/from-page")[0] == 404
    assert not page.evaluate(LOAD_ELEMENT, ["script", f"{dashboard}format.js"])
    assert not page.evaluate(LOAD_ELEMENT, ["img", f"{dashboard}icon.svg"])
    page.evaluate(LOAD_ELEMENT, ["iframe", dashboard])
    assert page.frames[1].locator("#dashboard").count() == 0
    with page.expect_response(f"{dashboard}metrics") as navigation:
        page.evaluate("(url) => { location = url; }", f"{dashboard}metrics")
    assert navigation.value.status == 403


def test_dashboard_follows_nodes_that_stop_restart_and_join(page: Page) -> None:
    with run_cluster(arguments=["--log-format", "json"]) as cluster:
        page.goto(cluster.dashboard_urls[0])
        expect(page.locator("#health")).to_have_text("Healthy")
        os.kill(cluster.node_pids[4], signal.SIGSTOP)
        expect(page.locator("#problems")).to_contain_text("node node-5 is unreachable")
        expect(page.locator("#nodes tbody tr").first).to_contain_text("node-5")
        assert send_request(f"{cluster.dashboard_urls[0]}health/ready")[0] == 200
        os.kill(cluster.node_pids[4], signal.SIGKILL)
        wait_until(lambda: not Path(f"/proc/{cluster.node_pids[4]}").exists())

        port, endpoint = find_base_port(), cluster.endpoints.split(",")[0]
        new_node = [os.environ["TIERMEM_BINARY"], "node", "run", "--name", MARKUP]
        new_node += ["--data-dir", str(cluster.directory / "new"), "--listen", f"127.0.0.1:{port}"]
        new_node += ["--archive", cluster.archive_endpoint, "--zone", 'a"\u202eb\nc']
        health_url = f"http://127.0.0.1:{port + 2}/health"
        processes = [subprocess.Popen(command) for command in (cluster.node_commands[4], new_node)]
        try:
            wait_until(lambda: send_request(f"{health_url}/live")[0] == 200)
            expected = (503, "the node belongs to no cluster yet\n")
            assert send_request(f"{health_url}/ready") == expected
            metrics = send_request(f"http://127.0.0.1:{port + 2}/metrics")[1]
            assert 'tiermem_condition{code="no_cluster",kind="problem"} 1' in metrics
            wait_until(lambda: send_request(f"{cluster.dashboard_urls[4]}health/ready")[0] == 200)
            expect(page.locator("#health")).to_have_text("Healthy")

            processes[1].terminate()
            processes[1].wait()
            processes[1] = subprocess.Popen([*new_node, "--join", endpoint])
            wait_until(lambda: send_request(f"{health_url}/ready")[0] == 200)
            expect(page.locator("#nodes")).to_contain_text(f'{MARKUP} a"\\u{{202e}}b c')
            assert page.locator("main img").count() == 0

            os.kill(cluster.node_pids[0], signal.SIGKILL)
            expect(page.locator("#error")).to_contain_text("Cannot refresh")
        finally:
            for process in processes:
                process.kill()
                process.wait()
        lines = (cluster.directory / "data/logs/node-2.log").read_text().splitlines()
        events = [json.loads(line) for line in lines]
        assert all({"timestamp", "level", "target", "fields"} <= event.keys() for event in events)
        assert any(event["fields"].get("name") == "node-2" for event in events)


def test_history_keeps_the_member_count_of_each_interval(page: Page) -> None:
    with run_cluster() as cluster:

        def list_complete_times() -> set[str]:
            body = send_request(f"{cluster.dashboard_urls[0]}api/overview?range=10m")[1]
            points = json.loads(body)["points"].items()
            return {time for time, point in points if point["node_count"] == 6}

        def count_red_intervals() -> int:
            page.goto(cluster.dashboard_urls[0])
            page.wait_for_selector("#bytes-chart svg")
            return page.locator("#bytes-chart .incomplete").count()

        time.sleep(21)  # The history gets four complete intervals.
        previous_count = count_red_intervals()
        new_node = [os.environ["TIERMEM_BINARY"], "node", "run", "--name=new"]
        new_node += [
            f"--data-dir={cluster.directory}/new",
            f"--listen=127.0.0.1:{find_base_port()}",
        ]
        new_node += [
            "--archive",
            cluster.archive_endpoint,
            "--join",
            cluster.endpoints.split(",")[0],
        ]
        with subprocess.Popen(new_node) as process:
            try:
                wait_until(list_complete_times)
                assert count_red_intervals() <= previous_count + 2
            finally:
                process.kill()


def test_dashboard_and_status_agree_without_an_archive_and_without_a_quorum(page: Page) -> None:
    with run_cluster() as cluster:
        status = ["status", "--endpoints", cluster.endpoints.split(",")[0], "--timeout", 60]
        page.goto(cluster.dashboard_urls[0])
        expect(page.locator("#health")).to_have_text("Healthy")
        description = json.loads((cluster.directory / "data/cluster.json").read_text())
        os.kill(description["archive"]["pid"], signal.SIGKILL)
        expect(page.locator("#health")).to_have_text("Needs attention")
        expect(page.locator("#problems")).to_contain_text("reads from the archive fail")
        wait_until(lambda: "needs attention" in run_command(*status))
        assert sum_metric(cluster, "condition", code="archive_read_failing") > 0
        wait_until(lambda: send_request(f"{cluster.dashboard_urls[0]}health/archive")[0] == 503)

        for pid in cluster.node_pids[2:]:
            os.kill(pid, signal.SIGKILL)
        expect(page.locator("#health")).to_have_text("Unavailable")
        expect(page.locator("#tiles .card", has_text="Groups")).to_contain_text("unknown")
        report = json.loads(run_command(*status, "--json"))
        assert (report["health"], report["conditions"][0]["code"]) == ("unavailable", "no_quorum")
        expect(page.locator("#problems li").first).to_have_text(report["problems"][0])


def test_dashboard_knows_the_replicas_of_a_new_shard() -> None:
    with run_cluster() as cluster:
        connection = ["--endpoints", cluster.endpoints, "--timeout", 60]
        for index in range(3):
            time.sleep(2)  # The node caches its overview for that long.
            run_command("shard", "split", "--at", f"user-{index}", *connection)
            wait_until(lambda: json.loads(run_command("status", "--json", *connection))["healthy"])
            overview = json.loads(send_request(f"{cluster.dashboard_urls[0]}api/overview")[1])
            replica_counts = [node["health"]["replica_count"] for node in overview["nodes"]]
            assert replica_counts == [overview["shard_count"] + 1] * 5


def test_monthly_cost_includes_the_backups() -> None:
    with run_cluster() as cluster:
        connection = ["--endpoints", cluster.endpoints, "--timeout", 60]
        run_command("put", "bela/trip/state", "--value", "Lisbon", *connection)
        run_command("backup", *connection)

        def are_costs_equal() -> bool:
            expected = json.loads(run_command("status", "--json", *connection))["monthly_cost"]
            totals = json.loads(send_request(f"{cluster.dashboard_urls[0]}api/overview")[1])[
                "totals"
            ]
            dashboard_cost = sum(totals["monthly_costs"]) + totals["backup_monthly_cost"]
            actual = [sum_metric(cluster, "tier_monthly_cost_dollars"), dashboard_cost]
            return actual == pytest.approx([expected] * 2)

        assert sum_metric(cluster, "tier_monthly_cost_dollars", tier="backups") > 0
        wait_until(are_costs_equal)


def test_credentials_require_tls_and_an_admin_login(page: Page, tmp_path: Path) -> None:
    run_command("init", "--credentials", tmp_path)
    with run_cluster(arguments=["--credentials", str(tmp_path)]) as cluster:
        connection = ["--credentials", tmp_path, "--endpoints", cluster.endpoints, "--timeout", 60]
        run_command("tenant", "create", "acme", *connection)
        run_command("put", "tiers/dram/state", "--value", "1", *connection)
        tenant_token = run_command("token", "create", "acme", *connection)
        admin_token = run_command("token", "create", "--admin", *connection)
        url, ca = cluster.dashboard_urls[0], tmp_path / "ca.pem"

        def get_statuses(token: str | None) -> set[int]:
            headers = {"Authorization": f"Bearer {token}"} if token else {}
            return {send_request(url + path, headers, ca=ca)[0] for path in DATA_PATHS}

        wait_until(lambda: get_statuses(admin_token) == {200})
        assert get_statuses((tmp_path / "admin.token").read_text().strip()) == {200}
        assert [get_statuses(token) for token in (None, "wrong", tenant_token)] == [{401}] * 3
        assert send_request(f"{url}health/ready", ca=ca) == (200, "ready\n")
        metrics_token = run_command("token", "create", "--metrics", *connection)
        headers = {"Authorization": f"Bearer {metrics_token}"}
        statuses = [send_request(url + path, headers, ca=ca)[0] for path in DATA_PATHS]
        assert statuses == [200, 401, 401, 401]
        assert get_statuses(metrics_token[:-16] + "0" * 16) == {401}
        with (
            tiermem.Client(cluster.endpoints, token=metrics_token, ca_certificate=ca) as client,
            pytest.raises(tiermem.PermissionDeniedError, match="can only read /metrics"),
        ):
            client.group("tiers", "dram").stat()
        run_command("token", "revoke", metrics_token.split(".")[2], *connection)
        wait_until(lambda: get_statuses(metrics_token) == {401})
        assert url.startswith("https://")
        assert send_request(f"{url}health/live")[0] == 0

        def submit_token(token: str) -> None:
            page.get_by_label("Admin token").fill(token)
            page.get_by_role("button", name="Log in").click()

        page.goto(url)
        for token, expected in [("wrong 🙂", "not of the form"), (tenant_token, "admin token")]:
            submit_token(token)
            expect(page.locator("#login-error")).to_contain_text(expected)
            expect(page.locator("#dashboard")).to_be_hidden()
        submit_token(admin_token)
        expect(page.locator("#nodes .badge")).to_have_text(["up"] * 5)
        page.get_by_role("button", name="Log out").click()
        submit_token(admin_token)
        page.reload()
        expect(page.locator("#health")).to_have_text("Healthy")
        run_command("token", "revoke", admin_token.split(".")[2], *connection)
        expect(page.locator("#login-error")).to_contain_text("revoked")
        logs = (cluster.directory / "data/logs").iterdir()
        assert not any(admin_token in log.read_text() for log in logs)


def test_log_of_a_split_has_no_group_name() -> None:
    with run_cluster() as cluster, tiermem.Client(cluster.endpoints, timeout=60) as client:
        for name in ("patient-alice", "patient-bruno"):
            client.group("clinic", name).commit({"state": b"value"})
        key = "clinic/patient-bruno"
        run_command("shard", "split", "--at", key, "--endpoints", cluster.endpoints)
        run_command("backup", "--endpoints", cluster.endpoints)
        logs = "".join(path.read_text() for path in cluster.directory.glob("data/logs/node-*.log"))
        assert "requesting a split" in logs
        assert "CreateBackup" in logs
        # A key has each byte of a name increased by 1.
        assert "patient" not in logs
        assert bytes(byte + 1 for byte in b"patient").decode() not in logs
