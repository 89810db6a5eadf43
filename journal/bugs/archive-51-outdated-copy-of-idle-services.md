# ARCHIVE-51: an outdated copy of the archive takes packs on its idle services

With a marker for each service, an upload advanced only the marker of its own service. A copy of the whole archive therefore stayed current
for ever on every service without a later pack. After all four services restarted on their copies, 8 of 9 groups were unreadable with the real
archive. acfe92bb refused all copies.

**Fix.** Each PUT of a pack also counts as a routine change, as a backup does. The control leader then advances every service within
`CHECK_INTERVAL` and the routine interval, about 10 s. No pack waits for those markers.

**Cost on 300 nodes with 64 services,** computed: while packs are uploaded, at most 75 calls a second to the control leader, and one advance for
each service in 5 s. Neither grows with the uploads. The bounds of `archive_scale` hold unchanged.

**What remains.** A copy that replaces the archive within those 10 s still takes packs on the unchanged services. Closing that window needs a pack
to wait for the markers of other services, which is what stopped the wave on 300 machines. An option that was not tried: a service without a recent
marker takes a new one only while no other service is known to be outdated.

`outdated_archive_takes_packs_on_idle_services` fails without the fix and passes with it. `recent_archive_copy_takes_packs_on_idle_services` shows the remainder.

## Review

A model reviewer read the fix, and found no new loss. These findings are open, and were not reproduced:

- **A failure adds work.** If the control leader cannot record an advance, `run_advances` repeats it after 250 ms instead of 5 s, for each service.
- **The 10 s need a running uploader.** Its routine call is due within 4 s and is not stored. If the node dies before that and stays down, the idle services wait for the next change.
- A service that is down and has no marker of its own makes each routine retry an advance of all services, which delays all uploads.
- The rewritten `full_archive_service_stops_sequence` is weaker. It no longer tests routine markers beside a full service, and does not assert that a later move has chosen the copy.
