# ERASE-4: with suspended versioning, erased data stayed readable

## Found

A model tester found it. On MinIO, the pack was readable by its version ID
(`storage/suspended_versioning_keeps_erased_data`).

## Cause

Versioning was detected only from the headers of the reply to a DELETE, which then has none.

## Fix

After such a reply the client asks for the versioning state of the bucket, or lists the versions if that is refused. It
does not ask again if the service does not implement the call.

## Test

`other_services::removal_of_a_pack_leaves_no_version_with_its_bytes`, whose mock now also omits the header for a DELETE.

## Cost

One GET for each deleted object in a bucket without versioning; also a LIST without `s3:GetBucketVersioning`.
