# ERASE-60: `erase` left a pack if a listing had status 200 and an error body

**Found by** a model tester, with a mock. S3 documents that a reply with status 200 can hold an error.

**Cause.** All four XML parsers accepted any root element, and took missing fields for an empty result: those of ListObjectsV2 (in `object_store`), of the listing with a delimiter,
of ListObjectVersions and of GetBucketVersioning. Nothing read the body of a PUT or a DELETE.

**Fix.** One layer of the HTTP client, below all parsers (`pack/reply_check.rs`), requires the root element of the API, and fails a write whose reply is an error document.
A truncated page fails too if it has no continuation token, as from a service with only ListObjects, or no version to delete.

**Tests.** `error_with_status_200_is_neither_a_listing_nor_a_deletion` and `only_the_requested_document_passes`.

**Cost.** A page of a listing is parsed twice.
