# ARCHIVE-31: `erase` never ended on two slow services

- **Found by:** A model tester, with `operations/erasure_never_ends_on_two_slow_services.py`.
- **Symptom:** With 3 s of latency, each pass failed after 5 s.
- **Cause:** The read of an absent pack asked the services serially, within one timeout.
- **Fix:** After a miss or 500 ms, a read asks all remaining services at once. The replies still count in the order of preference.
- **Test:** `packs_are_deleted_on_two_slow_services` now slows both services and erases. It failed without the fix.
- **Cost:** A read without a reply for 500 ms sends a request to every service.
