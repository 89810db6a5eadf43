# ADAPTER-132: `replace_items` on an `EncryptedSession` stored plaintext

**Found by** a model tester. The call succeeded, the summary was stored unencrypted, and `get_items` returned nothing.

**Cause.** `EncryptedSession.__getattr__` forwards the method without its cipher, and its reads skip plaintext.

**Fix.** `replace_items` raises `InvalidArgumentError` for unencrypted items if the newest stored item is encrypted, or if an `EncryptedSession` has looked the method up on this object. The second check covers an empty history. Encrypted items of a snapshot can still be stored again.

**Tests.** `test_replacement_stores_no_plaintext_for_an_encrypted_session`.

**Cost.** One more read for each replacement.

**Not covered.** An empty history, if a class in between has its own `replace_items`.
