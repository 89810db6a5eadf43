# NETWORK-3: DNS lookups took all threads for disk operations

Found by a model tester.

## Symptom

In a DNS outage with one node or the archive down, a third of the commits and some local reads failed.

## Cause

Tokio, tonic and reqwest run `getaddrinfo` on the blocking pool. A timeout dropped the future, but the thread stayed blocked for 20 s, and each retry took another.

## Fix

Peers, clients, forwarding and the archive use `Resolver` of `tiermem-security`. Each lookup has its own thread, and each resolver has at most one in flight for a name.

## Test

`blocked_lookups_share_one_thread_outside_the_blocking_pool` in `tiermem-security`. Only the two scripts check that the connections use this resolver.

## Cost

Each connection to a name starts a thread. An IP address needs none.

## Alternatives

An asynchronous resolver would ignore `nsswitch.conf`. A resolver for the whole process would keep a lookup in flight for good after a fork of Python.
