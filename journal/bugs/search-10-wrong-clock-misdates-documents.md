# SEARCH-10: one wrong clock misdated documents for good

Two model testers found it in 95fe88a6. After the jump of one follower, or a restart with a wrong clock while two nodes were down, write times were off by half of the error, and time filters missed the documents.

**Cause.** The write time was the midpoint of `estimate_bounds`, which one message or one disputing clock extends.

**Fix.** `fetch_agreed_time_us` takes the time of a round under 1 s old. In a dispute, that is the time of at least two machines, and of more than any other time. Without one the commit is `UNAVAILABLE`, before any effect.
Since [SEARCH-39](search-39-two-wrong-clocks-agree.md), that round needs three nodes.

**Test.** `one_wrong_clock_does_not_change_write_times` and `agreed_offset_is_that_of_a_plurality`.

**Cost.** A commit with search fields waits for a round of clock samples if the last one is over 1 s old. It is refused if two of three or four reachable machines have wrong clocks and no time has a plurality.

[SEARCH-22](search-22-disputed-write-times.md) has replaced that refusal, and corrects the stored times.

**Limits.** Two of three machines with the same wrong time look like one wrong machine, as in BACKUP-58. A leader whose clocks both stop in a pause, and that keeps its term, uses its last round until the
first message of a peer. Stored times are not repaired. The median of the round, which backups use, was not enough: with two confirmed times it selects the higher one.

## Third fix

- An export of a document whose time is still provisional is `UNAVAILABLE` (`export_refuses_a_write_time_that_an_import_would_store_wrongly`). That also costs exports during a dispute with one wrong clock.
- A commit that sets `write_time_us` for only some objects is corrected ([SEARCH-32](search-32-dated-commits-exhaust-ranges.md)).
- Each reading has the time of the last undisputed round of its node, and no earlier time is selected (`write_time_is_corrected_after_all_nodes_of_the_dispute_have_restarted`, which was the expected failure).

**Open.** If all nodes of the dispute restart or pause before it ends, and the wrong time also lies between the last agreement and that end, the plurality decides. Two wrong clocks of three then store the same
data as one wrong clock at another true time, so no rule selects the correct time. The expected failure is `write_time_is_corrected_after_all_nodes_of_a_long_dispute_have_restarted`.
Before `upgrade finalize`, no correction can be stored.

**Not built.** Such a range could stay unresolved for good. Time filters and exports of its group would then fail until each document is put again, also after a single wrong clock, and hits would still show the wrong time.
