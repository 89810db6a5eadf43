# NETWORK-7: with the first name server down, `status` reported running nodes as unreachable

Found by a model tester.

## Cause

Each probe had an empty resolver, and its timeout of about 1 s included a lookup of 5 s. The dashboard had the same fault once its cached addresses were 5 minutes old.

## Fix

Both share the resolver of the peer connections, and call `Resolver::resolve_in_advance` before their timeout starts. It accepts previous addresses of any age, because both check which node answers.
Without previous addresses, it waits for up to 6 s.

## Test

`slow_lookups_make_no_node_unreachable` in `tiermem-server`, and `probe_uses_old_addresses_while_the_lookup_blocks` in `tiermem-security`.

## Cost

While a name server is down, a status takes 0.5 s longer, or up to 6 s if a name was never resolved.

## Limits

A node whose name this node has never resolved, and cannot resolve within 6 s, counts as unreachable. This node cannot connect to it either.
