"""A copy of the whole archive takes packs if it replaces the archive right after the first change.

Promise: R3. The steps are those of outdated_archive_takes_packs_on_idle_services, but the services restart
on their copies before the routine markers have reached the unchanged ones.

Expected: all groups are readable with the real archive.
With `--control`, the services restart on their own directories.
"""

from functools import partial

from outdated_archive_takes_packs_on_idle_services import reproduce_bug

from harness import run_main

run_main(partial(reproduce_bug, restart_delay_s=0))
