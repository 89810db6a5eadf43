# NETWORK-8: a name server that refused queries prevented all reconnections

- **Found by:** A model tester of the fixes to connections.
- **Symptom:** After a pause of three nodes, every commit failed until DNS returned.
- **Cause:** The previous addresses served only after a timeout, and not after an error.
- **Fix:** They also serve after an error, for the same five minutes.
- **Tests:** `lookup_that_fails_at_once_yields_the_previous_addresses`; `assumptions/refusing_name_server_prevents_reconnection`.
- **Cost:** A name that has been removed resolves for up to five more minutes.
