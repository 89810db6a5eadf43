# HTTP-4: `DELETE` ignored a condition in its body

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `DELETE` with `{"if_version": OLD}` deleted newer data.
- **Cause:** Routes without a body never read it. A transfer coding other than `chunked` was stored undecoded.
- **Fix:** `add_route` refuses a body for each operation that declares none, and `RequestBody` refuses other codings. The first attempt also refused `{}`, which an existing test sends, as programs may; it states nothing, so it is accepted.
- **Tests:** `test_refused_request_has_no_effect`; `http/delete_ignores_condition_in_body`.
- **Cost:** None.
