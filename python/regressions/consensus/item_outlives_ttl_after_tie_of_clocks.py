"""A store item that was put while the clocks were tied stays readable until a refresh or a sweep.

It is `tie_stores_future_item_expiry` without the refresh.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--no-refresh")
runpy.run_path(str(Path(__file__).with_name("tie_stores_future_item_expiry.py")))
