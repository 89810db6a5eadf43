# SEARCH-2: a search for an empty text returns every object

**Found by** a model tester on f78f88b9. `text=""` acts like an omitted argument, whereas `text=" "` has no hit and `vector=[]` is refused.

**Test.** `clients/search_with_empty_text_returns_all_objects.py`.

**Fix.** `SearchRequest.text` is optional on every interface. `test_empty_text_has_no_hit`.
