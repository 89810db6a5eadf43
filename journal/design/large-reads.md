# Month-old reads of 1 MiB on separate machines

## The question

On 60 and on 300 machines, a month-old read of 1 MiB took 1.6 to 2.0 times a TCP exchange of that size at p50, and 2.4 to 3.3 times at p99. Where does the rest go:
to the disk, to the node, or to TCP on connections that are mostly idle? A loopback network has no round trip, no congestion window that matters and no loss, so one machine
cannot tell. Ten nodes with the request rate of one node at full size are enough.
