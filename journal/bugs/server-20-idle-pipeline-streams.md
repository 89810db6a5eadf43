# SERVER-20: idle pipeline streams exhausted the memory of a node

Found by a model tester.

## Symptom

Seven connections with 10,000 idle `Pipeline.Run` streams each took a node past 2.5 GiB.

## Cause

A stream takes about 40 KB, and no resource counted it.

## Fix

Each stream beyond the first of its connection takes one unit of the resource `pipeline_streams`: 8,192 for a node, and up to 12,288 for tenants below their share. The first is never
refused, because the clients have no other path for small calls.

## Test

`further_pipelines_of_a_connection_are_bounded` in `tiermem-server`.

## Cost

A proxy that merges the pipelines of over 8,192 clients of one node into few connections gets `UNAVAILABLE` for the others.

## Connections

A connection with its first pipeline takes about 100 KB, and only the limit of 65,536 connections bounded that. `compute_connection_capacity` now derives a further limit of each port
from the memory budget: 4,096 connections on a node of 2 GiB. Beyond it, idle connections are closed, and their clients reconnect. The test is `connections_are_limited_by_the_memory_budget`.
