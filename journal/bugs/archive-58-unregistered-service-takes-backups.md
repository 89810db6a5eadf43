# ARCHIVE-58: a service that was appended to a full archive took backups without its registration

`tiermem backup` succeeded on the appended service. A restore without the volume of that service then succeeded too, with older backups: 32 of 48 values were absent. No release had the bug.

**Cause.** A full service refuses `services/count`, and an advance of all services ignores that refusal. It gave the new service a marker, and a write to a service with a marker skips the registration.

**Fix.** A service gets its first marker only after the registration. As in acfe92bb, an appended service takes nothing until each full one has stored the new count.

**Test.** The script `migration/service_appended_to_full_archive_is_not_registered`.

**Cost.** No request.
