# NETWORK-10: peers never tried the second address of a node

Found by a model tester.

## Cause

`TcpStream::connect` tries addresses in order, so one that dropped packets took the whole timeout of each attempt.

## Fix

`Connector` starts the next address after 250 ms, and takes the first connection. The probes of `status` now have a connect timeout, which their addresses share, as those of a client do.

## Test

`second_address_is_tried_while_the_first_drops_packets` in `tiermem-security`.

## Cost

A slow first address can cause a second handshake, which is dropped.
