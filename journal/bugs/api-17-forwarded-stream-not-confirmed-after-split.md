# API-17: a forwarded large stream was not confirmed after a split

Found by a model tester. A regression of the fix of ADAPTER-135. If the group of a forwarded stream of over 64 MiB had moved to a child shard with another leader, and the stream needed a confirmation,
it failed with an unknown outcome and had no effect.

## Cause

Only the node that has received the stream has the waiting commit, but the forwarder routed each confirmation to the leader of the group, or answered it itself if it was that leader.
After 200 ms it also ended the attempt, because the group had another leader. A direct client did the latter too.

## Fix

- A forwarder registers the route of each running stream with a `confirmation_id`, and sends its confirmations there, even if it leads the group itself. If that call fails, it routes the confirmation as before.
- Such an attempt ends for a change of the leader only if its node has also lost the shard that owned the group when the attempt began. Without a split, that is the previous rule.

## Tests

`forwarder_sends_a_confirmation_to_the_node_of_its_stream_after_a_split` and `unconfirmed_stream_continues_after_a_split_until_its_node_loses_the_parent_shard` in `tiermem-client`.
The script is `splits/forwarded_large_stream_is_not_confirmed_after_split.py`. No test in CI covers a forwarder that leads the child.

## Cost

None. No format or message has changed.
