# ADAPTER-117: a change that was reverted within one serialization stayed in later checkpoints

- **Cause:** The fingerprint and the stored data came from separate accesses to a live item.
- **Rule (S3):** The fingerprint of stored data never comes from a second access to the live item.

| New item | Stored data |
|---|---|
| Plain values and the four message types | The serialization of a private copy, from which the fingerprint comes too. The copy runs no code of a user's type. |
| Any other type | The fingerprint itself, which is the output of the serializer. With `EncryptedSerializer`, those bytes are encrypted. |
| The same, with another randomized serializer | Its output. Later puts reuse it only if it decodes like that of the pickled fingerprint. |

The literal rule, to serialize all items in every put and compare those bytes, was measured too. It is two lines: `compute_fingerprints` calls
`dumps_typed`, and `serialize_new_item` returns the fingerprint twice. The table has the CPU time of `encode_list` for a put that adds one
message to the benchmark's agent, in ms: the range of the medians of 41 calls in five alternating processes.

| Turns | f5579644 | Private copy (chosen) | Serialize all items |
|---|---|---|---|
| 1 | 0.015-0.046 | 0.018-0.031 | 0.029-0.033 |
| 50 | 0.11-0.25 | 0.14-0.23 | 0.91-1.3 |
| 200 | 0.40-2.0 | 0.42-0.81 | 2.5-5.5 |
| 1,000 | 2.0-8.2 | 2.1-5.3 | 14-29 |

The machine was busy, and the cost of the copy is within that noise.

- **Tests:** `test_change_reverted_within_one_serialization_is_not_in_the_next_checkpoint`. Six of its 12 cases were seen to fail without the fix.
- **Remainder:** The one checkpoint whose put overlaps a change can contain it, because LangGraph hands over the live object. `InMemorySaver` has
  the same race. No saver can fix it: `put` runs in the background, so the change can precede its first instruction, and the only synchronous call, `get_next_version`, gets no value. A comparison at the
  next put cannot tell a reverted change from a new one. `durability="sync"` avoids the overlap. The expected failure is `test_checkpoint_lacks_a_change_that_the_next_node_reverts`, which replaces a test that
  asserted the wrong result.
- **Cost:** A subclass of `EncryptedSerializer` with its own `dumps_typed` now belongs to the last row, so it stores an item that cannot be pickled again in each put.
- **No refusal either:** `put` receives the same object whether a node has returned `"busy"` or has set it temporarily. The task writes are saved in the background too, and a reducer may change them, so they are
  no reference. The saver would have to refuse every mutable value under the default durability.
