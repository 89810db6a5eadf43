# SERVER-9: a long error message lost its code

Found by a model tester.

## Symptom

An error that quoted long escaped names arrived as `Unavailable` or `OutcomeUnknown`, and closed the connection that carried
other tenants' forwarded uploads.

## Cause

The message, up to 28 KB, exceeded the header limit of the receiver.

## Fix

The conversion to a gRPC status keeps the first and the last KiB of a message.

## Test

`long_message_fits_the_header_limit_and_keeps_both_ends` in `tiermem-proto`.

## Cost

Long names are incomplete in errors.
