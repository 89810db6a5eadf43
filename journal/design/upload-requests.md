# The requests of an upload

## Problem

A wave made 8.1 archive requests for each pack, and downloaded every byte that it had uploaded. Six requests were two checks of the identity of the archive, on three keys
that all nodes share. At 300 nodes that exceeds what S3 serves for one prefix. The read-back also [tripled the p99 of commits](wave-stalls.md).

## No read-back after a proof

ARCHIVE-4 was a service that ignores the checksum of a PUT. A pack that becomes an only copy is always read back (ARCHIVE-43). Any other is read back unless the reply has its checksum, and each service has refused a probe with a wrong one, as a
checksum mismatch, in the last ten minutes. A service that returns no checksum gets no probe.

| Option | Decision |
|---|---|
| Trust the returned checksum alone | No. A service may copy the header. |
| Trust any refusal of the probe | No. A bucket policy or a full archive refuses it too. |
| A probe for each pack, or each minute | No. A PUT costs as much as 12 GETs, and outside a wave a node uploads a pack every few minutes. |

## A shared confirmation

[Uploads without a central step](stored-packs.md) has replaced the listing of this section.

The read-back also showed that the archive which passes the check has the pack. Rule A1 needs that after the marker. So a pack with a proof still needs its size confirmed, by a HEAD or a listing.

| Option | Requests for each pack, computed | Decision |
|---|---|---|
| A HEAD for each pack, and a shared check | Over 2 | For moves, repairs, backups and lone demotions, with their own checks |
| Only a shared check | About 1.2 | No. A wrong archive between two checks would take a pack unnoticed. |
| **For each batch, one listing for each shard and one check of the markers** | 1.25 at two packs a second | Chosen for concurrent demotions |

Names start with the epoch, so a listing from the oldest pack of the batch is short. A batch ends after 6 s, with 8 packs of one shard, or as soon as no other upload runs.
The check beside the PUT is made once a minute. A pack without it is deleted if the check after it fails, as before, so that a wrong archive keeps no user data.

An attempt now waits for seconds after its PUT. It therefore releases its memory and its slot there, and the placement loop feeds attempts continuously instead of awaiting each 12 packs.

A paced PUT often takes over a second, and then sent a HEAD to test liveness. In its first 4 s, the completion of another upload now counts instead.

Backoffs are multiplied by 0.5 to 1.5. The factor is a hash of the request and of its age in nanoseconds, so the simulation needs no further random source.

## Result

| `wave --rate 2500`, on an idle VM | Requests for each pack | Downloaded | MB/s |
|---|---|---|---|
| Before, 4 GB | 8.1 | 100% | 161 |
| After, 8.34 GB, three runs | 1.81, 1.90, 1.89 | 0 | 156, 137, 144 |
| With a 300th of S3's limits: 12 writes and 18 reads a second for each prefix | 1.82 | 0 | 158 |

These are all requests of the cluster during the wave. They include one latency probe a second from each node, which a node sends until it has 250 samples. The third run counted them, and had 1.36 other requests for each pack.

A node that is uploading now takes those first samples every 9 s, as it does later ones. Its own uploads would distort them.
Three full waves then had 1.57, 1.66 and 1.41 requests for each pack, at 120, 107 and 164 MB/s. The last had the scaled limits of S3.

On separate machines, every pack was still read back. The client for a bundled archive with credentials had its own builder, which lacked the checksum header.
All benchmarks had run without credentials. Both clients now share a builder, and `archive_requires_tls_and_its_keys` checks the downloaded bytes.

## What remains

- An upload without concurrent ones still takes eight requests.
- Retries still end after about 2.4 s, the refresh of credentials has none of its own, and a failed listing restarts at its first page.
- The proof was tested against the bundled service and a mock, not against Amazon S3 or MinIO.
