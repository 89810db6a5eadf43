# ARCHIVE-1: a redirected PUT or DELETE counts as done

- **Found by:** A model tester, with `tiers/redirected_put_loses_data.py` and
  `splits/redirected_delete_counts_as_erased.py`.
- **Symptom:** A proxy answered 303. Groups left NVMe without a pack, and `erase` left a value behind.
- **Cause:** The HTTP client repeated the request as a GET of the maintenance page.
- **Fix:** No archive client follows a redirect, including the one for Amazon S3. A PUT with the answer 303 counts as
  unanswered, so its name keeps a tombstone.
- **Test:** `redirected_put_or_delete_is_not_a_success`.
- **Cost:** A service that redirects must be addressed at its final URL.
