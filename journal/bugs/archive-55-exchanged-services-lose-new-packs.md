# ARCHIVE-55: packs from the time of exchanged addresses became unreadable

Two services restarted on each other's address while the nodes ran, took packs, and returned. 32 of 160 values were then unreadable, and `status` offered the remedy for lost payloads.
A restart of the nodes ended that, because a new leader lists all services. No release had the bug.

**Cause.** A node writes the ID object once in 10 minutes for an address, whichever volume is behind it. The new packs thus had none on their volume, while another volume had it.

**Fix.** A volume gets its first marker of an ID only from an advance of all services, and that now writes the ID object first. No pack is verified without such a marker.

**Tests.** `pack_from_the_time_of_exchanged_addresses_is_found_afterwards`, and the script `migration/exchanged_services_lose_new_packs`.

**Cost.** One further PUT for each service in an advance of all services, which follows a change of the services.
