# A store filter with `$or` matched nothing

- **Cause:** Only the patterns of fields were checked for operators. A top-level `$or` was the name of a field, which no item has. `InMemoryStore` does the same.
- **Rule:** One function compiles every level. A key that starts with `$` is one of 13 operators with a checked operand, or the search is refused before any read.
- **Decisions:** `$contains` also finds a substring, since it would otherwise silently match no string. An ordering with an operand that is not JSON,
  such as a date, is refused for the same reason. Search in the server must keep the table in `docs/guide/frameworks.md`.
- **Test:** `test_langgraph_filters.py`; 22 of its 25 cases were seen to fail without the fix.
- **Cost:** No filter can name a field that starts with `$`.
