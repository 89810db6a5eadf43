"""Of 50 new clients that read 4 MB each over a shared link of 100 Mbit/s, one times out.

It runs steady_transfer_times_out_on_slow_link.py with --shared. With --control, the link is faster.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--shared")
runpy.run_path(str(Path(__file__).with_name("steady_transfer_times_out_on_slow_link.py")))
