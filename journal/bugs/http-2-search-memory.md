# HTTP-2: a search took 100 times its response in memory

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** A response of 26 MB and its retries killed three nodes of 2 GiB.
- **Cause:** The attributes of all hits became a `serde_json::Value`, and so did attributes and filters in requests. A response was charged 4/3 of its protobuf size, although a control character takes six bytes.
- **Fix:** `Attributes` keeps JSON text, in HTTP, MCP and the command line. A response is charged as its buffer grows, and has at most 384 MiB.
- **Tests:** `test_search_takes_memory_in_proportion_to_its_response`; `http/http_search_exhausts_memory`. No test reaches the limit of 384 MiB.
- **Cost:** The text of a request is scanned once for each level of its nesting. A read whose metadata expands beyond the limit must be split into pages.
