# MCP-4 to MCP-8: the tools as models use them

| ID | Symptom | Fix | Test in `test_mcp.py` |
|---|---|---|---|
| MCP-4 | An update of the attributes removed the embedding, which a model cannot read or compute. | An update keeps what it omits. A new text removes the old embedding, with a warning, because that would rank the memory by another text. | `test_update_keeps_what_it_omits` |
| MCP-5 | `null`, `""` and `[]` were refused for some arguments, and the errors named none. | One function normalizes the arguments of all tools, and also decodes quoted numbers, lists and objects. | `test_placeholder_counts_as_an_absent_argument`, `test_quoted_arguments_are_decoded` |
| MCP-6 | A large memory could be saved, but a host refused the result of its read. | Every result has at most about 40,000 bytes of JSON, and the position of the next page. | `test_large_results_have_pages_that_a_host_accepts` |
| MCP-7 | The schemas had formats such as `uint32`, and nullable arrays. | Both are removed. | `test_schemas_have_no_number_formats_and_no_nullable_arguments` |
| MCP-8 | The tools listed, replaced and deleted any value of their group. | They use only [their own objects](../design/own-objects.md). | `test_tools_leave_foreign_objects_alone` |

No real host or model has run these changes.
