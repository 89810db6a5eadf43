# API-9: a forwarding node overrode `new_request_id`

Found by a model tester.

## Symptom

A follower forwarded a slow stream whose only ID was in `new_request_id`. A retry with that ID appended twice. The fix of API-4
caused this.

## Cause

The forwarder had issued an ID for the header, and renewed it after the part of its client.

## Fix

Once the source of an upload yields an ID, the call treats it like an ID in the header: it neither renews nor reissues it, and
reports it in errors.

## Test

`forwarder_keeps_the_new_request_id_of_its_client` in `crates/tiermem-server/src/tests/request_age.rs`.

## Cost

None.
