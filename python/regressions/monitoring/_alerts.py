"""Evaluates deploy/alerts.yml of TIERMEM_CHECKOUT on the metrics of a running cluster, with
promtool.
"""

import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness import SetupError


def list_firing_alerts(cluster, interval_s=10):
    """Scrapes all nodes twice, `interval_s` apart, and returns the alerts that fire if that state lasts an hour.

    Gauges keep their last value, and counters keep their rate.
    """
    first_scrapes = [node.get_metrics() for node in cluster.nodes]
    time.sleep(interval_s)
    input_series = []
    for node, first_scrape in zip(cluster.nodes, first_scrapes, strict=False):
        scrape = node.get_metrics()
        for series, value in {**scrape, "up": int(bool(scrape))}.items():
            name, _, labels = series.rstrip("}").partition("{")
            is_counter = name.endswith(("_total", "_count", "_sum", "_bucket"))
            step = (
                max(0, value - first_scrape.get(series, 0)) * 60 / interval_s if is_counter else 0
            )
            labels = ",".join(filter(None, [f'job="tiermem",instance="{node.name}"', labels]))
            input_series.append(
                {"series": f"{name}{{{labels}}}", "values": f"{value:f}+{step:f}x61"}
            )
    query = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "60m",
        "exp_samples": [],
    }
    document = {
        "rule_files": [str(Path(os.environ["TIERMEM_CHECKOUT"], "deploy", "alerts.yml").resolve())],
        "tests": [{"interval": "1m", "input_series": input_series, "promql_expr_test": [query]}],
    }
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump(document, file)
        file.flush()
        result = subprocess.run(
            ["promtool", "test", "rules", file.name], capture_output=True, text=True
        )
    names = sorted(set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)))
    if result.returncode != 0 and not names:
        raise SetupError(f"promtool failed: {result.stdout}{result.stderr}")
    return names
