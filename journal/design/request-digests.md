# Request IDs that are reused for other content

## Problem

A stored result was found by the ID and the address alone. A second commit with the same ID and other
data got the first receipt and was dropped. `DeleteNamespace` and `SetOverrides` share the address of
a namespace, so each acknowledged the other.

## Options

| Option | Outcome |
|---|---|
| Put the content into the request key | Rejected: the second write would be applied. A caller that meant a retry would get a duplicate, and results of format 3 would not be found. |
| Hash the payload checksums of the entry | Rejected, although it reads no data. A stream that interleaves two puts cuts other payloads than the unary call, so a true retry would be refused. A retry that fails on a full tier has no complete checksums. All values that end with their own CRC-32C have one CRC-32C. |
| SHA-256 of the content | Rejected: IDs are scoped to a tenant, so a collision harms only its author. |
| One XXH3 state for each value, fed as data arrives | Chosen. |

The leader makes one more pass over bytes that it has just received; followers compare two integers.
A stored result grows by about 11 bytes, and an entry by about 22 with the map version. The CPU cost
has not been measured.

The digest follows the encoded result, where the decoder of format 3 ignored it. A result of format 3
has none and matches any content until it expires, because refusing it would break true retries
across the upgrade. The error is marked as recorded; otherwise a client would turn it into an unknown
outcome and suggest another retry.

A stream above its quota used to end early with a stored refusal. It now runs to its end if its ID has
any result, because only the whole digest tells whether that result is its own.
