# CLIENT-36: the confirmation of a large stream timed out behind another upload

Found by a model tester. A regression of the fix of ADAPTER-135. On a link of about 2 Mbit/s, a stream of over 64 MiB that needed a confirmation ended with an unknown outcome if the client had another upload to that node.

## Cause

A confirmation takes three serial polls, each of which waits behind the buffered data of the other upload. None counted as progress, so all had to fit into one timeout.

## Fix

The first answered poll, and each poll that returns a new version, count as progress of the upload. A leader refuses a stream at most four times, so a stream without a result still times out.

## Tests

`only_polls_with_a_new_version_extend_the_deadline_of_a_stream` in `tiermem-client`. The script is `clients/confirmation_times_out_behind_other_upload.py`.

## Cost

These polls extend the deadline at most five times. On such a link, the commit still takes about three times as long after its end as one without a confirmation.
