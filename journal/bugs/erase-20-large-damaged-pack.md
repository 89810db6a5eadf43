# ERASE-20: a large damaged pack stalled the erasure of other data

- **Found by:** A model tester, with `tiers/large_damaged_pack_delays_other_trims.py`.
- **Symptom:** With 3,000 corrupt payloads in one pack, the trimmed record of another group was on all nodes after 150 s.
- **Cause:** The salvage halved each failed read, so n corrupt payloads took 4n GETs in sequence. Erasure waits for its migration.
- **Fix:** It reads each range at most twice, and verifies its payloads one by one. Those beyond the end of the pack need no GET.
- **Test:** `damaged_pack_with_many_payloads_delays_no_other_erasure` failed without the fix. The script now erases the record in 14 s.
- **Cost:** One HEAD for each damaged pack in a salvage.
