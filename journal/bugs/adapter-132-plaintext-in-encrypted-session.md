# ADAPTER-132: `replace_items` on an `EncryptedSession` stored plaintext

**Found by** a model tester. The call succeeded, the summary was stored unencrypted, and `get_items` returned nothing.

**Cause.** `EncryptedSession.__getattr__` forwards the method without its cipher, and its reads skip plaintext.

**Fix.** `replace_items` raises `InvalidArgumentError` for unencrypted items if the newest stored item is encrypted, or if an `EncryptedSession` has looked the method up on this object. The second check covers an empty history. Encrypted items of a snapshot can still be stored again.

**Tests.** `test_replacement_stores_no_plaintext_for_an_encrypted_session`.

**Cost.** One more read for each replacement.

## A class in between with its own `replace_items`

An object that has appended an encrypted item now refuses plaintext too, which covers a history that was cleared or popped through it.

For an empty history and an object that has appended nothing, the call itself is the same as without encryption, but the objects of the process are not. `replace_items` then searches the heap for an
`EncryptedSession`, and refuses if a class below it has this object as an attribute, is a caller in this task, or runs its own `replace_items` in any task.

**Tests.** `test_replacement_through_a_class_stores_no_plaintext_in_an_empty_session` and `test_replacement_in_another_task_stores_no_plaintext_in_an_empty_session`.

**Cost.** One search of the heap for each replacement of an empty history, if the program has imported `EncryptedSession`. Such a class cannot seed another, unencrypted session with `replace_items`, and
neither can other code while the `replace_items` of that class runs. `add_items` works.

**No fix** exists if the class passes the items to another process, or to code that runs after its method has returned, and has no attribute with the session. Nothing then relates the call to an
`EncryptedSession`, and the same call of a program without encryption must succeed. The items stay readable through the inner session. That case is an expected failure of the second test.

## Fix from the arguments and the stored items alone

The search of the heap is gone. Its successor asked whether `EncryptedSession` was imported, and accepted each conditional call in an empty session. Only a stored unencrypted item shows that a session
does not belong to that wrapper, so `replace_items` now refuses unencrypted items without one. A program without the wrapper passes `allow_plaintext=True`. An outdated `if_version` is a conflict first.

A session whose newest item is plaintext still accepts plaintext through the wrapper, which did not return that item either.

**Tests.** `test_conditional_replacement_stores_no_plaintext_in_an_empty_session` and `test_replacement_after_a_concurrent_clear_is_a_conflict`.
