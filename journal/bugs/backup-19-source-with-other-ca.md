# BACKUP-19: `restore` took a running source with another CA for stopped

## Found

A model tester found it. The restore succeeded, and the source stopped its backups
(`backup/restore_ignores_source_with_other_ca`).

## Cause

Every error of the probe counted as a stopped node.

## Fix

A failed handshake at an address of the source refuses the restore while the claim of the source is less than 10 minutes
old. A running source replaces it every 5 minutes, so a reused address needs no option.

## Test

`access::backups::restore_refuses_a_source_address_that_fails_the_handshake`.

## Cost

If another program answers at such an address, the restore must wait up to 10 minutes.

## Alternatives and limits

A source in an unreachable network is noticed only if it replaces its claim during the load.
