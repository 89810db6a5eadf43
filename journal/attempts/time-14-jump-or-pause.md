# TIME-14: a forward jump that three nodes cannot refute starts TTLs in the future

Open; no code was changed. A jump of one of three reachable machines yields the same samples as a pause of the other two, and a jump
of two of four the same as a pause of the other two. The earlier time would delete data after the pause, and a refusal would fail
all commits under a TTL.

In a partial partition, a peer that reaches more nodes could refute the jump, but its reading does not say how many it reaches.
That needs a change of a peer message, and does not help while nodes are down.

`jump_of_one_of_three_machines_starts_no_ttl_in_the_future` shows the bug.
