# SEARCH-29: after the upgrade, searches of a large archived group timed out (partly fixed)

- **Found by:** A model tester, with `search/upgrade_times_out_search_of_archived_group.py`. It is a regression of the fix of SEARCH-9.
- **Cause:** No search used a page of format 3. It was dropped, although an archived group gets no new one.
- **Fix:** The formats differ only in their terms and in one reserved key of attributes, so searches without text and filter use format 3. A page that is only in the archive is not dropped.
- **Test:** `archived_page_of_format_3_serves_only_searches_without_text`.
- **Open:** A search with text or a filter, and with `touch=False` still reads all documents of such a group, twice. The script shows that.
- **Rejected:** Using old pages whose terms are all ASCII. The old tokenizer turned "Acme™" into "acmetm", so that would bring SEARCH-9 back.
