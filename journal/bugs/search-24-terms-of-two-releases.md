# SEARCH-24: two releases swapped the statistics of terms

- **Found by:** A model tester of the fixes to search.
- **Symptom:** During an upgrade, "Łódź trip" across shards had wrong scores and a wrong first hit. A regression of SEARCH-9.
- **Cause:** The counts are indexed by the sorted terms, which the releases fold differently. Only their number was compared.
- **Fix:** The statistics have a flag that an old node clears by dropping the unknown field. Without it, a new node accepts them, from earlier or later shards, only if the old tokenizer gives the same terms.
- **Tests:** `statistics_of_version_6_are_refused_if_their_terms_differ`; `search/mixed_releases_swap_term_statistics`, which now accepts that refusal but no other answer.
- **Cost:** Such searches are `UNAVAILABLE` while both releases lead shards of the namespace. Using the old tokenizer until `upgrade finalize` would avoid that, but would keep the wrong answers of SEARCH-9 until then.
- **Second fix:** If the words of the two releases correspond one to one, as for "Łódź", a search across shards orders its terms as version 6 does, and succeeds
  (`terms_of_a_search_across_shards_have_the_order_of_version_6`). The script accepts the refusal only with `--japanese`. It remains where the words differ, as in Hiragana and
  Thai, because an old leader neither counts the new terms nor passes their counts on.
- **Expected failure:** `search/mixed_releases_refuse_hiragana_search`.
