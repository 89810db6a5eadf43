# SERVER-15: a stalled download delayed all erasure on its node

- **Found by:** A model tester, with `clients/stalled_download_delays_erasure.py`. The fix of SERVER-14 lengthened the delay.
- **Symptom:** A deleted group was in the Raft log after 110 s, with a deadline of 30 s.
- **Cause:** A download with an inline payload kept a snapshot of the index, for which the pass waited.
- **Fix:** A stream copies its inline payloads at its start, and drops the snapshot.
- **Test:** `stalled_download_of_an_inline_payload_delays_no_purge_of_the_index` failed without the fix.
- **Cost:** Admission does not count those copies. They are usually below 256 KiB, and at most 8 MiB for a stream.
