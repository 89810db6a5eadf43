# ADAPTER-133: a pop with a wrong key deleted all items

**Found by** a model tester. A class between the `EncryptedSession` and the session ran the pop in another task. One call deleted all 20 items.

**Cause.** The session finds the check of the key only in the current task, and the SDK pops until it can decrypt an item.

**Fix.** A pop of an encrypted item without such a check raises `InvalidArgumentError`.

**Tests.** `test_pop_whose_key_nothing_can_check_deletes_nothing`.

**Cost.** Such a pop is refused with the correct key too, and so is one that bypasses the `EncryptedSession`.
