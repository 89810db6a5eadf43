# S3 credentials that end with a newline

A mounted secret often ends with a newline. The key ID became part of an HTTP header, every archive request failed, and moves timed out without a cause.

| Secret | Now |
|---|---|
| Every `AWS_*` variable | Surrounding whitespace is ignored. An inner control character or a byte order mark stops the node with an error that names the variable, and not its value. |
| The file of `AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE` | `object_store` reads it itself at each refresh, so a line break is refused at the start. |
| The file of `AWS_WEB_IDENTITY_TOKEN_FILE` | Unchanged: it is URL-encoded, and the token service decides. |
| `TIERMEM_TOKEN`, token files, `ca.key`, `ca.pem` | Line ends were already accepted. A byte order mark in a file now is too. |

Tests: `line_end_of_a_variable_is_ignored`, `secret_that_is_no_header_value_is_named_and_not_shown`, and
`files_with_a_byte_order_mark_and_crlf_give_the_same_secrets`.
