# NETWORK-12: overlapping calls without a recipient kept a connection to the wrong node

Found by CI: `calls_without_a_recipient_get_a_new_connection_while_they_continue` timed out once on a loaded machine. Class: hang. It is a gap in the fix of NETWORK-1.

## Cause

The caller closed a connection of `Lane::Discovery` only if no call was pending at the end of a period of 5 s. While calls overlapped, or were slow enough to be pending at each of those
moments, the connection stayed, and so did a stale address. The CI log does not show why the calls of that run were pending; slow calls reproduce its failure.

## Fix

After 5 s the link is expired, and new calls start another one. The old connection answers its pending calls, and is closed at the end of the next period without one.

## Test

`calls_without_a_recipient_get_a_new_connection_while_they_overlap` in `tiermem-transport`. It timed out without the fix.

## Cost

Two such connections to a peer can exist for about 5 s.
