# MCP-1: a request that the JSON parser refuses got no reply

`tiermem mcp` did not answer a call with an unpaired surrogate, such as `"cut \ud83d"`, or with 200 levels of nesting. A JavaScript host produces the former when it truncates a text
inside an emoji. The host waited for its own timeout.

**Cause.** The transport of the SDK ignores each line with a syntax error, and `serde_json` classifies both cases as one.

**Fix.** `mcp/transport.rs` reads the lines itself. If the codec of the SDK refuses one, a second pass skips all fields but the ID, which checks neither surrogates nor depth, and the
request gets a JSON-RPC error. Replacing the surrogate by U+FFFD was rejected, because it would store a text that the caller did not send.

**Test.** `test_request_that_cannot_be_decoded_gets_an_error`.
