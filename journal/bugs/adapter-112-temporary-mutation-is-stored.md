# ADAPTER-112: a temporary change of a list item became the final state

Found by a model tester.

## Symptom

A node changed items in place during the background put of the previous step, and reverted that. All later checkpoints had the changed items.

## Cause

`encode_list` computed all fingerprints first, and serialized the items later. The cache paired the old fingerprint with the new data.

## Fix

The fingerprint of a new item is computed again directly before and after its serialization. If either differs, the cache gets a
fingerprint that matches no item, so the next put stores the item again. Only a change and its reversal that both fall between those
two checks of one item go unnoticed (ADAPTER-117).

## Test

`test_temporary_change_during_a_put_is_not_in_the_next_checkpoint` in `python/tests/test_langgraph_saver.py`, seen to fail without the fix.

## Cost

Two more fingerprints for each new item. For an item that MessagePack cannot represent exactly, each is a call of the serializer.

## Rejected alternatives

Serializing a copy that is unpacked from the fingerprint would turn a `bytearray` into `bytes`.
