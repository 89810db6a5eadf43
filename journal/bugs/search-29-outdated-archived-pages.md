# SEARCH-29: after the upgrade, searches of a large archived group timed out (partly fixed)

- **Found by:** A model tester, with `search/upgrade_times_out_search_of_archived_group.py`. It is a regression of the fix of SEARCH-9.
- **Cause:** No search used a page of format 3. It was dropped, although an archived group gets no new one.
- **Fix:** The formats differ only in their terms and in one reserved key of attributes, so searches without text and filter use format 3. A page that is only in the archive is not dropped.
- **Test:** `archived_page_of_format_3_serves_only_searches_without_text`.
- **Second fix:** A search with text or a filter schedules each archived page that it cannot use. The leader builds those pages again from the archive and stores them, which a shard of
  cluster version 7 accepts in an archived group too. The placement loop uploads them; the group keeps its tier and its access time
  (`text_search_replaces_an_archived_page_of_format_3_without_a_promotion`).
- **Cost:** One more read of the search fields of the group. Until the pages are stored, and before `upgrade finalize`, such a search reads all documents, and can time out.
- **Open:** The script allows three searches, and still failed in its one run, with a development build at a load of 86 on 32 cores. With more attempts, the sixth search succeeded, after about 45 s.
  No release build was tried. `upgrade finalize` could start the rebuild, so that no search has to.
- **Rejected:** Using old pages whose terms are all ASCII. The old tokenizer turned "Acme™" into "acmetm", so that would bring SEARCH-9 back.
