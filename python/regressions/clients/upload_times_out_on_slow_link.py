"""On a link of 1 Mbit/s, an upload of 1.8 MB times out while its bytes move.

Promise CL3: for a large value, the timeout limits the time without progress.
It is the variant `--upload` of `steady_transfer_times_out_on_slow_link`, and takes its `--control`.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--upload")
path = Path(__file__).with_name("steady_transfer_times_out_on_slow_link.py")
runpy.run_path(str(path), run_name="__main__")
