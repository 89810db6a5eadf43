# CLIENT-28: a transfer of up to 4 MiB timed out although its bytes were moving

Found by a model tester.

## Cause

Only whole messages counted as progress, and the first message of a read has up to 4 MiB. A commit of up to 2 MiB reported no progress at all.

## Fix

`progress_body.rs` reports the frames of each call of the `Memory` service: those of a response beyond 64 KiB, and those of a request beyond the window that a stopped node would accept too.

## Test

`message_that_keeps_moving_outlasts_the_timeout` in `tiermem-client`.

## Cost

Large requests are passed to HTTP/2 in chunks of 128 KiB. The effect on speed was not measured.

## Limits

Calls on the pipeline, which read up to 1 MiB, keep a total timeout, because the bytes of that stream belong to many calls. The last MiB of an upload must arrive within the timeout.

The variants `--upload` and `--shared` of the script still fail (`clients/upload_times_out_on_slow_link`). A probe waits behind an upload, or for a retransmission, and its connection is
replaced after 0.5 s. The retry starts from the first byte, and a node that forwards it sends nothing until it has a whole message.

An attempt counted room in a full send buffer as activity. Uploads then succeeded in one of two runs, because the kernel reports that room too seldom, so it was undone.
The acknowledged bytes of `TCP_INFO` would be an exact signal.
