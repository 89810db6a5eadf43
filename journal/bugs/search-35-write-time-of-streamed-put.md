# SEARCH-35: a streamed put had the write time of the start of its upload

- **Found by:** A model tester. It is in 95fe88a6 too.
- **Cause:** The time is in the search fields, which begin the first payload of a value, and that payload was written when the header arrived.
- **Fix:** A stream keeps its encoded fields until all other data is stored. They then get the time, and become a separate first payload of each value. No format changes.
- **Test:** `streamed_commit_has_the_write_time_of_its_end`; `search/streamed_put_gets_start_time_of_upload`.
- **Cost:** One more payload for each searchable put of a streamed commit, and one more round of writes at its end.
- **Limit:** The time still precedes the proposal, so it is early by any later wait for admission, space or a quorum. The manual now says so.
- **Rejected:** A correction in the group row for each slow commit. That row would grow without a bound.
