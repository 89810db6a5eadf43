# COPY-7: a node of a copy exited because its name ran in the original

Found by the simulation, in seed 71600 of 82f9740.

## Symptom

An empty node of a copy exited with "a node named ... is already running".

## Cause

The map of the copy still had the address of that node in the original. The check for a copy compared only the address of the seed,
and failed for a seed that the original did not know. This cause is from reading the code, and a scenario shows it; the seed was not replayed.
The same check kept a copy with one empty directory from ever starting beside its original.

## Fix

The check compares the identities of the two maps. A seed at an unregistered address that has not decided its history counts as a copy.
Such a seed registers no new name.

## Test

In `crates/tiermem-verify/tests/scenarios/cluster_copies/identities.rs`: `seed_that_the_original_lacks_stops_no_wiped_node_of_a_copy` and
`copy_with_an_empty_directory_starts_beside_its_original`.

## Cost

None.
