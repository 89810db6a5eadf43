# ADAPTER-92: a compaction from an outdated cache deletes a newer item

Found by a model while fixing ADAPTER-87. If a class's cache already differs from the stored items when the compaction reads it, the
difference may be a filter or a deferred append, and a refusal would stop each compaction of such a class. The session is also not
found if it has another ID or is no attribute. The expected failure is `test_compaction_from_an_outdated_cache_keeps_the_newer_item`.
