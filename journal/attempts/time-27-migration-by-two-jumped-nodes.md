# TIME-27: a migration rerun deletes a live item by the time of two jumped nodes

A model tester saw it in one run. With two nodes down and two jumped by an hour, a rerun deleted a live copy, omitted a new item, and exited with 0.
A later rerun restored both. `migration/_store_items.py` compares expiry times with the current time, not with the deletion time of TIME-23.

No fix was tried.
