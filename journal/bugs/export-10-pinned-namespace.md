# EXPORT-10: a refused pin of a namespace stopped the whole import

**Found** by a model tester (`backup/import_stops_at_grown_pinned_namespace`).

**Symptom.** A group of a pinned namespace had grown. `import --overwrite` failed before its first group, at each attempt.

**Cause.** The fix of EXPORT-5 covered only groups and objects.

**Fix.** An unchanged target is not set again. After a refused one, import sets the TTL alone, warns, continues and exits with 1.

**Test.** `test_import_continues_after_a_refused_pin_of_a_namespace` failed without the fix.

**Cost.** None.
