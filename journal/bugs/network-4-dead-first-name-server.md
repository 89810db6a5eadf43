# NETWORK-4: no connection succeeded while the first name server was down

Found by a model tester.

## Symptom

Each lookup succeeded after 5 s, but no client connected and no node rejoined.

## Cause

The lookup was inside the timeout of an attempt, 1.5 s for peers and 3 s for clients, and each attempt started a new one.

## Fix

A lookup outlives its attempt; see [NETWORK-3](network-3-lookups-block-disk-threads.md). Each attempt still asks for a fresh result. If that takes over 0.5 s, it uses the
addresses of the last successful lookup, for up to 5 minutes.

## Test

`slow_lookup_serves_later_attempts_until_the_next_one_succeeds` in `tiermem-security`.

## Cost

With slow name servers, a connection can go to an outdated address. The fixes of NETWORK-1 and NETWORK-2 end such a connection. The first connection to a name still waits for its lookup.
