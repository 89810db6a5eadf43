# MCP-3: an oversized request with its ID last got no reply

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** The TypeScript client waited for its own timeout.
- **Cause:** The transport looked for the ID only in the first 16 MiB of the line.
- **Fix:** It parses the header from the whole line as a stream.
- **Tests:** `test_request_that_cannot_be_decoded_gets_an_error[long_line]`; `http/mcp_oversized_request_gets_no_reply`.
- **Cost:** None.
