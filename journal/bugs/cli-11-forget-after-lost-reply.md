# CLI-11: `archive forget` failed after a lost reply

- **Found by:** A model tester, by reading the code.
- **Symptom:** The command failed, although the claim was gone.
- **Cause:** The retry found no such claim, which is an error so that a mistyped ID is noticed.
- **Fix:** The client accepts a failure if the claim was listed before the call, and is not listed after it.
- **Tests:** `test_forget_succeeds_after_a_lost_reply`.
- **Cost:** One more listing.
