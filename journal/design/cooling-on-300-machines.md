# The cooling wave on 300 machines

## The question

The archive path has run on 60 machines. Holes, streamed read-backs, merged traces and the read in one round trip have run only as local processes. On 300 machines with 64 archive services:

1. Does a cooling wave of 2 GB a node end under 5,000 turns/s, how far from its limit, and with which recall p99?
2. Does an upload wave, which never ended with acfe92bb, end now? Do reads stay fast when a zone then hangs?
3. What binds next?

A smaller cluster cannot answer this. The collapse of acfe92bb needed hundreds of nodes on one control leader, and a client's connections are as idle as at full size only if it has 300 of them.
