"""With `@langchain/core` 1.1.48, the saver returns replies with standard content blocks as empty.

The script installs that version, the oldest that the package allows, so it needs a registry or a
warm npm cache. The replies of the control lack `output_version: "v1"`.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

from _node import prepare_project, run_node_file

from harness import run_main, start_cluster

FIXED_PACKAGES = ["@langchain/langgraph@1.4.4", "@langchain/langgraph-checkpoint@1.2.3", "zod"]


def install_oldest_core(project_directory: Path) -> None:
    package_directory = Path(os.environ["TIERMEM_NODE_PROJECT"]) / "node_modules" / "tiermem"
    manifest = json.loads((package_directory / "package.json").read_text())
    version = manifest["peerDependencies"]["@langchain/core"].lstrip("^~>=")
    print(f"@langchain/core {version}")
    (project_directory / "node_modules").unlink()
    (project_directory / "package.json").write_text("{}")
    command = ["npm", "install", "--prefer-offline", "--no-audit", "--no-fund", "--silent"]
    packages = [f"@langchain/core@{version}", *FIXED_PACKAGES]
    subprocess.run([*command, *packages], cwd=project_directory, check=True, timeout=120)
    shutil.copytree(package_directory, project_directory / "node_modules" / "tiermem")


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        install_oldest_core(prepare_project(cluster))
        result = run_node_file(cluster, "_message_content.mjs", "control" if is_control else "test")
    print(f"expected: {result['expected']}\nactual:   {result['actual']}")
    return result["actual"] != result["expected"]


run_main(reproduce_bug)
