# One validating queue for all deletions of packs

Four callers deleted objects in the archive: the collection of packs, the foreign sweep, and the cleanup of shard and map backups. Each had to remember
to call `authorize_deletions` first, and each had its own batches and concurrency. A fifth that forgot it would have compiled.

The request is now private to `pack/deletion_queue.rs`. Every public deletion passes `PackStore::delete_packs`, which waits for its turn, calls the
validator of the node, and then sends at most 8 rounds of 8 requests. It also orders manifests before their objects, which the foreign sweep did not do.

| Option | Decision |
|---|---|
| A permit type that `delete` takes | No. The storage crate is below the one that validates, so its constructor would be public. A permit could also be older than the selection of its packs. |
| The validator as an argument | No. A caller could pass its own. |
| A background task with a channel | No. A deposed leader would leave queued deletions behind, and the control leader already shares one listing among all waiting batches. |
| A validator that is set once for each store | Chosen. A second one panics, and a store without one refuses all deletions. |

One deletion stays outside: an upload removes its own new pack if the check beside its PUT shows a wrong archive. No cluster refers to that pack, and the
validation would fail on that archive.

The control leader now checks the markers outside the lock of its claims. That GET had limited the whole cluster to one validation for each round trip.
