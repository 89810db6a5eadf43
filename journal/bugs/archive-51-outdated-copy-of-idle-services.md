# ARCHIVE-51: an outdated copy of the archive takes packs on its idle services

With a marker for each service, an upload advanced only the marker of its own service. A copy of the whole archive therefore stayed current
for ever on every service without a later pack. After all four services restarted on their copies, 8 of 9 groups were unreadable with the real
archive. acfe92bb refused all copies.

**Fix.** Each PUT of a pack also counts as a routine change, as a backup does. The control leader then advances every service within
`CHECK_INTERVAL` and the routine interval, about 10 s. No pack waits for those markers.

**Cost on 300 nodes with 64 services,** computed: while packs are uploaded, at most 75 calls a second to the control leader, and one advance for
each service in 5 s. Neither grows with the uploads. The bounds of `archive_scale` hold unchanged.

**Second fix.** A copy that replaced the archive within those 10 s still took packs on the unchanged services. Now no service gets a marker while another one
answers as an outdated copy (`service_survey.rs`). The writer of the markers sends one GET to each service, at most once a second and beside its own PUT, and
ignores those that do not answer. That is 64 requests a second for the cluster, with or without a failure.

| Option | Other requests for each pack in `archive_scale` (bound: 9) | Verdict |
|---|---|---|
| A survey that starts after each advance, at most two a second | 9.5 | Exact, but it adds up to 0.5 s to each marker |
| A survey from the last second counts | 8.0 to 8.8 | Chosen |
| Ask only the service with the latest marker | Not built | Misses copies whose services were copied at different times |

**What remains.** The copy of an unchanged service takes packs while no outdated service answers: if it is replaced alone or first, and for up to 1 s after the last survey.
Closing that needs a pack to wait for writes to other services, which is what stopped the wave on 300 machines.

`outdated_archive_takes_packs_on_idle_services` fails without the first fix, and `recent_archive_copy_takes_packs_on_idle_services` without the second.

## Review

A model reviewer read the fix, and found no new loss. It found that `run_advances` repeated an unrecorded advance after 250 ms; it now keeps the interval of its urgency. These findings are open, and were not reproduced:

- **The 10 s need a running uploader.** Its routine call is due within 4 s and is not stored. If the node dies before that and stays down, the idle services wait for the next change.
- A service that is down and has no marker of its own makes each routine retry an advance of all services, which delays all uploads.
- The rewritten `full_archive_service_stops_sequence` is weaker. It no longer tests routine markers beside a full service, and does not assert that a later move has chosen the copy.
