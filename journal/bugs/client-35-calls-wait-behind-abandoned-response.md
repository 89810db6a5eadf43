# CLIENT-35: on a slow link, small calls timed out behind an abandoned download

Found by a model tester (`clients/closed_download_blocks_later_calls`). A regression of the fix of CLIENT-33.

## Cause

A node has written up to 4 MiB of a response to its socket when the client resets the stream. Those bytes counted as activity, so the probe kept the connection, and each reply waited behind them.

## Fix

`response_tracker.rs` notes each call that is dropped before the end of its response. Until the headers of a later call arrive, the received bytes of the socket are no activity, unless a reader waits for
another response body. The probe then replaces the connection after 0.5 s, as in cluster version 6. Received frames and acknowledged uploads count as before.

`TCP_NOTSENT_LOWAT` on the sockets of the node was not tried. It would change the speed of all downloads, and does not cover the buffer of a proxy.

## Tests

`commit_does_not_wait_behind_a_cancelled_read` and `bytes_are_discarded_from_an_abandoned_call_until_a_later_response` in `tiermem-client`.

## Cost

A few atomic operations for each call outside the pipeline. The effect on speed was not measured.

## Limits

While another download of that connection runs, small calls wait behind the bytes of both. In the first probe after an abandoned call, only whole frames of the pipeline count as activity.

In the variant `--shared` of `clients/steady_transfer_times_out_on_slow_link`, one of 100 reads timed out after 10 s in 3 of 3 runs before this fix, and in 1 of 4 runs with it, on a busy machine. The cause was not analyzed.
