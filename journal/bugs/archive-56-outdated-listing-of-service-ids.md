# ARCHIVE-56: live packs were marked as missing after an exchange of addresses

If a node had listed the ID objects in the 10 s before two services exchanged their addresses, its reads waited for up to 10 s, and the packs were marked as damaged for about 20 s. No release had the bug.

**Cause.** The 404 counted with that listing. The identity check passed, because it accepts a marker on any service.

**Fix.** After the 404 of a read, the node lists the ID objects of that service again. If the result of any service changes, the earlier listings of all others no longer count.

**Test.** `pack_is_found_if_addresses_are_exchanged_right_after_a_listing`.

**Cost.** One listing on the service of a missing pack, which concurrent reads share. The other services get one only after a change.
