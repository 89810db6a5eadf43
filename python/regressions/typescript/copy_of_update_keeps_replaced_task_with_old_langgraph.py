"""With LangGraph.js 1.4.4, the copy of an update runs the node that the update has replaced.

The control omits the copy. The script installs that version, so it needs a registry or a warm npm
cache.
"""

import os
import shutil
import subprocess
from pathlib import Path

from _node import prepare_project, run_node_file

from harness import run_main, start_cluster

PACKAGES = ["@langchain/langgraph@1.4.4", "@langchain/langgraph-checkpoint@1.2.3", "zod"]


def install_old_langgraph(project_directory: Path) -> None:
    modules_directory = Path(os.environ["TIERMEM_NODE_PROJECT"]) / "node_modules"
    (project_directory / "node_modules").unlink()
    (project_directory / "package.json").write_text("{}")
    command = ["npm", "install", "--prefer-offline", "--no-audit", "--no-fund", "--silent"]
    packages = ["@langchain/core@1.5.7", *PACKAGES]
    subprocess.run([*command, *packages], cwd=project_directory, check=True, timeout=120)
    shutil.copytree(modules_directory / "tiermem", project_directory / "node_modules" / "tiermem")


def reproduce_bug(is_control: bool) -> bool:
    mode = "control" if is_control else "test"
    with start_cluster(shard_count=1) as cluster:
        install_old_langgraph(prepare_project(cluster))
        result = run_node_file(cluster, "_copy_of_update.mjs", mode)
    print(f"expected: {result['expected']}\nactual:   {result['actual']}")
    return result["actual"] != result["expected"]


run_main(reproduce_bug)
