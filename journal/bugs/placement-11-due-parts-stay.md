# PLACEMENT-11: due payloads stay on NVMe after their obstacle has ended

**Found by** a model tester, in the three cases of `tiers/due_parts_stay_on_nvme.py --case CASE`. All three now pass.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `pin` | A pin dropped the due time of an imported payload, and the cursor stops at the younger commit before it. | From cluster version 5, the payload stays in the due-time index, with `AgingTime::NEVER`. | `import_under_a_target_is_demoted_when_that_is_removed` |
| `durable` | No change of the rules revisited a due time. | Such a change first lowers each due time that the new rules would set earlier. | `object_pin_applies_when_the_archive_becomes_durable` |
| `prefetch` | The `load_time` of a group counted as an access to later imports too. | From cluster version 5, an imported payload stores the `load_time` that it ignores. The next load applies to it. | `promotion_of_a_group_is_no_access_to_a_later_import` |

All three tests were seen to fail without the fix. `placement_converges_after_random_interleavings` has 150 further seeds with imports.

**Cost.** An evaluation of a group with due times reads up to two further rows, and a change of its rules reads all its payloads with a due time.
Payloads that lost their due time before cluster version 5 leave with the younger commit before them.

**Rejected.** A draft demoted the outdated payloads in the job that found them. On a full archive, that job would have failed for ever, ahead of the promotions of its group.
