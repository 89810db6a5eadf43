# S3 settings and refusals

## The problem

With `archive.endpoint`, a node copied four variables into a new builder, to keep `object_store` from asking
a metadata service. That dropped every other setting: a bucket that required SSE-KMS refused all uploads. The
checksum was fixed to CRC64NVME, and uploads had their own HTTP client, which saw no client setting at all.

## Options

| Option | Result |
|---|---|
| Copy more keys | The next missing key is the next report |
| New `[archive]` keys | A second vocabulary, and the variables would still be ignored |
| Refuse every unknown `AWS_*` variable | Platforms set unrelated ones, such as `AWS_EXECUTION_ENV` |
| Apply all that the library knows; refuse those that cannot work; warn of the rest (chosen) | A misspelled encryption variable is an error too, because packs would get another key |

Without a checksum header the body is signed, so the service still verifies a pack that is never read back.

## Refused uploads

"Retryable" and "may still take effect" were one flag. A minute of 400 `ExpiredToken` cost 1,728 PUTs and 326
LISTs, and left 10 permanent tombstones beside 10 packs. They are now separate questions: a 3xx, a 4xx other
than 408, `SlowDown` and a failed connection are definite. Other 5xx replies are not, because a proxy may send
one while the service continues. The same minute costs 120 PUTs and 20 LISTs, and leaves no tombstone.

## Versioned buckets

On MinIO with versioning, `erase` succeeded while the data was readable by its version ID.

| Option | Result |
|---|---|
| Warn, or refuse the bucket | Many organizations require versioning, and the data stays |
| Store the version ID of each PUT | Misses packs of format 3, and PUTs whose reply was lost |
| List and delete the versions of the key when a reply shows versioning (chosen) | One LIST for each deleted pack; none without versioning |

Versions go at every deletion, not only in an erasure: a compacted pack may hold a group that is deleted
later, when nothing names that pack any more. If the permission is missing, the deletion fails and the pack
keeps its row, so erasure waits instead of reporting success.
