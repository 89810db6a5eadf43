# ACCESS-18: a valid token for another tenant counted as no token

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** It got 401, and its audit event had no token ID. So did a metrics token.
- **Cause:** `authenticate` returned those denials without the principal.
- **Fix:** Its error has the principal of a valid token, for the audit log of gRPC, HTTP and monitoring. The data API then answers 403.
- **Tests:** `test_valid_token_that_does_not_cover_a_request_is_identified`; `http/valid_token_counts_as_unidentified`.
- **Cost:** None.
