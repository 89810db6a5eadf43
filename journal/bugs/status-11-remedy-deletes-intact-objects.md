# STATUS-11: the remedies for a lost payload deleted intact objects

- **Found by:** A model tester.
- **Symptom:** `status` and `backup` told the operator to delete the group of a lost payload, with its intact objects.
- **Cause:** The remedies named groups instead of objects, and did not say that an earlier backup may have the payload.
- **Fix:** They say to copy what a clone with `--at` can read, and then to delete only the unreadable objects. docs/operations has the steps.
- **Test:** `monitoring/remedy_for_lost_payload_deletes_intact_data.py`. No run of it without the fix is recorded.
- **Cost:** None.
