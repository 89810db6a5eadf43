# ADAPTER-132: `replace_items` on an `EncryptedSession` stored plaintext

**Found by** a model tester. The call succeeded, the summary was stored unencrypted, and `get_items` returned nothing.

**Cause.** `EncryptedSession.__getattr__` forwards the method without its cipher, and its reads skip plaintext.

**Fix.** `replace_items` raises `InvalidArgumentError` for unencrypted items if the newest stored item is encrypted, or if an `EncryptedSession` has looked the method up on this object. The second check covers an empty history. Encrypted items of a snapshot can still be stored again.

**Tests.** `test_replacement_stores_no_plaintext_for_an_encrypted_session`.

**Cost.** One more read for each replacement.

## A class in between with its own `replace_items`

An object that has appended an encrypted item now refuses plaintext too, which covers a history that was cleared or popped through it.

No fix exists for an empty history and an object that has appended nothing. The constructor of `EncryptedSession` does not touch its session, and its `__getattr__` has returned before the method runs. The
`TiermemSession` thus gets the same call, with the same stored state, as without encryption, and that call must succeed. The items stay readable through the inner session.

`test_replacement_through_a_class_stores_no_plaintext_in_an_empty_session` has both cases, the second as an expected failure.
