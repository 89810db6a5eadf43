# ARCHIVE-20: `take-ownership` failed on a slow archive

- **Found by:** A model tester, with `operations/take_ownership_times_out_on_slow_archive.py`.
- **Symptom:** With 1 s of archive latency, `take-ownership` and `archive claims` reported "no reachable leader", whatever `--timeout` was.
- **Cause:** The serial archive requests took longer than the 8 s of one call to the control leader, and each retry began again.
- **Fix:** An operator's call waits for up to 300 s while the leader is responsive. The default `--timeout` of the three commands is 60 s.
- **Test:** `operator_calls_succeed_on_a_slow_archive`, with 2 s of latency, failed without the fix.
- **Cost:** Without `--timeout`, these commands report an unreachable cluster or archive after 60 s instead of 10 s.
