# MCP-1: a request that the JSON parser refuses gets no reply (open)

`tiermem mcp` does not answer a call with an unpaired surrogate, such as `"cut \ud83d"`, or with 200 levels of nesting. A JavaScript host produces the former when it truncates a text
inside an emoji. The host waits for its own timeout. Nothing is stored, and later calls work.

The request probably never leaves the SDK's transport, so a fix has to read the ID from the refused line. `test_request_with_an_unpaired_surrogate_gets_a_reply` is the expected failure.
