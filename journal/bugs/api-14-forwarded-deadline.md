# API-14 and HTTP-5: a follower ended a forwarded call after 10 s, or at its admission timeout

Found by a model tester.

## Cause

The timeout of the forwarder was the lower of 10 s and the admission deadline. It limited the retries, the queueing at the leader and the running attempt alike.

## Fix

`Client::with_forwarded_deadline` separates them. The leader gets the admission deadline of the caller. Retries end at that deadline, or after 10 s. An attempt lasts until the caller leaves, its node
stops answering probes or leading, or an hour has passed. That also holds for uploads and for the parts of a download.

## Test

`forwarded_read_outlasts_the_admission_timeout_and_the_timeout_of_the_forwarder` in `tiermem-server`.

## Cost

A slow call holds its slot of `forwards` for as long as it runs.
