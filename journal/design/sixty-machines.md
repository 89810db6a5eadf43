# The redesigned archive path on 60 machines

## The question

The markers for each service, the service IDs, the limiter and the rebuild by pack have run only as local processes and in the simulation. On 60 machines with 32 archive
services and TLS:

1. Does an upload wave under live turns finish near the archive's measured rate, with uploaded over kept bytes near 1?
2. Do month-old reads and recalls stay fast when a zone then hangs?
3. What binds next?

One machine cannot answer this, because its nodes and services share their CPUs, one disk and a loopback network. Sixty nodes with 32 services are the smallest cluster in which
a node has many more services than uploads in flight, as it had in the run on 300 machines that collapsed.
