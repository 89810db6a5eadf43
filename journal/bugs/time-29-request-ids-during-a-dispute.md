# TIME-29: request IDs with the time of a wrong node

Since the cluster time became an interval, a client took the issue time of its request IDs from any node with bounds, also from a jumped or paused one.
After the dispute, the ID was too far ahead or had expired, so a retry ended with an unknown outcome. Nothing was applied twice.
`consensus/request_id_from_disputed_clocks.py` passes with f5579644, and fails with f6f89e33.

During a dispute, the client now uses its own clock if that is within the bounds, as it does for timestamps, and `create_request_id` caches no such time.
The end of the interval was rejected: it is the time of the jumped node. The median of the nodes is wrong in a tie.
A client on the wrong machine remains a limit, in docs/operations/clocks.md. By reading, f5579644 handled that client if two of three nodes were correct.
