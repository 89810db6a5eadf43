# CLIENT-24: `Snapshot::data` returned empty bytes for a trace

- **Found by:** A model tester, by reading the code.
- **Symptom:** A Rust program could not tell a trace from an empty value by that method.
- **Cause:** It returned the `data` field of any object.
- **Fix:** It returns `None` unless the name has a value, as `records` is empty unless it has a trace.
- **Tests:** `trace_is_not_an_empty_value`.
- **Cost:** None.
