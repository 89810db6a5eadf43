# ACCESS-16: a late `token create` revived a revoked secret

Found by a model tester.

## Symptom

Before `upgrade finalize`, a delayed attempt created a second token with the secret of the revoked first one. The fix of ACCESS-10
caused this.

## Cause

The node used the secret of the client at every cluster version, but deduplicates only from version 5.

## Fix

Below version 5, the node draws the secret.

## Test

`secret_of_the_client_needs_deduplication` in `crates/tiermem-server/src/access_service.rs`.

## Cost

Below version 5, a retry can leave a token whose secret nobody has.
