# COPY-13: a client left its running source for a clone at its only endpoint

Found by a model tester.

## Symptom

A clone used the retired address that was the only endpoint of a client. 55 of 60 acknowledged writes went to the clone.

## Cause

A majority of the seeds changed the identity, whatever the other nodes of the routing answered.

## Fix

A client follows its seeds, or enters a copy, only after each node of its routing has reported another identity, or has failed a probe
that started after the seed had changed. Most nodes of the routing still lead into a cluster that is no copy, as after a restore in place.

## Test

`client_follows_its_seed_into_a_copy_only_after_the_end_of_the_source` in `crates/tiermem-client/tests/calls/identity.rs`, and the script
`running_client_leaves_healthy_source.py`.

## Cost

After a move behind one endpoint, a running client first probes all old addresses, with up to 3 s for each round. A client that reaches
no node of its source still follows most of its endpoints into a copy, as a new client does: it cannot tell that from a move.
