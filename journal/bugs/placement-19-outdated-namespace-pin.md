# PLACEMENT-19: `move` and `explain` used the previous pin of a large namespace

- **Found by:** A model tester of 95fe88a6.
- **Cause:** A group row has a copy of the target of its namespace. Beyond 128 groups, the garbage queue refreshes it later.
- **Fix:** `move`, `explain` and a change of the target of an object refresh the group first. They use an `Expire` entry for version 0, which every release applies as a refresh alone. A prefetch and each step of a migration read the namespace row, so a demotion that was planned before a pin is cancelled.
- **Tests:** `calls_use_the_current_pin_of_a_large_namespace`; `history/move_uses_outdated_namespace_pin`. No test covers the cancelled demotion.
- **Cost:** One more row read in each of those calls and steps, and one entry if the copy is outdated.
