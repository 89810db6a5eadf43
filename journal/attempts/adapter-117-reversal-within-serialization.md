# ADAPTER-117: a change that is reverted within the serialization of its item stays stored

Open. A model found this remainder of ADAPTER-112 by reading, and reproduced it with a serializer that makes the change. The
fingerprints before and after the serialization are equal, so later puts reuse the changed data.

| Option | Why not |
|---|---|
| Compare the fingerprint of the decoded data | Tried and reverted. An unchanged item that decodes differently was no longer reusable: one with a tuple or a large set, or a message with assigned `tool_calls`. Each put would store all such items again. |
| Serialize a copy unpacked from the fingerprint | It turns a `bytearray` into `bytes`, and covers only items that MessagePack represents exactly. |
| Serialize a `deepcopy` | The stored data would depend on `__deepcopy__` and `__reduce__` of the user's types, which may drop state or raise. |

`test_change_reverted_within_one_serialization_is_not_in_the_next_checkpoint` shows it.
