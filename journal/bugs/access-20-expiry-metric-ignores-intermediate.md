# ACCESS-20: the expiry metric ignored intermediate certificates

Found by a model tester.

## Symptom

`certificate_expiry_time_seconds` reported 90 days. An intermediate expired 30 s later, and no client could connect.

## Cause

The date came from the first error of a verification at the end of time, which is that of the leaf.

## Fix

The verification is repeated at each reported date until it succeeds, for each root of `ca.pem` alone. The date of that root counts too, because OpenSSL checks it. A root that
does not verify the chain, as during a rotation, does not count.

## Test

`expiry_time_is_the_earliest_of_the_chain_and_its_root` in `tiermem-security`.

## Cost

A few signature checks for each scrape.
