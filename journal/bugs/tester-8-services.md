# A model tester on the service IDs

Five nodes and one to four bundled services ran as separate processes, each case once or twice.

## Failed

| Bug | Trigger | State |
|---|---|---|
| [ARCHIVE-58](archive-58-unregistered-service-takes-backups.md) | A service is appended to a full archive, and lacks its volume during a restore | Fixed |
| [ARCHIVE-55](archive-55-exchanged-services-lose-new-packs.md) | Two services exchange their addresses, take packs, and return | Fixed |
| [ARCHIVE-56](archive-56-outdated-listing-of-service-ids.md) | They exchange their addresses within 10 s of a listing | Fixed |
| ARCHIVE-57 | One service answers nothing. In 60 s, the others got no deletion and no backup of the map. After a restart of all nodes, no batch of demotions ended in 40 s. | Open |

## Held

All values were readable afterwards, and no file of a service had a value after `erased`:

- A merge beside the running cluster, with an erasure after each of its two steps, and a rolling removal of the source.
- Rolling restarts that extend an archive of one service, reverse the list, and rename every address, with uploads in between.
- An empty and an outdated volume, which took no pack; a lost service with `take-ownership`.
- Restores with other addresses and another order.
- Packs of acfe92bb through a rolling upgrade, a rollback, a second upgrade and `finalize`.

Before the fixes, 50 scripts of fixed bugs passed: those of erasure, and those with several services other than ARCHIVE-*.

## The two scenarios of `archive_verification`

`claim_stays_on_its_service_while_another_lacks_its_volume` and `outdated_copy_of_a_service_takes_no_pack_while_another_is_full` failed in 8 of 8 seeds on a build from before the markers of each service,
and passed in 8 of 8 after it. Both failed only on the text of the warning: the claim had stayed, and the move was refused. By the code, the skipped first listing had been what registered the services
of an idle cluster. The control leader now does that, but the same change let writes skip the registration, which is ARCHIVE-58.

## The bounds of `archive_scale`

All ten scenarios passed with the seed offsets 11 to 14, so the looser bounds are close to the spread:

| Figure | Range | Bound |
|---|---|---|
| Requests for each pack | 7.2 to 8.8 | 9, or 12 with a fault |
| Share of delayed groups | 0 to 4% | 12.5% |
| Requests for each deleted pack | 6.1 to 6.3 | 8 |

- The bounds for each pack exclude the latency probes, which are counted as all GETs beyond one for each pack. Repeated read-backs can therefore hide below the bound of the probes.
- `packs_on_the_other_services_are_deleted` stalls only writes, after each node has listed the IDs, and waits 75 s. It says nothing about a service that is down.

## Unconfirmed leads

- A HEAD and a deletion still use a listing of up to 10 minutes, so after an exchange of addresses they can miss a pack. The listings of an erasure found such packs in the one run that tried it.
- Backups need no marker, so one that is written right after an exchange can precede its ID object. A restore lists all services.
- An interrupted merge leaves a duplicate without an ID object. If its pack is deleted, the duplicate is known only to the daily scrub once the 17 hours of checks have ended, so an erasure in between may miss it.
