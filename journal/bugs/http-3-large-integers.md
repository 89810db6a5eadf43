# HTTP-3: HTTP and MCP rounded integers beyond 64 bits

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** `uuid4().int` in an attribute was stored or returned as a float. `search --json` did the same.
- **Cause:** The conversion through `serde_json::Value`. The MCP SDK parses every message into one.
- **Fix:** `Attributes` prints what a `Value` would, except that an integer keeps its digits. The default names of MCP memories therefore stay the same. The MCP transport takes attributes and filters from the line itself, and puts the text of a result into `structuredContent`. The feature `arbitrary_precision` was rejected, because it applies to the whole build and breaks floats in untagged enums. Filters still compare such integers as floats, as the manual says.
- **Tests:** `test_attributes_keep_every_digit_of_an_integer` in `test_http.py` and `test_mcp.py`; `http/large_integer_attribute_is_rounded`.
- **Cost:** None.
- **Second pass:** A model tester found that the feature `raw_value` makes `Value` misread the key `$serde_json::private::RawValue`, so one stored object failed all searches of its namespace. The search crate now parses with its own visitor (`reserved_key_of_serde_json_is_an_ordinary_key`).
