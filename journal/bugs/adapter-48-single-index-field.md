# ADAPTER-48: `"fields": "text"` indexed nothing

**Found by** a model tester: searches returned unranked items.

**Cause.** The store iterated over the characters. It also ignored `text_fields`, the key of `SqliteStore`.

**Fix.** A string is one path, also in `put(index=...)`, and `text_fields` applies if `fields` is absent.

**Test.** `test_single_field_and_text_fields_select_the_embedded_text`, seen to fail without the fix.

**Cost.** Items that were put with such a configuration keep their vectors until they are put again.
